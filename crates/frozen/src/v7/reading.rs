//! What other crates can read of the ledger.

use crate::calibration::Calibration;
use crate::v7::{Awaited, Dispute, Ledger, OpenBlock, SkipList, Validator, Vote, margins};
use lattice_protocol::ValidatorId;

impl Ledger {
    pub(crate) fn validator(&self, id: ValidatorId) -> &Validator {
        self.roster.get(id)
    }

    /// The lists that leaders have named, newest first, back to the oldest that new orders use.
    pub(crate) fn skip_lists(&self) -> impl Iterator<Item = &SkipList> {
        self.orders.lists()
    }

    /// E1: how many more blocks the shard may log now.
    pub(crate) fn free_places(&self, shard: u16) -> usize {
        self.blocks.free_places(shard, self.now_us)
    }

    /// The first shard that has more undisputed blocks open than one that keeps up.
    pub(crate) fn full_shard(&self) -> Option<u16> {
        (0..self.rules.shards).find(|&shard| self.is_behind(shard))
    }

    /// B2: the shortest prefix of its order that would back the block, were these its votes.
    pub(crate) fn backing_prefix<'a>(
        &self,
        open: &'a OpenBlock,
        vote: impl Fn(ValidatorId) -> Vote,
    ) -> Option<&'a [ValidatorId]> {
        margins::backing_prefix(self.rules_of(open), &self.roster, open, vote)
    }

    /// D1: whether an objection by this validator would open a dispute on a short block.
    pub(crate) fn may_open(&self, id: ValidatorId) -> bool {
        self.blocks.may_open(&self.roster, id)
    }

    /// D3: what keeps this block's dispute open, if it has one.
    pub(crate) fn awaited(&self, open: &OpenBlock) -> Option<Awaited> {
        self.closing(open).awaited(open, open.dispute()?)
    }

    /// The disputes of [`Self::open_blocks`], by shard and slot.
    pub(crate) fn disputes(&self) -> impl Iterator<Item = (&OpenBlock, Dispute)> + Clone {
        self.blocks.disputes().filter(|(open, _)| !open.awaits_parent)
    }

    /// Blocks without a verdict, by shard and slot, but for those that only wait for their parents.
    pub(crate) fn open_blocks(&self) -> impl Iterator<Item = &OpenBlock> + Clone {
        self.blocks.iter().filter(|open| !open.awaits_parent)
    }

    pub(crate) fn open_block(&self, shard: u16, slot: u32) -> Option<&OpenBlock> {
        self.blocks.get(shard, slot)
    }

    /// How a validator would work out its ratio for a new block.
    pub(crate) fn calibration(&self, validator: ValidatorId) -> Option<Calibration> {
        self.ratios.calibration(validator, self.ratios.reference())
    }
}
