//! What a block costs the log and the lanes.

use lattice_protocol::{Entry, Verdict};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The means over undisputed blocks. `None` if there were none, or nothing was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    pub entries: Option<f64>,
    pub executions: Option<f64>,
}

/// How often something happened to each block, by shard and slot.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BlockCounts(BTreeMap<u16, BTreeMap<u32, u32>>);

impl Extend<(u16, u32)> for BlockCounts {
    fn extend<T: IntoIterator<Item = (u16, u32)>>(&mut self, blocks: T) {
        blocks.into_iter().for_each(|(shard, slot)| *self.of(shard, slot) += 1);
    }
}

impl BlockCounts {
    /// Counts the readings, passes and reports.
    pub fn of_answers(entries: &[Entry]) -> Self {
        let answers = entries.iter().filter(|entry| entry.validator().is_some());
        let mut counts = Self::default();
        counts.extend(answers.filter_map(Entry::subject).map(|it| (it.shard, it.slot)));
        counts
    }

    fn of(&mut self, shard: u16, slot: u32) -> &mut u32 {
        self.0.entry(shard).or_default().entry(slot).or_default()
    }

    pub fn add(&mut self, other: &Self) {
        for (&shard, slots) in &other.0 {
            slots.iter().for_each(|(&slot, count)| *self.of(shard, slot) += count);
        }
    }

    pub fn undisputed_mean<'a>(&self, verdicts: impl Iterator<Item = &'a Verdict>) -> Option<f64> {
        let count = |verdict: &Verdict| self.0.get(&verdict.shard)?.get(&verdict.slot).copied();
        let counts = verdicts.filter(|verdict| !verdict.disputed).map(count);
        let counts = Vec::from_iter(counts.map(|count| f64::from(count.unwrap_or(0))));
        (!counts.is_empty()).then(|| counts.iter().sum::<f64>() / counts.len() as f64)
    }
}
