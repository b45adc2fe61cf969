//! What a node serves while it lacks its seat: just enough for a follower to show it
//! how far the log had come (`docs/recovery.md`, rule T6).

use crate::{
    CurrentQuery, Query, Submission,
    following::{Testimony, TestimonyReceipt},
    routes::{events::keep_browsers_trying, origins},
    wire::{ErrorBody, ErrorCode, HealthReport, Status},
};
use axum::{
    Json, Router,
    extract::State,
    http::header::CONNECTION,
    middleware::{from_fn, map_response},
    response::Response,
    routing::{get, post},
};
use lattice_protocol::{Committee, Header};
use lattice_store::NO_SEAT;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    sync::{Mutex, watch},
};

const LACKS_A_SEAT: &str = "the node is waiting for validators to give its key a seat";
/// A false proof keeps its connection this long, which bounds the checks that one client can cause.
const REST_AFTER_LIE: Duration = Duration::from_secs(1);

/// An elected newcomer's last final header, and how many verdicts up to there it lacks.
type Held = watch::Receiver<Option<(Header, u64)>>;

struct Hearing {
    take_news: Box<dyn Fn(Testimony) + Send + Sync>,
    held: Held,
    /// The committee and the view that proofs have led to.
    known: Mutex<(Arc<Committee>, u64)>,
}

/// Gives `take_news` whatever clients prove after `committee`, each part once and in order. Proof
/// of a continuation comes unchecked.
pub async fn hear_followers_without_a_seat(
    listener: TcpListener,
    committee: Arc<Committee>,
    held: Held,
    take_news: impl Fn(Testimony) + Send + Sync + 'static,
) -> Infallible {
    let (take_news, known) = (Box::new(take_news), (committee, 0).into());
    Hearing { take_news, held, known }.serve(listener).await
}

impl Hearing {
    async fn serve(self, listener: TcpListener) -> Infallible {
        let routes = Router::new()
            .route("/v1/proofs", post(take_proof))
            .route("/v1/status", get(status_unless_current))
            .route("/health", get(async |it| HealthReport::from(status(it).await)))
            .route("/live", get(async || Json(serde_json::json!({"status": "live"}))))
            .fallback(async || ErrorCode::CatchingUp.because(LACKS_A_SEAT))
            .layer(from_fn(origins::answer_preflight))
            .layer(from_fn(keep_browsers_trying))
            .layer(from_fn(origins::allow))
            // Its client's next request must reach the node that then has the port.
            .layer(map_response(async |response: Response| ([(CONNECTION, "close")], response)))
            .with_state(Arc::new(self));
        crate::serve(listener, routes).await
    }
}

async fn status(State(hearing): State<Arc<Hearing>>) -> Status {
    let committee = hearing.known.lock().await.0.clone();
    let bare = Status::bare(NO_SEAT, &committee, &committee);
    let bare = Status { warnings: vec![LACKS_A_SEAT.into()], ..bare };
    match *hearing.held.borrow() {
        Some((Header { height, time_us, verdict_count, .. }, missing_verdicts)) => {
            Status { height, time_us, verdict_count, missing_verdicts, ..bare }
        }
        None => bare,
    }
}

async fn status_unless_current(
    hearing: State<Arc<Hearing>>,
    Query(CurrentQuery { current }): Query<CurrentQuery>,
) -> Result<Json<Status>, ErrorBody> {
    match current {
        true => Err(ErrorCode::CatchingUp.because(LACKS_A_SEAT)),
        false => Ok(Json(status(hearing).await)),
    }
}

async fn take_proof(
    State(hearing): State<Arc<Hearing>>,
    Submission(testimony): Submission<Testimony>,
) -> Result<Json<TestimonyReceipt>, ErrorBody> {
    // Only the node has the handovers to check it, so each may be a lie.
    if let continued @ Some(_) = testimony.continued {
        (hearing.take_news)(Testimony { continued, ..Testimony::default() });
        tokio::time::sleep(REST_AFTER_LIE).await;
        return Ok(Json(TestimonyReceipt { news: false }));
    }
    let receipt = {
        let (committee, view) = &mut *hearing.known.lock().await;
        let (news, receipt) = testimony.news(committee, *view);
        *view = news.finality.as_ref().map_or(*view, |it| it.header.view);
        if !news.is_empty() {
            (hearing.take_news)(news);
        }
        receipt
    };
    if receipt.is_err() {
        tokio::time::sleep(REST_AFTER_LIE).await;
    }
    receipt.map(Json)
}
