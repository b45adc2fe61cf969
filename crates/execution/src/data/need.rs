//! One block's data: whether it is wanted, and how its tries have gone.

use super::LONGEST_FETCH;
use crate::job::back_off_us;
use lattice_ledger::{Ledger, OpenBlock};
use lattice_planner::{Duty, NoDataTimer, Priority};
use lattice_protocol::{Digest, ValidatorId};

const STALLED_AFTER_US: u64 = 10_000_000;
/// An error that comes sooner is an answer, and no time limit of the source's own.
const SHORTEST_LIMIT_US: u64 = 2_000_000;
/// After a try has run out, the fetches that may have waited for a lock of its source have this long to show that.
const FREED_WITHIN_US: u64 = 10_000_000;
/// The rest of a block whose try seems to have held such a lock.
const JAMMERS_REST_US: u64 = 60_000_000;
/// No block stays open for as long as a try after so many.
const MOST_DOUBLINGS: u32 = 4;

/// Blocks with the same salt share none, or one shard could hold up another's.
#[derive(Default)]
pub(super) struct Need {
    pub salt: Digest,
    pub state: State,
    pub has_duty: bool,
    pub is_open: bool,
    /// A lane has failed on it, and waits until it has been fetched again.
    pub is_doubted: bool,
    pub wait: NoDataTimer,
    /// Of its latest try.
    pub began_us: u64,
    pub errors: u32,
    /// Those of its errors that took long, so that other fetches may have caused them.
    pub slow_errors: u32,
    /// Its latest try was one of those, so the next needs one of its shard's places.
    pub needs_place: bool,
    /// The tries that have run out of time.
    timeouts: u32,
    /// When the latest of those ended.
    timed_out_us: Option<u64>,
    holders: Vec<ValidatorId>,
    /// Whether it is fetched even for a duty that waits for spare time.
    is_worth_hedging: bool,
    rests_until_us: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum State {
    #[default]
    Lacking,
    Fetching {
        /// From when its time counts.
        timed_from_us: u64,
    },
    Cancelled {
        has_timed_out: bool,
    },
    Held,
}

impl Need {
    pub fn follow(&mut self, ledger: &Ledger, open: &OpenBlock, me: ValidatorId) {
        let others = open.order.validators.iter().copied().filter(|&id| id != me);
        let holders = Vec::from_iter(others.filter(|&id| open.was_run_by(id)));
        if holders.len() > self.holders.len() {
            self.rests_until_us = 0;
        }
        // Every idle lane is invited to a block that has no answer (W9). Its seats may be dead. But if
        // a slow producer is the cause, a fetch by each would slow it until none got the data.
        let is_stalled = ledger.age_us(open) >= STALLED_AFTER_US;
        let sample = open.sample(ledger.rules_of(open));
        let mut front = open.order.validators.iter().take(2 * sample.len());
        self.is_worth_hedging = !holders.is_empty() || (is_stalled && front.any(|&id| id == me));
        self.holders = holders;
    }

    pub fn is_wanted_for(&self, duty: &Duty) -> bool {
        self.state != State::Held
            && match duty.priority {
                Priority::IfBegun => false,
                Priority::Spare => self.is_worth_hedging || duty.is_owed || self.is_doubted,
                _ => true,
            }
    }

    pub fn is_ready_to_try(&self, now_us: u64) -> bool {
        self.state == State::Lacking && now_us >= self.rests_until_us
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.state, State::Fetching { .. } | State::Cancelled { .. })
    }

    /// Only a new try mends a broken connection, and only a longer one a slow store.
    pub fn has_timed_out(&self, now_us: u64) -> bool {
        let limit_us = (LONGEST_FETCH.as_micros() as u64) << self.timeouts.min(MOST_DOUBLINGS);
        matches!(self.state, State::Fetching { timed_from_us } if now_us >= timed_from_us + limit_us)
    }

    /// It may stand in a queue behind a fetch that began at `served_us` and has just succeeded.
    pub fn note_progress_of(&mut self, served_us: u64, now_us: u64) {
        if let State::Fetching { timed_from_us } = &mut self.state
            && served_us <= self.began_us
        {
            *timed_from_us = now_us;
        }
    }

    /// Whether a fetch that began at `served_us` has succeeded just after this block's try ran out.
    pub fn may_have_held_up(&self, served_us: u64, now_us: u64) -> bool {
        self.state == State::Lacking
            && self.began_us <= served_us
            && self.timed_out_us.is_some_and(|us| served_us < us && now_us <= us + FREED_WITHIN_US)
    }

    /// A longer try would only hold up all shards for longer.
    pub fn blame_for_a_jam(&mut self, now_us: u64) {
        (self.timeouts, self.rests_until_us) = (0, now_us + JAMMERS_REST_US);
    }

    /// A rest after a try that has run out is for the other fetches' sake, and there have been none for `idle_us`.
    /// One that has merely shared a line looks like a jammer.
    pub fn note_idleness(&mut self, idle_us: u64) {
        let Some(timed_out_us) = self.timed_out_us else { return };
        let is_blamed = self.timeouts == 0;
        if self.began_us < timed_out_us && (!is_blamed || idle_us >= FREED_WITHIN_US) {
            self.rests_until_us = 0;
        }
    }

    pub fn note_error(&mut self, has_timed_out: bool, took_us: u64, now_us: u64) {
        self.rests_until_us = now_us + back_off_us(self.errors);
        self.needs_place = has_timed_out || took_us >= SHORTEST_LIMIT_US;
        self.errors += 1;
        self.slow_errors += u32::from(self.needs_place);
        if has_timed_out {
            self.timeouts += 1;
            self.timed_out_us = Some(now_us);
            self.rests_until_us = now_us + FREED_WITHIN_US + 1;
        }
    }

    /// The copy may have been lost or damaged.
    pub fn doubt(&mut self) {
        self.is_doubted = true;
        if self.state == State::Held {
            (self.state, self.errors, self.needs_place) = (State::Lacking, 0, false);
            self.wait = NoDataTimer::default();
        }
    }

    /// Whether others have run it, while it was wanted here in vain.
    pub fn is_missed(&self) -> bool {
        self.wait.has_begun() && !self.holders.is_empty()
    }

    pub fn holders_for(&self, me: ValidatorId) -> Vec<ValidatorId> {
        let mut holders = self.holders.clone();
        let turn = usize::from(me) + self.errors as usize;
        holders.rotate_left(turn.checked_rem(self.holders.len()).unwrap_or(0));
        holders
    }
}
