//! The ideal log: it never forks, and makes a height at the planner's pace while a quorum takes
//! part. Leaders have terms, and choose their batches as nodes do.

use super::faults::Condition;
use crate::plan::Plan;
use lattice_ledger::{Effects, Ledger, MAX_ENTRIES, Standing};
use lattice_ordering::TERM_VIEWS;
use lattice_planner::{Planner, Pool};
use lattice_protocol::{Entry, HexBytes, ValidatorId};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

/// From signing an entry to its arrival at the leader: a sync and a hop or two.
const DELIVERY_US: Range<u64> = 40_000..160_000;
/// A lost entry is sent again after this.
const RESEND_US: u64 = 1_000_000;
/// The most that one height moves log time, however long the outage before it.
const LONGEST_STEP_US: u64 = 3_000_000;
/// For how much log time a node goes on offering a report that is refused: a dispute may want it.
pub(super) const OFFERED_US: u64 = 60_000_000;

/// An entry that is not logged yet.
struct Offer {
    arrives_us: u64,
    /// In log time.
    signed_us: u64,
    entry: Entry,
}

pub(super) struct Log {
    pub ledger: Ledger,
    pub planner: Planner,
    offers: Vec<Offer>,
    view: u64,
    /// The virtual time of the latest height.
    extended_us: u64,
    entry_limit: usize,
    leader: ValidatorId,
    rng: ChaCha8Rng,
}

impl Log {
    pub fn new(plan: &Plan) -> Self {
        let pinned_ns = plan.scenario.pin_reference.then_some(super::MEDIAN_PROBE_NS as u32);
        Self {
            ledger: Ledger::new(plan.rules()).with_reference(pinned_ns),
            planner: Planner::default(),
            offers: Vec::new(),
            view: 0,
            extended_us: 0,
            entry_limit: MAX_ENTRIES,
            leader: 0,
            rng: plan.scenario.rng("log", 0),
        }
    }

    pub fn send(&mut self, at_us: u64, entry: Entry, sender: Condition) {
        let mut delay_us = sender.delay.as_micros() as u64 + self.rng.random_range(DELIVERY_US);
        if sender.loss > 0.0 {
            let losses = (0..100).take_while(|_| self.rng.random_bool(sender.loss)).count();
            delay_us += losses as u64 * RESEND_US;
        }
        let (arrives_us, signed_us) = (at_us + delay_us, self.ledger.now_us());
        self.offers.push(Offer { arrives_us, signed_us, entry });
    }

    /// Drops what a validator that has lost its disk would no longer send.
    pub fn forget(&mut self, lost: impl Fn(ValidatorId) -> bool) {
        self.offers.retain(|offer| !offer.entry.validator().is_some_and(&lost));
    }

    /// Makes a height at `now_us`, if a quorum takes part.
    pub fn extend(&mut self, now_us: u64, all: &[Condition]) -> Option<Effects> {
        let takes_part = |validator: ValidatorId| all[usize::from(validator)].takes_part();
        if all.iter().filter(|each| each.takes_part()).count() < self.ledger.rules().quorum() {
            return None;
        }
        if self.view.is_multiple_of(TERM_VIEWS) || !takes_part(self.leader) {
            let present: Vec<_> = (0..all.len() as u16).filter(|&v| takes_part(v)).collect();
            self.leader = *present.choose(&mut self.rng)?;
            self.view = self.view.next_multiple_of(TERM_VIEWS);
        }
        let step_us = (now_us - self.extended_us).clamp(1, LONGEST_STEP_US);
        (self.view, self.extended_us) = (self.view + 1, now_us);

        let (batch, beacon) = (self.choose_batch(now_us, all), HexBytes(self.rng.random()));
        let effects = self.ledger.apply(self.ledger.now_us() + step_us, &beacon, &batch);
        self.planner.follow(&self.ledger, &effects);
        self.entry_limit = self.planner.settings.next_entry_limit(self.entry_limit, step_us);
        self.offers.retain(|offer| may_yet_count(&self.ledger, offer));
        Some(effects)
    }

    fn choose_batch(&mut self, now_us: u64, all: &[Condition]) -> Vec<Entry> {
        let censored = all[usize::from(self.leader)].censors;
        let is_heard = |sender: Condition| sender.takes_part() && (!censored || sender.censors);
        self.offers.sort_by_key(|offer| offer.arrives_us);
        let mut queues = vec![Vec::new(); all.len()];
        for Offer { entry, .. } in self.offers.iter().take_while(|o| o.arrives_us <= now_us) {
            let peer = match (entry, entry.validator()) {
                // Each shard's producer is the client of another node.
                (Entry::Block(block), _) => usize::from(block.message.shard) % all.len(),
                (_, Some(signer)) if is_heard(all[usize::from(signer)]) => signer.into(),
                _ => continue,
            };
            if self.ledger.wants(entry) {
                queues[peer].push(*entry);
            }
        }
        let mut pool = Pool::default();
        for (peer, entries) in (0..).zip(queues).filter(|(_, entries)| !entries.is_empty()) {
            pool.add(peer, entries);
        }
        pool.select(&self.ledger, &self.planner.settings, self.entry_limit, |_| true).entries
    }
}

fn may_yet_count(ledger: &Ledger, Offer { entry, signed_us, .. }: &Offer) -> bool {
    match ledger.standing(entry) {
        Standing::Admissible | Standing::UnknownBlock => true,
        Standing::Repeat | Standing::Late => false,
        Standing::Conflicting => ledger.wants(entry),
        // A producer sends its block until it is taken.
        Standing::Refused(refusal) if matches!(entry, Entry::Block(_)) => refusal.is_temporary(),
        Standing::Refused(_) => ledger.now_us() < signed_us + OFFERED_US,
    }
}
