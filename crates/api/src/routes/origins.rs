//! Lets pages of any origin read what is proved, and send what is signed.
//!
//! Other routes stay closed to them. Any page that an operator opens could otherwise read the state
//! of a validator on loopback, and the addresses of its peers.

use axum::{
    extract::Request,
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};

fn is_open(method: &[u8], path: &str) -> bool {
    match (method, path) {
        (b"GET", "/v1/verdicts" | "/v1/events" | "/v1/handovers" | "/v1/stakes" | "/v1/work") => {
            true
        }
        (b"GET", _) => path.starts_with("/v1/verdicts/"),
        (b"POST", "/v1/blocks" | "/v1/reports") => true,
        _ => false,
    }
}

pub async fn allow(request: Request, next: Next) -> Response {
    let intended = request.headers().get(header::ACCESS_CONTROL_REQUEST_METHOD);
    let intended = intended.filter(|_| request.method() == Method::OPTIONS);
    let method = intended.map_or(request.method().as_str().as_bytes(), HeaderValue::as_bytes);
    if !is_open(method, request.uri().path()) {
        return next.run(request).await;
    }
    let anyone = [(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")];
    if intended.is_some() {
        let terms = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "*"),
            (header::ACCESS_CONTROL_MAX_AGE, "86400"),
        ];
        return (StatusCode::NO_CONTENT, anyone, terms).into_response();
    }
    let exposed = [(header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after")];
    (anyone, exposed, next.run(request).await).into_response()
}
