//! One block's data: whether it is wanted, and whether the source has had its time to bring it.

use super::{
    places::Shard,
    turn::{ByLine, Turn},
};
use crate::job::{DATA_DUE_US, FEWEST_TRIES, back_off_us, data_due_us, overdue_before_us};
use lattice_ledger::{Ledger, MINUTE_US, OpenBlock, Vote};
use lattice_planner::{Duty, Priority};
use lattice_protocol::{Digest, ValidatorId};

const STALLED_AFTER_US: u64 = 10_000_000;
/// A pass that comes this long after the data was due still leaves the block its minute.
const LATEST_PASS_US: u64 = 20_000_000;
/// A validator that is asked with less than this left cannot save the minute.
pub(super) const LEAST_WAIT_US: u64 = 10_000_000;
/// An error that comes sooner is an answer, and no time limit of the source's own.
const SHORTEST_LIMIT_US: u64 = 2_000_000;
/// By so much the log's time is behind in a healthy network.
const LOG_LAG_US: u64 = 1_000_000;

/// What the node's own troubles do to a fetch. None of that time is the source's.
pub(super) enum Progress {
    /// It waits for a process, until it is [`Self::Asked`].
    HeldUp,
    Asked,
    /// Its process has ended, so it begins anew.
    Lost,
    /// The node has ended its process, in which it may have stood behind a call that hung.
    Freed,
    /// It had been given up as stuck, and has succeeded after this long.
    Returned {
        took_us: u64,
    },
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
    pub turn: Turn,
    logged_us: u64,
    /// For how long the source has been tried. A block that only waits for a place is not missing.
    tried_us: Option<u64>,
    is_held_up: bool,
    /// How much of the log's time the node has witnessed during its latest try.
    witnessed_us: u64,
    /// Those since a fetch ahead of it was last served. A busy store may answer with errors.
    own_errors: u32,
    /// The source has ended its latest try before that had its share.
    pub was_cut_short: bool,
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

impl State {
    pub fn began_us(self) -> Option<u64> {
        if let Self::Fetching { began_us } = self { Some(began_us) } else { None }
    }
}

impl Need {
    /// With so many fetches under way.
    pub fn let_pass(&mut self, time_us: u64, under_way: ByLine<usize>) {
        self.witnessed_us += time_us;
        let Some(tried_us) = self.tried_us.as_mut().filter(|_| !self.is_held_up) else { return };
        *tried_us += time_us;
        self.turn.owed_us = self.turn.owed_us.saturating_sub(time_us);
        if self.has_place() {
            self.turn.share(time_us, under_way);
        }
    }

    /// A try that took `real_us` went on while the node was away or the log stood still. Without that time it
    /// would seem to need little of its line, and the crowd behind it would be given too little.
    pub fn share_unwitnessed_time(&mut self, real_us: u64, under_way: ByLine<usize>) {
        if real_us > self.witnessed_us + LOG_LAG_US {
            self.turn.share(real_us - self.witnessed_us, under_way);
        }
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
        (self.holders, self.logged_us) = (holders, open.logged_us);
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
            (self.turn, self.tried_us) = (Turn::default(), None);
            return false;
        }
        let wanted_us = *self.turn.wanted_us.get_or_insert(now_us);
        if now_us < self.rests_until_us {
            return false;
        }
        self.is_held_up = !(is_free && shard.try_take(duty, wanted_us, now_us));
        if !self.is_held_up {
            self.turn.begun_us.get_or_insert(now_us);
            self.tried_us.get_or_insert(0);
            (self.state, self.witnessed_us) = (State::Fetching { began_us: now_us }, 0);
        }
        !self.is_held_up
    }

    pub fn note_progress(&mut self, progress: Progress, shard: &Shard, now_us: u64) {
        self.is_held_up = !matches!(progress, Progress::Asked);
        match progress {
            Progress::HeldUp | Progress::Asked | Progress::Returned { .. } => return,
            Progress::Lost => self.tried_us = Some(0),
            // An outage of the store looks the same, so its tries do count.
            Progress::Freed => self.owe_a_try(shard, now_us),
        }
        self.turn.lose_shares();
    }

    /// At the back of any queue.
    pub fn owe_a_try(&mut self, shard: &Shard, now_us: u64) {
        self.turn.begun_us = Some(now_us);
        let try_us = (shard.latest_fetch_us * 3 / 2).clamp(LEAST_WAIT_US, DATA_DUE_US);
        self.turn.owed_us = self.turn.owed_us.max(try_us);
        (self.turn.is_overtaken, self.turn.is_overtaken_in_its_shard) = (false, false);
    }

