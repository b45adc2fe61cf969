//! What a real node's last heights cost it, step by step, without the rest of its network.
//!
//!     lattice run realistic --duration 60s --out run --keep-data
//!     cargo run --release -p lattice-node --example replay -- run/genesis.json run/data/test-validator-7

use lattice_protocol::Committee;
use lattice_store::FolderDisk;
use std::{
    collections::BTreeMap,
    error::Error,
    time::{Duration, Instant},
};

/// Each step counts with its least time, which leaves out a busy host's interruptions.
const PASSES: usize = 9;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, genesis, data] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a genesis file and a stopped node's data folder".into());
    };
    let committee = Committee::new(serde_json::from_slice(&std::fs::read(genesis)?)?)?;
    let (disk, mut steps) = (FolderDisk::open(data)?, Vec::new());
    for _ in 0..PASSES {
        let (mut index, mut began) = (0, Instant::now());
        lattice_node::replay(&committee, &disk, |name, entries| {
            let took = began.elapsed();
            match steps.get_mut(index) {
                Some((_, _, least)) => *least = took.min(*least),
                None => steps.push((name, entries, took)),
            }
            (index, began) = (index + 1, Instant::now());
        })?;
    }
    let mut totals = BTreeMap::<_, (u32, usize, Duration)>::new();
    for (name, entries, took) in steps {
        let total = totals.entry(name).or_default();
        *total = (total.0 + 1, total.1 + entries, total.2 + took);
    }
    println!("step             times  entries  each, µs");
    for (name, (times, entries, took)) in totals {
        println!("{name:16} {times:5}  {entries:7}  {:8}", (took / times).as_micros());
    }
    Ok(())
}
