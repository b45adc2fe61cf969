//! Motions and approvals from operators.

use super::{
    extract::{NoKeys, Query, Submission},
    receipts::confirmed,
};
use crate::{
    history::{History, fill_page},
    limits::PAGE_BYTES,
    state::Api,
    wire::{ErrorBody, ErrorCode, MotionEntry, MotionPage, Outcome, PetitionReceipt},
};
use axum::{Json, extract::State, http::StatusCode};
use lattice_ledger::Denial;
use lattice_protocol::{Approval, Arrival, Digest, Motion, Petition, Proposal, Signed};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

type Answer = Result<(StatusCode, Json<PetitionReceipt>), ErrorBody>;

/// Submit a motion with its premises, signed by its validator
#[utoipa::path(post, path = "/v1/proposals", tag = "changes", request_body = Signed<Proposal>,
    responses(
        (status = 200, description = "`counted` or `repeat`", body = PetitionReceipt),
        (status = 202, description = "`pending`: send it again", body = PetitionReceipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_proposal(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(signed): Submission<Signed<Proposal>>,
) -> Answer {
    settle(&api, signed.message.motion.id(), signed.into()).await
}

/// Submit a motion without premises, which can neither change the rules nor rotate its own validator's keys
#[utoipa::path(post, path = "/v1/motions", tag = "changes", request_body = Signed<Motion>,
    responses(
        (status = 200, description = "`counted` or `repeat`", body = PetitionReceipt),
        (status = 202, description = "`pending`: send it again", body = PetitionReceipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_motion(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(signed): Submission<Signed<Motion>>,
) -> Answer {
    settle(&api, signed.message.id(), Petition::Motion(signed)).await
}

/// Submit a validator's approval of a motion
#[utoipa::path(post, path = "/v1/approvals", tag = "changes", request_body = Signed<Approval>,
    responses(
        (status = 200, description = "`counted`, or `repeat` if it is not needed", body = PetitionReceipt),
        (status = 202, description = "`pending`: send it again", body = PetitionReceipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_approval(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(signed): Submission<Signed<Approval>>,
) -> Answer {
    settle(&api, signed.message.motion, Petition::Approval(signed)).await
}

/// Submit a new operator's word that it is in reach; its node does that over UDP by itself
#[utoipa::path(post, path = "/v1/arrivals", tag = "changes", request_body = Signed<Arrival>,
    responses(
        (status = 200, description = "`counted`, or `repeat` if it is not needed", body = PetitionReceipt),
        (status = 202, description = "`pending`: send it again", body = PetitionReceipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_arrival(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(signed): Submission<Signed<Arrival>>,
) -> Answer {
    settle(&api, signed.message.motion, Petition::Arrival(signed)).await
}

async fn settle(api: &Api, motion: Digest, petition: Petition) -> Answer {
    let status = confirmed(api, |deadline| take(api, &petition, deadline)).await?;
    let code = if status == Outcome::Pending { StatusCode::ACCEPTED } else { StatusCode::OK };
    Ok((code, Json(PetitionReceipt { status, motion, hint: None })))
}

async fn take(api: &Api, petition: &Petition, deadline: Instant) -> Result<Outcome, ErrorBody> {
    {
        let history = api.growing_history()?;
        let wanted = is_wanted(&history, petition);
        if let Err(cause) = history.succession().current().verify_petitioner(petition) {
            // The motion may be the very one that replaced its key.
            let is_repeat = wanted == Ok(false) && is_by_a_former_key(&history, petition)?;
            return is_repeat
                .then_some(Outcome::Repeat)
                .ok_or(ErrorCode::BadSignature.because(cause));
        }
        // Anyone can replay one, so what is settled never reaches the node's thread.
        match wanted {
            Ok(false) => return Ok(Outcome::Repeat),
            // Its motion may be in a height that is not final here yet.
            Ok(true) | Err(Denial::UnknownMotion) => {}
            Err(Denial::Serial(next))
                if petition.motion().is_some_and(|motion| motion.serial < next) =>
            {
                return Err(ErrorCode::Refused.because(format!(
                    "this serial is used, by this motion or another; the seat's next is serial {next}"
                )));
            }
            Err(denial) => return Err(refusal(denial)),
        }
    }
    let mut heights = api.node.subscribe();
    let Ok(outcome) = timeout_at(deadline, api.node.petition(petition.clone())).await else {
        return Ok(Outcome::Pending);
    };
    outcome.map_err(|busy| ErrorCode::Busy.because(busy))?.map_err(refusal)?;
    // Other approvals may have passed the motion without this one.
    let mut meanwhile = std::iter::from_fn(|| heights.try_recv().ok());
    let has_counted = meanwhile.any(|applied| applied.effects.petitions.contains(petition));
    Ok(if has_counted { Outcome::Counted } else { Outcome::Repeat })
}

/// The ledger recognises only a seat's last motion, though an earlier one may still be pending.
fn is_wanted(history: &History, petition: &Petition) -> Result<bool, Denial> {
    let ledger = history.ledger();
    let passed = ledger.scheduled().iter().map(|passed| passed.id);
    let pending: Vec<_> = passed.chain(ledger.open_motions().map(|open| open.id)).collect();
    match petition.motion() {
        Some(motion) if pending.contains(&motion.id()) => Ok(false),
        _ => ledger.wants_petition(petition),
    }
}

fn is_by_a_former_key(history: &History, petition: &Petition) -> Result<bool, ErrorBody> {
    let (validator, ever) = (petition.validator(), &(0..=u64::MAX));
    match petition {
        Petition::Motion(signed) => history.is_by_a_holder(validator, signed, ever),
        Petition::Approval(signed) => history.is_by_a_holder(validator, signed, ever),
        Petition::Proposal(signed) => history.is_by_a_holder(validator, signed, ever),
        Petition::Arrival(_) | Petition::Custody(_) | Petition::Slate(_) => Ok(false),
    }
}

fn refusal(denial: Denial) -> ErrorBody {
    let is_replaced = denial == Denial::ReplacedKey;
    if is_replaced { ErrorCode::BadSignature } else { ErrorCode::Refused }.because(denial)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// How many to skip.
    #[serde(default)]
    #[param(default = 0)]
    from: usize,
}

/// Motions that wait for approvals, or for their height
#[utoipa::path(get, path = "/v1/motions", tag = "changes", params(ListQuery),
    responses((status = 200, description = "A page of at most 1 MiB", body = MotionPage)),
)]
pub async fn list_motions(
    State(api): State<Api>,
    Query(ListQuery { from }): Query<ListQuery>,
) -> Result<Json<MotionPage>, ErrorBody> {
    let history = api.history()?;
    let ledger = history.ledger();
    let motions = fill_page(MotionEntry::all(ledger).skip(from), PAGE_BYTES);
    Ok(Json(MotionPage {
        height: history.header().height,
        time_us: ledger.now_us(),
        era: history.succession().current().era(),
        coming_rules: ledger.coming_rules(),
        coming_data_rules: ledger.coming_data_rules(),
        retired_shards: ledger.retired_shards().iter().copied().collect(),
        vacant_seats: ledger.seats().vacant().collect(),
        novices: ledger.novices().collect(),
        next: from + motions.len(),
        total: MotionEntry::count(ledger),
        motions,
    }))
}
