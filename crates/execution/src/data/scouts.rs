//! Whether a shard's overdue blocks are missing, or the node's own fetches have swamped their store.
//!
//! A crowd of fetches that times out does not tell. So one of them goes on as a *scout*, while the rest
//! wait. If it succeeds, their tries do not count. If it fails too, the validator passes on them all.

use super::{
    need::{Need, Tried},
    places::{Places, Shard},
};
use crate::job::{DATA_DUE_US, FEWEST_TRIES};
use lattice_protocol::{BlockRef, ValidatorId};

/// What a fetch must have had of its store's time before it counts, by what the last one needed.
const FAIR_SHARE_US: (u64, u64) = (11_000_000, 20_000_000);
/// A scout that is out for longer costs missing blocks their minute. From then on this share is enough.
const LONGEST_SCOUTING_US: u64 = 22_000_000;
const LEAST_SHARE_US: u64 = 8_000_000;
/// Others' scouts may fail this much sooner, and so end its block.
const SKEW_US: u64 = 2_000_000;
/// Fetches grow this slow before a queue makes any time out.
const NEARLY_LATE_US: u64 = 27_000_000;
/// For a store to work off the requests that have been given up, which it may not have noticed.
const LONGEST_QUEUE_US: u64 = 120_000_000;
/// So many fetches of all shards together may fill a line or a store that they share.
const MANY_FETCHES: usize = 64;
/// For how long signs of that count, and a scout stays out while they do.
const STRAINED_FOR_US: u64 = 60_000_000;

/// What all shards' fetches say of anything that they may share.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Traffic {
    Light,
    Heavy,
    /// It takes two shards to show that, so that no one producer can delay another's verdicts.
    Congested,
}

impl Traffic {
    pub fn of(Places(shards): &Places, now_us: u64) -> Self {
        let is_strained = |it: &&Shard| {
            let is_recent = now_us < it.latest.at_us + STRAINED_FOR_US;
            it.is_swamped(now_us.saturating_sub(STRAINED_FOR_US))
                || (is_recent && it.latest.time_us >= NEARLY_LATE_US)
        };
        if shards.values().filter(is_strained).count() > 1 {
            Self::Congested
        } else if shards.values().map(|it| it.taken).sum::<usize>() > MANY_FETCHES {
            Self::Heavy
        } else {
            Self::Light
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Scout {
    pub block: BlockRef,
    pub tried: Tried,
    least: Tried,
    may_hurry: bool,
}

impl Scout {
    /// From a `crowd` of so many that have timed out.
    fn new(block: BlockRef, crowd: usize, shard: &Shard, traffic: Traffic) -> Self {
        let may_hurry = shard.latest.time_us < NEARLY_LATE_US;
        let queue_us = if may_hurry { 0 } else { (crowd as u64 + 1) * shard.latest.turn_us };
        let least_us = if traffic == Traffic::Light { 0 } else { LONGEST_SCOUTING_US };
        let time_us = queue_us.clamp(least_us, LONGEST_QUEUE_US);
        let least = Tried { time_us, share_us: fair_share_us(shard) };
        Self { block, tried: Tried::default(), least, may_hurry }
    }

    /// Or would have after `spare_us` more.
    fn has_failed(self, traffic: Traffic, spare_us: u64) -> bool {
        let (time_us, share_us) = (self.tried.time_us + spare_us, self.tried.share_us + spare_us);
        let is_hurried = self.may_hurry && time_us >= LONGEST_SCOUTING_US;
        time_us >= self.least.time_us
            && (traffic != Traffic::Congested || time_us >= STRAINED_FOR_US)
            && share_us >= if is_hurried { LEAST_SHARE_US } else { self.least.share_us }
    }
}

fn fair_share_us(Shard { latest, .. }: &Shard) -> u64 {
    (latest.turn_us.max(latest.share_us) * 3 / 2).clamp(FAIR_SHARE_US.0, FAIR_SHARE_US.1)
}

/// A block whose data is being tried for, and on which the validator has yet to answer.
pub(super) struct Awaited<'a> {
    pub block: BlockRef,
    pub need: &'a Need,
    pub tried: Tried,
    /// The source has had its time for it.
    pub is_overdue: bool,
}

/// Those of one shard's blocks on which the validator passes now.
pub(super) fn hopeless(
    shard: &mut Shard,
    awaited: &[Awaited],
    traffic: Traffic,
    (me, now_us): (ValidatorId, u64),
) -> Vec<BlockRef> {
    let has_hung = |it: &&Awaited| it.need.errors < FEWEST_TRIES;
    let was_crowded = |it: &&Awaited| {
        it.tried.share_us < fair_share_us(shard) || (traffic != Traffic::Light && has_hung(it))
    };
    let has_timed_out = |it: &&Awaited| it.tried.time_us >= DATA_DUE_US && !it.need.is_written_off;
    let (crowd, others): (Vec<_>, Vec<_>) =
        awaited.iter().filter(has_timed_out).partition(was_crowded);
    let recalled = shard.scout.take_if(|scout| awaited.iter().all(|it| it.block != scout.block));
    if let Some(scout) = &mut shard.scout {
        scout.may_hurry &= !awaited.iter().any(|it| it.need.is_to_be_had);
    }
    let is_silent = match shard.scout {
        Some(scout) => scout.has_failed(traffic, 0),
        None => {
            recalled.is_some_and(|scout| scout.has_failed(traffic, SKEW_US))
                || others.iter().any(has_hung)
                || (shard.is_silent(now_us) && !crowd.is_empty())
        }
    };
    if is_silent {
        shard.note_silence(now_us);
    } else if shard.scout.is_none() && !crowd.is_empty() {
        // Validators differ, so that one missing block misleads few of them.
        let block = crowd[usize::from(me) % crowd.len()].block;
        shard.scout = Some(Scout::new(block, crowd.len(), shard, traffic));
    }
    let is_hopeless =
        |it: &&Awaited| it.is_overdue && (shard.scout.is_none() || it.need.is_written_off);
    awaited.iter().filter(is_hopeless).map(|it| it.block).collect()
}
