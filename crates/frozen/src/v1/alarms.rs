//! Events that operators should look into.

use super::{Effects, Ledger};
use lattice_protocol::{Alarm, BlockRef};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const ALARMS_KEPT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AlarmKind {
    /// Fewer than a quorum reported in a dispute's window.
    NoQuorum,
    /// A disputed block was rejected and no one was slashed.
    Inconclusive,
    /// The median validator's probe is more than a quarter away from the reference.
    ReferenceAdrift,
}

impl From<Alarm> for AlarmKind {
    fn from(alarm: Alarm) -> Self {
        match alarm {
            Alarm::NoQuorum => Self::NoQuorum,
            _ => Self::Inconclusive,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlarmRecord {
    /// The alarm's position among all alarms, from 0.
    pub sequence: u64,
    /// The log time at which it was raised.
    pub at_us: u64,
    pub kind: AlarmKind,
    /// The block that it is about, if it is about one.
    pub block: Option<BlockRef>,
}

impl Ledger {
    pub(crate) fn raise(
        &mut self,
        kind: AlarmKind,
        block: Option<BlockRef>,
        effects: &mut Effects,
    ) {
        let recent = Arc::make_mut(&mut self.alarms);
        let sequence = recent.last().map_or(0, |last| last.sequence + 1);
        let record = AlarmRecord { sequence, at_us: self.now_us, kind, block };
        if recent.len() == ALARMS_KEPT {
            recent.remove(0);
        }
        recent.push(record);
        effects.alarms.push(record);
    }
}
