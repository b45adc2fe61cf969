//! How long blocks waited to be logged. The log does not hold that, so only a node that a client
//! sent the block to knows it.

use crate::recent::push_bounded;
use lattice_protocol::{BlockRef, Manifest, Signed};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Instant,
};

/// As many as the node keeps in line. Counted by shard, so that no producer pushes out another's.
const PER_SHARD: usize = 256;

#[derive(Default)]
pub struct FirstSent(BTreeMap<u16, Shard>);

#[derive(Default)]
struct Shard {
    /// The one that its client has left alone for longest is first.
    unlogged: VecDeque<(Signed<Manifest>, Instant)>,
    /// Each logged block's slot and wait.
    waits_us: VecDeque<(u32, u64)>,
}

impl FirstSent {
    pub fn note_sent(&mut self, block: Signed<Manifest>, now: Instant) {
        let shard = self.0.entry(block.message.shard).or_default();
        let first = shard.take(block.message.reference()).unwrap_or(now);
        push_bounded(&mut shard.unlogged, (block, first), PER_SHARD);
    }

    pub fn note_logged(&mut self, block: BlockRef, at: impl FnOnce() -> Instant) {
        if let Some(shard) = self.0.get_mut(&block.shard)
            && let Some(first) = shard.take(block)
        {
            let wait_us = at().saturating_duration_since(first).as_micros() as u64;
            push_bounded(&mut shard.waits_us, (block.slot, wait_us), PER_SHARD);
        }
    }

    pub fn wait_us(&self, shard: u16, slot: u32) -> Option<u64> {
        self.0.get(&shard)?.waits_us.iter().rfind(|(it, _)| *it == slot).map(|&(_, us)| us)
    }

    /// Those that were not seen being logged. Some never can be, and a snapshot may hide others.
    pub fn unlogged(&self) -> Vec<(Signed<Manifest>, Instant)> {
        self.0.values().flat_map(|shard| &shard.unlogged).copied().collect()
    }
}

impl Shard {
    fn take(&mut self, block: BlockRef) -> Option<Instant> {
        let is_it = |it: &Manifest| it.slot == block.slot && it.reference() == block;
        let place = self.unlogged.iter().position(|(it, _)| is_it(&it.message))?;
        self.unlogged.remove(place).map(|(_, first)| first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Digest, HexBytes, Secret};
    use std::time::Duration;

    fn block(shard: u16, slot: u32) -> Signed<Manifest> {
        let (salt, result) = (HexBytes([0; 32]), HexBytes([0; 32]));
        let block = Manifest::from(lattice_protocol::Block { shard, slot, units: 1, salt, result });
        Secret::test_producer(0, shard).sign(&Digest::default(), block)
    }

    #[test]
    fn the_wait_counts_from_the_first_try_whatever_else_is_sent_meanwhile() {
        let (mut sent, start) = (FirstSent::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        sent.note_sent(block(0, 0), at(0));
        for slot in 0..2 * PER_SHARD as u32 {
            sent.note_sent(block(1, slot), at(1));
            sent.note_sent(block(1, 0), at(5));
        }
        let slots = [(0, 0), (1, 0), (1, 1), (2, 0)];
        for (shard, slot) in slots {
            sent.note_logged(block(shard, slot).message.reference(), || at(14));
        }
        let waits = slots.map(|(shard, slot)| sent.wait_us(shard, slot));
        assert_eq!(waits, [Some(14_000_000), Some(13_000_000), None, None]);
    }

    #[test]
    fn a_busy_shard_does_not_push_out_the_waits_of_a_quiet_one() {
        let (mut sent, now, mut signed) = (FirstSent::default(), Instant::now(), block(0, 0));
        for slot in 0..5000 {
            (signed.message.shard, signed.message.slot) = (u16::from(slot > 0), slot);
            sent.note_sent(signed, now);
            sent.note_logged(signed.message.reference(), || now);
        }
        assert_eq!([sent.wait_us(0, 0), sent.wait_us(1, 1)], [Some(0), None]);
    }
}
