//! One block's data: whether it is wanted, and whether the source has had its time to bring it.

use super::places::Shard;
use crate::job::{DATA_DUE_US, FEWEST_TRIES, back_off_us, data_due_us, overdue_before_us};
use lattice_ledger::{Ledger, OpenBlock, Vote};
use lattice_planner::{Duty, Priority};
use lattice_protocol::{Digest, ValidatorId};

const STALLED_AFTER_US: u64 = 10_000_000;
/// A pass that comes this long after the data was due still leaves the block its minute.
const LATEST_PASS_US: u64 = 20_000_000;
/// A validator that is asked with less than this left cannot save the minute.
const LEAST_WAIT_US: u64 = 10_000_000;

/// What the node's own troubles do to a fetch. None of that time is the source's.
pub(super) enum Progress {
    /// It waits for a process, until it is [`Self::Asked`].
    HeldUp,
    Asked,
    /// Its process has ended, so it begins anew.
    Lost,
}

/// Blocks with the same salt share none, or one shard could hold up another's.
#[derive(Default)]
pub(super) struct Need {
    pub salt: Digest,
    pub state: State,
    pub has_duty: bool,
    pub is_open: bool,
    /// A lane has failed on it, and waits until it has been fetched again.
    pub is_doubted: bool,
    pub has_passed: bool,
    pub holders: Vec<ValidatorId>,
    pub errors: u32,
    /// Whether it is fetched even for a duty that waits for spare time.
    is_worth_hedging: bool,
    /// More have run it than it takes to back it.
    is_to_be_had: bool,
    /// Since when it has been wanted.
    wanted_us: Option<u64>,
    /// For how long the source has been tried. A block that only waits for a place is not missing.
    tried_us: Option<u64>,
    is_held_up: bool,
    /// Its shard has had more fetches than places in that time.
    was_crowded: bool,
    rests_until_us: u64,
    /// When a try last failed, once there have been enough to give up after.
    exhausted_us: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum State {
    #[default]
    Lacking,
    Fetching {
        began_us: u64,
    },
    Cancelled,
    Held,
}

impl Need {
    pub fn let_pass(&mut self, time_us: u64) {
        self.tried_us = self.tried_us.map(|us| if self.is_held_up { us } else { us + time_us });
    }

    pub fn follow(&mut self, ledger: &Ledger, open: &OpenBlock, me: ValidatorId) {
        let has_run = |&id: &ValidatorId| {
            open.has_reported(id) || !matches!(open.vote(id), Vote::Silent | Vote::Unable)
        };
        let others = open.order.validators.iter().copied().filter(|&id| id != me);
        let (holders, rules) = (Vec::from_iter(others.filter(has_run)), ledger.rules_of(open));
        if holders.len() > self.holders.len() {
            self.rests_until_us = 0;
        }
        self.is_to_be_had = holders.len() > rules.backers.into();
        self.holders = holders;
        // Every idle lane is invited to a block that has no answer (W9). Its seats may be dead. But if
        // a slow producer is the cause, a fetch by each would slow it until none got the data.
        let is_stalled = ledger.now_us() >= open.logged_us + STALLED_AFTER_US;
        let mut front = open.order.validators.iter().take(2 * open.sample(rules).len());
        self.is_worth_hedging =
            open.count_votes(Vote::is_cast) > 0 || (is_stalled && front.any(|&id| id == me));
    }

    pub fn is_wanted_for(&self, duty: &Duty) -> bool {
        match duty.priority {
            Priority::IfBegun => false,
            Priority::Spare => self.is_worth_hedging || duty.is_owed || self.is_doubted,
            _ => true,
        }
    }

    /// Says whether a fetch begins now. None does unless the source `is_free` for it.
    pub fn try_begin(
        &mut self,
        duty: &Duty,
        is_free: bool,
        shard: &mut Shard,
        now_us: u64,
    ) -> bool {
        if self.state != State::Lacking {
            return false;
        }
        if !self.is_wanted_for(duty) {
            (self.wanted_us, self.tried_us) = (None, None);
            return false;
        }
        let wanted_us = *self.wanted_us.get_or_insert(now_us);
        if now_us < self.rests_until_us {
            return false;
        }
        self.is_held_up = !(is_free && shard.try_take(wanted_us, now_us));
        if !self.is_held_up {
            self.was_crowded &= self.tried_us.is_some();
            self.tried_us.get_or_insert(0);
            self.state = State::Fetching { began_us: now_us };
        }
        !self.is_held_up
    }

    pub fn note_progress(&mut self, progress: Progress) {
        match progress {
            Progress::HeldUp => self.is_held_up = true,
            Progress::Asked => self.is_held_up = false,
            Progress::Lost => (self.tried_us, self.is_held_up) = (Some(0), true),
        }
    }

    pub fn note_error(&mut self, now_us: u64) {
        self.rests_until_us = now_us + back_off_us(self.errors);
        self.errors += 1;
        self.exhausted_us = (self.errors >= FEWEST_TRIES).then_some(now_us);
    }

    /// The copy may have been lost or damaged, and the source then has its whole time again.
    pub fn doubt(&mut self) {
        self.is_doubted = true;
        if self.state == State::Held {
            (self.state, self.errors) = (State::Lacking, 0);
            self.forget_tries();
        }
    }

    fn forget_tries(&mut self) {
        (self.wanted_us, self.tried_us, self.exhausted_us) = (None, None, None);
    }

    /// Whether the validator may say that it lacks the data. If its own fetches may have swamped a source
    /// that works, the tries so far are forgotten instead.
    pub fn gives_up(
        &mut self,
        duty: &Duty,
        shard: &mut Shard,
        now_us: u64,
        height_us: u64,
    ) -> bool {
        self.was_crowded |= self.has_place() && shard.is_crowded();
        if !self.has_had_its_time(duty, height_us, shard.latest_fetch_us) {
            return false;
        }
        shard.is_being_served &= self.was_crowded;
        let is_excused = shard.is_being_served;
        if is_excused {
            shard.note_swamping(now_us);
            self.forget_tries();
        }
        !is_excused
    }

    fn has_had_its_time(&self, duty: &Duty, height_us: u64, usual_us: u64) -> bool {
        let due_us = data_due_us(height_us);
        // Those who stand in for the dead are asked late, and a missing block needs their passes too.
        // That, or slow heights, cuts the wait short only if it saves the minute, and nothing says that
        // the data will come.
        let last_us = duty.logged_us + due_us + LATEST_PASS_US;
        let left_us = last_us.saturating_sub(self.wanted_us.unwrap_or(0));
        let may_hurry = left_us >= LEAST_WAIT_US && !self.is_to_be_had;
        let wait_us = if may_hurry {
            left_us.min(due_us).max(usual_us * 3 / 2).min(DATA_DUE_US)
        } else {
            DATA_DUE_US
        };
        let was_overdue = |at_us| duty.logged_us < overdue_before_us(at_us, height_us);
        self.state != State::Held
            && (self.tried_us >= Some(wait_us) || self.exhausted_us.is_some_and(was_overdue))
    }

    /// Whether others have run it, while it was wanted here in vain.
    pub fn is_missed(&self) -> bool {
        self.wanted_us.is_some() && !self.holders.is_empty()
    }

    pub fn has_place(&self) -> bool {
        matches!(self.state, State::Fetching { .. } | State::Cancelled)
    }

    pub fn holders_for(&self, me: ValidatorId) -> Vec<ValidatorId> {
        let mut holders = self.holders.clone();
        let turn = usize::from(me) + self.errors as usize;
        holders.rotate_left(turn.checked_rem(self.holders.len()).unwrap_or(0));
        holders
    }
}
