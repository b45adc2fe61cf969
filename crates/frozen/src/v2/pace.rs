//! How long heights take, and so how long a block can wait for the silent within P5's minute.

use super::{BLOCK_LIFE_US, OpenBlock, SECOND_US};
use serde::{Deserialize, Serialize};

/// No step of log time is longer.
const LONGEST_STEP_US: u64 = 10 * SECOND_US;
/// P5's minute, less a slow network's failed term on the way in.
const BUDGET_TO_SLASH_US: u64 = 46 * SECOND_US;
/// A wait that could still save a block gives up that margin.
const BUDGET_TO_SAVE_US: u64 = 57 * SECOND_US;
/// One to reach the leader, one until a height sees that a wait is over, and two to be final.
const HEIGHTS_OUTSIDE_THE_LEDGER: u64 = 4;
/// What the lanes are asked in one height is answered in the next, or the one after.
const HEIGHTS_TO_ANSWER: u64 = 2;
const SLOW_HEIGHT_US: u64 = 3 * SECOND_US;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pace {
    pub last_step_us: u64,
    /// A moving average of the steps.
    pub height_us: u64,
}

impl Pace {
    pub(crate) fn note_step(&mut self, step_us: u64) {
        self.last_step_us = step_us.min(LONGEST_STEP_US);
        self.height_us = (2 * self.height_us + self.last_step_us) / 3;
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.height_us >= SLOW_HEIGHT_US
    }

    /// When a wait for those who seem to be gone must end, if it would last until `usual_us`.
    pub(crate) fn for_the_gone(&self, open: &OpenBlock, usual_us: u64) -> u64 {
        usual_us.min(self.due_us(open, BUDGET_TO_SLASH_US))
    }

    /// When a block must have its verdict, if the lanes were last asked about it at `asked_us`.
    pub(crate) fn for_answers(&self, open: &OpenBlock, asked_us: u64) -> u64 {
        self.due_us(open, BUDGET_TO_SAVE_US).max(self.answered_us(asked_us))
    }

    /// However late it is, those that are up get until then to answer.
    pub(crate) fn answered_us(&self, asked_us: u64) -> u64 {
        asked_us + HEIGHTS_TO_ANSWER * self.height_us
    }

    fn due_us(&self, open: &OpenBlock, budget_us: u64) -> u64 {
        let outside_us = open.unlogged_us + HEIGHTS_OUTSIDE_THE_LEDGER * self.height_us;
        (open.expires_us + budget_us - BLOCK_LIFE_US).saturating_sub(outside_us)
    }
}
