//! What blocks that cannot be backed cost their shard (B6).
//!
//! A producer has no stake, and each such block takes over twenty backers' lanes. Liars cannot
//! get a good block refused (B2), so they cannot bring any of this on an honest shard.

use crate::SECOND_US;
use serde::{Deserialize, Serialize};

/// A shard is doubted for this long after its backers last refused a block.
const DOUBTED_FOR_US: u64 = 60 * SECOND_US;
/// A refused block takes this long to pay off. It is less than a shard's usual time between
/// blocks, so only a flood is turned away.
const DEBT_PER_BLOCK_US: u64 = 5 * SECOND_US;
const CREDIT_US: u64 = 60 * SECOND_US;
/// A first burst is logged before its shard is in debt, and should not shut it out for minutes.
const DEBT_MAX_US: u64 = 90 * SECOND_US;
/// Every shard at once must not push other alarms out of the list too soon.
const ALARM_EVERY_US: u64 = 300 * SECOND_US;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Producer {
    doubted_until_us: u64,
    paid_off_us: u64,
    next_alarm_us: u64,
}

impl Producer {
    /// Says whether to raise the alarm.
    pub fn note_refused_block(&mut self, now_us: u64) -> bool {
        self.doubted_until_us = now_us + DOUBTED_FOR_US;
        self.paid_off_us =
            (self.paid_off_us.max(now_us) + DEBT_PER_BLOCK_US).min(now_us + DEBT_MAX_US);
        let is_due = now_us >= self.next_alarm_us;
        if is_due {
            self.next_alarm_us = now_us + ALARM_EVERY_US;
        }
        is_due
    }

    pub fn is_doubted(&self, now_us: u64) -> bool {
        now_us < self.doubted_until_us
    }

    /// Whether it could pay for a further block, were that and its `unbacked` ones all refused. One
    /// that owes for a single block, as after a slip, is not held to that.
    pub fn has_credit(&self, unbacked: usize, now_us: u64) -> bool {
        let debt_us = self.paid_off_us.saturating_sub(now_us);
        debt_us <= DEBT_PER_BLOCK_US || debt_us + unbacked as u64 * DEBT_PER_BLOCK_US < CREDIT_US
    }
}
