//! How many of a shard's blocks are fetched at once. Too few make a backlog late if each request takes
//! long by itself, or hangs. Too many keep a store silent for long if they slow each other. Only
//! trying tells which it is.

use super::turn::ByLine;
use lattice_planner::{Duty, DutyKind};
use std::collections::BTreeMap;

const PLACES: usize = 4;
/// A block that has waited so long needs no place, or it would miss its minute. The ledger bounds their number.
const LONGEST_WAIT_US: u64 = 20_000_000;
/// Blocks that come closer together are a burst.
const BURST_US: u64 = 5_000_000;
/// A store that answers sooner needs only one place.
const QUICK_US: u64 = 300_000;
/// For how long there is only one after the source has cut a crowd's tries short.
const SWAMPED_FOR_US: u64 = 60_000_000;

#[derive(Default)]
pub(super) struct Places {
    shards: BTreeMap<u16, Shard>,
    taken: usize,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Shard {
    taken: usize,
    has_queue: bool,
    /// Of the latest block to take a place.
    latest_logged_us: u64,
    /// What its latest fetch to succeed took.
    pub latest_fetch_us: u64,
    /// The store has served its present backlog, so the node knows what a request needs of it.
    is_being_served: bool,
    /// Tries in a row that the source has ended before they had their share.
    cut_short: u32,
    /// Likewise, blocks that were passed on.
    passes: u32,
    swamped_until_us: u64,
}

impl Places {
    /// Takes the shard of each fetch that is under way.
    pub fn count(&mut self, fetches: impl Iterator<Item = u16>) {
        self.shards.values_mut().for_each(|shard| (shard.taken, shard.has_queue) = (0, false));
        self.taken = fetches.map(|shard| self.of(shard).taken += 1).count();
    }

    pub fn taken(&mut self, shard: u16) -> ByLine<usize> {
        [self.of(shard).taken, self.taken]
    }

    /// Call it once all have had their chance of a place.
    pub fn forget_ended_backlogs(&mut self) {
        self.shards.values_mut().for_each(|shard| shard.is_being_served &= shard.taken > 0);
    }

    pub fn of(&mut self, shard: u16) -> &mut Shard {
        self.shards.entry(shard).or_default()
    }
}

impl Shard {
    pub fn try_take(&mut self, duty: &Duty, wanted_us: u64, now_us: u64) -> bool {
        let is_burst = self.has_queue || duty.logged_us.abs_diff(self.latest_logged_us) < BURST_US;
        let places = match duty.kind {
            // Its window leaves no time to wait.
            DutyKind::Dispute => usize::MAX,
            _ if now_us < self.swamped_until_us => 1,
            _ if now_us >= wanted_us + LONGEST_WAIT_US => usize::MAX,
            // The first goes alone. Under a crowd, a slow store would look like one that hangs.
            _ if is_burst && self.taken == 1 && !self.is_being_served => 1,
            _ => PLACES,
        };
        let may = self.taken < places;
        self.has_queue |= !may;
        if may {
            (self.taken, self.latest_logged_us) = (self.taken + 1, duty.logged_us);
        }
        may
    }

    pub fn note_success(&mut self, took_us: u64) {
        (self.latest_fetch_us, self.cut_short, self.passes) = (took_us, 0, 0);
        self.is_being_served |= took_us >= QUICK_US || self.taken > 1;
    }

    /// A source with a time limit of its own never gets a crowd through. One such error may be chance.
    pub fn note_cut_short(&mut self, now_us: u64) {
        self.cut_short += 1;
        if self.cut_short >= 2 {
            self.swamped_until_us = now_us + SWAMPED_FOR_US;
        }
    }

    /// A block has had its whole turn in vain, so it is not the crowd that fails. Says whether the
    /// store seems to be down.
    pub fn note_pass(&mut self, now_us: u64) -> bool {
        self.passes += 1;
        std::mem::take(&mut self.swamped_until_us) > now_us || self.is_down()
    }

    /// More are under way than a slow store and the usual pace account for.
    pub fn has_a_backlog(&self) -> bool {
        self.taken > PLACES + 1
    }

    /// One missing block may be chance.
    pub fn is_down(&self) -> bool {
        self.passes >= 2
    }
}
