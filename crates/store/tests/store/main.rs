mod archive;
mod background;
mod blocks;
mod crashes;
mod damage;
mod folder;
mod handovers;
mod holes;
mod means;
mod remnants;
mod repairs;
mod signing;

use lattice_protocol::{Decision, Digest, Evidence, Finding, HexBytes, Role, Verdict};
use lattice_store::{MemoryDisk, Store, StoreError};
use std::sync::Arc;

const NETWORK: Digest = HexBytes([7; 32]);

fn open(disk: &Arc<MemoryDisk>) -> Result<Store, StoreError> {
    lattice_store::open(disk.clone(), &NETWORK, 3)
}

fn refusal(opened: Result<Store, StoreError>) -> String {
    opened.err().expect("the store should be refused").to_string()
}

/// Every tenth is a dispute.
fn verdict(sequence: u64) -> Verdict {
    let disputed = sequence % 10 == 9;
    let report = |validator: u16| Evidence {
        validator,
        role: Role::Escalation,
        finding: Finding::Valid,
        estimate_us: sequence,
        time_us: sequence,
        ratio_ppm: 1_000_000,
        probe_ns: 1,
        signature: HexBytes([validator as u8; 64]),
    };
    Verdict {
        sequence,
        shard: (sequence % 4) as u16,
        slot: (sequence / 4) as u32,
        digest: Digest::of(&[&sequence.to_be_bytes()]),
        decision: Decision::Accept,
        slashed: Vec::new(),
        penalties: Some(Vec::new()),
        reason: None,
        extension: Default::default(),
        alarm: None,
        disputed,
        logged_us: sequence,
        disputed_us: disputed.then_some(sequence),
        closed_us: sequence + 1,
        reports: (0..if disputed { 100 } else { 0 }).map(report).collect(),
    }
}

fn verdicts(sequences: std::ops::Range<u64>) -> Vec<Verdict> {
    sequences.map(verdict).collect()
}
