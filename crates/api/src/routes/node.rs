//! What a node says about itself. These answer while it is catching up, too.

use super::{
    extract::{NoKeys, Query},
    receipts::CurrentQuery,
};
use crate::{
    history::History,
    metrics,
    source::Desk,
    state::Api,
    wire::{ErrorBody, FROZEN_MS, Health, HealthReport, Status, ValidatorEntry},
};
use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use lattice_protocol::Genesis;

/// Progress, resource use, and how far this validator's readings lie from the others'
#[utoipa::path(get, path = "/v1/status", tag = "node", params(CurrentQuery),
    responses((status = 200, description = "Ready or not", body = Status)),
)]
pub async fn get_status(
    State(api): State<Api>,
    Query(query): Query<CurrentQuery>,
) -> Result<Json<Status>, ErrorBody> {
    query.wait(&api).await?;
    Ok(Json(api.status()))
}

/// Whether the node is ready
#[utoipa::path(get, path = "/health", tag = "node",
    responses(
        (status = 200, description = "`ready`", body = HealthReport),
        (status = 503, description = "`catching-up`, `frozen`, `forked` or `outdated`", body = HealthReport),
    ),
)]
pub async fn get_health(State(api): State<Api>, _: Query<NoKeys>) -> HealthReport {
    api.health()
}

impl IntoResponse for HealthReport {
    fn into_response(self) -> Response {
        let is_well = matches!(self.health, Health::Ready { .. });
        (if is_well { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(self))
            .into_response()
    }
}

/// Whether the process works, even if it is not ready. Only a 503 here calls for a restart
#[utoipa::path(get, path = "/live", tag = "node",
    responses(
        (status = 200, description = "Its `status` is `live`", body = Object),
        (status = 503, description = "`frozen`", body = Health),
    ),
)]
pub async fn get_live(State(desk): State<Desk>, _: Query<NoKeys>) -> Response {
    match desk.source.since_last_turn().as_millis() as u64 {
        ..=FROZEN_MS => Json(serde_json::json!({"status": "live"})).into_response(),
        last_turn_ms => {
            (StatusCode::SERVICE_UNAVAILABLE, Json(Health::Frozen { last_turn_ms })).into_response()
        }
    }
}

/// The genesis file that this node runs on
#[utoipa::path(get, path = "/v1/genesis", tag = "node",
    responses((status = 200, description = "Check proofs against a copy that you trust", body = Genesis)),
)]
pub async fn get_genesis(State(desk): State<Desk>, _: Query<NoKeys>) -> Response {
    Json(desk.source.latest().succession().first().genesis()).into_response()
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = 200, description = "Text exposition", body = String, content_type = "text/plain")),
)]
pub async fn get_metrics(
    State(api): State<Api>,
    State(desk): State<Desk>,
    _: Query<NoKeys>,
) -> Response {
    // So that the counts of peers are fresh by the next scrape.
    api.node.attendance();
    let archive = api.node.archive().clone();
    let (data_bytes, shards) =
        tokio::join!(desk.measure(move || archive.disk_bytes().ok()), desk.measure_shards());
    // In this order, so that a node that is ready is not shown with the ledger from before.
    let status = api.status();
    let validators = ValidatorEntry::all(History::of(&api.node).ledger());
    let carrying = metrics::carrying_readings(&api.node);
    let scrape = metrics::of_validator(&api.totals, &status, &validators, data_bytes, carrying);
    scrape.with_shards(&shards).into_response()
}
