//! Finds out whether a body is to be read, before it is.
//!
//! A follower holds no proof of `longest_data`. So it asks its upstreams about each block that is longer than
//! any that they have allowed. That costs a steady producer nothing. It also asks about each block that no key
//! in force has signed, since only a validator can tell a former or a coming key from a false one.

use crate::{
    agreement::{Reply, agreed, unanimous},
    follower::Follower,
    forwarding::{Among, Route, Via},
    places::Errand,
    upstream::{Failure, Upstream},
};
use lattice_api::{
    Peer, Unread,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Manifest, Signed};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// So few bytes are read about as quickly as a question is answered.
const READ_UNASKED: usize = 64 << 10;

#[derive(Default)]
pub struct Lengths {
    longest_allowed: AtomicUsize,
}

impl Lengths {
    /// A motion may have lowered the rule.
    pub fn note_refusal(&self, refusal: &ErrorBody) {
        if refusal.code == ErrorCode::TooLarge {
            self.longest_allowed.store(0, Relaxed);
        }
    }
}

fn wants_bytes(answer: &Result<Reply, Failure>) -> bool {
    matches!(answer, Err(Failure::Refused(it)) if it.code == ErrorCode::BadRequest)
}

/// The block's answer, if no upstream wants its bytes. One upstream alone cannot have it refused.
pub async fn answer_without_bytes(
    follower: &Follower,
    (via, client, errand): (&Via, Peer, Errand),
    block: &Signed<Manifest>,
    unread: &mut Unread,
) -> Result<Option<Reply>, ErrorBody> {
    let (allowed, length) = (&follower.lengths.longest_allowed, unread.longest_part());
    let is_signed = matches!(errand, Errand::Entry(_));
    if is_signed && length <= allowed.load(Relaxed).max(READ_UNASKED) {
        return Ok(None);
    }
    let (route, empty) = (Route::choose(follower, via, Among::Any)?, unread.without_bytes());
    let place = follower.places.take(client, errand)?;
    let request = |upstream: &Upstream| empty.attach(block, upstream.post("/v1/blocks"));
    let answers = route.ask(Some(place), request, |it| it.is_ok() || wants_bytes(it)).await?;
    if answers.iter().all(wants_bytes) {
        allowed.fetch_max(length, Relaxed);
    }
    match is_signed || answers.iter().any(wants_bytes) {
        true => unanimous(&answers, ErrorCode::TooLarge).map_or(Ok(None), Err),
        false => agreed(&answers).map(Some),
    }
}
