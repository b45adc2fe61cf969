//! Lets pages of any origin read what is proved, and send what is signed.
//!
//! Other routes stay closed to them. Any page that an operator opens could otherwise read the state
//! of a validator on loopback, and the addresses of its peers.

use crate::BlockPart;
use axum::{
    extract::Request,
    http::{HeaderName, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};

const ANYONE: [(HeaderName, &str); 1] = [(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")];

fn is_open(method: &[u8], path: &str) -> bool {
    match (method, path) {
        (
            b"GET",
            "/v1/verdicts" | "/v1/events" | "/v1/handovers" | "/v1/stakes" | "/v1/work"
            | "/v1/heads",
        ) => true,
        (b"GET", _) => path.starts_with("/v1/verdicts/") || BlockPart::is_in(path),
        (b"POST", "/v1/blocks" | "/v1/reports") => true,
        _ => false,
    }
}

/// Inside the limits, so that a preflight is paid for.
pub async fn answer_preflight(request: Request, next: Next) -> Response {
    let intended = request.headers().get(header::ACCESS_CONTROL_REQUEST_METHOD);
    let is_allowed = intended.is_some_and(|it| is_open(it.as_bytes(), request.uri().path()));
    if request.method() != Method::OPTIONS || !is_allowed {
        return next.run(request).await;
    }
    let terms =
        [(header::ACCESS_CONTROL_ALLOW_HEADERS, "*"), (header::ACCESS_CONTROL_MAX_AGE, "86400")];
    (StatusCode::NO_CONTENT, ANYONE, terms).into_response()
}

/// Outside the limits, so that a page can read their refusals.
pub async fn allow(request: Request, next: Next) -> Response {
    if !is_open(request.method().as_str().as_bytes(), request.uri().path()) {
        return next.run(request).await;
    }
    let exposed = [(header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after, lattice-history")];
    (ANYONE, exposed, next.run(request).await).into_response()
}
