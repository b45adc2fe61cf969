//! A fetch that hangs may hold a lock of its source, for which all others wait. That looks like an outage
//! of the store until the fetch has been ended. So the first passes of a silence wait for what comes of that.

use super::need::LEAST_WAIT_US;

/// If all were ended at once, the one that hangs could take the lock again first.
const APART_US: u64 = 3_000_000;

#[derive(Default)]
pub(super) struct Jam {
    /// Since when fetches have been wanted, and none has succeeded.
    silent_us: u64,
    /// When the latest silence was first suspected of being one.
    suspected_us: Option<u64>,
    ended_a_fetch_us: u64,
}

impl Jam {
    pub fn end_silence(&mut self, now_us: u64) {
        self.silent_us = now_us;
    }

    /// Ask only once a block has had its whole turn.
    pub fn is_ruled_out(&mut self, now_us: u64) -> bool {
        now_us < self.silent_us + LEAST_WAIT_US || {
            self.suspected_us.take_if(|us| *us <= self.silent_us);
            now_us >= *self.suspected_us.get_or_insert(now_us) + LEAST_WAIT_US
        }
    }

    pub fn try_ending_a_fetch(&mut self, now_us: u64) -> bool {
        let may = self.is_ruled_out(now_us) || now_us >= self.ended_a_fetch_us + APART_US;
        self.ended_a_fetch_us = if may { now_us } else { self.ended_a_fetch_us };
        may
    }

    /// The time of such a fetch says nothing of the store's speed.
    pub fn may_have_held(&self, began_us: u64) -> bool {
        Some(began_us) <= self.suspected_us
    }
}
