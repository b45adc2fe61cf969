//! Reads the parts of a request, failing with the API's own errors.

use crate::{
    server::receive,
    wire::{ErrorBody, ErrorCode},
};
use axum::extract::{FromRequest, FromRequestParts, Request};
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
pub struct Submission<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Submission<T> {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, _: &S) -> Result<Self, ErrorBody> {
        let (head, body) = request.into_parts();
        Self::parse(&receive(head.uri.path(), body).await?)
    }
}

impl<T: DeserializeOwned> Submission<T> {
    pub(crate) fn parse(body: &[u8]) -> Result<Self, ErrorBody> {
        let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let axum::Json(value) = axum::Json::from_bytes(json)
            .map_err(|rejection| ErrorCode::BadRequest.because(rejection.body_text()))?;
        // Types that answers have too must let unknown keys pass there.
        let (mut text, mut unknown) = (serde_json::Deserializer::from_slice(json), None);
        _ = serde_ignored::deserialize::<_, _, T>(&mut text, |key| {
            unknown.get_or_insert_with(|| format!("unknown field `{key}`"));
        });
        unknown.map_or(Ok(Self(value)), |cause| Err(ErrorCode::BadRequest.because(cause)))
    }
}
