//! The waits that must outlast a run, and so follow from the rules.

use crate::v7::{Ledger, MINUTE_US, OpenBlock, PATIENCE_US, SECOND_US, Vote, Wait};
use lattice_protocol::{BLOCK_LIFE_US, Rules};
use lattice_rules::Log2;

/// A few censors in a row cannot cause a longer one.
const LEAST_LONG_SILENCE_US: u64 = 28 * SECOND_US;

/// A validator unheard for this long cannot save a block. A shorter silence may be one long run.
pub(crate) fn long_silence_us(rules: &Rules) -> u64 {
    Rules::slowest_answer_us(rules.check_depth_us()).max(LEAST_LONG_SILENCE_US)
}

impl Ledger {
    /// N3: when an undisputed bad block is refused, unless an objection comes. `None` without a class.
    pub(crate) fn objection_due_us(&self, open: &OpenBlock) -> Option<u64> {
        let classed_us = open.classed_us?;
        if open.backers.is_empty() {
            return Some(classed_us);
        }
        // Those who have passed are still running it. That is not worth their lanes once its backers are caught.
        let is_worth_it = open.votes.contains(&Vote::Refuses)
            && open.backers.iter().any(|&id| self.validator(id).may_vouch());
        let longest_us = || {
            let run_us = self.median_ratio().scale(self.rules_of(open).check_depth_us() as u32);
            Rules::slowest_answer_us(run_us.min(BLOCK_LIFE_US))
        };
        let wait_us = if is_worth_it { PATIENCE_US.max(longest_us()) } else { PATIENCE_US };
        let age_us = classed_us - open.submitted_us();
        // A block that is late already gains nothing from haste.
        let left_us = match age_us < MINUTE_US {
            true => Wait::Objection.time_left_us(age_us, self.closing(open).step_us),
            false => PATIENCE_US,
        };
        Some(classed_us + wait_us.min(left_us))
    }

    fn median_ratio(&self) -> Log2 {
        let machines = self.seats.ids().filter_map(|id| self.calibration(id));
        Log2::median(machines.map(|it| it.ratio(it.profile.probe)).collect()).unwrap_or_default()
    }
}
