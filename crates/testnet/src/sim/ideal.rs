//! The network of a scenario without lines: every round of votes takes the same time.

use super::{
    Timing,
    faults::Condition,
    lines::patience::Patience,
    micros,
    network::{Network, Opening, Term},
};
use lattice_ordering::VIEW_TIMEOUT;
use lattice_protocol::{Entry, ValidatorId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, time::Duration};

const VOTE_ROUND: Duration = Duration::from_millis(150);
const ENTRY_COST: Duration = Duration::from_micros(20);
/// From signing an entry to its arrival at the leader: a sync and a hop or two.
const DELIVERY_US: Range<u64> = 40_000..160_000;
/// A lost entry is sent again after this.
const RESEND_US: u64 = 1_000_000;

pub(super) struct Ideal {
    vote_round_us: u64,
    entry_cost: Duration,
    proposed_us: u64,
    /// From then until the notarization.
    round_us: u64,
    patience: Patience,
}

impl Ideal {
    pub fn new(timing: Timing) -> Self {
        Self {
            vote_round_us: micros(timing.vote_round.unwrap_or(VOTE_ROUND)),
            entry_cost: timing.entry_cost.unwrap_or(ENTRY_COST),
            proposed_us: 0,
            round_us: 0,
            patience: Patience::new(),
        }
    }
}

impl Network for Ideal {
    fn deliver(
        &mut self,
        at_us: u64,
        _: &Entry,
        sender: Condition,
        _: Option<ValidatorId>,
        rng: &mut ChaCha8Rng,
    ) -> u64 {
        let mut delay_us = micros(sender.delay) + rng.random_range(DELIVERY_US);
        if sender.loss > 0.0 {
            let losses = (0..100).take_while(|_| rng.random_bool(sender.loss)).count();
            delay_us += losses as u64 * RESEND_US;
        }
        at_us + delay_us
    }

    fn propose(&mut self, now_us: u64, _: ValidatorId, entries: &[Entry], _: &[Condition]) -> bool {
        self.proposed_us = now_us;
        self.patience.note_notarization(now_us);
        self.round_us = self.vote_round_us + micros(self.entry_cost * entries.len() as u32);
        true
    }

    fn lose_leader(&mut self, _: u64, _: &[Condition]) -> bool {
        true
    }

    fn stand_still(&mut self, now_us: u64, _: &[Condition]) {
        (self.proposed_us, self.round_us) = (now_us, self.vote_round_us);
    }

    fn unseen_for_us(&self) -> u64 {
        self.vote_round_us
    }

    fn sight_us(&self, _: ValidatorId) -> (u64, u64) {
        (self.proposed_us + self.vote_round_us, self.proposed_us + self.round_us)
    }

    fn final_us(&self) -> u64 {
        self.proposed_us + self.round_us + self.vote_round_us
    }

    fn is_spent(&self, term: &Term) -> bool {
        term.steps_us.iter().sum::<u64>() >= self.patience.term_us()
    }

    fn opening(&self, term: &Term, all: &[Condition]) -> Opening {
        let Self { proposed_us, round_us, .. } = *self;
        // A leader's lag holds up both its proposal and its certificate, until voters give up on it.
        let lag_us = term.leader.map_or(0, |leader| 2 * micros(all[usize::from(leader)].delay));
        let term_us: u64 = term.steps_us.iter().sum();
        let left_us = micros(VIEW_TIMEOUT).min(self.patience.term_us().saturating_sub(term_us));
        let earliest_us = proposed_us + round_us + lag_us.min(left_us.saturating_sub(round_us));
        Opening { proposed_us, round_us, earliest_us }
    }
}
