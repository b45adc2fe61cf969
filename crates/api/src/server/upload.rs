//! Receives a request's body. Its client sets the pace, so nothing shared may be held meanwhile.

use crate::{
    limits::{BODY_BYTES, BODY_TIMEOUT, MOTION_BYTES, TESTIMONY_BYTES},
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    body::{Body, Bytes},
    extract::{DefaultBodyLimit, FromRequest, Request},
    http::StatusCode,
};

pub async fn receive(path: &str, body: Body) -> Result<Bytes, ErrorBody> {
    let most_bytes = match path {
        "/v1/proofs" => TESTIMONY_BYTES,
        "/v1/motions" | "/v1/proposals" => MOTION_BYTES,
        _ => BODY_BYTES,
    };
    let mut request = Request::new(body);
    DefaultBodyLimit::max(most_bytes).apply(&mut request);
    let body = tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, &())).await;
    let body = body.map_err(|_| {
        ErrorCode::RequestTimeout.because(format!("the body took over {BODY_TIMEOUT:?}"))
    })?;
    body.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => {
            let advice = match path {
                "/v1/blocks" => {
                    "; to send a block's bytes, put the block in the header Lattice-Block"
                }
                _ => "",
            };
            ErrorCode::TooLarge.because(format!("the body is over {most_bytes} bytes{advice}"))
        }
        _ => ErrorCode::BadRequest.because(rejection.body_text()),
    })
}
