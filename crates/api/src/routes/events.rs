//! The stream of disputes, verdicts and alarms.

use super::extract::Query;
use crate::{
    feed::Cursor,
    history::History,
    limits::{EVENT_KEEP_ALIVE, EVENT_STEP_VERDICTS},
    server::{Peer, Weight},
    state::Api,
    wire::{ErrorBody, ErrorCode, Event, FROZEN_MS, STALLED_MS},
};
use axum::{
    Extension,
    extract::{Request, State},
    http::{
        HeaderMap,
        header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER},
    },
    middleware::Next,
    response::{
        IntoResponse, Response,
        sse::{self, KeepAlive, Sse},
    },
};
use futures::StreamExt;
use serde::Deserialize;
use std::{convert::Infallible, time::Duration};
use tokio::{sync::broadcast::error::RecvError, time::timeout};
use utoipa::IntoParams;

const EVENT_STREAM: &str = "text/event-stream";
/// Without it nginx holds events back until its buffer is full.
const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// An event's id, from any node, or `0` for the network's start. By default, now.
    after: Option<String>,
}

/// Disputes, verdicts and alarms, as server-sent events
#[utoipa::path(get, path = "/v1/events", tag = "verdicts",
    params(EventQuery, ("Last-Event-ID" = Option<String>, Header, description = "Overrides `after`")),
    responses((status = 200, description = "Each event's `data`", body = Event, content_type = "text/event-stream")),
)]
pub async fn stream_events(
    State(api): State<Api>,
    Extension(peer): Extension<Peer>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<Response, ErrorBody> {
    let header = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
    let after = header.as_deref().filter(|id| !id.is_empty()).or(query.after.as_deref());
    let resumed = after.map(str::parse::<Cursor>).transpose();
    let resumed = resumed.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let history = api.history()?;
    let is_frozen = || ErrorCode::CatchingUp.because("the node is frozen");
    time_to_freeze(&api).ok_or_else(is_frozen)?;
    let mut cursor = resumed.unwrap_or_else(|| Cursor::at_end_of(history.ledger()));
    if cursor.has_passed(history.verdict_count()) {
        history.ensure_growing()?;
        let stalled = || ErrorCode::CatchingUp.because("nothing has become final here lately");
        time_to_stall(&api).ok_or_else(stalled)?;
    }
    let lease = api.event_streams.lease(peer, 1);
    let lease = lease.ok_or_else(|| ErrorCode::Busy.because("too many event streams are open"))?;

    // Heights only wake the stream. It reads events from the history, so a lag loses nothing.
    let mut heights = api.node.subscribe();
    let attention = api.node.attend().await;
    // Lets a client that is cut off before its first event resume.
    let opening = sse::Event::default().id(cursor.to_string());
    // Only a status can tell the client that a verdict is not at hand, so the first are read before it.
    let mut events = tokio::select! {
        first = step_in_turn(&api, peer, &mut cursor) => first?,
        () = frozen(api.clone()) => return Err(is_frozen()),
    };
    let frozen = frozen(api.clone());
    let events = async_stream::stream! {
        let _held = (lease, attention);
        yield opening;
        loop {
            if events.is_empty() {
                // No height announces that the node is cut off, has lost its seat, or was left behind by a rival history.
                let is_over = match timeout(time_to_stall(&api).unwrap_or_default(), heights.recv()).await {
                    Ok(height) => matches!(height, Err(RecvError::Closed)),
                    Err(_) => time_to_stall(&api).is_none(),
                };
                if is_over || api.growing_history().is_err() {
                    break;
                }
            }
            for event in events {
                yield event;
            }
            // The client learns the cause when it resumes.
            let Ok(next) = step_in_turn(&api, peer, &mut cursor).await else { break };
            events = next;
        }
    };
    let events = Sse::new(events.map(Ok::<_, Infallible>).take_until(frozen));
    Ok((UNBUFFERED, events.keep_alive(KeepAlive::new().interval(EVENT_KEEP_ALIVE))).into_response())
}

/// How long the node may yet go without a height. It cannot tell a halt from being cut off.
/// The time since its loop last turned is left to [`frozen`], so that `/health` names that cause.
fn time_to_stall(api: &Api) -> Option<Duration> {
    let age = api.final_age().saturating_sub(api.node.since_last_turn());
    Duration::from_millis(STALLED_MS).checked_sub(age)
}

/// How long the node's loop may yet stand still before `/health` says `frozen`.
fn time_to_freeze(api: &Api) -> Option<Duration> {
    Duration::from_millis(FROZEN_MS + 1).checked_sub(api.node.since_last_turn())
}

/// A loop that is stuck cannot announce it, and the stream may itself be waiting for the disk.
async fn frozen(api: Api) {
    while let Some(left) = time_to_freeze(&api) {
        tokio::time::sleep(left).await;
    }
}

async fn step_in_turn(
    api: &Api,
    peer: Peer,
    cursor: &mut Cursor,
) -> Result<Vec<sse::Event>, ErrorBody> {
    let history = History::of(&api.node);
    let weight = match cursor.verdicts_behind(history.verdict_count()) {
        0 => Weight::Light,
        1..=EVENT_STEP_VERDICTS => Weight::Lookup,
        _ => Weight::Bulk,
    };
    let turn = api.admission.turn(peer, weight).await;
    let (next, events) = api.admission.perform(turn, weight, step(history, *cursor)).await?;
    *cursor = next;
    Ok(events)
}

/// The next events after `cursor`, if there are any, and the cursor after them. A verdict that
/// cannot be read is an error only if nothing comes before it.
async fn step(
    history: History,
    mut cursor: Cursor,
) -> Result<(Cursor, Vec<sse::Event>), ErrorBody> {
    let mut messages = Vec::new();
    for _ in 0..EVENT_STEP_VERDICTS {
        let events = match cursor.advance(history.ledger(), |sequence| history.verdict(sequence)) {
            Err(cause) if messages.is_empty() => return Err(cause),
            Ok(events) if !events.is_empty() => events,
            _ => break,
        };
        for (id, event) in events {
            let named = sse::Event::default().id(id.to_string()).event(event.name());
            messages.push(named.json_data(event).map_err(ErrorBody::internal)?);
        }
    }
    Ok((cursor, messages))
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
    ([(CONTENT_TYPE, EVENT_STREAM), (CACHE_CONTROL, "no-cache")], stream).into_response()
}
