//! A block as a client posts it: alone as JSON, or in a header with its bytes as the body.
//!
//! The header lets a server check the signature and the length before it reads any of the bytes.

use crate::{
    limits::{self, BODY_TIMEOUT},
    routes::extract::{Query, Submission},
    server::{Peer, Room},
    source::Desk,
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    body::{Body, BodyDataStream, Bytes, HttpBody},
    extract::{FromRequest, FromRequestParts, Request},
    http::header::EXPECT,
};
use futures::StreamExt;
use lattice_protocol::{Content, MAX_CONTENT_BYTES, Manifest, Signed};
use reqwest::RequestBuilder;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::{IntoParams, ToSchema};

pub const BLOCK_HEADER: &str = "lattice-block";
/// The header with which a follower asks for the receipt as soon as the bytes are stored (RFC 7240). It can
/// then tell an upload that is slow from one whose receipt is held.
const AT_ONCE: (&str, &str) = ("prefer", "respond-async");

/// What the body holds. Data and code lie end to end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = BlockBody)]
pub enum With {
    #[default]
    #[serde(rename = "data")]
    Data,
    #[serde(rename = "code")]
    Code,
    #[serde(rename = "data,code")]
    Both,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WithQuery {
    /// Beside the header `Lattice-Block`: what the body holds. The default is `data`.
    #[param(inline, nullable = false)]
    with: Option<With>,
}

pub struct Parcel {
    pub block: Signed<Manifest>,
    pub unread: Option<Unread>,
    /// Its sender does not want the receipt held back.
    pub is_hurried: bool,
}

/// The bytes that come with a block.
pub struct Unread {
    shard: u16,
    with: With,
    /// Each with its name.
    parts: Vec<(&'static str, Content)>,
    body: Drained,
}

/// The same, once they have been checked.
#[derive(Clone)]
pub struct Load {
    with: With,
    bytes: Bytes,
    /// Its sender's, at a server.
    room: Option<Arc<Room>>,
}

/// If it is dropped unread, the rest is thrown away as it comes. Many clients read no answer before they
/// have sent all, and would see a broken connection in place of the refusal.
struct Drained(Option<BodyDataStream>, bool);

impl Drained {
    fn new(body: Body, waits_to_be_asked: bool) -> Self {
        Self(Some(body.into_data_stream()), waits_to_be_asked)
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        if let Self(Some(_), false) = self {
            let mut rest = self.0.take().expect("it has just matched");
            let drain = async move { while let Some(Ok(_)) = rest.next().await {} };
            tokio::spawn(timeout(limits::DRAIN_TIMEOUT, drain));
        }
    }
}

fn bad(cause: impl std::fmt::Display) -> ErrorBody {
    ErrorCode::BadRequest.because(cause)
}

impl With {
    fn parts_of(self, block: &Manifest) -> Result<Vec<(&'static str, Content)>, ErrorBody> {
        let all = [("data", block.data), ("code", block.code)];
        let named = |&(name, content): &(&'static str, Option<Content>)| {
            let cause =
                || bad(format!("the block names no {name}; `with` says what the body holds"));
            content.map(|it| (name, it)).ok_or_else(cause)
        };
        let brought = match self {
            Self::Data => &all[..1],
            Self::Code => &all[1..],
            Self::Both => &all[..],
        };
        brought.iter().map(named).collect()
    }
}

impl<S: Send + Sync> FromRequest<S> for Parcel {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, state: &S) -> Result<Self, ErrorBody> {
        let (mut head, body) = request.into_parts();
        let query = Query::<WithQuery>::from_request_parts(&mut head, state).await;
        let is_hurried = head.headers.get(AT_ONCE.0).is_some_and(|it| it == AT_ONCE.1);
        let Some(header) = head.headers.get(BLOCK_HEADER) else {
            if query?.0.with.is_some() {
                return Err(bad("`with` needs the signed block in the header Lattice-Block"));
            }
            let Submission(block) =
                Submission::from_request(Request::from_parts(head, body), state).await?;
            return Ok(Self { block, unread: None, is_hurried });
        };
        let stated = body.size_hint().exact();
        let body = Drained::new(body, head.headers.contains_key(EXPECT));
        let with = query?.0.with.unwrap_or_default();
        let Submission::<Signed<Manifest>>(block) = Submission::parse(header.as_bytes())
            .map_err(|cause| bad(format!("in the header Lattice-Block: {cause}")))?;
        let (shard, parts) = (block.message.shard, with.parts_of(&block.message)?);
        if let Some((name, _)) = parts.iter().find(|(_, it)| it.bytes() > MAX_CONTENT_BYTES) {
            return Err(ErrorCode::TooLarge.because(format!(
                "the block's {name} is over {MAX_CONTENT_BYTES} bytes, which no network allows"
            )));
        }
        let unread = Unread { shard, with, parts, body };
        // An empty body is refused last, since a follower sends one to hear of any other refusal.
        match stated.map(|it| it as usize).filter(|&it| it != 0 && it != unread.length()) {
            Some(stated) => Err(unread.misfit(stated)),
            None => Ok(Self { block, unread: Some(unread), is_hurried }),
        }
    }
}

impl Unread {
    fn length(&self) -> usize {
        self.parts.iter().map(|(_, it)| it.bytes()).sum()
    }

