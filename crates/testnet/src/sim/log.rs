//! The ideal log: it never forks, and makes a height at a steady pace while a quorum takes part.

use super::faults::Condition;
use crate::plan::Plan;
use lattice_ledger::{Effects, Ledger, Standing};
use lattice_protocol::{Entry, HexBytes, ValidatorId};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

/// From signing an entry to its arrival at the leader: a sync and a hop or two.
const DELIVERY_US: Range<u64> = 40_000..160_000;
/// A lost entry is sent again after this.
const RESEND_US: u64 = 1_000_000;
/// Heights that one leader makes in a row.
const TERM_HEIGHTS: u64 = 8;

pub(super) struct Log {
    pub ledger: Ledger,
    /// Entries that are not logged yet, and when each reaches the leader.
    pending: Vec<(u64, Entry)>,
    height: u64,
    leader: ValidatorId,
    rng: ChaCha8Rng,
}

impl Log {
    pub fn new(plan: &Plan) -> Self {
        let (ledger, rng) = (Ledger::new(plan.rules()), plan.scenario.rng("log", 0));
        Self { ledger, pending: Vec::new(), height: 0, leader: 0, rng }
    }

    pub fn send(&mut self, at_us: u64, entry: Entry, sender: Condition) {
        let mut delay_us = sender.delay.as_micros() as u64 + self.rng.random_range(DELIVERY_US);
        if sender.loss > 0.0 {
            let losses = (0..100).take_while(|_| self.rng.random_bool(sender.loss)).count();
            delay_us += losses as u64 * RESEND_US;
        }
        self.pending.push((at_us + delay_us, entry));
    }

    /// Drops what a validator that has lost its disk would no longer send.
    pub fn forget(&mut self, lost: impl Fn(ValidatorId) -> bool) {
        self.pending.retain(|(_, entry)| !entry.validator().is_some_and(&lost));
    }

    /// Makes a height at `now_us`, which moves log time by `step_us`, if a quorum takes part.
    pub fn extend(&mut self, now_us: u64, step_us: u64, all: &[Condition]) -> Option<Effects> {
        let of = |validator: ValidatorId| all[usize::from(validator)];
        if all.iter().filter(|each| each.takes_part()).count() < self.ledger.rules().quorum() {
            return None;
        }
        if self.height.is_multiple_of(TERM_HEIGHTS) || !of(self.leader).takes_part() {
            let present: Vec<_> = (0..all.len() as u16).filter(|&v| of(v).takes_part()).collect();
            self.leader = *present.choose(&mut self.rng)?;
        }
        self.height += 1;

        let censored = of(self.leader).censors;
        let is_heard = |sender: Condition| sender.takes_part() && (!censored || sender.censors);
        self.pending.sort_by_key(|(arrives_us, _)| *arrives_us);
        let arrived = self.pending.iter().take_while(|(arrives_us, _)| *arrives_us <= now_us);
        let entries: Vec<Entry> = (arrived.map(|(_, entry)| *entry))
            .filter(|entry| entry.validator().map(of).is_none_or(is_heard))
            .filter(|entry| self.ledger.wants(entry))
            .collect();
        let beacon = HexBytes(self.rng.random());
        let effects = self.ledger.apply(self.ledger.now_us() + step_us, &beacon, &entries);
        self.pending.retain(|(_, entry)| may_yet_count(&self.ledger, entry));
        Some(effects)
    }
}

fn may_yet_count(ledger: &Ledger, entry: &Entry) -> bool {
    match ledger.standing(entry) {
        Standing::Admissible | Standing::UnknownBlock => true,
        Standing::Refused(refusal) if refusal.is_temporary() => true,
        Standing::Repeat | Standing::Late => false,
        Standing::Conflicting | Standing::Refused(_) => ledger.wants(entry),
    }
}
