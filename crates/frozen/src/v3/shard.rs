//! Which slots of a shard are free, in bounded space.
//!
//! A slot leaves the free ones when it is taken, and never returns, so none gets a second verdict.
//! To stay small the ledger may also give up slots that nobody took, but no producer key can make it
//! give up all.

use lattice_protocol::{BlockRef, Digest};
use serde::{Deserialize, Serialize};

const BLOCKS_REMEMBERED: usize = 128;
/// A backlog that arrives in random order leaves up to a quarter as many runs as it has blocks.
const RUNS_REMEMBERED: usize = 1024;
/// A key leaves one in so many of the free slots that it found to the next key.
const LEFT_TO_NEXT_KEY: u64 = 16;

/// Consecutive free slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: u32,
    /// How many follow it.
    more: u32,
}

impl Run {
    fn between(first: u64, end: u64) -> Option<Self> {
        (first < end).then(|| Self { first: first as u32, more: (end - first - 1) as u32 })
    }

    fn len(&self) -> u64 {
        u64::from(self.more) + 1
    }

    fn contains(&self, slot: u32) -> bool {
        slot.checked_sub(self.first).is_some_and(|offset| offset <= self.more)
    }

    /// What is left on either side of `slot`.
    fn without(self, slot: u32) -> impl Iterator<Item = Self> {
        let (first, slot) = (u64::from(self.first), u64::from(slot));
        Self::between(first, slot).into_iter().chain(Self::between(slot + 1, first + self.len()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The latest to be logged, oldest first.
    taken: Vec<(u32, Digest)>,
    /// The one that was used longest ago comes first.
    free: Vec<Run>,
    /// How many free slots the present key must leave.
    reserve: u64,
}

impl Default for Shard {
    fn default() -> Self {
        Self::of_protocol_2((Vec::new(), None, Vec::new()))
    }
}

/// The highest slots taken, ascending; the slot up to which others may have been; and the ranges
/// below that which are free.
pub(crate) type ShardOfProtocol2 = (Vec<(u32, Digest)>, Option<u32>, Vec<(u32, u32)>);

impl Shard {
    pub(crate) fn of_protocol_2((blocks, forgotten_through, gaps): ShardOfProtocol2) -> Self {
        let above = (forgotten_through.map_or(0, |last| u64::from(last) + 1), 1 << 32);
        let ranges = gaps.into_iter().map(|(first, end)| (first.into(), end.into())).chain([above]);
        let free = ranges.filter_map(|(first, end)| Run::between(first, end)).collect();
        let mut shard = Self { taken: Vec::new(), free, reserve: 0 };
        blocks.into_iter().for_each(|(slot, digest)| shard.take(slot, digest));
        shard.change_key();
        shard
    }

    pub(crate) fn is_free(&self, slot: u32) -> bool {
        self.taken.iter().all(|(taken, _)| *taken != slot) && self.may_take(slot)
    }

    pub(crate) fn record(&mut self, block: &BlockRef) {
        self.take(block.slot, block.digest);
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

    /// The oldest that the key can afford beside `slot`.
    fn run_to_give_up(&self, slot: u32) -> Option<usize> {
        let spare = self.free_slots().saturating_sub(self.reserve);
        self.free.iter().position(|run| run.len() < spare && !run.contains(slot))
    }

    fn take(&mut self, slot: u32, digest: Digest) {
        if self.taken.len() == BLOCKS_REMEMBERED {
            self.taken.remove(0);
        }
        self.taken.push((slot, digest));
        let Some(index) = self.free.iter().position(|run| run.contains(slot)) else { return };
        let given_up = self.run_to_give_up(slot).map(|index| self.free[index]);
        let run = self.free.remove(index);
        self.free.extend(run.without(slot));
        if self.free.len() > RUNS_REMEMBERED {
            self.free.retain(|run| Some(*run) != given_up);
        }
    }
}
