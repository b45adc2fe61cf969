//! Clients' blocks that wait to be logged, and since when.
//!
//! A client that is turned away comes back at any time, and perhaps to another node. If that were
//! all, free places would go by luck. So a block keeps its place here until it is logged, and
//! leaders are told how long it has waited (W10).

use crate::timers::{LINE_ASKED_WITHIN, LINE_TOLD_AFTER, LINE_TOLD_EVERY};
use lattice_ledger::{Ledger, OWN_PLACES, SlotRisk};
use lattice_protocol::{Entry, Manifest, Signed, ValidatorId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};
use tokio::time::Instant;

/// A further block has no place kept until its client comes back with the line shorter, or with a
/// better claim than one in it.
const MAX_PER_SHARD: usize = 256;
/// About how many of their oldest blocks all nodes together tell a leader of. A client that goes
/// from node to node leaves a copy at each.
const OLDEST_TOLD: usize = 1024;

/// A leader keeps no more from one peer, and three times as many would not fit a message.
const MAX_PER_MESSAGE: usize = 1024;

struct Waiting {
    block: Signed<Manifest>,
    since: Instant,
    /// When its client last sent it.
    asked: Instant,
    told: Option<(ValidatorId, Instant)>,
    /// [`Ledger::slot_risk`], as of the last review.
    risk: Option<SlotRisk>,
}

impl Waiting {
    fn slot(&self) -> u32 {
        self.block.message.slot
    }
}

#[derive(Default)]
pub struct WaitingBlocks {
    /// Each oldest first.
    by_shard: BTreeMap<u16, Vec<Waiting>>,
    /// The log time of the ledger that it was last reviewed by.
    reviewed_us: u64,
}

impl WaitingBlocks {
    /// Another block for the same slot takes the place of the first.
    pub fn join(&mut self, block: Signed<Manifest>, settled: &Ledger, now: Instant) {
        let Manifest { shard, slot, .. } = block.message;
        let line = self.by_shard.entry(shard).or_default();
        if let Some(waiting) = line.iter_mut().find(|it| it.slot() == slot) {
            (waiting.block, waiting.asked) = (block, now);
            return;
        }
        let risk = settled.slot_risk(shard, slot);
        let newcomer = Waiting { block, since: now, asked: now, told: None, risk };
        if line.len() == MAX_PER_SHARD {
            let Some(place) = displaced(line, &newcomer) else { return };
            line.remove(place);
        }
        line.push(newcomer);
    }

    pub fn retain(&mut self, keep: impl Fn(&Entry) -> bool) {
        self.by_shard.retain(|_, line| {
            line.retain(|waiting| keep(&Entry::Block(waiting.block)));
            !line.is_empty()
        });
    }

    /// Drops the blocks that are logged, or never can be.
    pub fn review(&mut self, settled: &Ledger) {
        if std::mem::replace(&mut self.reviewed_us, settled.now_us()) != settled.now_us() {
            self.retain(|entry| settled.admissibility(entry).may_count());
            for waiting in self.by_shard.values_mut().flatten() {
                waiting.risk = settled.slot_risk(waiting.block.message.shard, waiting.slot());
            }
        }
    }

    /// What to tell `leader` now, given the ledger that it will build on: a block of each gap
    /// that is at risk, the oldest blocks, and those whose clients are asking, each with its wait in microseconds.
    pub fn due(
        &mut self,
        leader: ValidatorId,
        ledger: &Ledger,
        now: Instant,
    ) -> Vec<(Signed<Manifest>, u64)> {
        let is_unlogged =
            |it: &&mut Waiting| ledger.admissibility(&Entry::Block(it.block)).may_count();
        let (mut at_risk, mut oldest, mut asked) = (Vec::new(), Vec::new(), Vec::new());
        for (&shard, line) in &mut self.by_shard {
            let (free, mut gaps) = (ledger.free_places(shard), BTreeSet::new());
            let (savers, rest): (Vec<_>, _) =
                line.iter_mut().partition(|it| it.risk.is_some_and(|risk| gaps.insert(risk)));
            at_risk.extend(savers);
            let old = rest.into_iter().take_while(|it| now - it.since >= LINE_TOLD_AFTER);
            // A block whose parent never comes would stay the oldest for good.
            let mut slots = BTreeSet::new();
            let (line, early): (Vec<_>, Vec<_>) = old.partition(|it| {
                let block = &it.block.message;
                let Some(parent) = block.parent else { return true };
                (slots.contains(&parent.slot) || !ledger.lacks_parent(block))
                    && slots.insert(block.slot)
            });
            let mut line = line.into_iter();
            oldest.extend(line.by_ref().filter(is_unlogged).take(OWN_PLACES.max(free)));
            asked.extend(line.chain(early));
        }
        at_risk.sort_by_key(|it| Reverse(it.risk));
        oldest.sort_by_key(|it| it.since);
        let most = OLDEST_TOLD.div_ceil(ledger.rules().validators.into());
        asked.extend(oldest.split_off(most.min(oldest.len())));
        asked.retain(|it| now - it.asked < LINE_ASKED_WITHIN);
        let is_news = |it: &&mut Waiting| {
            it.told.is_none_or(|(to, at)| to != leader || now - at >= LINE_TOLD_EVERY)
        };
        let tell = |it: &mut Waiting| {
            it.told = Some((leader, now));
            (it.block, (now - it.since).as_micros() as u64)
        };
        let news =
            at_risk.into_iter().chain(oldest).chain(asked).filter(is_news).filter(is_unlogged);
        news.take(MAX_PER_MESSAGE).map(tell).collect()
    }
}

/// The place in a full line that goes to `newcomer`, if any. The younger half holds a block of each
/// gap that is at risk, and then those whose slots are nearest to the oldest's. If luck filled it, a
/// long backlog would be logged in random order, and leave the ledger many gaps to remember.
fn displaced(line: &[Waiting], newcomer: &Waiting) -> Option<usize> {
    let mut gaps = BTreeSet::new();
    let claims = line.iter().chain([newcomer]).map(|it| {
        let saves = it.risk.filter(|&risk| gaps.insert(risk));
        (saves, Reverse(it.slot().abs_diff(line[0].slot())))
    });
    let (weakest, _) = claims.enumerate().skip(line.len() / 2).min_by_key(|&(_, claim)| claim)?;
    (weakest < line.len()).then_some(weakest)
}
