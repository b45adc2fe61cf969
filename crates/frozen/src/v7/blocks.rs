//! The blocks that have no verdict yet, and the slots that are taken.

use crate::v7::{
    Dispute, Lapsed, Ledger, OWN_PLACES, OpenBlock, Refusal,
    chains::Chain,
    lapsed::LapsedBlocks,
    producers::{PARKING_PLACES, Producer, spare_places},
    quotas::Quotas,
    roster::Roster,
    shard::{Shard, SlotState},
};
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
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
    pub lapsed: Arc<LapsedBlocks>,
    /// E1: the spare places that the lanes afforded after the last height.
    pub places_for_lanes: usize,
    /// By shard, for those that have ever had a head.
    pub chains: BTreeMap<u16, Arc<Chain>>,
    pub quotas: Arc<Quotas>,
    #[serde(skip)]
    pub used_spare_places: Counted,
}

/// A count that takes a look at all open blocks, kept until one of them changes. A backlog asks for it once
/// for each shard and each waiting block. It is no part of the state.
#[derive(Clone, Debug, Default, Eq)]
pub struct Counted(OnceLock<usize>);

impl PartialEq for Counted {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn is_moving(open: &OpenBlock) -> bool {
    open.dispute().is_none() && !open.waits_for_data()
}

impl Blocks {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self {
            shards: (0..rules.shards).map(|_| Arc::default()).collect(),
            producers: vec![Producer::default(); rules.shards.into()],
            open: BTreeMap::new(),
            retired: Arc::default(),
            lapsed: Arc::default(),
            places_for_lanes: 0,
            chains: BTreeMap::new(),
            quotas: Arc::default(),
            used_spare_places: Counted::default(),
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

    pub(crate) fn of_shard(&self, shard: u16) -> impl Iterator<Item = &OpenBlock> + Clone {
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
        if let Some(waiting) = self.waiting(shard, slot) {
            return Ok(SlotState::Taken(waiting.reference.digest));
        }
        if let Some(lapsed) = self.lapsed.get(shard, slot) {
            return Ok(SlotState::Lapsed(lapsed.digest));
        }
        Ok(self.shards.get(usize::from(shard)).ok_or(Refusal::UnknownShard)?.state(slot))
    }

    /// Those that take its places.
    fn undisputed(&self, shard: u16) -> usize {
        self.moving(shard) + self.parked_in_places(shard)
    }

    /// E1: its blocks that wait for their data, and for which it has no other room.
    pub(crate) fn parked_in_places(&self, shard: u16) -> usize {
        let waiting = self.of_shard(shard).filter(|open| open.waits_for_data());
        waiting.count().saturating_sub(PARKING_PLACES)
    }

    /// It has a block in each of its own places.
    pub(crate) fn is_full(&self, shard: u16) -> bool {
        self.undisputed(shard) >= OWN_PLACES
    }

    /// H3, E8
    fn may_log(&self, shard: u16, now_us: u64) -> bool {
        self.has_room_to_wait(shard) && !self.quotas.is_spent(shard, now_us)
    }

    /// E1: how many more blocks the shard may log now.
    pub(crate) fn free_places(&self, shard: u16, now_us: u64) -> usize {
        let producer = self.producers.get(usize::from(shard));
        let Some(producer) = producer.filter(|_| self.may_log(shard, now_us)) else { return 0 };
        let open = self.undisputed(shard);
        let spare = match producer.may_use_spare_places(now_us) && self.parked_in_places(shard) == 0
        {
            true => self.free_spare_places() + open.saturating_sub(OWN_PLACES),
            false => 0,
        };
        (producer.places(now_us) + spare)
            .saturating_sub(open)
            .min(self.quotas.affordable(shard, now_us))
    }

    /// Only a shard that has used up its own places takes a look at all open blocks.
    pub(crate) fn has_free_place(&self, shard: u16, now_us: u64) -> bool {
        let places = self.producers[usize::from(shard)].places(now_us);
        (self.undisputed(shard) < places && self.may_log(shard, now_us))
            || self.free_places(shard, now_us) > 0
    }

    /// A block that waits for its data takes none, or one producer could keep them from all others.
    fn free_spare_places(&self) -> usize {
        let count = || {
            let shards = self.iter().filter(|open| is_moving(open)).map(|open| open.block.shard);
            // They come by shard, so one is in a spare place if so many before it are of its shard.
            let pairs = shards.clone().zip(shards.skip(OWN_PLACES));
            pairs.filter(|(earlier, later)| earlier == later).count()
        };
        let used = *self.used_spare_places.0.get_or_init(count);
        debug_assert!(self.open.len() > 64 || used == count());
        spare_places(self.shards.len()).max(self.places_for_lanes).saturating_sub(used)
    }

    fn moving(&self, shard: u16) -> usize {
        self.of_shard(shard).filter(|open| is_moving(open)).count()
    }

    pub(crate) fn insert(&mut self, open: OpenBlock) {
        let BlockRef { shard, slot, .. } = open.reference;
        Arc::make_mut(&mut self.shards[usize::from(shard)]).record(&open.reference, open.logged_us);
        // A batch's blocks come in a row, and each asks for a place.
        let takes_a_spare = is_moving(&open) && self.moving(shard) >= OWN_PLACES;
        if let Some(used) = self.used_spare_places.0.get_mut() {
            *used += usize::from(takes_a_spare);
        }
        self.open.insert((shard, slot), Arc::new(open));
    }

    pub(crate) fn get_mut(&mut self, block: &BlockRef) -> &mut OpenBlock {
        self.used_spare_places.0.take();
        let open = self.open.get_mut(&(block.shard, block.slot));
        Arc::make_mut(open.expect("callers have just found this block open"))
    }

    /// B9. Its slot takes no other block, and this one only if something is `kept` of it.
    pub(crate) fn note_lapse(&mut self, block: &BlockRef, kept: Option<Lapsed>) {
        Arc::make_mut(&mut self.shards[usize::from(block.shard)]).forget(block.slot);
        kept.into_iter().for_each(|kept| Arc::make_mut(&mut self.lapsed).keep(block, kept));
    }

    pub(crate) fn take_lapsed(&mut self, block: &BlockRef) -> Option<Lapsed> {
        self.lapsed.get(block.shard, block.slot)?;
        Arc::make_mut(&mut self.lapsed).take(block)
    }

    pub(crate) fn remove(&mut self, block: &BlockRef) -> Arc<OpenBlock> {
        self.used_spare_places.0.take();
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

    /// E1: whether blocks that wait for their data take some of the shard's places.
    pub(crate) fn is_held_up_by_data(&self, shard: u16) -> bool {
        self.blocks.parked_in_places(shard) > 0
    }
}

impl std::ops::Index<&BlockRef> for Blocks {
    type Output = OpenBlock;

    fn index(&self, block: &BlockRef) -> &OpenBlock {
        &self.open[&(block.shard, block.slot)]
    }
}
