//! How long ago things happened. Log time stands still in an outage, so it cannot say that alone.

use crate::view::span;
use lattice_api::{
    Api, History, Outline,
    wire::{ShardEntry, ShardState},
};
use lattice_ledger::OpenBlock;
use std::{cmp::Reverse, collections::BTreeMap};

/// A block that has no verdict yet.
pub struct Waiting<'a> {
    pub shard: u16,
    pub slot: u32,
    /// Since it was first sent to this node, or else since its logging.
    pub wait_us: u64,
    /// `None` until it is logged.
    pub open: Option<&'a OpenBlock>,
}

pub struct Clock<'a> {
    api: &'a Api,
    now_us: u64,
    /// The real time since log time reached `now_us`.
    stale_us: u64,
}

impl<'a> Clock<'a> {
    pub fn new(api: &'a Api, history: &History) -> Self {
        let status = api.status();
        let stale_us = status.final_age_ms.map_or(status.node.final_age_us, |ms| ms * 1000);
        Self { api, now_us: history.ledger().now_us(), stale_us }
    }

    /// The real time since a log time, with the outages that this node has seen.
    pub fn since_us(&self, at_us: u64) -> u64 {
        self.api.real_time_us(at_us, self.now_us) + self.stale_us
    }

    /// The open blocks, and those that were sent here and are not logged yet. The longest wait is first.
    pub fn waiting<'h>(&self, history: &'h History) -> Vec<Waiting<'h>> {
        let open = history.ledger().open_blocks().map(|open| {
            let (shard, slot) = (open.block.shard, open.block.slot);
            let wait_us = self.before_logging_us(shard, slot) + self.since_us(open.logged_us);
            Waiting { shard, slot, wait_us, open: Some(open) }
        });
        let unlogged = self.api.unlogged(history).into_iter().map(|(block, wait)| Waiting {
            shard: block.shard,
            slot: block.slot,
            wait_us: wait.as_micros() as u64,
            open: None,
        });
        let mut waiting = Vec::from_iter(open.chain(unlogged));
        waiting.sort_by_key(|it| Reverse(it.wait_us));
        waiting
    }

    /// Ranked by their waits in real time. All of [`Self::waiting`] count as open.
    pub fn shards(&self, history: &History, waiting: &[Waiting]) -> Vec<ShardEntry> {
        let mut open = BTreeMap::new();
        for it in waiting {
            open.entry(it.shard).or_insert((0, Some(it.wait_us))).0 += 1;
        }
        let wait_us = |shard, it: &Outline| {
            let in_log_us = self.api.real_time_us(it.closed_us - it.wait_us, it.closed_us);
            self.before_logging_us(shard, it.slot) + in_log_us
        };
        let retime = |shard, state| {
            let (open_blocks, open_wait_us) = open.get(&shard).copied().unwrap_or_default();
            ShardState { open_blocks, open_wait_us, ..state }
        };
        self.api.shards().list_timed(history, wait_us, retime).shards
    }

    fn before_logging_us(&self, shard: u16, slot: u32) -> u64 {
        self.api.wait_to_be_logged_us(shard, slot).unwrap_or(0)
    }

    pub fn ago(&self, at_us: u64) -> String {
        format!("{} ago", span(self.since_us(at_us)))
    }
}
