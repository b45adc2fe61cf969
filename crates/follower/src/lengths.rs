//! Refuses a body that is longer than the rules allow, before it is read.
//!
//! A follower holds no proof of `longest_data`. So it asks its upstreams about each block that is longer than
//! any that they have allowed. That costs a steady producer nothing.

use crate::{
    agreement::{Reply, unanimous},
    follower::Follower,
    forwarding::{Among, Route, Via},
    places::Errand,
    upstream::Upstream,
};
use lattice_api::{
    Peer, Unread,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Entry, Manifest, Signed};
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

/// For a block that is rightly signed. One upstream alone cannot have it refused.
pub async fn ensure_allowed(
    follower: &Follower,
    (via, client): (&Via, Peer),
    block: &Signed<Manifest>,
    unread: &mut Unread,
) -> Result<(), ErrorBody> {
    let (allowed, length) = (&follower.lengths.longest_allowed, unread.longest_part());
    if length <= allowed.load(Relaxed).max(READ_UNASKED) {
        return Ok(());
    }
    let (route, empty) = (Route::choose(follower, via, Among::Any)?, unread.without_bytes());
    let place = follower.places.take(client, Errand::of(&Entry::Block(*block)))?;
    let request = |upstream: &Upstream| empty.attach(block, upstream.post("/v1/blocks"));
    let answers = route.ask::<Reply>(Some(place), request, |_| true).await?;
    if unanimous(&answers, ErrorCode::BadRequest).is_some() {
        allowed.fetch_max(length, Relaxed);
    }
    unanimous(&answers, ErrorCode::TooLarge).map_or(Ok(()), Err)
}
