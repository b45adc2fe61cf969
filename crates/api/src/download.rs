//! The answer to a request for a block's data or code, from a validator or a follower.

use crate::{
    server::Peer,
    source::Desk,
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    Extension,
    body::Bytes,
    http::{
        HeaderMap, StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH, X_CONTENT_TYPE_OPTIONS},
    },
    response::{IntoResponse, Response},
};
use lattice_protocol::{Content, Decision, Manifest, Verdict};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::ToSchema;

/// Which of a block's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BlockPart {
    Data,
    Code,
}

/// Marks an answer whose memory is accounted for.
#[derive(Clone)]
pub(crate) struct Accounted;

pub struct Download {
    pub content: Content,
    is_final: bool,
}

impl BlockPart {
    pub fn name(self) -> &'static str {
        match self {
            Self::Data => "data",
            Self::Code => "code",
        }
    }

    pub(crate) fn is_in(path: &str) -> bool {
        path.starts_with("/v1/blocks/") && (path.ends_with("/data") || path.ends_with("/code"))
    }

    fn of(self, block: Option<Manifest>) -> Result<Content, ErrorBody> {
        let content = block.and_then(|it| if self == Self::Data { it.data } else { it.code });
        content.ok_or_else(|| {
            ErrorCode::NotFound.because(format!("the block names no {}", self.name()))
        })
    }
}

impl Download {
    pub(crate) fn of_undecided(block: Manifest, part: BlockPart) -> Result<Self, ErrorBody> {
        Ok(Self { content: part.of(Some(block))?, is_final: false })
    }

    pub fn of_verdict(verdict: &Verdict, part: BlockPart) -> Result<Self, ErrorBody> {
        let content = part.of(verdict.statement())?;
        match verdict.decision {
            Decision::Accept => Ok(Self { content, is_final: true }),
            Decision::Reject => {
                Err(ErrorCode::NotKept.because("the block was rejected, so no one keeps its bytes"))
            }
        }
    }

    /// `fetch` gives bytes that it has checked. It is not started for a client that has them.
    pub async fn answer(
        self,
        (desk, client, request): (&Desk, Peer, &HeaderMap),
        fetch: impl Future<Output = Result<Bytes, ErrorBody>>,
    ) -> Result<Response, ErrorBody> {
        let tag = format!("\"{}\"", self.content.root);
        let known = request.get_all(IF_NONE_MATCH).iter().filter_map(|it| it.to_str().ok());
        let is_known =
            known.flat_map(|it| it.split(',')).any(|it| it.trim().trim_start_matches("W/") == tag);
        // Not for good, since a history that is continued from an earlier height can fill the slot anew.
        let caching = if self.is_final { "public, max-age=3600" } else { "no-cache" };
        let headers = [(ETAG, tag), (CACHE_CONTROL, caching.into())];
        if is_known {
            return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
        }
        let room = Arc::new(desk.shares.transfers.download(client, self.content.bytes())?);
        // A producer chose the bytes, so no browser may take them for a page.
        let kind =
            [(CONTENT_TYPE, "application/octet-stream"), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
        Ok((headers, kind, Extension(Accounted), room.cover(fetch.await?)).into_response())
    }
}