    pub fn longest_part(&self) -> usize {
        self.parts.iter().map(|(_, it)| it.bytes()).max().unwrap_or(0)
    }

    /// A request with this gets the refusal that one with the bytes would get before they are read, or else
    /// `bad-request`. Nothing is stored or logged.
    pub fn without_bytes(&self) -> Load {
        Load { with: self.with, bytes: Bytes::new(), room: None }
    }

    fn misfit(&self, length: usize) -> ErrorBody {
        let names = Vec::from_iter(self.parts.iter().map(|(name, _)| *name)).join(" and ");
        let named = self.length();
        let (code, way) = match length > named {
            true => (ErrorCode::TooLarge, "longer"),
            false => (ErrorCode::BadRequest, "shorter"),
        };
        code.because(format!("the body is {way} than the {named} bytes of the block's {names}"))
    }

    /// Call it only for a block that is rightly signed.
    pub async fn receive(mut self, desk: &Desk, client: Peer) -> Result<Load, ErrorBody> {
        let (sender, shares) = ((client, self.shard), desk.shares.clone());
        let mut room = shares.transfers.upload(sender, self.length())?;
        self.body.1 = false;
        // On the HTTP thread, where each chunk costs no change of threads.
        let read = tokio::spawn(async move {
            let bytes = self.read(|bytes| shares.transfers.widen(&mut room, sender, bytes)).await?;
            Ok::<_, ErrorBody>((Bytes::from(bytes), room, self))
        });
        let (bytes, room, Self { with, parts, .. }) = read.await.map_err(ErrorBody::internal)??;
        let mut at = 0;
        for (name, content) in parts {
            let found = Content::of(&bytes[at..at + content.bytes()]).expect("it has a length");
            if found != content {
                let (found, named) = (found.root, content.root);
                return Err(bad(format!(
                    "the body's {name} has the root {found}, but the block names {named}"
                )));
            }
            at += content.bytes();
        }
        Ok(Load { with, bytes, room: Some(room.into()) })
    }

    async fn read(
        &mut self,
        mut make_room: impl FnMut(usize) -> Result<(), ErrorBody>,
    ) -> Result<Vec<u8>, ErrorBody> {
        let (mut deadline, length) = (Instant::now() + BODY_TIMEOUT, self.length());
        let mut bytes = Vec::with_capacity(length);
        while let Some(body) = &mut self.body.0 {
            let chunk = timeout_at(deadline, body.next()).await.map_err(|_| {
                let least = limits::LEAST_BYTES_PER_SECOND;
                ErrorCode::RequestTimeout
                    .because(format!("the body came at under {least} bytes a second"))
            })?;
            match chunk.transpose().map_err(bad)? {
                Some(chunk) if bytes.len() + chunk.len() > length => {
                    return Err(self.misfit(length + 1));
                }
                Some(chunk) => {
                    make_room(bytes.len() + chunk.len())?;
                    bytes.extend_from_slice(&chunk);
                    // A quick start earns no long pause, in which the bytes would hold their room.
                    deadline = (deadline + limits::time_to_send(chunk.len()))
                        .min(Instant::now() + BODY_TIMEOUT);
                }
                None => self.body.0 = None,
            }
        }
        if bytes.len() < length { Err(self.misfit(bytes.len())) } else { Ok(bytes) }
    }
}

impl Load {
    /// `None` if there is neither.
    pub fn of(data: Option<Bytes>, code: Option<Bytes>) -> Option<Self> {
        let (with, bytes) = match (data, code) {
            (Some(data), Some(code)) => (With::Both, [data, code].concat().into()),
            (Some(data), None) => (With::Data, data),
            (None, code) => (With::Code, code?),
        };
        Some(Self { with, bytes, room: None })
    }

    /// For one that has been checked against this block. Each holds the sender's room.
    pub(crate) fn parts(&self, block: &Manifest) -> Vec<(Content, Bytes)> {
        let whole = || self.bytes.clone();
        let mut rest = self.room.clone().map_or_else(whole, |room| room.cover(whole()));
        let parts = self.with.parts_of(block).into_iter().flatten();
        parts.map(|(_, content)| (content, rest.split_to(content.bytes()))).collect()
    }

    pub fn length(&self) -> usize {
        self.bytes.len()
    }

    /// [`Self::attach`], for a sender that does not want the receipt held back.
    pub fn hand_over(&self, block: &Signed<Manifest>, request: RequestBuilder) -> RequestBuilder {
        self.attach(block, request).header(AT_ONCE.0, AT_ONCE.1)
    }

    /// Fills in a `POST /v1/blocks`. The request does not hold the sender's room.
    pub fn attach(&self, block: &Signed<Manifest>, request: RequestBuilder) -> RequestBuilder {
        let block = serde_json::to_string(block).expect("its keys are strings");
        request.header(BLOCK_HEADER, block).query(&[("with", self.with)]).body(self.bytes.clone())
    }
}
