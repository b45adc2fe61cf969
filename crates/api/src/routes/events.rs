//! The stream of disputes, verdicts and alarms.

mod reading;

use super::extract::Query;
use crate::{
    feed::Cursor,
    limits::EVENT_KEEP_ALIVE,
    server::{HalfClose, Peer},
    source::{Desk, Source},
    ticker::ensure_moving,
    wire::{ErrorBody, ErrorCode, Event, FROZEN_MS},
};
use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    http::{
        HeaderMap,
        header::{ACCEPT, RETRY_AFTER},
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{Stream, StreamExt};
use reading::Reading;
use serde::Deserialize;
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};
use tokio::time::timeout;
use utoipa::IntoParams;

const EVENT_STREAM: &str = "text/event-stream";
/// Without the last, nginx holds events back until its buffer is full.
const HEADERS: [(&str, &str); 3] =
    [("content-type", EVENT_STREAM), ("cache-control", "no-cache"), ("x-accel-buffering", "no")];
const KEEP_ALIVE: &str = ":\n\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// An event's id, from any node, or `0` for the network's start. By default, now.
    after: Option<String>,
    /// Only this shard's events, and alarms about the whole network.
    shard: Option<u16>,
}

/// Disputes, verdicts and alarms, as server-sent events
#[utoipa::path(get, path = "/v1/events", tag = "verdicts",
    params(EventQuery, ("Last-Event-ID" = Option<String>, Header, description = "Overrides `after`")),
    responses((status = 200, description = "Each event's `data`", body = Event, content_type = "text/event-stream")),
)]
pub async fn stream_events(
    State(desk): State<Desk>,
    Extension(peer): Extension<Peer>,
    Extension(half_close): Extension<HalfClose>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<Response, ErrorBody> {
    let header = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
    let after = header.as_deref().filter(|id| !id.is_empty()).or(query.after.as_deref());
    let resumed = after.map(str::parse::<Cursor>).transpose();
    let resumed = resumed.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let (source, shard) = (desk.source.clone(), query.shard);
    let genesis = source.latest().succession().first().clone();
    let resumed = resumed.map(|at| at.carried_into(&genesis)).transpose()?;
    let proved =
        source.serving(&|it| resumed.is_some_and(|at| !at.has_passed(it.verdict_count())))?;
    shard.map_or(Ok(()), |shard| proved.ensure_shard(shard))?;
    let is_frozen = || ErrorCode::CatchingUp.because("the node is frozen");
    time_to_freeze(&*source).ok_or_else(is_frozen)?;
    let cursor = resumed.unwrap_or_else(|| Cursor::at_end_of(&proved.tip(), &genesis));
    let lease = desk.shares.event_streams.lease(peer, 1);
    let lease = lease.ok_or_else(|| ErrorCode::Busy.because("too many event streams are open"))?;

    let mut ticks = desk.shares.ticker.subscribe(&source);
    // Lets a client that is cut off before its first event resume.
    let opening = format!("id: {cursor}\n\n");
    let had_passed = cursor.has_passed(proved.verdict_count());
    let mut reading = Reading { desk, peer, cursor, shard };
    // Only a status can tell the client that a verdict is not at hand, so the first are read before it.
    let mut events = tokio::select! {
        first = reading.next(None) => first?,
        () = frozen(source.clone()) => return Err(is_frozen()),
    };
    if had_passed || events.is_empty() {
        proved.ensure_growing()?;
        ensure_moving(&*source)?;
    }
    let events = async_stream::stream! {
        let _held = lease;
        yield opening;
        loop {
            if !events.is_empty() {
                yield events;
            } else if ticks.changed().await.is_err() {
                break;
            }
            let tick = ticks.borrow_and_update().clone();
            // The client learns the cause when it resumes.
            let Ok(next) = reading.next(tick).await else { break };
            events = next;
        }
    };
    let text = kept_alive(events.take_until(frozen(source)), half_close);
    Ok((HEADERS, Body::from_stream(text.map(Ok::<_, Infallible>))).into_response())
}

fn kept_alive(
    events: impl Stream<Item = String>,
    half_close: HalfClose,
) -> impl Stream<Item = String> {
    async_stream::stream! {
        let mut events = pin!(events);
        loop {
            let text = tokio::select! {
                biased;
                text = events.next() => text,
                _ = timeout(EVENT_KEEP_ALIVE, half_close.noticed()) => Some(KEEP_ALIVE.into()),
            };
            let Some(text) = text else { break };
            yield text;
        }
    }
}

/// How long the node's loop may yet stand still before `/health` says `frozen`.
fn time_to_freeze(source: &dyn Source) -> Option<Duration> {
    Duration::from_millis(FROZEN_MS + 1).checked_sub(source.since_last_turn())
}

/// A loop that is stuck cannot announce it, and the stream may itself be waiting for the disk.
async fn frozen(source: Arc<dyn Source>) {
    while let Some(left) = time_to_freeze(&*source) {
        tokio::time::sleep(left).await;
    }
}

/// A browser's `EventSource` gives up for good on any status but 200, and comes back when a stream
/// ends. So for it, a refusal that will pass becomes an empty stream.
pub async fn keep_browsers_trying(request: Request, next: Next) -> Response {
    let is_browser = request.uri().path() == "/v1/events"
        && request.headers().get(ACCEPT).is_some_and(|accept| accept == EVENT_STREAM);
    let response = next.run(request).await;
    if !is_browser || !response.headers().contains_key(RETRY_AFTER) {
        return response;
    }
    // A blank line would end a message without an id, and the browser may then forget its last.
    let stream = format!(": {}\nretry: 1000\n", response.status());
    (HEADERS, stream).into_response()
}