    pub fn note_served(&mut self, served: &Turn, took_us: u64, is_of_its_shard: bool) {
        if self.turn.wanted_us.is_some() && self.turn.note_served(served, took_us, is_of_its_shard)
        {
            (self.own_errors, self.exhausted_us) = (0, None);
        }
    }

    pub fn note_error(&mut self, took_us: u64, shard: &mut Shard, now_us: u64) {
        self.rests_until_us = now_us + back_off_us(self.errors);
        (self.errors, self.own_errors) = (self.errors + 1, self.own_errors + 1);
        let may_be_a_limit = took_us >= SHORTEST_LIMIT_US.max(shard.latest_fetch_us * 3 / 4);
        let due_us = if shard.has_a_backlog() { MINUTE_US } else { 0 };
        self.was_cut_short = may_be_a_limit && self.lacks_its_share(due_us, now_us).contains(&true);
        if self.was_cut_short {
            shard.note_cut_short(now_us);
            self.owe_a_try(shard, now_us);
        }
        if self.was_cut_short || !self.turn.has_yardstick() {
            self.turn.lose_shares();
        }
        self.exhausted_us = (self.own_errors >= FEWEST_TRIES).then_some(now_us);
    }

    /// The copy may have been lost or damaged, and the source then has its whole time again.
    pub fn doubt(&mut self) {
        self.is_doubted = true;
        if self.state == State::Held {
            (self.state, self.errors) = (State::Lacking, 0);
            (self.turn, self.tried_us) = (Turn::default(), None);
            (self.own_errors, self.exhausted_us) = (0, None);
        }
    }

    /// Whether the crowd on each line would explain why it has had no answer.
    pub fn is_crowded(&self, now_us: u64) -> ByLine<bool> {
        let is_trying = match self.state {
            State::Fetching { .. } => true,
            State::Lacking => self.was_cut_short,
            State::Cancelled | State::Held => false,
        };
        self.lacks_its_share(DATA_DUE_US + LATEST_PASS_US, now_us).map(|lacks| lacks && is_trying)
    }

    /// From the age of `due_us`, a further wait would cost the block its minute.
    fn lacks_its_share(&self, due_us: u64, now_us: u64) -> ByLine<bool> {
        self.turn
            .lacks_its_share((due_us..MINUTE_US).contains(&now_us.saturating_sub(self.logged_us)))
    }

    /// Whether the source has answered often enough, and late enough, that it lacks the data.
    pub fn is_exhausted(&self, duty: &Duty, height_us: u64) -> bool {
        self.exhausted_us.is_some_and(|at_us| duty.logged_us < overdue_before_us(at_us, height_us))
    }

    pub fn has_had_its_time(
        &self,
        duty: &Duty,
        now_us: u64,
        height_us: u64,
        present_us: u64,
        shard: &Shard,
    ) -> bool {
        let due_us = data_due_us(height_us);
        // Those who stand in for the dead are asked late, and a missing block needs their passes too.
        // That, or slow heights, cuts the wait short only if it saves the minute, and nothing says that
        // the data will come. A node that has been away is late by its own fault, and may have forgotten
        // how slow the store is.
        let last_us = duty.logged_us + due_us + LATEST_PASS_US;
        let left_us = last_us.saturating_sub(self.turn.wanted_us.unwrap_or(0));
        let may_hurry =
            left_us >= LEAST_WAIT_US && !self.is_to_be_had && duty.logged_us >= present_us;
        let wait_us = if may_hurry {
            left_us.min(due_us).max(shard.latest_fetch_us * 3 / 2).min(DATA_DUE_US)
        } else {
            DATA_DUE_US
        };
        let saves_the_minute = (last_us..duty.logged_us + MINUTE_US).contains(&now_us);
        self.tried_us >= Some(wait_us)
            && (self.turn.owed_us == 0
                || self.turn.is_left_behind()
                || ((self.turn.is_overtaken_in_its_shard || shard.is_down())
                    && may_hurry
                    && saves_the_minute))
    }

    /// Whether all its time may have gone to a wait for a lock, after which a little more would do.
    pub fn may_be_jammed(&self, shard: &Shard) -> bool {
        self.tried_us >= Some(DATA_DUE_US)
            && shard.latest_fetch_us < LEAST_WAIT_US
            && !shard.is_down()
    }

    /// Whether others have run it, while it was wanted here in vain.
    pub fn is_missed(&self) -> bool {
        self.turn.wanted_us.is_some() && !self.holders.is_empty()
    }

    pub fn is_being_tried(&self) -> bool {
        self.state != State::Held && self.turn.begun_us.is_some()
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
