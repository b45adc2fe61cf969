//! Whom a flood of bad blocks delays: the shards that send it, or the others too.

use super::period::{Outcome, Period};
use crate::plan::Truth;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// A shard floods if it ever sends so many bad blocks within a minute.
const FLOOD_BLOCKS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Floods {
    pub shards: BTreeSet<u16>,
    /// All the blocks of those shards, and of the others.
    pub flooding: Period,
    pub others: Period,
}

impl Floods {
    /// `None` if no shard floods. Each shard's `outcomes` are in the order of their submission.
    pub(super) fn of(
        outcomes: &[Outcome],
        attacks: &[Range<f64>],
        span: Range<f64>,
    ) -> Option<Self> {
        let mut bad_s: BTreeMap<u16, Vec<f64>> = BTreeMap::new();
        for (block, _) in outcomes.iter().filter(|(block, _)| block.truth != Truth::Good) {
            bad_s.entry(block.shard).or_default().push(block.submitted_s);
        }
        let is_flood = |times_s: &[f64]| times_s[FLOOD_BLOCKS - 1] - times_s[0] < 60.0;
        bad_s.retain(|_, times_s| times_s.windows(FLOOD_BLOCKS).any(is_flood));
        let shards = BTreeSet::from_iter(bad_s.into_keys());
        let (flooding, others): (Vec<_>, Vec<_>) =
            outcomes.iter().copied().partition(|(block, _)| shards.contains(&block.shard));
        let [flooding, others] =
            [flooding, others].map(|it| Period::new(&it, attacks, span.clone()));
        (!shards.is_empty()).then_some(Self { shards, flooding, others })
    }
}
