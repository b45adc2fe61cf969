//! How many catch-up requests a node answers.

use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const ANSWERS_A_SECOND: u32 = 100;
const ANSWERS_A_SECOND_PER_PEER: u32 = 20;

/// Keeps the answering of peers from holding up this node's votes.
pub struct Budget {
    since: Instant,
    answers: BTreeMap<ValidatorId, u32>,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { since: now, answers: BTreeMap::new() }
    }

    pub fn allows(&mut self, peer: ValidatorId, now: Instant) -> bool {
        if now - self.since >= Duration::from_secs(1) {
            *self = Self::new(now);
        }
        let total: u32 = self.answers.values().sum();
        let answers = self.answers.entry(peer).or_default();
        // A peer's first request is always answered, or a few greedy ones could starve the rest.
        let is_allowed =
            *answers == 0 || (*answers < ANSWERS_A_SECOND_PER_PEER && total < ANSWERS_A_SECOND);
        *answers += u32::from(is_allowed);
        is_allowed
    }
}
