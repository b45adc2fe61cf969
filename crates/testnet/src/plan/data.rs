//! The bytes of a scenario's blocks, and when their producers part with them.

use super::{Plan, PlannedBlock};
use crate::scenario::{Event, Kind, Scenario};
use rand::Rng;
use std::time::Duration;

impl PlannedBlock {
    /// `None` unless the scenario gives blocks a size. No two blocks share a piece.
    pub fn data(&self, scenario: &Scenario) -> Option<Vec<u8>> {
        let mut bytes = vec![0; scenario.traffic.bytes?.get() as usize];
        let index = u64::from(self.slot) << 16 | u64::from(self.shard);
        scenario.rng("data", index).fill_bytes(&mut bytes);
        Some(bytes)
    }
}

impl Plan {
    /// The event for which the block is sent without its bytes.
    pub fn withholding(&self, block: &PlannedBlock) -> Option<&Event> {
        self.scenario.events.iter().find(|it| it.kind == Kind::WithholdData && it.covers(block.due))
    }

    /// From when on some validator has its bytes, and so can give them to all. `None` for never.
    pub fn released(&self, block: &PlannedBlock) -> Option<Duration> {
        let from_all = self.withholding(block).filter(|event| self.members(event).is_empty());
        from_all.map_or(Some(block.due), |event| event.until)
    }
}
