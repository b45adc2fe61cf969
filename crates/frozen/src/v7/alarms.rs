//! Events that operators should look into.

use crate::v7::{Ledger, SECOND_US, SURE_PLACES};
use lattice_protocol::{Alarm, BlockRef};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

const ALARMS_KEPT: usize = 256;
/// An alarm about a lasting condition is raised at most this often, so that every shard at once
/// does not push other alarms out of the list too soon.
const REPEAT_US: u64 = 300 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AlarmKind {
    /// Fewer than a quorum reported in a dispute's window.
    NoQuorum,
    /// A disputed block was rejected and no one was slashed.
    Inconclusive,
    /// The median validator's probe is more than a quarter away from the reference.
    ReferenceAdrift,
    /// More than a third deserve the bench, so one was let off it early.
    BenchFull,
    /// Blocks come faster than they get verdicts: they wait to be logged, or one is overdue.
    Overloaded,
    /// Backers passed on several blocks at once. Only protocol 2 raised this.
    BadBlockFlood,
    /// A shard's block was refused as invalid or too long, or could not be run.
    BadProducer,
    /// A block was rejected because no one had answered on it for five minutes.
    Unchecked,
}

impl From<Alarm> for AlarmKind {
    fn from(alarm: Alarm) -> Self {
        match alarm {
            Alarm::NoQuorum => Self::NoQuorum,
            Alarm::Inconclusive => Self::Inconclusive,
            Alarm::Unchecked => Self::Unchecked,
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
pub struct Alarms {
    /// Oldest first.
    pub recent: Vec<AlarmRecord>,
    /// When each alarm about a lasting condition was last raised.
    pub raised_us: BTreeMap<(AlarmKind, Option<u16>), u64>,
}

impl Alarms {
    pub(crate) fn name_block(&mut self, alarm: Alarm, block: BlockRef, at_us: u64) -> AlarmRecord {
        self.keep(alarm.into(), Some(block), None, at_us)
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
        Some(self.keep(kind, None, shard, at_us))
    }

    fn keep(
        &mut self,
        kind: AlarmKind,
        block: Option<BlockRef>,
        shard: Option<u16>,
        at_us: u64,
    ) -> AlarmRecord {
        let sequence = self.recent.last().map_or(0, |last| last.sequence + 1);
        if self.recent.len() == ALARMS_KEPT {
            self.recent.remove(0);
        }
        *self.recent.push_mut(AlarmRecord { sequence, at_us, kind, block, shard })
    }
}

impl Ledger {
    /// Takes a leader's word that blocks wait for room on the lanes or in the log, which no entry
    /// shows. None does while every shard has a sure place left, so a liar cannot alarm a quiet network.
    pub(crate) fn note_crowding(&mut self) -> Option<AlarmRecord> {
        (0..self.rules.shards).find(|&shard| self.used_places(shard) >= SURE_PLACES)?;
        Arc::make_mut(&mut self.alarms).raise(AlarmKind::Overloaded, None, self.now_us)
    }
}
