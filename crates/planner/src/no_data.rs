//! When a validator says that a block's data has not come (E7), and what the plan makes of that (W13).

use crate::{
    duty::Duty,
    task::{DutyKind, Priority},
};
use lattice_ledger::{Ledger, OWN_PLACES, OpenBlock, Vote};
use lattice_protocol::ValidatorId;

/// The age of a block from which it says so. Nothing is lost if the data comes a moment later.
const PATIENCE_US: u64 = 8_000_000;
/// Those who stand in for liars or the dead are asked late, and a block must be parked before an
/// objection opens its dispute (N3).
const LEAST_WAIT_US: u64 = 3_000_000;

/// A shard whose store seems to be down or swamped may still try a new block so often.
const TRIAL_EVERY_US: u64 = 30_000_000;

/// What a leader lets in for the sake of a shard's store.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RoomAtTheStore {
    Any,
    /// Only the newest block. The older ones may be lost like those that wait, and would hold it up in turn.
    Trial,
    None,
}

impl RoomAtTheStore {
    /// Blocks that wait for their data and were logged before `served_us` are taken to be lost, since the store
    /// has served a later one.
    pub fn of(ledger: &Ledger, shard: u16, served_us: u64) -> Self {
        let mut newer = ledger.open_blocks_of(shard).filter(|open| open.logged_us > served_us);
        if newer.clone().filter(|open| open.waits_for_data()).count() < OWN_PLACES {
            Self::Any
        } else if newer.all(|open| ledger.now_us() >= open.logged_us + TRIAL_EVERY_US) {
            Self::Trial
        } else {
            Self::None
        }
    }
}

/// Whether the validator's word explains why it has not answered. No honest one gives that for a young block,
/// so a liar that gives it at once is still found late.
pub(crate) fn is_excused(ledger: &Ledger, open: &OpenBlock, validator: ValidatorId) -> bool {
    open.vote(validator) == Vote::Lacking && ledger.now_us() >= open.logged_us + PATIENCE_US
}

#[derive(Default)]
pub struct NoDataTimer {
    since_us: Option<u64>,
    said_us: Option<u64>,
}

impl NoDataTimer {
    /// Call it while the data is lacking. It is time again and again, since a new key or a lapse makes
    /// the ledger forget. The node signs only what is news.
    pub fn is_time_to_say_so(&mut self, duty: &Duty, now_us: u64) -> bool {
        let since_us = *self.since_us.get_or_insert(now_us);
        let due_us = (since_us + LEAST_WAIT_US)
            .max(duty.logged_us.max(self.said_us.unwrap_or(0)) + PATIENCE_US);
        let is_awaited = duty.kind != DutyKind::HeadStart
            && duty.priority != Priority::IfBegun
            && duty.logged.is_none();
        let is_time = is_awaited && now_us >= due_us;
        if is_time {
            self.said_us = Some(now_us);
        }
        is_time
    }

    pub fn has_begun(&self) -> bool {
        self.since_us.is_some()
    }

    pub fn has_said_so(&self) -> bool {
        self.said_us.is_some()
    }
}
