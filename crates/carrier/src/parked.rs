//! Requests for parts that are on their way here, from a peer or from the disk.

use crate::{Key, timers::REQUEST_KEPT_FOR};
use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, ops::RangeInclusive};
use tokio::time::Instant;

const MOST_OF_A_PEER: usize = 1024;

#[derive(Default)]
pub struct Parked {
    requests: BTreeMap<(Key, u32, ValidatorId), Instant>,
    counts: BTreeMap<ValidatorId, usize>,
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn add(&mut self, key: Key, index: u32, peer: ValidatorId, now: Instant) {
        let count = self.counts.entry(peer).or_default();
        if *count < MOST_OF_A_PEER && self.requests.insert((key, index, peer), now).is_none() {
            *count += 1;
        }
    }

    /// Removes those for these parts whose peers `picks` agrees to.
    pub fn take(
        &mut self,
        key: Key,
        parts: RangeInclusive<u32>,
        picks: impl Fn(ValidatorId) -> bool,
    ) -> Vec<(u32, ValidatorId)> {
        let range = (key, *parts.start(), 0)..=(key, *parts.end(), ValidatorId::MAX);
        let taken = self.requests.extract_if(range, |&(.., peer), _| picks(peer));
        let taken = Vec::from_iter(taken.map(|((_, index, peer), _)| (index, peer)));
        taken.iter().for_each(|(_, peer)| *self.counts.entry(*peer).or_default() -= 1);
        taken
    }

    pub fn expire(&mut self, now: Instant) {
        let expired = self.requests.extract_if(.., |_, at| now >= *at + REQUEST_KEPT_FOR);
        expired.for_each(|((.., peer), _)| *self.counts.entry(peer).or_default() -= 1);
    }
}
