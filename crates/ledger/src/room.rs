//! The room that blocks without a verdict take in the state, which a snapshot must hold whole (E9).
//!
//! Each shard's own limits are sized for a few busy shards. A thousand shards that all reach theirs would
//! give a state that no laggard can fetch, and too many blocks to end in one height.
//!
//! - **E9** While the blocks without a verdict take 16 MiB of the state, a shard logs a block only if
//!   its own take less than an even share of that. So together they take about twice that at most.

use crate::{OpenBlock, WaitingBlock};

/// Of an encoded ledger whose tables are all full. Blocks' slots can take 16 MiB, and lapsed blocks 8.
pub const MAX_LEDGER_BYTES: usize = 63 << 20;
const SHARED_BYTES: usize = 16 << 20;

const WAITING_BYTES: usize = 290;
const OPEN_BYTES: usize = 600;
/// Its vote, and its bits in an order's lists.
const SEAT_BYTES: usize = 3;
const READING_BYTES: usize = 24;
const REPORT_BYTES: usize = 130;
/// A block is charged for so many from the start.
const USUAL_READINGS: usize = 40;

impl OpenBlock {
    pub(crate) fn room(&self) -> usize {
        let seats = self.votes.len();
        OPEN_BYTES
            + SEAT_BYTES * seats
            + READING_BYTES * self.readings.len().max(USUAL_READINGS.min(seats))
            + REPORT_BYTES * (self.evidence.len() + self.held.len() + self.early.len())
    }
}

impl WaitingBlock {
    pub(crate) fn room(&self) -> usize {
        WAITING_BYTES + REPORT_BYTES * self.reports.len()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct UsedRoom {
    by_shard: Vec<usize>,
    total: usize,
}

impl UsedRoom {
    pub fn of(shards: usize, blocks: impl Iterator<Item = (u16, usize)>) -> Self {
        let mut used = Self { by_shard: vec![0; shards], total: 0 };
        blocks.for_each(|(shard, bytes)| used.add(shard, bytes));
        used
    }

    pub fn add(&mut self, shard: u16, bytes: usize) {
        self.by_shard[usize::from(shard)] += bytes;
        self.total += bytes;
    }

    pub fn is_left_for(&self, shard: u16) -> bool {
        let share = SHARED_BYTES / self.by_shard.len();
        self.total < SHARED_BYTES || self.by_shard.get(usize::from(shard)) < Some(&share)
    }
}

#[cfg(test)]
mod tests;
