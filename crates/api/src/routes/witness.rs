//! Proofs that followers bring back to a validator whose disk may have gone back (`docs/recovery.md`).

use super::extract::{NoKeys, Query, Submission};
use crate::{
    following::{Testimony, TestimonyReceipt},
    limits::TESTIMONY_BYTES,
    state::Api,
    wire::{ErrorBody, ErrorCode},
};
use axum::{Json, extract::State};
use lattice_protocol::{Committee, era_of};

/// Show a validator that the log has come further than it knows
#[utoipa::path(post, path = "/v1/proofs", tag = "node", request_body = Testimony,
    responses(
        (status = 200, description = "It has been taken, or was not needed", body = TestimonyReceipt),
        (status = 403, description = "`bad-signature`: it proves nothing in this history", body = ErrorBody),
    ),
)]
pub async fn submit_proof(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(testimony): Submission<Testimony, TESTIMONY_BYTES>,
) -> Result<Json<TestimonyReceipt>, ErrorBody> {
    let Testimony { mut handovers, finality } = testimony;
    let mut committee = api.node.succession().current().clone();
    let shown = api.node.settled().finality.as_ref().map_or(0, |finality| finality.header.view);
    let false_proof = |cause| ErrorCode::BadSignature.because(cause);
    handovers.retain(|handover| handover.era() >= committee.era());
    if !handovers.is_empty() {
        Committee::follow_true(&mut committee, &handovers).map_err(false_proof)?;
    }
    let is_new = |view| view > shown && era_of(view) >= committee.era();
    let finality = finality.filter(|finality| is_new(finality.header.view));
    finality.iter().try_for_each(|it| it.verify(&committee)).map_err(false_proof)?;
    let news = finality.is_some() || !handovers.is_empty();
    if news {
        api.node.witness(handovers, finality).map_err(|busy| ErrorCode::Busy.because(busy))?;
    }
    Ok(Json(TestimonyReceipt { news }))
}
