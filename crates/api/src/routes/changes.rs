//! Motions and approvals from operators, and the proofs of what they have changed.

use super::{
    extract::{Query, Submission},
    verdicts::ProofQuery,
};
use crate::{
    limits::{MOTION_BYTES, PAGE_BYTES, RECEIPT_TIMEOUT},
    state::Api,
    wire::{ErrorBody, ErrorCode, HandoverPage, MotionEntry, MotionPage, Outcome, PetitionReceipt},
};
use axum::{Json, extract::State, http::StatusCode};
use lattice_ledger::Denial;
use lattice_protocol::{Approval, Arrival, Digest, Motion, Petition, Signed, StakeProof};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// A page's own keys, the rules among them.
const ENVELOPE_BYTES: usize = 1024;

type Answer = Result<(StatusCode, Json<PetitionReceipt>), ErrorBody>;

/// Submit a motion, signed by its validator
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
    Submission(signed): Submission<Signed<Motion>, MOTION_BYTES>,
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
    Submission(signed): Submission<Signed<Arrival>>,
) -> Answer {
    settle(&api, signed.message.motion, Petition::Arrival(signed)).await
}

async fn settle(api: &Api, motion: Digest, petition: Petition) -> Answer {
    let answer = |code, status| Ok((code, Json(PetitionReceipt { status, motion })));
    {
        let history = api.history()?;
        history.ensure_growing()?;
        let signature = history.succession().current().verify_petitioner(&petition);
        signature.map_err(|cause| ErrorCode::BadSignature.because(cause))?;
        // Anyone can replay one, so what is settled never reaches the node's thread.
        match history.ledger().wants_petition(&petition) {
            Ok(false) => return answer(StatusCode::OK, Outcome::Repeat),
            // Its motion may be in a height that is not final here yet.
            Ok(true) | Err(Denial::UnknownMotion) => {}
            Err(denial) => return Err(refusal(denial)),
        }
    }
    match tokio::time::timeout(RECEIPT_TIMEOUT, api.node.petition(petition)).await {
        Err(_) => answer(StatusCode::ACCEPTED, Outcome::Pending),
        Ok(outcome) => {
            outcome.map_err(|busy| ErrorCode::Busy.because(busy))?.map_err(refusal)?;
            answer(StatusCode::OK, Outcome::Counted)
        }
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

/// As many as fit a page, and at least one.
fn fill_page<T: Serialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut bytes = ENVELOPE_BYTES;
    let fitting = items.enumerate().take_while(|(index, item)| {
        bytes += serde_json::to_vec(item).expect("it is plain data").len() + ",".len();
        bytes <= PAGE_BYTES || *index == 0
    });
    fitting.map(|(_, item)| item).collect()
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
    let motions = fill_page(MotionEntry::all(ledger).skip(from));
    Ok(Json(MotionPage {
        height: history.header().height,
        time_us: ledger.now_us(),
        coming_rules: ledger.coming_rules().clone(),
        next: from + motions.len(),
        total: MotionEntry::count(ledger),
        motions,
    }))
}

/// Every change since the genesis, each proved by the validators before it
#[utoipa::path(get, path = "/v1/handovers", tag = "changes", params(ListQuery),
    responses((status = 200, description = "A page of at most 1 MiB, oldest first", body = HandoverPage)),
)]
pub async fn list_handovers(
    State(api): State<Api>,
    Query(ListQuery { from }): Query<ListQuery>,
) -> Result<Json<HandoverPage>, ErrorBody> {
    let history = api.history()?;
    let succession = history.succession();
    let (total, mut read) =
        (succession.current().era() as usize, succession.handovers(from as u64..u64::MAX));
    // Damage further on only ends the page.
    let first = read.next().transpose()?;
    let handovers = fill_page(first.into_iter().chain(read.map_while(Result::ok)));
    Ok(Json(HandoverPage { next: from + handovers.len(), total, handovers }))
}

/// Every validator's stake at the latest snapshot, with its proof
#[utoipa::path(get, path = "/v1/stakes", tag = "ledger", params(ProofQuery),
    responses(
        (status = 200, description = "At most 64 heights old", body = StakeProof),
        (status = 404, description = "`not-final`: there is no snapshot yet", body = ErrorBody),
    ),
)]
pub async fn get_stakes(
    State(api): State<Api>,
    Query(query): Query<ProofQuery>,
) -> Result<Json<StakeProof>, ErrorBody> {
    api.history()?;
    let mut proof = api.node.stake_proof().ok_or_else(|| {
        ErrorCode::NotFinal.because("stakes are proved every 64 heights, and have not been yet")
    })?;
    proof.handovers = api.history()?.carried(&proof.finality.header, query.known_handovers)?;
    Ok(Json(proof))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_bounded_in_bytes_but_never_empty() {
        let count = |bytes| fill_page(std::iter::repeat_n("x".repeat(bytes), 100)).len();
        assert_eq!([count(10), count(PAGE_BYTES / 4), count(2 * PAGE_BYTES)], [100, 3, 1]);
    }
}
