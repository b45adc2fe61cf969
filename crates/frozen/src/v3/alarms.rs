//! Events that operators should look into.

use super::SECOND_US;
use crate::v2::alarms::{AlarmKind, AlarmRecord, keep};
use lattice_protocol::{Alarm, BlockRef};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// An alarm about a lasting condition is raised at most this often.
const REPEAT_US: u64 = 300 * SECOND_US;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarms {
    /// Oldest first.
    pub recent: Vec<AlarmRecord>,
    /// When each alarm about a lasting condition was last raised.
    pub raised_us: BTreeMap<(AlarmKind, Option<u16>), u64>,
}

impl Alarms {
    pub(crate) fn name_block(&mut self, alarm: Alarm, block: BlockRef, at_us: u64) -> AlarmRecord {
        keep(&mut self.recent, alarm.into(), Some(block), None, at_us)
    }

    /// For a condition that lasts. `None` if it would only repeat itself.
    pub(crate) fn raise(
        &mut self,
        kind: AlarmKind,
        shard: Option<u16>,
        at_us: u64,
    ) -> Option<AlarmRecord> {
        if self.raised_us.get(&(kind, shard)).is_some_and(|last_us| at_us < last_us + REPEAT_US) {
            return None;
        }
        self.raised_us.insert((kind, shard), at_us);
        Some(keep(&mut self.recent, kind, None, shard, at_us))
    }
}
