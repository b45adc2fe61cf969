//! How many of a shard's blocks are fetched at once. Too few make a backlog late if each request takes
//! long by itself, or hangs. Too many make every one miss its deadline if they slow each other. Only
//! trying tells which it is, so the limit is lifted for a backlog, and comes back once a
//! [scout](super::scouts) has shown that to be too much.

use super::scouts::Scout;
use lattice_protocol::BlockRef;
use std::collections::BTreeMap;

const PLACES: usize = 4;
/// A block of this age needs no place, or it would miss its minute. The ledger bounds their number.
const LONGEST_WAIT_US: u64 = 20_000_000;
/// Nor does any once the line has stood for so long. That leaves them their time, and a scout some too.
const LONGEST_STALL_US: u64 = 10_000_000;
/// Neither holds for this long after a scout has succeeded. The first may only have seen an outage end.
const SWAMPED_FOR_US: (u64, u64) = (60_000_000, 180_000_000);
/// The store then gets as many fetches as it can serve in this time.
const SAFE_US: u64 = 20_000_000;
/// For this long after its store was last seen to hang, a shard sends no scout.
const SILENT_FOR_US: u64 = 40_000_000;

#[derive(Default)]
pub(super) struct Places(pub BTreeMap<u16, Shard>);

#[derive(Default)]
pub(super) struct Shard {
    pub taken: usize,
    pub latest: Success,
    pub scout: Option<Scout>,
    /// When a fetch last succeeded, or began without any other.
    moved_us: u64,
    safe_places: usize,
    swamped_until_us: u64,
    silent_until_us: u64,
}

/// A fetch that has succeeded.
#[derive(Clone, Copy, Default)]
pub(super) struct Success {
    pub at_us: u64,
    pub time_us: u64,
    /// What it needed of the store's time, if that serves in turn.
    pub turn_us: u64,
    /// The same if it serves all side by side.
    pub share_us: u64,
}

impl Success {
    /// Whether it may have kept the store from other fetches. Quick ones can come beside any that hang.
    pub fn was_slow(self) -> bool {
        self.time_us >= LONGEST_STALL_US
    }
}

impl Places {
    /// Takes the shard of each fetch that is under way.
    pub fn count(&mut self, fetches: impl Iterator<Item = u16>) {
        self.0.values_mut().for_each(|shard| shard.taken = 0);
        fetches.for_each(|shard| self.of(shard).taken += 1);
    }

    pub fn of(&mut self, shard: u16) -> &mut Shard {
        self.0.entry(shard).or_default()
    }
}

impl Shard {
    pub fn is_scout(&self, block: BlockRef) -> bool {
        self.scout.is_some_and(|scout| scout.block == block)
    }

    pub fn try_take(&mut self, block: BlockRef, logged_us: u64, now_us: u64) -> bool {
        let may = match self.scout {
            Some(scout) => scout.block == block,
            None if self.is_swamped(now_us) => self.taken < self.safe_places,
            None => {
                let lifted_us = (logged_us + LONGEST_WAIT_US).min(self.moved_us + LONGEST_STALL_US);
                self.taken < PLACES || now_us >= lifted_us || self.is_silent(now_us)
            }
        };
        if self.taken == 0 {
            self.moved_us = now_us;
        }
        self.taken += usize::from(may);
        may
    }

    pub fn note_success(&mut self, block: BlockRef, began_us: u64, share_us: u64, now_us: u64) {
        let (time_us, turn_us) = (now_us - began_us, now_us - self.moved_us.max(began_us));
        self.latest = Success { at_us: now_us, time_us, turn_us, share_us: share_us.min(time_us) };
        let safe_places = self.taken as u64 * SAFE_US / time_us.max(1);
        (self.safe_places, self.moved_us) = ((safe_places as usize).clamp(1, PLACES), now_us);
        if self.is_scout(block) {
            let is_again = self.is_swamped(now_us.saturating_sub(SWAMPED_FOR_US.1));
            let time_us = if is_again { SWAMPED_FOR_US.1 } else { SWAMPED_FOR_US.0 };
            (self.scout, self.swamped_until_us) = (None, now_us + time_us);
        } else if self.latest.was_slow() {
            self.silent_until_us = 0;
            self.scout.iter_mut().for_each(|scout| scout.tried = <_>::default());
        }
    }

    pub fn is_swamped(&self, now_us: u64) -> bool {
        now_us < self.swamped_until_us
    }

    pub fn is_silent(&self, now_us: u64) -> bool {
        now_us < self.silent_until_us
    }

    pub fn note_silence(&mut self, now_us: u64) {
        (self.scout, self.swamped_until_us) = (None, 0);
        self.silent_until_us = now_us + SILENT_FOR_US;
    }
}
