//! Producers, which send each block to node after node until one says that it is logged.

use crate::{
    Millis,
    cargo::Cargo,
    keys::{Keys, SHARDS},
    load::{Kind, LAST_SHARD},
};
use anyhow::{Result, ensure};
use lattice_ledger::{Admissibility, Refusal};
use lattice_protocol::{BlockRef, Entry, Manifest, Signed};
use lattice_testnet::{
    plan::{Chains, Plan as Script, PlannedBlock},
    sim,
};
use std::sync::Arc;

const RETRY_AFTER: Millis = 2000;
const BYTES_SENT_EVERY: Millis = 5000;
/// A producer makes no block while it has one that is this old and not logged.
const LONGEST_BACKLOG: Millis = 60_000;

pub struct Made {
    pub block: BlockRef,
    pub at: Millis,
    /// For one of the last blocks.
    pub kind: Option<Kind>,
    /// When it and all its ancestors are submitted, which begins its minute.
    pub minute_from: Millis,
    /// No quorum can get its data, or an ancestor's, so it is owed no verdict (P5).
    pub is_withheld: bool,
    send_bytes_at: Millis,
}

struct Unlogged {
    block: Signed<Manifest>,
    made_at: Millis,
    send_at: Millis,
}

impl Unlogged {
    fn new(keys: &Keys, block: Manifest, now: Millis) -> Self {
        let first = keys.producers.get(usize::from(block.shard)).cloned();
        let block =
            first.unwrap_or_else(|| keys.next_producer(block.shard)).sign(keys.network(), block);
        Self { block, made_at: now, send_at: now }
    }
}

/// Those that the script withholds stand for a chain that brings its data itself.
fn block_of(planned: &PlannedBlock, script: &Script, cargo: Option<Cargo>) -> Manifest {
    let block = sim::block(planned, script).into();
    cargo.filter(|_| !script.is_withheld(planned)).map_or(block, |cargo| cargo.name_in(block))
}

pub struct Clients {
    script: Arc<Script>,
    cargo: Option<Cargo>,
    /// Each with its time.
    unmade: Vec<(Millis, PlannedBlock, Option<Kind>)>,
    unlogged: Vec<Unlogged>,
    chains: Chains,
    pub made: Vec<Made>,
    /// The only shard whose blocks may be refused as retired.
    retiring: Option<u16>,
}

impl Clients {
    pub fn new(script: Arc<Script>, cargo: Option<Cargo>) -> Self {
        let usual = script.blocks.iter().filter(|block| block.shard != LAST_SHARD);
        let unmade = usual.map(|&block| (block.due.as_millis() as Millis, block, None)).collect();
        Self {
            script,
            cargo,
            unmade,
            unlogged: Vec::new(),
            chains: Chains::default(),
            made: Vec::new(),
            retiring: None,
        }
    }

    /// The usual blocks go on for `lasts`. Each of the `last` comes so long after `now`.
    pub fn finish(&mut self, lasts: Millis, last: &[(Millis, Kind)], now: Millis) {
        self.unmade.retain(|&(at, ..)| at < now + lasts);
        let blocks = self.script.blocks.iter().filter(|block| block.shard == LAST_SHARD);
        let timed = |(&block, &(after, kind))| (now + after, block, Some(kind));
        self.unmade.extend(blocks.zip(last).map(timed));
    }

    pub fn is_finished(&self) -> bool {
        self.unmade.is_empty()
    }

    /// What to submit now. The network has so many `shards`, and a later one's producer has yet to begin.
    pub fn due(&mut self, keys: &Keys, shards: u16, now: Millis) -> Vec<Entry> {
        self.retiring = keys.retiring;
        self.unmade.retain(|(at, planned, _)| *at > now || planned.shard < shards);
        for (_, planned, kind) in self.unmade.extract_if(.., |(at, ..)| *at <= now) {
            let is_stuck = |it: &Unlogged| {
                it.block.message.shard == planned.shard && now >= it.made_at + LONGEST_BACKLOG
            };
            if kind.is_some() || !self.unlogged.iter().any(is_stuck) {
                let block =
                    self.chains.link(&self.script, block_of(&planned, &self.script, self.cargo));
                let at =
                    now + self.cargo.filter(|_| kind.is_none()).map_or(0, |it| it.withheld_for);
                tracing::debug!(ms = now, ?planned, "made");
                let is_parent = |it: &&Made| {
                    block.parent.is_some_and(|parent| it.block.digest == parent.digest)
                };
                let parent = self.made.iter().rfind(is_parent);
                let is_withheld =
                    self.script.is_withheld(&planned) || parent.is_some_and(|it| it.is_withheld);
                let minute_from = parent.map_or(at, |it| it.minute_from.max(at));
                self.made.push(Made {
                    block: block.reference(),
                    at,
                    send_bytes_at: if block.data.is_some() { at } else { Millis::MAX },
                    kind,
                    minute_from,
                    is_withheld,
                });
                self.unlogged.push(Unlogged::new(keys, block, now));
            }
        }
        let send = |unlogged: &mut Unlogged| {
            unlogged.send_at = now + RETRY_AFTER;
            Entry::Block(unlogged.block)
        };
        self.unlogged.iter_mut().filter(|unlogged| now >= unlogged.send_at).map(send).collect()
    }

    pub fn due_bytes(
        &mut self,
        is_decided: impl Fn(&BlockRef) -> bool,
        now: Millis,
    ) -> Vec<BlockRef> {
        let due =
            self.made.iter_mut().filter(|it| now >= it.send_bytes_at && !is_decided(&it.block));
        let send = |made: &mut Made| {
            made.send_bytes_at = now + BYTES_SENT_EVERY;
            made.block
        };
        due.map(send).collect()
    }

    /// As if the blocks that are `lost` were made now.
    pub fn send_again(&mut self, keys: &Keys, is_lost: impl Fn(&BlockRef) -> bool, now: Millis) {
        self.unlogged.clear();
        for made in self.made.iter_mut().filter(|made| is_lost(&made.block)) {
            let planned = self.script.block(made.block.shard, made.block.slot);
            let block = block_of(planned.expect("a planned block"), &self.script, self.cargo);
            let block = self.chains.link(&self.script, block);
            made.at = now;
            self.unlogged.push(Unlogged::new(keys, block, now));
        }
    }

    pub fn hear(&mut self, entry: Entry, admissibility: Admissibility) -> Result<()> {
        let Entry::Block(block) = entry else { return Ok(()) };
        let is_logged = matches!(admissibility, Admissibility::Admissible | Admissibility::Repeat);
        let is_new = block.message.shard >= SHARDS && admissibility == Refusal::UnknownShard.into();
        let is_busy =
            is_new || matches!(admissibility, Admissibility::Refused(it) if it.is_temporary());
        // It is owed no verdict, and the checks then allow it none.
        let is_retired = admissibility == Refusal::RetiredShard.into()
            && self.retiring == Some(block.message.shard);
        self.made.retain(|made| !is_retired || made.block != block.message.reference());
        ensure!(
            is_logged || is_busy || is_retired,
            "receipt: a proper block was told {admissibility:?}"
        );
        self.unlogged.retain(|unlogged| is_busy || unlogged.block != block);
        Ok(())
    }
}
