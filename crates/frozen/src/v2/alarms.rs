//! Events that operators should look into.

use super::SECOND_US;
use lattice_protocol::{Alarm, BlockRef};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const ALARMS_KEPT: usize = 256;
/// An alarm about a lasting condition is raised at most this often.
const REPEAT_US: u64 = 60 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AlarmKind {
    /// Fewer than a quorum reported in a dispute's window.
    NoQuorum,
    /// A disputed block was rejected and no one was slashed.
    Inconclusive,
    /// The median validator's probe is more than a quarter away from the reference.
    ReferenceAdrift,
    /// More than a third deserve the bench, so one was let off it early.
    BenchFull,
    /// A block was rejected only because its backers and checkers could not get to it in time.
    Overloaded,
    /// Backers are passing on several blocks at once, so every block needs more vouches.
    BadBlockFlood,
    /// Backers refused a shard's block as invalid or too long.
    BadProducer,
    /// From protocol 3 on: no one had answered on a block for five minutes.
    Unchecked,
}

impl From<Alarm> for AlarmKind {
    fn from(alarm: Alarm) -> Self {
        match alarm {
            Alarm::NoQuorum => Self::NoQuorum,
            Alarm::Unchecked => Self::Unchecked,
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
    /// The shard that it is about, if it is about a whole one.
    #[serde(default)]
    pub shard: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Alarms {
    /// Oldest first.
    pub recent: Vec<AlarmRecord>,
    /// When each alarm about a lasting condition was last raised.
    pub raised_us: BTreeMap<AlarmKind, u64>,
}

impl Alarms {
    /// `None` if it would only repeat itself.
    pub(crate) fn raise(
        &mut self,
        kind: AlarmKind,
        block: Option<BlockRef>,
        at_us: u64,
    ) -> Option<AlarmRecord> {
        if matches!(kind, AlarmKind::BenchFull | AlarmKind::Overloaded | AlarmKind::BadBlockFlood) {
            if self.raised_us.get(&kind).is_some_and(|last_us| at_us < last_us + REPEAT_US) {
                return None;
            }
            self.raised_us.insert(kind, at_us);
        }
        Some(keep(&mut self.recent, kind, block, None, at_us))
    }

    pub(crate) fn name_producer(&mut self, shard: u16, at_us: u64) -> AlarmRecord {
        keep(&mut self.recent, AlarmKind::BadProducer, None, Some(shard), at_us)
    }
}

pub(crate) fn keep(
    recent: &mut Vec<AlarmRecord>,
    kind: AlarmKind,
    block: Option<BlockRef>,
    shard: Option<u16>,
    at_us: u64,
) -> AlarmRecord {
    let sequence = recent.last().map_or(0, |last| last.sequence + 1);
    if recent.len() == ALARMS_KEPT {
        recent.remove(0);
    }
    *recent.push_mut(AlarmRecord { sequence, at_us, kind, block, shard })
}
