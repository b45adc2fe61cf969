//! A journal of release 0.2.0 that holds one final snapshot. That release's layouts are frozen, so
//! what is written here stays readable however the ledger changes.

use crate::{PROTOCOL, common::SHARDS, signers::FirstQuorum};
use anyhow::Context;
use lattice_frozen::FrozenLedger;
use lattice_ordering::Batch;
use lattice_protocol::{
    Checkpoint, Committee, Digest, ERA_VIEWS, Header, Rules, SNAPSHOT_HEIGHTS, SnapshotParts,
    merkle::Frontier,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const SNAPSHOT_RECORD: u32 = 0;
const QUORUM_RECORD: u32 = 5;

/// How a ledger of protocol 2 begins.
#[derive(Serialize, Deserialize)]
struct LedgerStart {
    rules: Rules,
    now_us: u64,
    pace: (u64, u64),
    beacon: Digest,
    verdict_count: u64,
    dispute_count: u64,
    wary_until_us: u64,
    outages: Vec<(u16, u64)>,
    shards: Vec<Shard>,
}

#[derive(Serialize, Deserialize)]
struct Shard {
    taken: Vec<(u32, Digest)>,
    forgotten_through: Option<u32>,
    gaps: Vec<Range<u32>>,
}

/// That of the snapshot.
pub fn view_in(era: u64) -> u64 {
    era * ERA_VIEWS + 2 * SNAPSHOT_HEIGHTS
}

pub fn records(
    genesis: &Committee,
    quorum: &FirstQuorum,
    verdicts: &Frontier,
    (era, time_us): (u64, u64),
) -> anyhow::Result<Vec<Vec<u8>>> {
    let height = SNAPSHOT_HEIGHTS * (era + 2);
    let fresh = FrozenLedger::genesis(genesis.genesis()).context("protocol 2 is frozen")?;
    let fresh = fresh.snapshot(height, verdicts);
    let SnapshotParts { checkpoint, encoded: state, .. } =
        SnapshotParts::read(&fresh).context("it has a checkpoint")?;
    let (mut start, rest) = postcard::take_from_bytes::<LedgerStart>(state)?;
    (start.now_us, start.verdict_count) = (time_us, verdicts.size());
    let last_slot = ((verdicts.size() / SHARDS) as u32).checked_sub(1);
    start.shards.iter_mut().for_each(|shard| shard.forgotten_through = last_slot);
    let head = Checkpoint::head(height, &checkpoint.stakes, &checkpoint.changes);
    let snapshot = [head, postcard::to_stdvec(&start)?, rest.to_vec()].concat();

    let header = Header {
        version: PROTOCOL,
        height,
        view: view_in(era),
        time_us,
        parent: Digest::of(&[b"a batch that is long gone"]),
        body: Digest::of(&[]),
        snapshot: Checkpoint::digest_of_snapshot(&snapshot),
        verdict_count: verdicts.size(),
        verdict_root: verdicts.root(),
    };
    let batch = Batch { header, body: <_>::default() };
    Ok(vec![
        postcard::to_stdvec(&(SNAPSHOT_RECORD, batch, snapshot))?,
        postcard::to_stdvec(&(QUORUM_RECORD, quorum.finalize(&header)))?,
    ])
}
