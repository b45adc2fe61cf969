//! The stream of disputes, verdicts and alarms.

use super::extract::Query;
use crate::{
    feed::{Archive, Cursor, Tip},
    limits::{EVENT_KEEP_ALIVE, EVENT_STEP_VERDICTS},
    server::{Peer, Weight},
    source::{Desk, Source},
    ticker::ensure_moving,
    wire::{ErrorBody, ErrorCode, Event, FROZEN_MS},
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
use std::{convert::Infallible, sync::Arc, time::Duration};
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
    let mut cursor = resumed.unwrap_or_else(|| Cursor::at_end_of(&proved.tip(), &genesis));
    let lease = desk.shares.event_streams.lease(peer, 1);
    let lease = lease.ok_or_else(|| ErrorCode::Busy.because("too many event streams are open"))?;

    let mut ticks = desk.shares.ticker.subscribe(&source);
    // Lets a client that is cut off before its first event resume.
    let opening = sse::Event::default().id(cursor.to_string());
    let had_passed = cursor.has_passed(proved.verdict_count());
    // Only a status can tell the client that a verdict is not at hand, so the first are read before it.
    let mut events = tokio::select! {
        first = step_in_turn(&desk, peer, &mut cursor, shard) => first?,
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
            if events.is_empty() && ticks.changed().await.is_err() {
                break;
            }
            for event in events {
                yield event;
            }
            // A stream that has missed many ticks reads the archive, so a lag loses nothing.
            let tick = ticks.borrow_and_update().clone();
            let next = match tick.filter(|tick| tick.first() <= cursor.sequence()) {
                Some(tick) => step((&tick.tip, &*tick), &mut cursor, shard),
                None => Box::pin(step_in_turn(&desk, peer, &mut cursor, shard)).await,
            };
            // The client learns the cause when it resumes.
            let Ok(next) = next else { break };
            events = next;
        }
    };
    let events = Sse::new(events.map(Ok::<_, Infallible>).take_until(frozen(source)));
    Ok((UNBUFFERED, events.keep_alive(KeepAlive::new().interval(EVENT_KEEP_ALIVE))).into_response())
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

async fn step_in_turn(
    desk: &Desk,
    peer: Peer,
    cursor: &mut Cursor,
    shard: Option<u16>,
) -> Result<Vec<sse::Event>, ErrorBody> {
    let (proved, mut moved) = (desk.source.latest(), *cursor);
    let weight = match proved.verdict_count().saturating_sub(cursor.sequence()) {
        0 => Weight::Light,
        1..=EVENT_STEP_VERDICTS => Weight::Lookup,
        _ => Weight::Bulk,
    };
    let read = move || (step((&proved.tip(), &proved), &mut moved, shard), moved);
    let (events, moved) = desk.read(peer, weight, read).await;
    *cursor = moved;
    events
}

/// The next events after `cursor`, if there are any. A verdict that cannot be read is an error only
/// if nothing comes before it.
fn step(
    history: (&Tip, &impl Archive),
    cursor: &mut Cursor,
    shard: Option<u16>,
) -> Result<Vec<sse::Event>, ErrorBody> {
    let mut messages = Vec::new();
    for _ in 0..EVENT_STEP_VERDICTS {
        let events = match cursor.advance(history, shard) {
            Err(cause) if messages.is_empty() => return Err(cause),
            Ok(events) if !events.is_empty() => events,
            _ => break,
        };
        for (id, event) in events {
            let named = sse::Event::default().id(id.to_string()).event(event.name());
            messages.push(named.json_data(event).map_err(ErrorBody::internal)?);
        }
    }
    Ok(messages)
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
