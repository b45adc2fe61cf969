//! Which slots of a shard are taken, in bounded space.

use lattice_protocol::{BlockRef, Digest};
use serde::{Deserialize, Serialize};

const SLOTS_REMEMBERED: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The highest slots taken, ascending.
    pub taken: Vec<(u32, Digest)>,
    /// Slots up to this one may have been taken, so they take no block.
    pub forgotten_through: Option<u32>,
}

impl Shard {
    pub(crate) fn is_free(&self, slot: u32) -> bool {
        Some(slot) > self.forgotten_through
            && self.taken.binary_search_by_key(&slot, |&(taken, _)| taken).is_err()
    }

    pub(crate) fn record(&mut self, block: &BlockRef) {
        let index = self.taken.partition_point(|&(taken, _)| taken < block.slot);
        self.taken.insert(index, (block.slot, block.digest));
        if self.taken.len() > SLOTS_REMEMBERED {
            self.forgotten_through = Some(self.taken.remove(0).0);
        }
    }
}
