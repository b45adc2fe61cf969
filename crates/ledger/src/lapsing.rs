//! The gaps that a shard's table has had no room for. They stay open for a while (G7), since the order
//! in which leaders log a backlog can cut it into any number of gaps.
//!
//! - **G7** A shard has 2^32 slots, which its producer may use in any order, each once. The ledger
//!   remembers 1,024 gaps between used slots for good. An older gap closes after ten minutes in
//!   which no block has used any such gap of its shard, and after five a waiting block in it goes
//!   first. So a block that is sent again every minute keeps its slot. Beyond 65,536 older gaps in
//!   all, a shard with more than its share keeps only those that it has itself used in ten minutes.
//!   So that a stolen key cannot spoil all slots, each key must leave a sixteenth of the free ones
//!   to the next.

use crate::shard::Run;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const OPEN_FOR_S: u32 = 600;
/// The rest of its time is for leaders to log a block in it, and must outlast a run of lying ones.
const AT_RISK_AFTER_S: u32 = 300;
/// Among all shards. Beyond so many, a backlog keeps only the gaps open that it has itself used lately,
/// so their number is bounded by what the log can take in that time.
pub(crate) const MOST_KEPT_FOR_BACKLOGS: usize = 1 << 16;

/// The same for all slots of a gap. The greatest closes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotRisk(Reverse<(u32, u32)>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lapsing {
    /// By slot, each with the second of log time in which it was given up or last used.
    gaps: Vec<(Run, u32)>,
    /// The second in which a block last took a slot in any of them.
    used_s: u32,
}

fn seconds(time_us: u64) -> u32 {
    (time_us / 1_000_000).try_into().unwrap_or(u32::MAX)
}

fn has_lapsed(since_s: u32, now_us: u64) -> bool {
    seconds(now_us).saturating_sub(since_s) >= OPEN_FOR_S
}

impl Lapsing {
    pub fn len(&self) -> usize {
        self.gaps.len()
    }

    fn index_of(&self, slot: u32) -> Option<usize> {
        let index = self.gaps.partition_point(|(run, _)| run.first <= slot).checked_sub(1)?;
        self.gaps[index].0.contains(slot).then_some(index)
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.index_of(slot).is_some()
    }

    pub fn add(&mut self, run: Run, now_us: u64) {
        let index = self.gaps.partition_point(|(other, _)| other.first < run.first);
        self.gaps.insert(index, (run, seconds(now_us)));
    }

    pub fn take(&mut self, slot: u32, now_us: u64) {
        let Some(index) = self.index_of(slot) else { return };
        self.used_s = seconds(now_us);
        let rest = self.gaps[index].0.without(slot).map(|run| (run, seconds(now_us)));
        self.gaps.splice(index..=index, rest);
    }

    pub fn risk(&self, slot: u32, now_us: u64) -> Option<SlotRisk> {
        let (run, since_s) = self.gaps[self.index_of(slot)?];
        (seconds(now_us).saturating_sub(since_s) >= AT_RISK_AFTER_S)
            .then_some(SlotRisk(Reverse((since_s, run.first))))
    }

    /// A backlog that is still being logged keeps all gaps open, if there `is_room`.
    pub fn is_due(&self, is_room: bool, now_us: u64) -> bool {
        (!is_room || has_lapsed(self.used_s, now_us))
            && self.gaps.iter().any(|&(_, since_s)| has_lapsed(since_s, now_us))
    }

    pub fn close_lapsed(&mut self, now_us: u64) {
        self.gaps.retain(|&(_, since_s)| !has_lapsed(since_s, now_us));
    }
}
