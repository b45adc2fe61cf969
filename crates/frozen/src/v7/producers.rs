//! The room that shards get in the log, and what bad blocks cost theirs (E1, B2). A producer has no stake,
//! and each refused block takes over thirty lanes. Liars cannot get a good block refused, so an honest shard loses no place.

use crate::v7::{Ledger, SECOND_US, accepting_margin};
use serde::{Deserialize, Serialize};

/// Undisputed blocks that a shard may have open, whatever the others have.
pub const OWN_PLACES: usize = 8;
/// Leaders fill so many of those however busy the lanes are.
pub const SURE_PLACES: usize = 2;
/// Further ones, for every 40 shards together. A block needs three heights, so on slow ones a busy shard
/// needs many. If each had as many, a lying leader could log minutes of work in one height.
pub const SPARE_PLACES: usize = 56;
/// Where that is more, all places together hold as much work as they do among 900 single lanes with 40
/// shards. A busy shard's rate is its places over a block's wait, so fewer would leave lanes idle.
const WORK_IN_PLACES_US: u64 = 14 * SECOND_US;
/// Each open block costs every validator time at every height.
const MOST_PLACES_FOR_LANES: usize = 2000;
/// So many of a shard's blocks may wait for their data without a place, so a few lost ones hold up no other.
pub const PARKING_PLACES: usize = 24;
/// Less than a shard's usual time between blocks, so only a flood is turned away.
const PLACE_HELD_US: u64 = 5 * SECOND_US;

/// One shard's refused blocks then take a hundredth of so many lanes, at a `back_limit` of a second.
const LANES_FOR_A_WHOLE_HOLD: u64 = 900;

pub(crate) fn spare_places(shards: usize) -> usize {
    SPARE_PLACES * shards.max(40) / 40
}

impl Ledger {
    /// Those of all validators together.
    fn credible_lanes(&self) -> u64 {
        let mut counts =
            Vec::from_iter(self.seats().ids().map(|id| self.validator(id).lanes.count.get()));
        let validators = counts.len();
        // A third cannot raise the median with its claims.
        (*counts.select_nth_unstable(validators / 2).1 * validators) as u64
    }

    /// E1: the spare places that the lanes can afford, were every block as long as a good one may be.
    pub(crate) fn places_for_lanes(&self) -> usize {
        let block_us = u64::from(accepting_margin(&self.rules)) * self.rules.back_limit_us;
        let places = (self.credible_lanes() * WORK_IN_PLACES_US / block_us) as usize;
        places.saturating_sub(OWN_PLACES * self.blocks.shards.len()).min(MOST_PLACES_FOR_LANES)
    }

    /// For how long a refused block keeps its place. More lanes can afford more such blocks.
    pub(crate) fn place_held_us(&self) -> u64 {
        let whole = LANES_FOR_A_WHOLE_HOLD * self.rules.back_limit_us.max(SECOND_US) / SECOND_US;
        PLACE_HELD_US * whole / self.credible_lanes().max(whole)
    }

    /// Whether its open blocks leave it no place, of its own or spare.
    /// Longer blocks stay open for longer, so a shard needs more of them to be behind. More lanes would
    /// not help one that waits for its data.
    pub(crate) fn is_behind(&self, shard: u16) -> bool {
        let usual = OWN_PLACES as u64 * self.rules.back_limit_us / SECOND_US;
        self.blocks.is_full(shard)
            && self.free_places(shard) == 0
            && self.used_places(shard) as u64 >= usual
            && !self.is_held_up_by_data(shard)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    /// Refused blocks give their places back one after another, the last at this log time.
    pub held_until_us: u64,
    /// How many more of its blocks must be accepted before it is trusted again.
    pub doubts: u8,
    /// As `held_until_us`, but without a limit. So spare places add nothing to the rate of bad blocks
    /// in the long run, and a burst of them shuts a shard's own places for no longer than eight do.
    pub owed_until_us: u64,
}

impl Producer {
    pub(crate) fn places(&self, now_us: u64) -> usize {
        let held = self.held_until_us.saturating_sub(now_us).div_ceil(PLACE_HELD_US);
        OWN_PLACES.saturating_sub(held as usize)
    }

    /// One bad block among many good ones must not cost a busy shard its pace.
    pub(crate) fn may_use_spare_places(&self, now_us: u64) -> bool {
        self.owed_until_us.max(self.held_until_us)
            <= now_us + (OWN_PLACES as u64 / 2 - 1) * PLACE_HELD_US
    }

    pub(crate) fn hold_place(&mut self, now_us: u64, held_us: u64) {
        let latest_us = now_us + OWN_PLACES as u64 * PLACE_HELD_US;
        self.held_until_us = latest_us.min(self.held_until_us.max(now_us) + held_us);
        self.owed_until_us = self.owed_until_us.max(now_us) + held_us;
    }

    pub(crate) fn note_verdict(&mut self, was_good: bool) {
        self.doubts = if was_good { self.doubts.saturating_sub(1) } else { OWN_PLACES as u8 };
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.doubts > 0
    }
}
