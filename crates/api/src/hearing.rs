//! What a node serves while it does not know which release to run (`docs/upgrades.md`): just enough
//! for a follower to show it the handovers that it lacks.

use crate::{
    Submission,
    following::{Testimony, TestimonyReceipt},
    wire::{ErrorBody, ErrorCode, HealthReport, Status},
};
use axum::{
    Json, Router,
    extract::State,
    http::header::CONNECTION,
    middleware::map_response,
    response::Response,
    routing::{get, post},
};
use lattice_protocol::{Committee, Handover, ValidatorId};
use std::{sync::Arc, time::Duration};
use tokio::{net::TcpListener, sync::watch};

const WHY: &str = "the node is asking whether the network has switched to its release";
/// A false proof keeps its connection this long, which bounds the checks that one client can cause.
const REST_AFTER_LIE: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Hearing {
    me: ValidatorId,
    is_sought: Arc<dyn Fn(&Handover) -> bool + Send + Sync>,
    /// As far as it has been shown, and whether the sought one was on the way.
    known: watch::Sender<(Arc<Committee>, bool)>,
}

/// Returns once a client has proved such a handover after `committee`.
pub async fn hear_followers(
    listener: TcpListener,
    (me, committee): (ValidatorId, Arc<Committee>),
    is_sought: impl Fn(&Handover) -> bool + Send + Sync + 'static,
) {
    let (known, mut shown) = watch::channel((committee, false));
    let routes = Router::new()
        .route("/v1/proofs", post(take_proof))
        .route("/v1/status", get(async |State(it)| Json(status(&it))))
        .route("/health", get(async |State(it)| HealthReport::from(status(&it))))
        .route("/live", get(async || Json(serde_json::json!({"status": "live"}))))
        .fallback(async || ErrorCode::CatchingUp.because(WHY))
        // Its client's next request must reach the node that then has the port.
        .layer(map_response(async |response: Response| ([(CONNECTION, "close")], response)))
        .with_state(Hearing { me, is_sought: Arc::new(is_sought), known });
    tokio::select! {
        _ = shown.wait_for(|&(_, is_found)| is_found) => {}
        never = crate::serve(listener, routes) => match never {},
    }
}

fn status(hearing: &Hearing) -> Status {
    let committee = hearing.known.borrow().0.clone();
    Status { warnings: vec![WHY.into()], ..Status::bare(hearing.me, &committee, &committee) }
}

async fn take_proof(
    State(hearing): State<Hearing>,
    Submission(testimony): Submission<Testimony>,
) -> Result<Json<TestimonyReceipt>, ErrorBody> {
    let (mut committee, was_found) = hearing.known.borrow().clone();
    let (news, receipt) = Testimony { finality: None, ..testimony }.news(&mut committee, 0);
    let is_found = was_found || news.handovers.iter().any(&*hearing.is_sought);
    hearing.known.send_replace((committee, is_found));
    if receipt.is_err() {
        tokio::time::sleep(REST_AFTER_LIE).await;
    }
    receipt.map(Json)
}
