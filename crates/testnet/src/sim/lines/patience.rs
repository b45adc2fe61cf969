//! When voters give up on a leader. One node's real timeouts stand for those of all.

use super::costs::SYNC_US;
use crate::sim::micros;
use lattice_ordering::{Delays, TERM_VIEWS, Timeouts};
use std::time::Duration;
use tokio::time::Instant;

pub(in crate::sim) struct Patience {
    timeouts: Timeouts,
    /// Virtual time zero. Only differences from it matter.
    origin: Instant,
    /// Any view of the present term.
    view: u64,
}

impl Patience {
    pub fn new() -> Self {
        let origin = Instant::now();
        Self { timeouts: Timeouts::new(origin), origin, view: 1 }
    }

    fn instant(&self, at_us: u64) -> Instant {
        self.origin + Duration::from_micros(at_us)
    }

    pub fn measure(&mut self, round_trip_us: u64) {
        let [sync, round_trip] = [SYNC_US, round_trip_us].map(Duration::from_micros);
        self.timeouts.delays = Delays { sync, round_trip };
    }

    pub fn round_trip_us(&self) -> u64 {
        micros(self.timeouts.delays.round_trip)
    }

    /// What a leader allows for an answer: a round trip, and more after failed terms.
    pub fn answer_us(&self) -> u64 {
        micros(self.timeouts.lag() / 2)
    }

    pub fn term_us(&self) -> u64 {
        micros(self.timeouts.term())
    }

    pub fn begin_term(&mut self, at_us: u64) {
        self.timeouts.begin_term(self.instant(at_us));
        self.view += TERM_VIEWS;
    }

    pub fn note_notarization(&mut self, at_us: u64) {
        self.timeouts.view_was_notarized(self.instant(at_us));
    }

    /// For a leader that has been silent since the view began.
    pub fn deadline_us(&self) -> u64 {
        micros(self.timeouts.deadline() - self.origin)
    }

    /// For one that shows life to the end, and whose proposal keeps the lines busy for `busy_us`.
    pub fn deadline_if_alive_us(&mut self, busy_us: u64) -> u64 {
        self.timeouts.allow_for_proposal(Duration::from_micros(busy_us));
        loop {
            let deadline = self.timeouts.deadline();
            self.timeouts.heard_leader(deadline);
            if self.timeouts.deadline() == deadline {
                return self.deadline_us();
            }
        }
    }

    pub fn give_up(&mut self, is_leader_alive: bool) {
        self.timeouts.expired(self.view);
        if is_leader_alive {
            self.timeouts.note_life(self.view);
        }
    }
}
