//! Plugs another executor into a lane. Its blocks are chains of SHA-256 hashes.
//!
//! `cargo run --release -p lattice-execution --example custom_executor`
//!
//! Four lanes work for one in-memory ledger here, so that the example needs no network. In a node,
//! the worker and the receiver go into `lattice_node::Setup` instead.

use lattice_execution::{CpuShare, Executor, LocalError, Output, Worker, spawn};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Block, Digest, Entry, Hello, HexBytes, Pass, Report, Rules, Secret};
use std::{
    error::Error,
    hint::black_box,
    time::{Duration, Instant},
};
use tokio::sync::mpsc;

/// One unit is one hash of the previous hash.
struct HashChain;

fn hash_chain(start: Digest, hashes: u64) -> Digest {
    (0..hashes).fold(start, |digest, _| Digest::of(&[&digest.0]))
}

impl Executor for HashChain {
    type Run = Digest;
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, block: &Block) -> Result<Digest, LocalError> {
        Ok(block.salt)
    }

    fn advance(&mut self, run: &mut Digest, units: u64) -> Result<(), LocalError> {
        *run = hash_chain(*run, units);
        Ok(())
    }

    fn result(&mut self, run: &Digest) -> Digest {
        *run
    }

    fn probe(&mut self) {
        black_box(hash_chain(black_box(HexBytes([0; 32])), 500));
    }
}

fn sign(validator: u16, output: Output, network: &Digest, seen_us: u64) -> Entry {
    let secret = Secret::test_validator(0, validator);
    match output {
        Output::Hello { probe_ns } => {
            Entry::Hello(secret.sign(network, Hello { validator, seen_us, probe_ns }))
        }
        Output::Pass(block) => Entry::Pass(secret.sign(network, Pass { validator, block })),
        Output::Report(block, reading) => {
            Entry::Report(secret.sign(network, Report { validator, block, reading }))
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 2, ..Rules::default() };
    let (network, mut ledger) = (HexBytes([0; 32]), Ledger::new(&rules));
    let mut lanes = Vec::new();
    for validator in 0..rules.validators {
        let (sender, outputs) = mpsc::channel(16);
        let (worker, _stats) = spawn(validator, rules.clone(), HashChain, CpuShare::FULL, sender)?;
        lanes.push((validator, worker, outputs));
    }

    let (units, salt) = (200_000, HexBytes([7; 32]));
    let right = Block { shard: 0, slot: 0, units, salt, result: hash_chain(salt, units) };
    let wrong = Block { slot: 1, result: salt, ..right };
    let producer = Secret::test_producer(0, 0);
    let mut entries = Vec::from([right, wrong].map(|b| Entry::Block(producer.sign(&network, b))));

    let (start, mut planner) = (Instant::now(), Planner::default());
    while ledger.verdict_count() < 2 {
        let (now_us, beacon) = (start.elapsed().as_micros() as u64, HexBytes(rand::random()));
        let effects = ledger.apply(now_us, &beacon, &std::mem::take(&mut entries));
        planner.follow(&ledger, &effects);
        for verdict in effects.verdicts {
            println!("slot {}: {:?}", verdict.slot, verdict.decision);
        }
        std::thread::sleep(Duration::from_millis(20));
        for (validator, worker, outputs) in &mut lanes {
            worker.observe(&ledger, &planner);
            while let Ok(output) = outputs.try_recv() {
                entries.push(sign(*validator, output, &network, ledger.now_us()));
            }
        }
    }
    Ok(())
}
