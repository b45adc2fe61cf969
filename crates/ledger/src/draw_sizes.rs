//! How many backers and checkers to draw, and when (B1, B3).

use crate::{Answer, Ledger, OpenBlock, SECOND_US, Seat};
use lattice_protocol::{Role, Rules};
use lattice_rules::sampling::APPROVAL_WEIGHT;

/// Draws allowed beyond the first `backers`.
const SPARE_BACKERS: usize = 17;

/// How long a seat may stay silent before others are drawn: a slow machine's run of the heaviest
/// block that may be backed, and the way to the log.
fn patience_us(rules: &Rules) -> u64 {
    2 * rules.back_limit_us + SECOND_US
}

pub(crate) fn backer_draws_max(rules: &Rules) -> usize {
    usize::from(rules.backers) + SPARE_BACKERS
}

impl Seat {
    pub(crate) fn is_overdue(&self, rules: &Rules, at_us: u64) -> bool {
        self.answer == Answer::Awaited && at_us >= self.drawn_us + patience_us(rules)
    }
}

impl Ledger {
    /// A pass is replaced by one draw. Silence is replaced by two, since it costs a wait each time.
    pub(crate) fn backers_to_draw(&self, open: &OpenBlock) -> usize {
        let missing = usize::from(self.rules.backers) - open.reports_as(Role::Backer).count();
        let overdue = |seat: &Seat| seat.is_overdue(&self.rules, self.now_us);
        let hopeful = self.possible_backers(open).filter(|seat| !overdue(seat)).count();
        let met_silence = open.backers.iter().any(overdue);
        let wanted = if met_silence { 2 * missing } else { missing + crate::knob("SB",0) as usize };
        wanted.saturating_sub(hopeful).min(backer_draws_max(&self.rules) - open.backers.len())
    }

    /// Enough to make up a margin that is `short` at the response rate seen, with half to spare.
    pub(crate) fn checkers_to_draw(&self, open: &OpenBlock, short: u32) -> usize {
        let Some(last) = open.checkers.last() else { return usize::from(self.rules.checkers) + crate::knob("SC",0) as usize };
        if self.now_us < last.drawn_us + patience_us(&self.rules) {
            return 0;
        }
        let seats = open.checkers.len();
        let approvals = open.reports_as(Role::Checker).count();
        // So much silence points at the block, and more checkers would only be tied up by it too.
        if approvals * 4 < seats {
            return usize::from(self.rules.checkers).div_ceil(4);
        }
        let approval = usize::from(APPROVAL_WEIGHT);
        let silence = (seats - approvals) * usize::from(last.silence_weight);
        let gain = (approvals * approval).saturating_sub(silence).max(seats * approval / 3);
        (3 * short as usize * seats).div_ceil(2 * gain)
    }
}
