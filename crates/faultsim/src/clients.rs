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
/// This shard makes one block, at the healing.
const LAST_SHARD: u16 = SHARDS - 1;

#[derive(Default)]
struct Producer {
    slot: u32,
    unlogged: Option<Signed<Block>>,
    next_at: Millis,
}

pub struct Clients {
    producers: [Producer; SHARDS as usize],
    /// Every block that was made.
    pub blocks: Vec<BlockRef>,
    is_finished: bool,
    rng: Rng,
}

impl Clients {
    pub fn new(rng: Rng) -> Self {
        let (producers, blocks) = <_>::default();
        Self { producers, blocks, is_finished: false, rng }
    }

    /// Makes one more block, an invalid one, whose dispute needs a whole quorum to report.
    pub fn finish(&mut self, keys: &Keys) {
        self.is_finished = true;
        self.make(keys, LAST_SHARD, 300_000, false);
    }

    /// What to submit now.
    pub fn due(&mut self, keys: &Keys, now: Millis) -> Vec<Entry> {
        let mut due = Vec::new();
        for shard in 0..SHARDS {
            let producer = &self.producers[usize::from(shard)];
            if now < producer.next_at {
                continue;
            }
            if producer.unlogged.is_none() && !self.is_finished && shard != LAST_SHARD {
                let (is_runaway, is_valid) =
                    (self.rng.random_bool(0.02), self.rng.random_bool(0.85));
                let units = if is_runaway { u64::MAX } else { self.rng.random_range(1..400_000) };
                self.make(keys, shard, units, is_valid);
            }
            let producer = &mut self.producers[usize::from(shard)];
            if let Some(block) = producer.unlogged {
                producer.next_at = now + RETRY_AFTER;
                due.push(Entry::Block(block));
            }
        }
        due
    }

    fn make(&mut self, keys: &Keys, shard: u16, units: u64, is_valid: bool) {
        let producer = &mut self.producers[usize::from(shard)];
        producer.slot += 1;
        let result = if is_valid { RIGHT_RESULT } else { HexBytes::default() };
        let block = Block { shard, slot: producer.slot, units, salt: HexBytes::default(), result };
        producer.unlogged = Some(keys.producers[usize::from(shard)].sign(keys.network(), block));
        self.blocks.push(block.reference());
    }

    pub fn hear(&mut self, entry: Entry, standing: Standing, now: Millis) -> Result<()> {
        let Entry::Block(block) = entry else { return Ok(()) };
        let is_logged = matches!(standing, Standing::Admissible | Standing::Repeat);
        let is_busy = matches!(standing, Standing::Refused(refusal) if refusal.is_temporary());
        ensure!(is_logged || is_busy, "receipt: a proper block was told {standing:?}");
        let producer = &mut self.producers[usize::from(block.message.shard)];
        if is_logged && producer.unlogged.take_if(|unlogged| *unlogged == block).is_some() {
            producer.next_at = now + self.rng.random_range(0..2 * BLOCK_EVERY);
        }
        Ok(())
    }
}
