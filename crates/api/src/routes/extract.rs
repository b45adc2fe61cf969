//! Reads the parts of a request, failing with the API's own errors.

use crate::{
    limits::{BODY_BYTES, BODY_TIMEOUT},
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    body::Bytes,
    extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request},
    http::StatusCode,
};
use serde::{Deserialize, de::DeserializeOwned};

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ErrorBody))]
pub struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ErrorBody))]
pub struct Query<T>(pub T);

/// Of a route that has no parameters.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoKeys {}

/// A JSON body, whatever its `Content-Type`: the signature, not the browser, guards these routes.
pub struct Submission<T, const MOST_BYTES: usize = BODY_BYTES>(pub T);

impl<T: DeserializeOwned, S: Send + Sync, const MOST_BYTES: usize> FromRequest<S>
    for Submission<T, MOST_BYTES>
{
    type Rejection = ErrorBody;

    async fn from_request(mut request: Request, state: &S) -> Result<Self, ErrorBody> {
        DefaultBodyLimit::max(MOST_BYTES).apply(&mut request);
        let body = tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, state)).await;
        let body = body.map_err(|_| {
            ErrorCode::RequestTimeout.because(format!("the body took over {BODY_TIMEOUT:?}"))
        })?;
        let body = body.map_err(|rejection| match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                ErrorCode::TooLarge.because(format!("the body is over {MOST_BYTES} bytes"))
            }
            _ => ErrorCode::BadRequest.because(rejection.body_text()),
        })?;
        let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
        let parsed = axum::Json::from_bytes(json).map(|axum::Json(value)| Self(value));
        parsed.map_err(|rejection| ErrorCode::BadRequest.because(rejection.body_text()))
    }
}
