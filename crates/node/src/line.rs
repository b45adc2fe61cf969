//! Clients' blocks that wait to be logged, and since when.
//!
//! A client that is turned away comes back at any time, and perhaps to another node. If that were
//! all, free places would go by luck. So a block keeps its place here until it is logged, and
//! leaders are told how long it has waited (W10).

use crate::timers::{LINE_ASKED_WITHIN, LINE_TOLD_AFTER, LINE_TOLD_EVERY};
use lattice_ledger::{Ledger, OPEN_BLOCKS_MAX};
use lattice_protocol::{Block, Entry, Signed, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A further block has no place kept, and gets in when its client happens on a free one.
const MAX_PER_SHARD: usize = 256;
/// About how many of their oldest blocks all nodes together tell a leader of. A client that goes
/// from node to node leaves a copy at each.
const OLDEST_TOLD: usize = 1024;

/// A leader keeps no more from one peer, and three times as many would not fit a message.
const MAX_PER_MESSAGE: usize = 1024;

struct Waiting {
    block: Signed<Block>,
    since: Instant,
    /// When its client last sent it.
    asked: Instant,
    told: Option<(ValidatorId, Instant)>,
}

#[derive(Default)]
pub struct Line {
    /// Each oldest first.
    by_shard: BTreeMap<u16, Vec<Waiting>>,
    /// The log time of the ledger that it was last reviewed by.
    reviewed_us: u64,
}

impl Line {
    /// Another block for the same slot takes the place of the first.
    pub fn join(&mut self, block: Signed<Block>, now: Instant) {
        let line = self.by_shard.entry(block.message.shard).or_default();
        let has_room = line.len() < MAX_PER_SHARD;
        match line.iter_mut().find(|it| it.block.message.slot == block.message.slot) {
            Some(waiting) => (waiting.block, waiting.asked) = (block, now),
            None if has_room => line.push(Waiting { block, since: now, asked: now, told: None }),
            None => {}
        }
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
            self.retain(|entry| settled.standing(entry).may_count());
        }
    }

    /// What to tell `leader` now, given the ledger that it will build on: the oldest blocks, and
    /// those whose clients are asking, each with its wait in microseconds.
    pub fn due(
        &mut self,
        leader: ValidatorId,
        ledger: &Ledger,
        now: Instant,
    ) -> Vec<(Signed<Block>, u64)> {
        let is_unlogged = |it: &&mut Waiting| ledger.standing(&Entry::Block(it.block)).may_count();
        let (mut oldest, mut asked) = (Vec::new(), Vec::new());
        for line in self.by_shard.values_mut() {
            let mut line = line.iter_mut().take_while(|it| now - it.since >= LINE_TOLD_AFTER);
            oldest.extend(line.by_ref().filter(is_unlogged).take(OPEN_BLOCKS_MAX));
            asked.extend(line);
        }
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
        let news = oldest.into_iter().chain(asked).filter(is_news).filter(is_unlogged);
        news.take(MAX_PER_MESSAGE).map(tell).collect()
    }
}
