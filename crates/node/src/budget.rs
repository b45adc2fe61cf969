//! How much work a node does for others, in pieces of catching up.

use crate::timers::SECOND;
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;
use tokio::time::Instant;

const PIECES_A_SECOND: usize = 12_000;
const PIECES_A_SECOND_PER_PEER: usize = 3000;

/// Keeps the answering of peers from holding up this node's votes.
pub struct Budget {
    since: Instant,
    spent: BTreeMap<ValidatorId, usize>,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { since: now, spent: BTreeMap::new() }
    }

    pub fn allows(&mut self, peer: ValidatorId, now: Instant) -> bool {
        if now - self.since >= SECOND {
            *self = Self::new(now);
        }
        // A peer's first request is always answered, or a few greedy ones could starve the rest.
        self.spent.get(&peer).is_none_or(|&spent| {
            spent < PIECES_A_SECOND_PER_PEER && self.spent.values().sum::<usize>() < PIECES_A_SECOND
        })
    }

    pub fn spend(&mut self, peer: ValidatorId, pieces: usize) {
        *self.spent.entry(peer).or_default() += pieces;
    }
}
