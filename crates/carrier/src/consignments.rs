//! The bytes that producers have left at this node, and when they go to their keepers.
//!
//! Until someone has run their block, the log names no holder. Among a thousand validators it takes minutes
//! to find this one by asking, so the keepers must have the parts while the block is open.

use crate::{
    Key,
    timers::{KEEPERS_TRUSTED_FOR, PRODUCER_RETURNS_WITHIN, SPREADS_APART},
};
use std::collections::BTreeMap;
use tokio::time::Instant;

struct Consignment {
    taken: Instant,
    spread: Option<Instant>,
    /// Its producer has been told to send the bytes again, and may take them to another node.
    is_turned_away: bool,
    was_open: bool,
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

impl Consignments {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self, key: Key, now: Instant) {
        let (spread, was_open) = self.0.get(&key).map(|it| (it.spread, it.was_open)).unzip();
        let (spread, was_open) = (spread.flatten(), was_open.unwrap_or(false));
        self.0.insert(key, Consignment { taken: now, spread, is_turned_away: false, was_open });
    }

    pub fn note_turned_away(&mut self, key: &Key) {
        self.0.entry(*key).and_modify(|it| it.is_turned_away = true);
    }

    pub fn note_spread(&mut self, key: &Key, now: Instant) {
        self.0.entry(*key).and_modify(|it| it.spread = Some(now));
    }

    /// Returns those that should be spread now, and forgets those that need this node no more.
    pub fn review(
        &mut self,
        standing: impl Fn(&Key) -> Standing,
        is_loose: impl Fn(&Key) -> bool,
        now: Instant,
    ) -> Vec<Key> {
        let mut due = Vec::new();
        self.0.retain(|key, it| match standing(key) {
            Standing::Unlogged => {
                it.was_open = false;
                // The folder's copy is written after the first spread.
                now < it.taken + SPREADS_APART || is_loose(key)
            }
            Standing::Held => false,
            Standing::Awaited => {
                // In a long backlog it has been to many nodes, and the last one will do.
                if !it.was_open && it.is_turned_away && now >= it.taken + PRODUCER_RETURNS_WITHIN {
                    it.spread = Some(now);
                }
                if it.spread.is_none_or(|at| now >= at + KEEPERS_TRUSTED_FOR) {
                    it.spread = Some(now);
                    due.push(*key);
                }
                it.was_open = true;
                true
            }
        });
        due
    }
}
