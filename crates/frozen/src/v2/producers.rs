//! What a flood of blocks, or blocks that cannot be backed, cost their shard (B0, B6).
//!
//! A producer has no stake, and each refused block takes over twenty backers' lanes. Liars cannot
//! get a good block refused (B2), so they cannot bring any of this on an honest shard.

use super::{OpenBlock, Phase, SECOND_US};
use lattice_protocol::{Role, Rules};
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
/// Each block uses up this much of its shard's time, which is less than the usual slot.
const TIME_PER_BLOCK_US: u64 = 5 * SECOND_US;
/// A shard may be this far ahead of its time, as when censors have held up a few of its blocks.
const MODEST_LEAD_US: u64 = 20 * SECOND_US;
const LEAD_MAX_US: u64 = 30 * SECOND_US;
/// A shard that has had time left over for this long needs no room kept for it.
const IDLE_AFTER_US: u64 = 60 * SECOND_US;

/// Whether its checkers approve it at far more than may be backed. That opens no dispute, so it
/// costs its backers nothing, and the lanes as much as several good blocks.
pub(crate) fn is_wrongly_backed(rules: &Rules, open: &OpenBlock) -> bool {
    let approvals = || open.reports_as(Role::Checker);
    let long = || approvals().filter(|report| 2 * report.estimate_us > 3 * rules.back_limit_us);
    open.phase == Phase::Checking
        && 2 * long().count() > approvals().count().max(rules.checkers.into())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Producer {
    doubted_until_us: u64,
    /// As that, but by refused blocks alone, since lying checkers can raise a doubt too.
    blamed_until_us: u64,
    paid_off_us: u64,
    next_alarm_us: u64,
    /// The log time up to which its blocks have used its time. `None` before its first.
    used_until_us: Option<u64>,
}

impl Producer {
    pub(crate) fn note_block(&mut self, now_us: u64) {
        let from_us = self.used_until_us.unwrap_or(0).max(now_us);
        self.used_until_us = Some((from_us + TIME_PER_BLOCK_US).min(now_us + LEAD_MAX_US));
    }

    /// Its blocks have piled up through no fault of its own.
    pub(crate) fn forgive_haste(&mut self, now_us: u64) {
        self.used_until_us = self.used_until_us.map(|until_us| until_us.min(now_us));
    }

    pub(crate) fn is_hasty(&self, now_us: u64) -> bool {
        self.used_until_us > Some(now_us + MODEST_LEAD_US)
    }

    /// Whether its blocks wait behind other shards'.
    pub(crate) fn is_costly(&self, now_us: u64) -> bool {
        self.is_hasty(now_us) || now_us < self.blamed_until_us
    }

    /// It sends blocks, and no faster than its time allows.
    pub(crate) fn is_modest(&self, now_us: u64) -> bool {
        !self.is_hasty(now_us)
            && self.used_until_us.is_some_and(|until_us| now_us < until_us + IDLE_AFTER_US)
    }

    /// Says whether to raise the alarm.
    pub(crate) fn note_refused_block(&mut self, now_us: u64) -> bool {
        self.doubt(now_us);
        self.blamed_until_us = self.doubted_until_us;
        self.paid_off_us =
            (self.paid_off_us.max(now_us) + DEBT_PER_BLOCK_US).min(now_us + DEBT_MAX_US);
        let is_due = now_us >= self.next_alarm_us;
        if is_due {
            self.next_alarm_us = now_us + ALARM_EVERY_US;
        }
        is_due
    }

    pub(crate) fn doubt(&mut self, now_us: u64) {
        self.doubted_until_us = now_us + DOUBTED_FOR_US;
    }

    pub(crate) fn is_doubted(&self, now_us: u64) -> bool {
        now_us < self.doubted_until_us
    }

    /// Whether it could pay for a further block, were that and its `unbacked` ones all refused. One
    /// that owes for a single block, as after a slip, is not held to that.
    pub(crate) fn has_credit(&self, unbacked: usize, now_us: u64) -> bool {
        let debt_us = self.paid_off_us.saturating_sub(now_us);
        debt_us <= DEBT_PER_BLOCK_US || debt_us + unbacked as u64 * DEBT_PER_BLOCK_US < CREDIT_US
    }
}
