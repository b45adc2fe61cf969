//! How many of a shard's blocks are fetched at once. Too few make a backlog late if each request takes
//! long by itself, or hangs. Too many make every one miss its deadline if they slow each other. Only
//! trying tells which it is.

use std::collections::BTreeMap;

const PLACES: usize = 4;
/// A block that has waited so long needs no place, or it would miss its minute. The ledger bounds their number.
const LONGEST_WAIT_US: u64 = 20_000_000;
/// Unless such blocks have swamped the source within this time.
const SWAMPED_FOR_US: u64 = 60_000_000;
/// A source that serves its places any quicker could serve all that a shard may have open in one try.
const SLOW_US: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct Places(BTreeMap<u16, Shard>);

#[derive(Default)]
pub(super) struct Shard {
    taken: usize,
    swamped_until_us: u64,
    /// What its latest fetch to succeed took.
    pub latest_fetch_us: u64,
    /// The source has served its present backlog, though slowly.
    pub is_being_served: bool,
}

impl Places {
    /// Takes the shard of each fetch that is under way.
    pub fn count(&mut self, fetches: impl Iterator<Item = u16>) {
        self.0.values_mut().for_each(|shard| shard.taken = 0);
        fetches.for_each(|shard| self.of(shard).taken += 1);
    }

    /// Call it once all have had their chance of a place.
    pub fn forget_ended_backlogs(&mut self, now_us: u64) {
        self.0.values_mut().for_each(|shard| {
            shard.is_being_served &= shard.taken > 0 || now_us < shard.swamped_until_us
        });
    }

    pub fn of(&mut self, shard: u16) -> &mut Shard {
        self.0.entry(shard).or_default()
    }
}

impl Shard {
    pub fn try_take(&mut self, wanted_us: u64, now_us: u64) -> bool {
        let may =
            self.taken < PLACES || now_us >= self.swamped_until_us.max(wanted_us + LONGEST_WAIT_US);
        self.taken += usize::from(may);
        may
    }

    pub fn is_crowded(&self) -> bool {
        self.taken > PLACES
    }

    pub fn note_swamping(&mut self, now_us: u64) {
        self.swamped_until_us = now_us + SWAMPED_FOR_US;
    }

    pub fn note_success(&mut self, began_us: u64, now_us: u64) {
        self.latest_fetch_us = now_us - began_us;
        self.is_being_served |= self.latest_fetch_us >= SLOW_US && self.taken >= PLACES;
    }
}
