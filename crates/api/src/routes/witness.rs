//! Proofs that followers bring back to a validator whose disk may have gone back (`docs/recovery.md`).

use super::extract::{NoKeys, Query, Submission};
use crate::{
    following::{Testimony, TestimonyReceipt},
    state::Api,
    wire::{ErrorBody, ErrorCode},
};
use axum::{Json, extract::State};

/// Show a node that the log has come further than it knows
#[utoipa::path(post, path = "/v1/proofs", tag = "node", request_body = Testimony,
    responses(
        (status = 200, description = "It has been taken, or was not needed", body = TestimonyReceipt),
        (status = 403, description = "`bad-signature`: it proves nothing in this history", body = ErrorBody),
    ),
)]
pub async fn submit_proof(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(testimony): Submission<Testimony>,
) -> Result<Json<TestimonyReceipt>, ErrorBody> {
    if let Some(shown) = testimony.continued {
        return TestimonyReceipt::for_continuation(api.node.witness_continuation(shown)).map(Json);
    }
    let mut committee = api.node.succession().current().clone();
    let shown = api.node.settled().finality.as_ref().map_or(0, |finality| finality.header.view);
    let (news, receipt) = testimony.news(&mut committee, shown);
    news.ending.iter().for_each(|it| api.node.witness_ending(it.head.clone()));
    if !news.is_empty() {
        let taken = api.node.witness(news.handovers, news.finality);
        taken.map_err(|busy| ErrorCode::Busy.because(busy))?;
    }
    receipt.map(Json)
}
