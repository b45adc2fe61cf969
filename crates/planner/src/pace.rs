//! How often a leader proposes, and how much. Only the leader keeps to either.

use crate::{Pool, Settings, seats};
use lattice_ledger::{Ledger, MAX_ENTRIES};
use std::time::Duration;

impl Settings {
    /// The least time from the height that gave `ledger` to the next.
    pub fn pace(&self, ledger: &Ledger) -> Duration {
        if self.is_calm(ledger) && seats::is_waiting_to_skip(self, ledger) {
            return Duration::from_micros(self.notice_pace_us);
        }
        let by_size_us = self.pace_us_per_validator * u64::from(ledger.rules().validators);
        Duration::from_micros(if self.is_calm(ledger) {
            by_size_us.max(self.calm_pace_us).min(self.storm_pace_us)
        } else {
            self.storm_pace_us
        })
    }

    /// The pace for a leader that holds `pool`. A height that opens or decides a dispute is not
    /// kept waiting: there are two for each, which costs little until disputes come in storms.
    pub fn pace_with(&self, pool: &Pool, ledger: &Ledger) -> Duration {
        match self.is_calm(ledger) && pool.moves_a_dispute(ledger, self) {
            true => Duration::from_micros(self.hasty_pace_us),
            false => self.pace(ledger),
        }
    }

    /// Whether disputes are few enough for any haste.
    pub fn is_calm(&self, ledger: &Ledger) -> bool {
        ledger.disputes().nth(self.calm_disputes_max).is_none()
    }

    /// W4: how many reports are sought beyond a quorum.
    pub(crate) fn spare_reports(&self, ledger: &Ledger) -> usize {
        let share =
            if self.is_calm(ledger) { self.calm_spare_reports } else { self.storm_spare_reports };
        share.of_validators(ledger.rules())
    }

    /// How many entries to take after a height that had this limit and took `step_us`. A batch that
    /// the voters cannot check in time is abandoned, and all their work on it is lost.
    pub fn next_entry_limit(&self, limit: usize, step_us: u64) -> usize {
        let affordable = limit as u64 * self.slowest_height_us / step_us.max(1);
        (affordable as usize).min(limit + limit / 4).clamp(self.least_entry_limit, MAX_ENTRIES)
    }
}
