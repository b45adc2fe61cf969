//! The routes in which a follower differs from a validator. Those for proved history are shared.

use crate::{
    agreement::{unanimous, unanswered},
    block_bytes::get_block_bytes,
    follower::Follower,
    forwarding::{Among, Route, Via},
    horizon, metrics,
    places::Errand,
    receipts::{Sender, petition, take_block, take_report},
};
use axum::{
    Extension, Json, Router,
    extract::State,
    http::{StatusCode, Uri},
    routing::{get, post},
};
use lattice_api::{
    CurrentQuery, Desk, NoKeys, Path, Peer, Query, Source, Submission, closed_progress,
    following::{Testimony, TestimonyReceipt},
    limits::{self, Allowance, Capacity},
    metrics::Scrape,
    no_such_path, proved_router,
    wire::{ErrorBody, ErrorCode, HealthReport, Progress, Status, Step},
};
use lattice_protocol::{Approval, Arrival, Motion, Petition, Proposal};
use std::sync::Arc;

const MOST_CONNECTIONS: u64 = 16_384;
/// For the data folder, and for requests to two upstreams for each that is forwarded.
const OWN_DESCRIPTORS: u64 = 768;
/// How the paths of a validator's pages begin.
const LIVE_PAGES: [&str; 8] =
    ["", "blocks", "changes", "disputes", "history", "search", "shards", "validators"];

type Shared = State<Arc<Follower>>;

/// The limits of a follower whose process may open this many files.
pub fn capacity(descriptors: u64) -> Capacity {
    let connections =
        descriptors.saturating_sub(OWN_DESCRIPTORS).clamp(64, MOST_CONNECTIONS) as usize;
    Capacity {
        points_per_second: 10 * limits::POINTS_PER_SECOND,
        points_burst: 10 * limits::POINTS_BURST,
        connections: Allowance { capacity: connections, ..limits::CONNECTIONS },
        event_streams: Allowance { capacity: connections / 4 * 3, ..limits::EVENT_STREAMS },
        unsent_bytes: Allowance { capacity: 64 << 20, ..limits::UNSENT_BYTES },
    }
}

/// All of a follower's API, for [`lattice_api::serve_within`].
pub fn router(follower: Arc<Follower>, capacity: Capacity) -> Router {
    let own = Router::new()
        .route("/v1/blocks", post(take_block).get(unproved))
        .route("/v1/reports", post(take_report).get(unproved))
        .route("/v1/motions", petition(Petition::Motion, Motion::id).get(unproved))
        .route("/v1/proposals", petition(Petition::from, |it: &Proposal| it.motion.id()))
        .route("/v1/approvals", petition(Petition::Approval, |it: &Approval| it.motion))
        .route("/v1/arrivals", petition(Petition::Arrival, |it: &Arrival| it.motion))
        .route("/v1/blocks/{shard}/{slot}", get(get_progress))
        .route("/v1/blocks/{shard}/{slot}/{part}", get(get_block_bytes))
        .route("/v1/validators", get(unproved))
        .route("/v1/validators/{validator}", get(unproved))
        .route("/v1/alarms", get(unproved))
        .route("/v1/proofs", post(take_proof))
        .route("/v1/status", get(get_status))
        .route("/health", get(get_health))
        .route("/metrics", get(get_metrics))
        .fallback(unknown);
    proved_router(follower.clone(), capacity, own.with_state(follower))
}

async fn unknown(uri: Uri) -> ErrorBody {
    let folder = uri.path().split('/').nth(1).unwrap_or_default();
    if LIVE_PAGES.contains(&folder) { unproved(uri).await } else { no_such_path(&uri) }
}

async fn unproved(uri: Uri) -> ErrorBody {
    ErrorCode::ValidatorsOnly.because(format!(
        "this is a follower, which serves only what it can check, such as /v1/verdicts; ask a validator for {}",
        uri.path()
    ))
}

async fn take_proof(
    State(follower): Shared,
    _: Query<NoKeys>,
    Submission(testimony): Submission<Testimony>,
) -> Result<Json<TestimonyReceipt>, ErrorBody> {
    follower.hearsay.hear(&follower.held(), testimony).map(Json)
}

/// Whether an open block is in the log is a submitter's question, and is forwarded as a receipt is.
/// Like that, the answer has no proof, and gets 202.
async fn get_progress(
    State(follower): Shared,
    (uri, via, Extension(client)): Sender,
    Path((shard, slot)): Path<(u16, u32)>,
    Query(query): Query<CurrentQuery>,
) -> Result<(StatusCode, Json<Progress>), ErrorBody> {
    if let Some(verdict) = follower.latest().find(shard, slot)? {
        return Ok((StatusCode::OK, Json(closed_progress(&verdict))));
    }
    if !query.current {
        return Err(unproved(uri).await);
    }
    let path = format!("/v1/blocks/{shard}/{slot}?current=true");
    let route = Route::choose(&follower, &via, Among::Any)?;
    let place = follower.places.take(client, Errand::Unsigned)?;
    let answers =
        route.ask::<Progress>(Some(place), |upstream| upstream.get(&path), Result::is_ok).await?;
    let refusal = unanimous(&answers, ErrorCode::NotFound).unwrap_or_else(|| unanswered(&answers));
    // A verdict is on its way here, and is not served before it is checked.
    let account = answers.into_iter().flatten().next().filter(|it| it.step != Step::Final);
    account.map(|it| (StatusCode::ACCEPTED, Json(it))).ok_or(refusal)
}

async fn get_status(
    State(follower): Shared,
    via: Via,
    Extension(client): Extension<Peer>,
    Query(query): Query<CurrentQuery>,
) -> Result<Json<Status>, ErrorBody> {
    if query.current {
        horizon::reach_for(&follower, &via, client).await?;
    }
    Ok(Json(follower.status()))
}

async fn get_health(State(follower): Shared, _: Query<NoKeys>) -> HealthReport {
    follower.status().into()
}

async fn get_metrics(
    State(follower): Shared,
    Extension(desk): Extension<Desk>,
    _: Query<NoKeys>,
) -> Scrape {
    let shards = desk.measure_shards().await;
    metrics::of_follower(&follower.status()).with_shards(&shards)
}
