//! What a header's snapshot proves: the changes that end an era, the stakes, the work and the heads.

use super::{extract::Query, verdicts::ProofQuery};
use crate::{
    limits::PAGE_BYTES,
    source::Desk,
    wire::{ErrorBody, ErrorCode, HandoverPage},
};
use axum::{Json, extract::State};
use lattice_protocol::{HeadProof, StakeProof, WorkProof};
use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HandoverQuery {
    /// How many to skip.
    #[serde(default)]
    #[param(default = 0)]
    from: usize,
}

/// Every change since the genesis, each proved by the validators before it
#[utoipa::path(get, path = "/v1/handovers", tag = "changes", params(HandoverQuery),
    responses((status = 200, description = "A page of at most 1 MiB, oldest first", body = HandoverPage)),
)]
pub async fn list_handovers(
    State(desk): State<Desk>,
    Query(HandoverQuery { from }): Query<HandoverQuery>,
) -> Result<Json<HandoverPage>, ErrorBody> {
    let history = desk.source.serving(&|it| (from as u64) < it.succession().current().era())?;
    let total = history.succession().current().era() as usize;
    let handovers = history.handover_page(from as u64..u64::MAX, PAGE_BYTES)?;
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
    State(desk): State<Desk>,
    Query(query): Query<ProofQuery>,
) -> Result<Json<StakeProof>, ErrorBody> {
    let history = || desk.source.serving(&|_| false);
    history()?;
    let mut proof = desk.source.stakes().await?.ok_or_else(|| {
        ErrorCode::NotFinal.because("stakes are proved every 64 heights, and have not been yet")
    })?;
    proof.handovers = history()?.carried(&proof.finality.header, query.known_handovers)?;
    Ok(Json(proof))
}

/// Every operator's counts of work at the latest snapshot, with their proof
#[utoipa::path(get, path = "/v1/work", tag = "ledger", params(ProofQuery),
    responses(
        (status = 200, description = "At most 64 heights old", body = WorkProof),
        (status = 404, description = "`not-final`: there is no snapshot of protocol 5 yet", body = ErrorBody),
    ),
)]
pub async fn get_work(
    State(desk): State<Desk>,
    Query(query): Query<ProofQuery>,
) -> Result<Json<WorkProof>, ErrorBody> {
    let history = || desk.source.serving(&|_| false);
    history()?;
    let mut proof = desk.source.work().await?.ok_or_else(|| {
        ErrorCode::NotFinal.because("work is proved every 64 heights, and has not been yet")
    })?;
    proof.handovers = history()?.carried(&proof.finality.header, query.known_handovers)?;
    Ok(Json(proof))
}

/// Every shard's head at the latest snapshot, with its proof
#[utoipa::path(get, path = "/v1/heads", tag = "ledger", params(ProofQuery),
    responses(
        (status = 200, description = "At most 64 heights old", body = HeadProof),
        (status = 404, description = "`not-final`: there is no snapshot of protocol 7 yet", body = ErrorBody),
    ),
)]
pub async fn get_heads(
    State(desk): State<Desk>,
    Query(query): Query<ProofQuery>,
) -> Result<Json<HeadProof>, ErrorBody> {
    let history = || desk.source.serving(&|_| false);
    history()?;
    let mut proof = desk.source.heads().await?.ok_or_else(|| {
        ErrorCode::NotFinal.because("heads are proved every 64 heights, and have not been yet")
    })?;
    proof.handovers = history()?.carried(&proof.finality.header, query.known_handovers)?;
    Ok(Json(proof))
}
