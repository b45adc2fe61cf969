//! Turns every failure into a JSON answer that names its cause.

use crate::wire::{ErrorBody, ErrorCode};
use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use lattice_store::StoreError;
use std::fmt::Display;

impl ErrorCode {
    pub fn because(self, cause: impl Display) -> ErrorBody {
        ErrorBody { code: self, error: cause.to_string(), resume: None }
    }

    pub fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::BadSignature => StatusCode::FORBIDDEN,
            Self::NotFound | Self::NotFinal | Self::UnknownBlock => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::SlotTaken => StatusCode::CONFLICT,
            Self::OtherHistory | Self::NotKept => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Refused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::ValidatorsOnly => StatusCode::NOT_IMPLEMENTED,
            Self::DeadEnd => StatusCode::LOOP_DETECTED,
            Self::CatchingUp | Self::Busy | Self::Damaged | Self::Forked => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }
}

impl ErrorBody {
    /// The cause goes to the operator's log only, since it may name local files.
    pub(crate) fn internal(cause: impl Display) -> Self {
        tracing::error!(%cause, "could not answer a request");
        ErrorCode::Internal.because("the node could not read its data; its log has the cause")
    }
}

impl IntoResponse for ErrorBody {
    fn into_response(self) -> Response {
        let code = self.code;
        let mut response = (code.status(), Json(self)).into_response();
        if code.is_transient() {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

impl From<StoreError> for ErrorBody {
    fn from(cause: StoreError) -> Self {
        match cause {
            StoreError::Corrupt { .. } => {
                ErrorCode::Damaged.because(format!("{cause}; the node is repairing it"))
            }
            StoreError::Missing => ErrorCode::CatchingUp.because(cause),
            _ => Self::internal(cause),
        }
    }
}

impl From<PathRejection> for ErrorBody {
    fn from(rejection: PathRejection) -> Self {
        ErrorCode::BadRequest.because(rejection.body_text())
    }
}

impl From<QueryRejection> for ErrorBody {
    fn from(rejection: QueryRejection) -> Self {
        ErrorCode::BadRequest.because(rejection.body_text())
    }
}
