//! How long blocks waited to be logged. The log does not hold that, so only a node that a client
//! sent the block to knows it.

use crate::recent::push_bounded;
use lattice_protocol::BlockRef;
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

/// As many as the node keeps in line. Counted by shard, so that no producer pushes out another's.
const UNLOGGED_PER_SHARD: usize = 256;
const LOGGED: usize = 4096;

#[derive(Default)]
pub struct FirstSent {
    /// By shard, with the one that its client has left alone for longest first.
    unlogged: BTreeMap<u16, VecDeque<(BlockRef, Instant)>>,
    waits: VecDeque<(BlockRef, Duration)>,
}

impl FirstSent {
    pub fn note_sent(&mut self, block: BlockRef, now: Instant) {
        let line = self.unlogged.entry(block.shard).or_default();
        let first = take(line, block).unwrap_or(now);
        push_bounded(line, (block, first), UNLOGGED_PER_SHARD);
    }

    pub fn note_logged(&mut self, block: BlockRef, at: impl FnOnce() -> Instant) {
        if let Some(first) = self.unlogged.get_mut(&block.shard).and_then(|it| take(it, block)) {
            push_bounded(&mut self.waits, (block, at().saturating_duration_since(first)), LOGGED);
        }
    }

    pub fn wait_us(&self, block: BlockRef) -> Option<u64> {
        self.waits.iter().rfind(|(it, _)| *it == block).map(|(_, wait)| wait.as_micros() as u64)
    }
}

fn take(line: &mut VecDeque<(BlockRef, Instant)>, block: BlockRef) -> Option<Instant> {
    line.remove(line.iter().position(|(it, _)| *it == block)?).map(|(_, first)| first)
}

#[test]
fn the_wait_counts_from_the_first_try_whatever_else_is_sent_meanwhile() {
    use crate::fixtures::block;
    let (mut sent, start) = (FirstSent::default(), Instant::now());
    let at = |seconds| start + Duration::from_secs(seconds);
    sent.note_sent(block(0, 0), at(0));
    for slot in 0..2 * UNLOGGED_PER_SHARD as u32 {
        sent.note_sent(block(1, slot), at(1));
        sent.note_sent(block(1, 0), at(5));
    }
    let blocks = [block(0, 0), block(1, 0), block(1, 1), block(2, 0)];
    blocks.into_iter().for_each(|block| sent.note_logged(block, || at(14)));
    assert_eq!(blocks.map(|it| sent.wait_us(it)), [Some(14_000_000), Some(13_000_000), None, None]);
}
