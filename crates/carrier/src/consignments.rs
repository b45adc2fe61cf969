//! The bytes that producers have left at this node, and when they go to their keepers.
//!
//! Until someone has run their block, the log names no holder. Among a thousand validators it takes minutes
//! to find this one by asking, so the keepers must have the parts while the block is open. But a block that has
//! waited has been to many nodes. So each offers it to a keeper of its first part, who asks one of them.

use crate::{Key, timers::SPREADS_APART};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// After so many it is spread unasked, since liars may have kept them from being taken.
const OFFERS_TRUSTED: usize = 15;

#[derive(Default)]
struct Consignment {
    /// Its producer has just been here.
    taken: Option<Instant>,
    /// When it was last offered or spread.
    sent: Option<Instant>,
    /// Since its block was logged.
    offers: usize,
}

#[derive(Default)]
pub struct Consignments(BTreeMap<Key, Consignment>);

/// What the log says of some bytes.
pub enum Standing {
    /// No open block names them.
    Unlogged,
    /// One does, and no one has run it.
    Awaited,
    Held,
}

pub enum Step {
    /// With the number of earlier offers.
    Offer(usize),
    Spread,
}

impl Consignments {
    pub fn take(&mut self, key: Key, now: Instant) {
        self.0.entry(key).or_default().taken = Some(now);
    }

    /// For a file that was in the folder when its block was logged, however long ago it came.
    pub fn resume(&mut self, key: Key) {
        self.0.entry(key).or_default();
    }

    pub fn is_offered(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|it| it.offers > 0)
    }

    pub fn note_spread(&mut self, key: &Key, now: Instant) {
        self.0.entry(*key).and_modify(|it| it.sent = Some(now));
    }

    /// Call it at each height. Returns what is due, and forgets those that need this node no more.
    pub fn review(
        &mut self,
        standing: impl Fn(&Key) -> Standing,
        gap: impl Fn(&Key) -> Duration,
        now: Instant,
    ) -> Vec<(Key, Step)> {
        let mut due = Vec::new();
        self.0.retain(|key, it| match standing(key) {
            Standing::Unlogged => {
                it.offers = 0;
                // The folder's copy is written a moment after they are taken.
                it.taken.is_some_and(|at| now < at + SPREADS_APART)
            }
            Standing::Held => false,
            Standing::Awaited => {
                if it.sent.is_none_or(|at| now >= at + gap(key)) {
                    (it.sent, it.offers) = (Some(now), it.offers + 1);
                    let is_trusted = !it.offers.is_multiple_of(OFFERS_TRUSTED);
                    due.push((
                        *key,
                        if is_trusted { Step::Offer(it.offers - 1) } else { Step::Spread },
                    ));
                }
                true
            }
        });
        due
    }
}
