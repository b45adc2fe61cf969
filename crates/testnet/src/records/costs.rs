//! What a block costs the log and the lanes.

use lattice_protocol::Verdict;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The means over undisputed blocks. `None` if there were none, or nothing was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    pub entries: Option<f64>,
    pub executions: Option<f64>,
}

/// How often something happened to each block, by shard and slot.
#[derive(Debug, Default)]
pub struct BlockCounts(BTreeMap<(u16, u32), u32>);

impl Extend<(u16, u32)> for BlockCounts {
    fn extend<T: IntoIterator<Item = (u16, u32)>>(&mut self, blocks: T) {
        blocks.into_iter().for_each(|block| *self.0.entry(block).or_default() += 1);
    }
}

impl BlockCounts {
    pub fn undisputed_mean<'a>(&self, verdicts: impl Iterator<Item = &'a Verdict>) -> Option<f64> {
        let count = |verdict: &Verdict| self.0.get(&(verdict.shard, verdict.slot)).copied();
        let counts = verdicts.filter(|verdict| !verdict.disputed).map(count);
        let counts = Vec::from_iter(counts.map(|count| f64::from(count.unwrap_or(0))));
        (!counts.is_empty()).then(|| counts.iter().sum::<f64>() / counts.len() as f64)
    }
}
