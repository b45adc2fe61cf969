//! Blocks and reports from clients.

use super::extract::Submission;
use crate::{
    history::History,
    limits::RECEIPT_TIMEOUT,
    state::Api,
    wire::{ErrorBody, ErrorCode, Outcome, Receipt},
};
use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use lattice_ledger::{Refusal, Standing};
use lattice_protocol::{Block, BlockRef, Entry, Evidence, Report, Signed};
use std::fmt::Display;

/// Submit a block, signed by its shard's producer
#[utoipa::path(post, path = "/v1/blocks", tag = "submit", request_body = Signed<Block>,
    responses(
        (status = 200, description = "`counted` or `repeat`", body = Receipt),
        (status = 202, description = "`pending`: send it again", body = Receipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 409, description = "`slot-taken`: another block has this shard and slot", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_block(
    State(api): State<Api>,
    Submission(block): Submission<Signed<Block>>,
) -> Result<Receipt, ErrorBody> {
    let (entry, block) = (Entry::Block(block), block.message.reference());
    let history = authenticate(&api, &entry)?;
    // The ledger forgets old slots, and the archive does not.
    let standing = match history.find(block.shard, block.slot)? {
        Some(verdict) if verdict.block() == block => Ok(Some(Standing::Repeat)),
        Some(_) => Ok(Some(Refusal::OtherBlock.into())),
        None => settle(&api, history, entry).await,
    };
    let answer = standing.and_then(|standing| receipt(block, standing));
    if answer.as_ref().is_err_and(|error| error.code == ErrorCode::Busy) {
        api.note_turned_away();
    }
    answer
}

/// Submit a report, signed by its validator
#[utoipa::path(post, path = "/v1/reports", tag = "submit", request_body = Signed<Report>,
    responses(
        (status = 200, description = "`counted`, `repeat` or `late`", body = Receipt),
        (status = 202, description = "`pending`: send it again", body = Receipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 404, description = "`unknown-block`: no such block is in the log", body = ErrorBody),
        (status = 409, description = "`slot-taken`: another block has this shard and slot", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_report(
    State(api): State<Api>,
    Submission(signed): Submission<Signed<Report>>,
) -> Result<Receipt, ErrorBody> {
    let (entry, report) = (Entry::Report(signed), signed.message);
    let history = authenticate(&api, &entry)?;
    let mut standing = standing_after_verdict(&history, &report)?;
    if standing.is_none() {
        standing = settle(&api, history, entry).await?;
        // The block closed while this report waited, and a copy of it may have counted first.
        if standing == Some(Standing::Late) {
            standing = standing_after_verdict(&History::of(&api.node), &report)?.or(standing);
        }
    }
    receipt(report.block, standing)
}

fn authenticate(api: &Api, entry: &Entry) -> Result<History, ErrorBody> {
    let checked = api.node.succession().current().verify_entry(entry);
    checked.map_err(|cause| ErrorCode::BadSignature.because(cause))?;
    let history = api.history()?;
    history.ensure_growing().map(|()| history)
}

/// `None` while the block has no verdict. Only a dispute's verdict says which reports counted.
fn standing_after_verdict(
    history: &History,
    report: &Report,
) -> Result<Option<Standing>, ErrorBody> {
    let Some(verdict) = history.find(report.block.shard, report.block.slot)? else {
        return Ok(None);
    };
    let counted = verdict.reports.iter().find(|counted| counted.validator == report.validator);
    Ok(Some(match counted.map(Evidence::reading) {
        _ if verdict.block() != report.block => Refusal::OtherBlock.into(),
        Some(reading) if reading == report.reading => Standing::Repeat,
        Some(_) => Standing::Conflicting,
        None => Standing::Late,
    }))
}

/// The entry's final standing, or `None` if it has none in time.
async fn settle(api: &Api, history: History, entry: Entry) -> Result<Option<Standing>, ErrorBody> {
    // Anyone can replay a signed entry, so what is already settled never reaches the node's thread.
    let standing = history.ledger().standing(&entry);
    let may_change = match standing {
        Standing::Admissible | Standing::UnknownBlock => true,
        Standing::Repeat | Standing::Conflicting | Standing::Late => false,
        Standing::Refused(refusal) => refusal.is_temporary(),
    };
    if !may_change && !history.ledger().wants(&entry) {
        return Ok(Some(standing));
    }
    drop(history);
    let answer = tokio::time::timeout(RECEIPT_TIMEOUT, api.node.submit(entry)).await;
    answer.ok().transpose().map_err(|busy| ErrorCode::Busy.because(busy))
}

fn receipt(block: BlockRef, standing: Option<Standing>) -> Result<Receipt, ErrorBody> {
    let fail = |code: ErrorCode, cause: &dyn Display| {
        code.because(format!("shard {}, slot {}: {cause}", block.shard, block.slot))
    };
    let conflicting = standing == Some(Standing::Conflicting);
    let status = match standing {
        None => Outcome::Pending,
        Some(Standing::Admissible) => Outcome::Counted,
        Some(Standing::Repeat | Standing::Conflicting) => Outcome::Repeat,
        Some(Standing::Late) => Outcome::Late,
        Some(Standing::UnknownBlock) => {
            return Err(fail(ErrorCode::UnknownBlock, &"no block is in the log"));
        }
        Some(Standing::Refused(refusal)) => {
            let code = match refusal {
                Refusal::OtherBlock => ErrorCode::SlotTaken,
                Refusal::ShardBusy | Refusal::ShardInDebt => ErrorCode::Busy,
                _ => ErrorCode::Refused,
            };
            return Err(fail(code, &refusal));
        }
    };
    Ok(Receipt { status, block, conflicting })
}

impl IntoResponse for Receipt {
    fn into_response(self) -> Response {
        let is_pending = self.status == Outcome::Pending;
        (if is_pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(self)).into_response()
    }
}
