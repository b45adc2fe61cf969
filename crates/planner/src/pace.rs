//! How often a leader proposes, and how much. Only the leader keeps to either.

use crate::{Pool, Settings};
use lattice_ledger::{Ledger, MAX_ENTRIES};
use std::time::Duration;

impl Settings {
    /// The least time from the height that gave `ledger` to the next.
    pub fn pace(&self, ledger: &Ledger) -> Duration {
        let mut disputes = ledger.disputes().map(|(_, dispute)| dispute);
        Duration::from_micros(match (disputes.next(), disputes.next()) {
            (Some(lone), None) if ledger.now_us() < lone.opened_us + self.brisk_for_us => {
                self.brisk_pace_us
            }
            _ => self.usual_pace_us,
        })
    }

    /// The pace for a leader that holds `pool`. A height that opens or decides a dispute is not
    /// kept waiting: there are two for each, which costs little until disputes come in storms.
    pub fn pace_with(&self, pool: &Pool, ledger: &Ledger) -> Duration {
        let is_calm = ledger.disputes().nth(self.hasty_disputes_max).is_none();
        match is_calm && pool.moves_a_dispute(ledger, self) {
            true => Duration::from_micros(self.hasty_pace_us),
            false => self.pace(ledger),
        }
    }

    /// How many entries to take after a height that had this limit and took `step_us`. A batch that
    /// the voters cannot check in time is abandoned, and all their work on it is lost.
    pub fn next_entry_limit(&self, limit: usize, step_us: u64) -> usize {
        let affordable = limit as u64 * self.slowest_height_us / step_us.max(1);
        (affordable as usize).min(limit + limit / 4).clamp(self.least_entry_limit, MAX_ENTRIES)
    }
}
