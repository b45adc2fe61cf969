//! `traffic.fetch`: a lane sees a duty only once its validator has fetched the block's data.

use crate::scenario::Scenario;
use lattice_planner::{Duty, Priority};
use lattice_protocol::{BlockRef, ValidatorId};
use rand::RngExt;
use std::{collections::BTreeMap, time::Duration};

/// When the data comes, for each block on the agenda whose fetch has begun.
#[derive(Default)]
pub(super) struct Fetches(BTreeMap<BlockRef, Duration>);

impl Fetches {
    pub fn hide_unfetched(
        &mut self,
        scenario: &Scenario,
        me: ValidatorId,
        now: Duration,
        duties: &mut Vec<Duty>,
    ) {
        let Some(usual) = scenario.traffic.fetch else { return };
        self.0.retain(|block, _| duties.iter().any(|duty| duty.reference == *block));
        duties.retain(|&Duty { reference: block, priority, .. }| {
            if scenario.traffic.fetched_shards.is_some_and(|shards| block.shard >= shards) {
                return true;
            }
            if priority != Priority::IfBegun {
                self.0.entry(block).or_insert_with(|| {
                    let lot =
                        u64::from(block.slot) << 32 | u64::from(block.shard) << 16 | u64::from(me);
                    now + usual.0.mul_f64(scenario.rng("fetch", lot).random_range(0.25..1.75))
                });
            }
            self.0.get(&block).is_some_and(|&at| at <= now)
        });
    }
}
