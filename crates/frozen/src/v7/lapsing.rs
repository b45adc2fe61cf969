//! The gaps that a shard's table has had no room for. They stay open for a while (G7), since the order
//! in which leaders log a backlog can cut it into any number of gaps.

use crate::v7::shard::Run;
use serde::{Deserialize, Serialize};

const OPEN_FOR_S: u32 = 600;
/// Among all shards. Beyond so many, a backlog keeps only the gaps open that it has itself used lately,
/// so their number is bounded by what the log can take in that time.
pub(crate) const MOST_KEPT_FOR_BACKLOGS: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapsing {
    /// By slot, each with the second of log time in which it was given up or last used.
    pub gaps: Vec<(Run, u32)>,
    /// The second in which a block last took a slot in any of them.
    pub used_s: u32,
}

fn seconds(time_us: u64) -> u32 {
    (time_us / 1_000_000).try_into().unwrap_or(u32::MAX)
}

fn has_lapsed(since_s: u32, now_us: u64) -> bool {
    seconds(now_us).saturating_sub(since_s) >= OPEN_FOR_S
}

impl Lapsing {
    pub(crate) fn len(&self) -> usize {
        self.gaps.len()
    }

    fn index_of(&self, slot: u32) -> Option<usize> {
        let index = self.gaps.partition_point(|(run, _)| run.first <= slot).checked_sub(1)?;
        self.gaps[index].0.contains(slot).then_some(index)
    }

    pub(crate) fn contains(&self, slot: u32) -> bool {
        self.index_of(slot).is_some()
    }

    pub(crate) fn add(&mut self, run: Run, now_us: u64) {
        let index = self.gaps.partition_point(|(other, _)| other.first < run.first);
        self.gaps.insert(index, (run, seconds(now_us)));
    }

    pub(crate) fn take(&mut self, slot: u32, now_us: u64) {
        let Some(index) = self.index_of(slot) else { return };
        self.used_s = seconds(now_us);
        let rest = self.gaps[index].0.without(slot).map(|run| (run, seconds(now_us)));
        self.gaps.splice(index..=index, rest);
    }

    /// A backlog that is still being logged keeps all gaps open, if there `is_room`.
    pub(crate) fn is_due(&self, is_room: bool, now_us: u64) -> bool {
        (!is_room || has_lapsed(self.used_s, now_us))
            && self.gaps.iter().any(|&(_, since_s)| has_lapsed(since_s, now_us))
    }

    pub(crate) fn close_lapsed(&mut self, now_us: u64) {
        self.gaps.retain(|&(_, since_s)| !has_lapsed(since_s, now_us));
    }
}
