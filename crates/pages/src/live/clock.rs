//! How long ago things happened. Log time stands still in an outage, so it cannot say that alone.

use crate::view::span;
use lattice_api::{Api, History, wire::ShardEntry};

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

    /// Ranked by their waits in real time.
    pub fn shards(&self, history: &History) -> Vec<ShardEntry> {
        let wait_us = |from_us, to_us| match to_us {
            Some(to_us) => self.api.real_time_us(from_us, to_us),
            None => self.since_us(from_us),
        };
        self.api.shards().list_timed(history, wait_us).shards
    }

    pub fn ago(&self, at_us: u64) -> String {
        format!("{} ago", span(self.since_us(at_us)))
    }
}
