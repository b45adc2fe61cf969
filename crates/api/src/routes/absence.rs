//! A 404 says that the network has no such thing, which a node that lags or is cut off cannot know.

use crate::{server::Peer, source::Desk, wire::ErrorBody};
use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::Response,
};

/// Repeats a read that found nothing, once the node has all that was final anywhere when it came.
pub async fn confirm(
    State(desk): State<Desk>,
    Extension(peer): Extension<Peer>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorBody> {
    let (head, body) = request.into_parts();
    let response = next.clone().run(Request::from_parts(head.clone(), body)).await;
    let has_made_sure = head.uri.query() == Some("current=true");
    if response.status() != StatusCode::NOT_FOUND || !head.method.is_safe() || has_made_sure {
        return Ok(response);
    }
    desk.confirmation(peer).await?;
    Ok(next.run(Request::from_parts(head, Body::empty())).await)
}
