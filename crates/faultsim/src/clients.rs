//! Producers, which send each block to node after node until one says that it is logged.

use crate::{
    Millis, Rng,
    keys::{Keys, SHARDS},
    lane::RIGHT_RESULT,
};
use anyhow::{Result, ensure};
use lattice_ledger::Standing;
use lattice_protocol::{Block, BlockRef, Entry, HexBytes, Signed};
use rand::RngExt;

const BLOCK_EVERY: Millis = 3000;
const RETRY_AFTER: Millis = 2000;
/// This shard makes the last blocks, after the healing.
const LAST_SHARD: u16 = SHARDS - 1;
const LAST_UNITS: u64 = 300_000;

/// What a block is, and what the lanes make of it. Its salt tells them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Invalid, and its backers vouch for it all the same.
    Covered,
    Good,
    /// Invalid, and its backers pass.
    Bad,
    /// Good, but its first checker objects.
    Slandered,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Covered, Self::Good, Self::Bad, Self::Slandered];

    pub fn salt(self) -> HexBytes<32> {
        HexBytes([self as u8; 32])
    }
}

pub struct Made {
    pub block: BlockRef,
    pub at: Millis,
    /// For one of the last blocks.
    pub kind: Option<Kind>,
}

#[derive(Default)]
struct Producer {
    slot: u32,
    /// Each with the time at which it is next sent.
    unlogged: Vec<(Signed<Block>, Millis)>,
    next_at: Millis,
}

pub struct Clients {
    producers: [Producer; SHARDS as usize],
    pub made: Vec<Made>,
    /// After the healing, the blocks that are still to be made.
    last: Option<Vec<(Millis, Kind)>>,
    rng: Rng,
}

impl Clients {
    pub fn new(rng: Rng) -> Self {
        let (producers, made, last) = <_>::default();
        Self { producers, made, last, rng }
    }

    /// From `now` on, makes only these blocks, each so much later.
    pub fn finish(&mut self, blocks: &[(Millis, Kind)], now: Millis) {
        self.last = Some(blocks.iter().map(|&(after, kind)| (now + after, kind)).collect());
    }

    pub fn is_finished(&self) -> bool {
        self.last.as_ref().is_some_and(Vec::is_empty)
    }

    /// What to submit now.
    pub fn due(&mut self, keys: &Keys, now: Millis) -> Vec<Entry> {
        let last = self.last.iter_mut().flat_map(|last| last.extract_if(.., |(at, _)| *at <= now));
        for (_, kind) in last.collect::<Vec<_>>() {
            let is_valid = matches!(kind, Kind::Good | Kind::Slandered);
            self.make(keys, LAST_SHARD, (LAST_UNITS, is_valid), Some(kind), now);
        }
        for shard in 0..LAST_SHARD {
            let producer = &self.producers[usize::from(shard)];
            if self.last.is_none() && producer.unlogged.is_empty() && now >= producer.next_at {
                let (is_runaway, is_valid) =
                    (self.rng.random_bool(0.02), self.rng.random_bool(0.85));
                let units = if is_runaway { u64::MAX } else { self.rng.random_range(1..400_000) };
                self.make(keys, shard, (units, is_valid), None, now);
            }
        }
        let unlogged = self.producers.iter_mut().flat_map(|producer| &mut producer.unlogged);
        let send = |(block, at): &mut (Signed<Block>, Millis)| {
            *at = now + RETRY_AFTER;
            Entry::Block(*block)
        };
        unlogged.filter(|(_, at)| now >= *at).map(send).collect()
    }

    fn make(
        &mut self,
        keys: &Keys,
        shard: u16,
        (units, is_valid): (u64, bool),
        kind: Option<Kind>,
        now: Millis,
    ) {
        let producer = &mut self.producers[usize::from(shard)];
        producer.slot += 1;
        let result = if is_valid { RIGHT_RESULT } else { HexBytes::default() };
        let salt = kind.unwrap_or(Kind::Covered).salt();
        let block = Block { shard, slot: producer.slot, units, salt, result };
        let signed = keys.producers[usize::from(shard)].sign(keys.network(), block);
        producer.unlogged.push((signed, now));
        self.made.push(Made { block: block.reference(), at: now, kind });
    }

    pub fn hear(&mut self, entry: Entry, standing: Standing, now: Millis) -> Result<()> {
        let Entry::Block(block) = entry else { return Ok(()) };
        let is_logged = matches!(standing, Standing::Admissible | Standing::Repeat);
        let is_busy = matches!(standing, Standing::Refused(refusal) if refusal.is_temporary());
        ensure!(is_logged || is_busy, "receipt: a proper block was told {standing:?}");
        let producer = &mut self.producers[usize::from(block.message.shard)];
        let place = producer.unlogged.iter().position(|(unlogged, _)| *unlogged == block);
        if let Some(place) = place.filter(|_| is_logged) {
            producer.unlogged.remove(place);
            producer.next_at = now + self.rng.random_range(0..2 * BLOCK_EVERY);
        }
        Ok(())
    }
}
