//! How many backers and checkers to draw, and when (B1, B3).
//!
//! Every draw is work for a lane. Silence that comes from busy lanes must therefore not lead to
//! more draws, or a passing overload would feed itself for ever.

use super::{Answer, Ledger, OpenBlock, SECOND_US, Seat, sampling::APPROVAL_WEIGHT};
use lattice_protocol::{Role, Rules};

/// Draws allowed beyond the first `backers`.
const FURTHER_BACKERS: usize = 17;
/// A validator that is answering other blocks gets this many times the patience.
const BUSY_PATIENCE: u64 = 3;
/// When this many backers are all silent, the fault is more likely the log's than theirs.
const UNLIKELY_SILENCE: usize = 5;
/// The seats for each validator at which the ledger holds back a shard's next block.
const SEATS_PER_LANE: usize = 4;

/// How long a seat may stay silent before others are drawn: a slow machine's run of the heaviest
/// block that may be backed, and the way to the log.
fn patience_us(rules: &Rules) -> u64 {
    2 * rules.back_limit_us + SECOND_US
}

/// Drawn at once, so that the slowest machines are not waited for. Whoever vouches cannot check,
/// so a network with few validators to spare draws none.
fn spare_backers(rules: &Rules) -> usize {
    (rules.backers * 2 / 3).min((rules.validators - rules.backers - rules.checkers) / 8).into()
}

/// These come in pairs, since a slow checker takes two more to outweigh (S2).
fn spare_checkers(rules: &Rules) -> usize {
    (rules.checkers / 15 * 2).into()
}

pub(crate) fn backer_draws_max(rules: &Rules) -> usize {
    usize::from(rules.backers) + FURTHER_BACKERS
}

impl Ledger {
    pub(crate) fn is_overdue(&self, seat: &Seat, at_us: u64) -> bool {
        let is_busy = self.validators()[usize::from(seat.validator)].answered_us > seat.drawn_us;
        let patience_us = patience_us(&self.rules) * if is_busy { BUSY_PATIENCE } else { 1 };
        seat.answer == Answer::Awaited && at_us >= seat.drawn_us + patience_us
    }

    /// This meters the backlog after an outage, so that good blocks do not age into disputes.
    pub(crate) fn lanes_are_full(&self) -> bool {
        let seats = usize::from(self.rules.backers) + usize::from(self.rules.checkers);
        let routine = self.open.len() - self.open_disputes();
        routine * seats >= SEATS_PER_LANE * usize::from(self.rules.validators)
    }

    /// A pass is replaced by one draw. Silence is replaced by two, since it costs a wait each time.
    pub(crate) fn backers_to_draw(&self, open: &OpenBlock) -> usize {
        let all_silent = open.backers.iter().all(|seat| seat.answer == Answer::Awaited);
        let long_wait_us = BUSY_PATIENCE * patience_us(&self.rules);
        let is_recent = |seat: &Seat| self.now_us < seat.drawn_us + long_wait_us;
        if all_silent
            && open.backers.len() >= UNLIKELY_SILENCE
            && open.backers.iter().any(is_recent)
        {
            return 0;
        }
        let missing = usize::from(self.rules.backers) - open.reports_as(Role::Backer).count();
        let overdue = |seat: &Seat| self.is_overdue(seat, self.now_us);
        let hopeful = self.possible_backers(open).filter(|seat| !overdue(seat)).count();
        let met_silence = open.backers.iter().any(overdue);
        let wanted = if met_silence { 2 * missing } else { missing } + spare_backers(&self.rules);
        wanted.saturating_sub(hopeful).min(backer_draws_max(&self.rules) - open.backers.len())
    }

    /// Enough to make up a margin that is `short` at the response rate seen, with half to spare.
    pub(crate) fn checkers_to_draw(&self, open: &OpenBlock, short: u32) -> usize {
        let checkers = usize::from(self.rules.checkers);
        let Some(last) = open.checkers.last() else {
            return checkers + spare_checkers(&self.rules);
        };
        if self.now_us < last.drawn_us + patience_us(&self.rules) {
            return 0;
        }
        let (approval, silence) = (usize::from(APPROVAL_WEIGHT), usize::from(last.silence_weight));
        let seats = open.checkers.len();
        let awaited = open.checkers.iter().filter(|seat| seat.answer == Answer::Awaited).count();
        let silent = open.checkers.iter().filter(|seat| self.is_overdue(seat, self.now_us)).count();
        let short = (short as usize).saturating_sub((awaited - silent) * (approval + silence));
        // So much silence points at the block, and more checkers would only be tied up by it too.
        if short > 0 && (seats - awaited) * 4 < seats {
            return checkers.div_ceil(4);
        }
        let gain = ((seats - silent) * approval).saturating_sub(silent * silence);
        (3 * short * seats).div_ceil(2 * gain.max(seats * approval / 3))
    }
}
