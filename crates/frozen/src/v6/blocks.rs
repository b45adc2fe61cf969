//! The blocks that have no verdict yet, and the slots that are taken.

use super::{
    Dispute, Ledger, MINUTE_US, OWN_PLACES, OpenBlock, Refusal,
    producers::{Producer, spare_places},
    roster::Roster,
    shard::{Shard, SlotState},
};
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub shards: Vec<Arc<Shard>>,
    /// By shard.
    pub producers: Vec<Producer>,
    /// By shard and slot.
    pub open: BTreeMap<(u16, u32), Arc<OpenBlock>>,
    /// G9: the shards that take no more blocks.
    pub retired: Arc<BTreeSet<u16>>,
}

impl Blocks {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self {
            shards: (0..rules.shards).map(|_| Arc::default()).collect(),
            producers: vec![Producer::default(); rules.shards.into()],
            open: BTreeMap::new(),
            retired: Arc::default(),
        }
    }

    /// G9: the next shard, or a retired one.
    pub(crate) fn add_shard(&mut self, shard: u16) {
        if Arc::make_mut(&mut self.retired).remove(&shard) {
            self.change_key(shard);
        } else {
            self.shards.push(Arc::default());
            self.producers.push(Producer::default());
        }
    }

    /// G7
    pub(crate) fn change_key(&mut self, shard: u16) {
        Arc::make_mut(&mut self.shards[usize::from(shard)]).change_key();
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &OpenBlock> + Clone {
        self.open.values().map(Arc::as_ref)
    }

    pub(crate) fn of_shard(&self, shard: u16) -> impl Iterator<Item = &OpenBlock> {
        self.open.range((shard, 0)..=(shard, u32::MAX)).map(|(_, open)| open.as_ref())
    }

    pub(crate) fn disputes(&self) -> impl Iterator<Item = (&OpenBlock, Dispute)> + Clone {
        self.iter().filter_map(|open| Some((open, *open.dispute()?)))
    }

    /// D1
    pub(crate) fn may_open(&self, roster: &Roster, validator: ValidatorId) -> bool {
        roster.get(validator).benched.is_none()
            && self.disputes().all(|(_, dispute)| dispute.opener != Some(validator))
    }

    pub(crate) fn get(&self, shard: u16, slot: u32) -> Option<&OpenBlock> {
        self.open.get(&(shard, slot)).map(Arc::as_ref)
    }

    pub(crate) fn slot_state(&self, shard: u16, slot: u32) -> Result<SlotState, Refusal> {
        if let Some(open) = self.get(shard, slot) {
            return Ok(SlotState::Taken(open.reference.digest));
        }
        Ok(self.shards.get(usize::from(shard)).ok_or(Refusal::UnknownShard)?.state(slot))
    }

    fn undisputed(&self, shard: u16) -> usize {
        self.of_shard(shard).filter(|open| open.dispute().is_none()).count()
    }

    /// It has a block in each of its own places.
    pub(crate) fn is_full(&self, shard: u16) -> bool {
        self.undisputed(shard) >= OWN_PLACES
    }

    /// E1: how many more blocks the shard may log now.
    pub(crate) fn free_places(&self, shard: u16, now_us: u64) -> usize {
        let Some(producer) = self.producers.get(usize::from(shard)) else { return 0 };
        let open = self.undisputed(shard);
        let spare = match producer.may_use_spare_places(now_us) {
            true => self.free_spare_places() + open.saturating_sub(OWN_PLACES),
            false => 0,
        };
        (producer.places(now_us) + spare).saturating_sub(open)
    }

    /// Only a shard that has used up its own places takes a look at all open blocks.
    pub(crate) fn has_free_place(&self, shard: u16, now_us: u64) -> bool {
        self.undisputed(shard) < self.producers[usize::from(shard)].places(now_us)
            || self.free_places(shard, now_us) > 0
    }

    fn free_spare_places(&self) -> usize {
        let shards = self.iter().filter(|open| open.dispute().is_none()).map(|it| it.block.shard);
        // They come by shard, so one is in a spare place if so many before it are of its shard.
        let pairs = shards.clone().zip(shards.skip(OWN_PLACES));
        let used = pairs.filter(|(earlier, later)| earlier == later).count();
        spare_places(self.shards.len()).saturating_sub(used)
    }

    pub(crate) fn insert(&mut self, open: OpenBlock) {
        let BlockRef { shard, slot, .. } = open.reference;
        Arc::make_mut(&mut self.shards[usize::from(shard)]).record(&open.reference, open.logged_us);
        self.open.insert((shard, slot), Arc::new(open));
    }

    pub(crate) fn get_mut(&mut self, block: &BlockRef) -> &mut OpenBlock {
        let open = self.open.get_mut(&(block.shard, block.slot));
        Arc::make_mut(open.expect("callers have just found this block open"))
    }

    /// B7. Behind a busy store, a backlog can take any time, and its last blocks get no answer until then.
    /// Each block has only so many before it, so one that no one will answer still ends.
    pub(crate) fn renew_those_behind(&mut self, accepted: &OpenBlock, now_us: u64) {
        let late = accepted.logged_us..now_us.saturating_sub(MINUTE_US);
        if late.is_empty() {
            return;
        }
        for open in self.open.values_mut() {
            if late.contains(&open.logged_us)
                && open.dispute().is_none()
                && now_us >= open.answered_us + MINUTE_US
            {
                Arc::make_mut(open).answered_us = now_us;
            }
        }
    }

    pub(crate) fn remove(&mut self, block: &BlockRef) -> Arc<OpenBlock> {
        let open = self.open.remove(&(block.shard, block.slot));
        open.expect("callers have just found this block open")
    }
}

impl Ledger {
    /// E1: the shard's undisputed blocks, and the places that its bad ones hold.
    pub(crate) fn used_places(&self, shard: u16) -> usize {
        let held = OWN_PLACES - self.blocks.producers[usize::from(shard)].places(self.now_us);
        held + self.blocks.undisputed(shard)
    }
}

impl std::ops::Index<&BlockRef> for Blocks {
    type Output = OpenBlock;

    fn index(&self, block: &BlockRef) -> &OpenBlock {
        &self.open[&(block.shard, block.slot)]
    }
}
