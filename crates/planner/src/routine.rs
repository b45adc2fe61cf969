//! Tells apart the vouches that a leader need not weigh one by one (`journal/cost-of-a-vouch.md`).
//!
//! Nearly all that it holds were asked for, and are about undisputed blocks of which it holds nothing
//! else. Those get in whenever there is room, and bear on no other entry's need.

use crate::{plan::Plan, planner::Planner};
use lattice_ledger::{Ledger, OpenBlock};
use lattice_protocol::{BlockReading, BlockRef, ValidatorId};
use std::collections::HashMap;

struct Known<'a> {
    open: &'a OpenBlock,
    plan: &'a Plan,
    is_routine: bool,
    last_voucher: Option<ValidatorId>,
}

pub(crate) struct Routine<'a> {
    ledger: &'a Ledger,
    indices: HashMap<(u16, u32), usize>,
    blocks: Vec<Known<'a>>,
}

impl<'a> Routine<'a> {
    pub fn new(ledger: &'a Ledger, planner: &'a Planner) -> Self {
        let known = |open: &'a OpenBlock| {
            let plan = planner.plan(open).filter(|_| open.dispute().is_none())?;
            Some(Known { open, plan, is_routine: true, last_voucher: None })
        };
        let blocks = Vec::from_iter(ledger.open_blocks().filter_map(known));
        let places = blocks.iter().map(|it| (it.open.block.shard, it.open.block.slot));
        Self { ledger, indices: places.zip(0..).collect(), blocks }
    }

    /// The leader holds something about this block that must be weighed.
    pub fn rule_out(&mut self, block: BlockRef) {
        if let Some(&index) = self.indices.get(&(block.shard, block.slot)) {
            self.blocks[index].is_routine = false;
        }
    }

    /// Notes a line that the ledger wants, from its author's own sheet. A sheet's lines come in a row.
    /// Returns an index for [`Self::turn_us`], unless the line rules its block out.
    pub fn note(&mut self, read: &BlockReading) -> Option<usize> {
        let index = *self.indices.get(&(read.block.shard, read.block.slot))?;
        let block = &mut self.blocks[index];
        let is_usual = block.open.reference == read.block
            && block.plan.share(read.validator).was_asked
            && read.reading.is_vouch(self.ledger.rules_of(block.open))
            && block.last_voucher.replace(read.validator) != Some(read.validator);
        block.is_routine &= is_usual;
        is_usual.then_some(index)
    }

    /// Once all is noted: the block's turn, if it is routine.
    pub fn turn_us(&self, index: usize) -> Option<u64> {
        Some(&self.blocks[index]).filter(|block| block.is_routine).map(|block| block.plan.turn_us)
    }
}
