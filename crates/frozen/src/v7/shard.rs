//! Which slots of a shard are free, in bounded space.

use crate::v7::lapsing::{Lapsing, MOST_KEPT_FOR_BACKLOGS};
use lattice_protocol::{BlockRef, Digest};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const BLOCKS_REMEMBERED: usize = 128;
/// For good. Those that were used longer ago are given up, and lapse.
const RUNS_REMEMBERED: usize = 1024;
/// A run of this length is where a producer goes on, and no gap. At most half of those remembered are.
const OPEN_RANGE: u64 = (1 << 33) / RUNS_REMEMBERED as u64;
/// A key leaves one in so many of the free slots that it found to the next key.
const LEFT_TO_NEXT_KEY: u64 = 16;

/// Consecutive free slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: u32,
    /// How many follow it.
    pub more: u32,
}

impl Run {
    fn between(first: u64, end: u64) -> Option<Self> {
        (first < end).then(|| Self { first: first as u32, more: (end - first - 1) as u32 })
    }

    fn len(&self) -> u64 {
        u64::from(self.more) + 1
    }

    fn is_gap(&self) -> bool {
        self.len() < OPEN_RANGE && !self.contains(0) && !self.contains(u32::MAX)
    }

    pub(crate) fn contains(&self, slot: u32) -> bool {
        slot.checked_sub(self.first).is_some_and(|offset| offset <= self.more)
    }

    /// What is left on either side of `slot`.
    pub(crate) fn without(self, slot: u32) -> impl Iterator<Item = Self> {
        let (first, slot) = (u64::from(self.first), u64::from(slot));
        Self::between(first, slot).into_iter().chain(Self::between(slot + 1, first + self.len()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The latest to be logged, oldest first.
    pub taken: Vec<(u32, Digest)>,
    /// The one that was used longest ago comes first.
    pub free: Vec<Run>,
    /// How many free slots the present key must leave.
    pub reserve: u64,
    pub lapsing: Lapsing,
}

pub enum SlotState {
    Free,
    Taken(Digest),
    /// B9: it is kept for this block.
    Lapsed(Digest),
    /// Taken long ago, given up, or kept for the next key.
    Forgotten,
}

impl Default for Shard {
    fn default() -> Self {
        let free = vec![Run { first: 0, more: u32::MAX }];
        let mut shard = Self { taken: Vec::new(), free, reserve: 0, lapsing: Lapsing::default() };
        shard.change_key();
        shard
    }
}

impl Shard {
    pub(crate) fn state(&self, slot: u32) -> SlotState {
        match self.taken.iter().find(|(taken, _)| *taken == slot) {
            Some(&(_, digest)) => SlotState::Taken(digest),
            None if self.lapsing.contains(slot) || self.may_take(slot) => SlotState::Free,
            None => SlotState::Forgotten,
        }
    }

    /// The start of the longest run. `None` if the key has used up its slots.
    pub(crate) fn best_slot(&self) -> Option<u32> {
        let longest = self.free.iter().max_by_key(|run| run.more)?;
        Some(longest.first).filter(|&slot| self.may_take(slot))
    }

    pub(crate) fn record(&mut self, block: &BlockRef, now_us: u64) {
        self.take(block.slot, block.digest, now_us);
    }

    /// It does not become free.
    pub(crate) fn forget(&mut self, slot: u32) {
        self.taken.retain(|&(taken, _)| taken != slot);
    }

    pub(crate) fn change_key(&mut self) {
        self.reserve = self.free_slots() / LEFT_TO_NEXT_KEY;
    }

    fn free_slots(&self) -> u64 {
        self.free.iter().map(Run::len).sum()
    }

    fn may_take(&self, slot: u32) -> bool {
        let Some(run) = self.free.iter().find(|run| run.contains(slot)) else { return false };
        let fits = self.free.len() + run.without(slot).count() <= RUNS_REMEMBERED + 1;
        self.free_slots() > self.reserve && (fits || self.run_to_give_up(slot).is_some())
    }

    /// The oldest gap that the key can afford beside `slot`.
    fn run_to_give_up(&self, slot: u32) -> Option<usize> {
        let spare = self.free_slots().saturating_sub(self.reserve);
        self.free.iter().position(|run| run.is_gap() && run.len() < spare && !run.contains(slot))
    }

    fn take(&mut self, slot: u32, digest: Digest, now_us: u64) {
        if self.taken.len() == BLOCKS_REMEMBERED {
            self.taken.remove(0);
        }
        self.taken.push((slot, digest));
        self.lapsing.take(slot, now_us);
        let Some(index) = self.free.iter().position(|run| run.contains(slot)) else { return };
        let given_up = self.run_to_give_up(slot).map(|index| self.free[index]);
        let run = self.free.remove(index);
        self.free.extend(run.without(slot));
        if let Some(given_up) = given_up.filter(|_| self.free.len() > RUNS_REMEMBERED) {
            self.free.retain(|run| *run != given_up);
            self.lapsing.add(given_up, now_us);
        }
    }
}

pub(crate) fn close_lapsed_slots(shards: &mut [Arc<Shard>], now_us: u64) {
    let lapsing: usize = shards.iter().map(|shard| shard.lapsing.len()).sum();
    let fair_share = MOST_KEPT_FOR_BACKLOGS / shards.len().max(1);
    for shard in shards {
        let is_room = lapsing <= MOST_KEPT_FOR_BACKLOGS || shard.lapsing.len() <= fair_share;
        if shard.lapsing.is_due(is_room, now_us) {
            Arc::make_mut(shard).lapsing.close_lapsed(now_us);
        }
    }
}
