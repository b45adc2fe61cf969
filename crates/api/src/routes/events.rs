//! The stream of disputes, verdicts and alarms.

use super::extract::Query;
use crate::{
    feed::Cursor,
    history::History,
    limits::EVENT_KEEP_ALIVE,
    server::Peer,
    state::Api,
    wire::{ErrorBody, ErrorCode, Event},
};
use axum::{
    Extension,
    extract::State,
    http::HeaderMap,
    response::sse::{self, KeepAlive, Sse},
};
use futures::Stream;
use serde::Deserialize;
use tokio::sync::broadcast::error::RecvError;
use utoipa::IntoParams;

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
) -> Result<Sse<impl Stream<Item = Result<sse::Event, ErrorBody>>>, ErrorBody> {
    let header = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
    let after = header.as_deref().filter(|id| !id.is_empty()).or(query.after.as_deref());
    let resumed = after.map(str::parse::<Cursor>).transpose();
    let resumed = resumed.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let history = api.history()?;
    let mut cursor = resumed.unwrap_or_else(|| Cursor::at_end_of(history.ledger()));
    let lease = api.event_streams.lease(peer, 1);
    let lease = lease.ok_or_else(|| ErrorCode::Busy.because("too many event streams are open"))?;

    // Heights only wake the stream. It reads events from the history, so a lag loses nothing.
    let mut heights = api.node.subscribe();
    let events = async_stream::try_stream! {
        let _lease = lease;
        // Lets a client that is cut off before its first event resume.
        yield sse::Event::default().id(cursor.to_string());
        loop {
            let history = History::of(&api.node);
            let events = cursor.advance(history.ledger(), |sequence| history.verdict(sequence))?;
            drop(history);
            if events.is_empty() && matches!(heights.recv().await, Err(RecvError::Closed)) {
                break;
            }
            for (id, event) in events {
                let named = sse::Event::default().id(id.to_string()).event(event.name());
                yield named.json_data(event).map_err(ErrorBody::internal)?;
            }
            // A replay must take turns with other clients.
            tokio::task::yield_now().await;
        }
    };
    Ok(Sse::new(events).keep_alive(KeepAlive::new().interval(EVENT_KEEP_ALIVE)))
}
