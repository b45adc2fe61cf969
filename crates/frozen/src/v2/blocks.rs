//! The blocks that have no verdict yet, and the slots that are taken.

use super::{Dispute, OpenBlock, Phase, producers::Producer, shard::Shard};
use crate::statements::Block;
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blocks {
    pub shards: Vec<Arc<Shard>>,
    /// By shard.
    pub producers: Vec<Producer>,
    /// By shard and slot.
    pub open: BTreeMap<(u16, u32), Arc<OpenBlock>>,
}

impl Blocks {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self {
            shards: (0..rules.shards).map(|_| Arc::default()).collect(),
            producers: vec![Producer::default(); rules.shards.into()],
            open: BTreeMap::new(),
        }
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &OpenBlock> + Clone {
        self.open.values().map(Arc::as_ref)
    }

    pub(crate) fn of_shard(&self, shard: u16) -> impl Iterator<Item = &OpenBlock> {
        self.open.range((shard, 0)..=(shard, u32::MAX)).map(|(_, open)| open.as_ref())
    }

    /// Those that are being backed or checked.
    pub(crate) fn under_way(&self) -> impl Iterator<Item = &OpenBlock> {
        self.iter().filter(|open| matches!(open.phase, Phase::Backing | Phase::Checking))
    }

    pub(crate) fn disputes(&self) -> impl Iterator<Item = (&OpenBlock, Dispute)> + Clone {
        self.iter().filter_map(|open| Some((open, *open.dispute()?)))
    }

    /// Those of the open disputes, oldest first.
    pub(crate) fn openers(&self) -> Vec<ValidatorId> {
        let mut disputes: Vec<Dispute> = self.disputes().map(|(_, dispute)| dispute).collect();
        disputes.sort_unstable_by_key(|dispute| dispute.number);
        disputes.into_iter().filter_map(|dispute| dispute.opener).collect()
    }

    pub(crate) fn get(&self, shard: u16, slot: u32) -> Option<&OpenBlock> {
        self.open.get(&(shard, slot)).map(Arc::as_ref)
    }

    pub(crate) fn find(&self, block: &BlockRef) -> Option<&OpenBlock> {
        self.get(block.shard, block.slot).filter(|open| open.reference == *block)
    }

    pub(crate) fn is_free(&self, &Block { shard, slot, .. }: &Block) -> bool {
        self.get(shard, slot).is_none()
            && self.shards.get(usize::from(shard)).is_some_and(|it| it.is_free(slot))
    }

    /// Whether some of an outage's backlog is open on this shard.
    pub(crate) fn has_held_up(&self, shard: u16) -> bool {
        self.of_shard(shard).any(|open| open.is_held_up)
    }

    pub(crate) fn producer(&self, shard: u16) -> &Producer {
        &self.producers[usize::from(shard)]
    }

    pub(crate) fn is_among_newest(&self, block: &Block) -> bool {
        self.shards[usize::from(block.shard)].is_among_newest(block.slot)
    }

    pub(crate) fn insert(&mut self, block: Block, catches_up: bool, now_us: u64) {
        let open = OpenBlock::new(block, now_us);
        Arc::make_mut(&mut self.shards[usize::from(block.shard)])
            .record(&open.reference, catches_up);
        self.producers[usize::from(block.shard)].note_block(now_us);
        self.open.insert((block.shard, block.slot), Arc::new(open));
    }

    pub(crate) fn get_mut(&mut self, block: &BlockRef) -> &mut OpenBlock {
        let open = self.open.get_mut(&(block.shard, block.slot));
        Arc::make_mut(open.expect("callers have just found this block open"))
    }

    pub(crate) fn remove(&mut self, block: &BlockRef) -> Arc<OpenBlock> {
        let open = self.open.remove(&(block.shard, block.slot));
        open.expect("callers have just found this block open")
    }

    /// D3: takes from these validators the seats with which they could start a dispute.
    pub(crate) fn lapse_seats(&mut self, holders: &[ValidatorId]) {
        for open in self.open.values_mut().filter(|open| open.dispute().is_none()) {
            for &holder in holders {
                if open.awaits_backer(holder) || open.awaits_checker(holder) {
                    Arc::make_mut(open).lapse(holder);
                }
            }
        }
    }
}

impl std::ops::Index<&BlockRef> for Blocks {
    type Output = OpenBlock;

    fn index(&self, block: &BlockRef) -> &OpenBlock {
        &self.open[&(block.shard, block.slot)]
    }
}
