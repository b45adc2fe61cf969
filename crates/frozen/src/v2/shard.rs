//! Which slots of a shard are taken, in bounded space.

use lattice_protocol::{BlockRef, Digest};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const SLOTS_REMEMBERED: usize = 128;
const GAPS_REMEMBERED: usize = 128;
/// So many of a shard's highest slots may have been submitted since an outage ended: the first
/// heights after one can come late, and log several new blocks together with the backlog.
pub const NEWEST_SLOTS: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The highest slots taken, ascending.
    pub taken: Vec<(u32, Digest)>,
    /// Slots up to this one may have been taken, so they take no block.
    pub forgotten_through: Option<u32>,
    /// Those among them that are known to be free, ascending. A backlog can be any length, and new
    /// blocks overtake it.
    pub gaps: Vec<Range<u32>>,
}

impl Shard {
    pub(crate) fn is_free(&self, slot: u32) -> bool {
        self.taken.binary_search_by_key(&slot, |&(taken, _)| taken).is_err()
            && (Some(slot) > self.forgotten_through
                || self.gaps.iter().any(|gap| gap.contains(&slot)))
    }

    pub(crate) fn is_among_newest(&self, slot: u32) -> bool {
        self.taken.iter().nth_back(NEWEST_SLOTS - 1).is_none_or(|&(taken, _)| taken <= slot)
    }

    /// Gaps are kept only while the shard `catches_up` after an outage.
    pub(crate) fn record(&mut self, block: &BlockRef, catches_up: bool) {
        let index = self.taken.partition_point(|&(taken, _)| taken < block.slot);
        self.taken.insert(index, (block.slot, block.digest));
        if self.taken.len() > SLOTS_REMEMBERED {
            let (lowest, _) = self.taken.remove(0);
            self.forget(lowest);
        }
        self.gaps.retain(|gap| catches_up && !gap.is_empty());
        if self.gaps.len() > GAPS_REMEMBERED {
            let narrowest = (0..self.gaps.len()).min_by_key(|&index| self.gaps[index].len());
            self.gaps.remove(narrowest.expect("there are gaps"));
        }
    }

    fn forget(&mut self, slot: u32) {
        if let Some(index) = self.gaps.iter().position(|gap| gap.contains(&slot)) {
            let Range { start, end } = self.gaps[index];
            self.gaps.splice(index..=index, [start..slot, slot + 1..end]);
        } else {
            let skipped_from = self.forgotten_through.replace(slot).map_or(0, |last| last + 1);
            self.gaps.push(skipped_from..slot);
        }
    }
}
