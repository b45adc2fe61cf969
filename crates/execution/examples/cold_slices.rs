//! Shows how a lane's rests distort its reading of counted, memory-bound work.
//!
//! Each thread times blocks in probes as a lane does, and rests as its share demands. A true
//! reading is 1. Run several at once on few cores, to see a busy host:
//!
//! `cargo run --release -p lattice-execution --example cold_slices -- SHARE THREADS SECONDS`

use lattice_execution::{CHUNKS, CpuShare, Maze, Meter, Speed, Stopwatch, Walk, counted_us};
use lattice_protocol::{Block, HexBytes};
use std::{
    error::Error,
    thread,
    time::{Duration, Instant},
};

const USAGE: &str = "usage: cold_slices SHARE THREADS SECONDS";
const WORK: Duration = Duration::from_millis(800);

/// One block's time in probes ÷ its reads in a probe's.
fn reading(stopwatch: &mut Stopwatch<Maze>, reads: u64) -> f64 {
    let salt = HexBytes(rand::random());
    let block =
        Block { shard: 0, slot: 0, units: Maze::units_for(reads, &salt), salt, result: salt };
    let mut run = stopwatch.begin(&block.into()).expect("the workload cannot fail");
    let (before_ns, mut slices) = (f64::from(stopwatch.probe()), Vec::new());
    loop {
        let start = Instant::now();
        let slice = stopwatch.run(&mut run, 200_000).expect("the workload cannot fail");
        slices.push(slice);
        let after_ns = slice.result.map(|_| f64::from(stopwatch.probe()));
        thread::sleep(Duration::from_micros(slice.time_us).saturating_sub(start.elapsed()));
        if let Some(after_ns) = after_ns {
            let time_us = counted_us(&slices, stopwatch.share());
            let probes = time_us as f64 * 1000.0 / (before_ns * after_ns).sqrt();
            return probes * (CHUNKS as u64 * Maze::PROBE_READS) as f64 / reads as f64;
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).ok_or(USAGE);
    let share: CpuShare = argument(1)?.parse()?;
    let (threads, seconds): (usize, u64) = (argument(2)?.parse()?, argument(3)?.parse()?);
    let mut walk = Walk::default();
    let reads = Speed::of(Maze::PROBE_READS, |reads| walk.read(reads)).units(share.cpu_time(WORK));
    let until = Instant::now() + Duration::from_secs(seconds);
    let lane = move || {
        let mut stopwatch = Stopwatch::new(Maze::default(), share);
        let next =
            || (Instant::now() < until).then(|| reading(&mut stopwatch, reads) * share.get());
        Vec::from_iter(std::iter::from_fn(next))
    };
    let lanes: Vec<_> = (0..threads).map(|_| thread::spawn(lane)).collect();
    let mut all: Vec<f64> = lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect();
    all.sort_by(f64::total_cmp);
    let last = all.len().checked_sub(1).ok_or("THREADS and SECONDS must be at least 1")?;
    let [low, median, high] = [5, 50, 95].map(|percent| all[last * percent / 100]);
    println!(
        "{} blocks at a share of {share}: median {median:.2}, 90% from {low:.2} to {high:.2}",
        last + 1
    );
    Ok(())
}
