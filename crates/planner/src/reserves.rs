//! Reserves who run a block side by side, as its minute runs out (W4).
//!
//! Stand-ins are called a few at a time, each round once the last is found late. Liars who answer other
//! blocks are found late only after a long while, and busy lanes put a long run off again and again.

use crate::{
    round::Round,
    task::{DutyKind, Priority},
};
use lattice_ledger::{OpenBlock, Wait, rejecting_margin};

/// So many are no queue.
const FEW_BLOCKS: usize = 8;

impl Round<'_> {
    /// Counts on no forecast. The front grows as the block's time shrinks.
    pub fn call_reserves(&mut self, by_turn: &[usize]) {
        let mut runs = self.settings.most_reserves.of(self.ledger.seats().count() as u64);
        let step_us = self.forecast.step_us;
        let whole_us = Wait::Reports.time_left_us(Wait::Seats.time_left_us(0, step_us), step_us);
        for &block in by_turn {
            let open = self.blocks[block];
            let margin = u64::from(rejecting_margin(self.ledger.rules_of(open)));
            let least = self.settings.reserve_margins * margin;
            if least <= runs && self.needs_reserves(block) {
                let left_us = self.time_left_us(block, Wait::Reports);
                let length = (least * whole_us / left_us.max(1)).clamp(least, runs);
                let front = open.order.first(length as usize);
                runs -= front.len() as u64;
                front.iter().for_each(|&id| self.ask(block, id, DutyKind::Check, Priority::Urgent));
            }
        }
    }

    fn needs_reserves(&self, block: usize) -> bool {
        let open = self.blocks[block];
        // With no answer at all its data may be slow, and each further seat would be one more to serve.
        open.answered_us > open.logged_us
            && (open.class, open.dispute()) == (None, None)
            && self.time_left_us(block, Wait::Seats) == 0
            && !self.is_late(block)
            && self.is_left_behind(open)
    }

    /// Where all blocks are slow the lanes are too few, and each further run would slow them more. The
    /// oldest block in such a queue is only twice as old as the median.
    fn is_left_behind(&self, open: &OpenBlock) -> bool {
        let age_us = self.ledger.age_us(open);
        let waiting = self.ledger.moving_blocks().filter(|it| it.dispute().is_none());
        let old = waiting.clone().filter(|it| 3 * self.ledger.age_us(it) > age_us);
        old.count() <= (waiting.count() / 2).max(FEW_BLOCKS)
    }
}
