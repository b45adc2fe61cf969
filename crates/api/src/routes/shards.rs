//! Each shard's waits. Followers serve these too, without what only a ledger has.

use super::extract::{NoKeys, Path, Query};
use crate::{
    source::Desk,
    wire::{ErrorBody, ShardDetail, ShardList},
};
use axum::{Json, extract::State};

/// Every shard, ranked by its recent waits
#[utoipa::path(get, path = "/v1/shards", tag = "verdicts",
    responses((status = 200, description = "With the retired ones", body = ShardList)),
)]
pub async fn list_shards(
    State(desk): State<Desk>,
    _: Query<NoKeys>,
) -> Result<Json<ShardList>, ErrorBody> {
    Ok(Json(desk.shares.shards.list(&desk.source.serving(&|_| false)?)))
}

/// One shard, with its recent verdicts, its open blocks and its alarms
#[utoipa::path(get, path = "/v1/shards/{shard}", tag = "verdicts",
    params(("shard" = u16, Path)),
    responses(
        (status = 200, description = "The shard", body = ShardDetail),
        (status = 404, description = "`not-found`", body = ErrorBody),
    ),
)]
pub async fn get_shard(
    State(desk): State<Desk>,
    _: Query<NoKeys>,
    Path(shard): Path<u16>,
) -> Result<Json<ShardDetail>, ErrorBody> {
    desk.shares.shards.detail(&desk.source.serving(&|_| false)?, shard).map(Json)
}
