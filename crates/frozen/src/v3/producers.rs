//! What bad blocks cost their shard (E1, B2). A producer has no stake, and each refused block takes
//! over thirty lanes. Liars cannot get a good block refused, so an honest shard loses no place.

use super::SECOND_US;
use serde::{Deserialize, Serialize};

/// Undisputed blocks that a shard may have open.
pub const OPEN_BLOCKS_MAX: usize = 8;
/// Less than a shard's usual time between blocks, so only a flood is turned away.
const PLACE_HELD_US: u64 = 5 * SECOND_US;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    /// Refused blocks give their places back one after another, the last at this log time.
    held_until_us: u64,
    /// How many more of its blocks must be accepted before it is trusted again.
    doubts: u8,
}

impl Producer {
    pub(crate) fn places(&self, now_us: u64) -> usize {
        let held = self.held_until_us.saturating_sub(now_us).div_ceil(PLACE_HELD_US);
        OPEN_BLOCKS_MAX.saturating_sub(held as usize)
    }

    pub(crate) fn hold_place(&mut self, now_us: u64) {
        self.held_until_us = self.held_until_us.max(now_us) + PLACE_HELD_US;
    }

    pub(crate) fn note_verdict(&mut self, was_good: bool) {
        self.doubts = if was_good { self.doubts.saturating_sub(1) } else { OPEN_BLOCKS_MAX as u8 };
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.doubts > 0
    }
}
