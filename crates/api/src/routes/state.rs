//! Views of the final ledger.

use super::{
    extract::{NoKeys, Path, Query},
    receipts::CurrentQuery,
};
use crate::{
    DisputeQuery,
    limits::LATEST_PENALTIES,
    state::Api,
    wire::{
        AlarmList, ErrorBody, ErrorCode, OpenBlock, OpenBlockList, PenaltyEntry, Progress,
        ReportPage, ValidatorDetail, ValidatorEntry, ValidatorList,
    },
};
use axum::{Json, extract::State};
use lattice_protocol::ValidatorId;
use serde::Deserialize;
use utoipa::IntoParams;

/// Every validator's stake, ratio and flags
#[utoipa::path(get, path = "/v1/validators", tag = "ledger",
    responses((status = 200, description = "By seat, with the vacant ones", body = ValidatorList)),
)]
pub async fn list_validators(
    State(api): State<Api>,
    _: Query<NoKeys>,
) -> Result<Json<ValidatorList>, ErrorBody> {
    let history = api.history()?;
    let validators = ValidatorEntry::all(history.ledger());
    Ok(Json(ValidatorList { height: history.header().height, validators }))
}

/// One validator, with its penalties and the signed evidence behind its flags
#[utoipa::path(get, path = "/v1/validators/{validator}", tag = "ledger",
    params(("validator" = u16, Path)),
    responses(
        (status = 200, description = "The validator", body = ValidatorDetail),
        (status = 404, description = "`not-found`", body = ErrorBody),
    ),
)]
pub async fn get_validator(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Path(validator): Path<ValidatorId>,
) -> Result<Json<ValidatorDetail>, ErrorBody> {
    let history = api.history()?;
    let entry = ValidatorEntry::all(history.ledger()).into_iter().nth(validator.into());
    let entry = entry
        .ok_or_else(|| ErrorCode::NotFound.because(format!("there is no validator {validator}")))?;
    let offences = history.ledger().offences().copied();
    let offences = offences.filter(|offence| offence.report.message.validator == validator);
    let query =
        DisputeQuery { before: u64::MAX, slashing: Some(validator), limit: LATEST_PENALTIES };
    // Damage in old verdicts must not hide the stake and the flags.
    let slashes = api.disputes(&history, query).map(|found| found.disputes).unwrap_or_default();
    let penalties = slashes.iter().map(|verdict| PenaltyEntry::new(verdict, validator)).collect();
    let succession = history.succession();
    let (enacted, enacted_from) = history.ledger().enactments(validator);
    Ok(Json(ValidatorDetail {
        entry,
        offences: offences.collect(),
        penalties,
        address: succession
            .current()
            .member(validator)
            .map(|it| it.address.clone())
            .unwrap_or_default(),
        holders: history.holders(validator)?,
        next_serial: history.ledger().next_serial(validator),
        enacted: enacted.iter().copied().collect(),
        enacted_from: Some(enacted_from),
        stake_revision: history.ledger().stake_revision(validator),
        stake_changes: history.ledger().stake_changes(validator),
        height: Some(history.header().height),
    }))
}

/// Recent alarms
#[utoipa::path(get, path = "/v1/alarms", tag = "ledger",
    responses((status = 200, description = "Oldest first", body = AlarmList)),
)]
pub async fn list_alarms(
    State(api): State<Api>,
    _: Query<NoKeys>,
) -> Result<Json<AlarmList>, ErrorBody> {
    Ok(Json(AlarmList { alarms: api.history()?.ledger().alarms().to_vec() }))
}

/// Blocks that are in the log and have no verdict yet
#[utoipa::path(get, path = "/v1/blocks", tag = "ledger",
    responses((status = 200, description = "By shard and slot", body = OpenBlockList)),
)]
pub async fn list_open_blocks(
    State(api): State<Api>,
    _: Query<NoKeys>,
) -> Result<Json<OpenBlockList>, ErrorBody> {
    let history = api.history()?;
    let blocks = OpenBlock::all(history.ledger(), |_| true);
    Ok(Json(OpenBlockList { time_us: history.ledger().now_us(), blocks }))
}

/// What a block waits for, or how long each of its steps took
#[utoipa::path(get, path = "/v1/blocks/{shard}/{slot}", tag = "ledger",
    params(("shard" = u16, Path), ("slot" = u32, Path), CurrentQuery),
    responses(
        (status = 200, description = "Open or final", body = Progress),
        (status = 202, description = "From a follower, with `current`: an upstream's account of an open block, which has no proof", body = Progress),
        (status = 404, description = "`not-found`: it is not in the log, or has lapsed", body = ErrorBody),
    ),
)]
pub async fn get_progress(
    State(api): State<Api>,
    Query(query): Query<CurrentQuery>,
    Path((shard, slot)): Path<(u16, u32)>,
) -> Result<Json<Progress>, ErrorBody> {
    query.wait(&api).await?;
    let history = api.history_that(|it| matches!(it.find(shard, slot), Ok(Some(_))))?;
    history.rule_out_lapse(shard, slot)?;
    Ok(Json(match history.ledger().open_block(shard, slot) {
        Some(open) => api.progress_of_open(&history, open),
        None if let Some(waiting) = history.ledger().waiting_block(shard, slot) => {
            api.progress_of_waiting(&history, waiting)
        }
        None => api.progress_of_verdict(&history.verdict_of_logged(shard, slot)?),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReportQuery {
    /// Only reports logged after this height.
    #[serde(default)]
    #[param(default = 0)]
    after: u64,
}

/// Recently counted reports and readings, on undisputed blocks too
#[utoipa::path(get, path = "/v1/reports", tag = "ledger", params(ReportQuery),
    responses((status = 200, description = "In log order", body = ReportPage)),
)]
pub async fn list_reports(
    State(api): State<Api>,
    Query(query): Query<ReportQuery>,
) -> Result<Json<ReportPage>, ErrorBody> {
    api.await_recorded(api.history()?.header().height).await?;
    Ok(Json(api.recent().reports_after(query.after)))
}
