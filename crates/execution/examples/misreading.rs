//! What a lane reads for a block on this machine, as a multiple of the truth, and the CPU that it takes
//! for each second of the block. The truth is the block's plain CPU time, and this machine is the reference.
//!
//! With a period, the machine really flickers: for two-thirds of each period, another thread has the
//! kernel interrupt this one without a break.
//!
//! `cargo run --release -p lattice-execution --example misreading -- BLOCK_MS ROUNDS [PERIOD_MS]`

use lattice_execution::{
    CpuShare, Executor, Lane, LocalError, Maze, Meter, Output, Runner, Stopwatch, Workload,
    thread_cpu_time,
};
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::{Block, Digest, Rules};
use lattice_rules::{Calibration, Log2, calibration::Profile};
use rustix::thread::{MembarrierCommand, membarrier};
use std::{
    cell::Cell,
    error::Error,
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

const USAGE: &str = "usage: misreading BLOCK_MS ROUNDS [PERIOD_MS]";

static IS_TIMED: AtomicBool = AtomicBool::new(false);

/// Its blocks wipe the caches, and its probe needs them. That reads 5,000 places in 2 MiB: the same
/// ones in each call, or the next ones.
struct Wiper<const SAME: bool> {
    wiped: Vec<u64>,
    links: Vec<u32>,
    place: u32,
}

impl<const SAME: bool> Default for Wiper<SAME> {
    fn default() -> Self {
        let links = Vec::from_iter((0..1 << 19).map(|at| (at * 5 + 12_345) % (1 << 19)));
        Self { wiped: vec![1; 1 << 24], links, place: 0 }
    }
}

impl<const SAME: bool> Executor for Wiper<SAME> {
    type Run = usize;

    fn begin(&mut self, _: &Block) -> Result<usize, LocalError> {
        Ok(0)
    }

    fn advance(&mut self, at: &mut usize, units: u64) -> Result<(), LocalError> {
        for _ in 0..units {
            *at = (*at + 8) % (1 << 24);
            self.wiped[*at] += 1;
        }
        Ok(())
    }

    fn result(&mut self, _: &usize) -> Digest {
        Digest::default()
    }

    fn probe(&mut self) {
        self.place = if SAME { 0 } else { self.place };
        (0..5000).for_each(|_| self.place = black_box(self.links[self.place as usize]));
    }
}

fn seconds_of(work: impl FnOnce()) -> f64 {
    let start = thread_cpu_time();
    work();
    (thread_cpu_time() - start).as_secs_f64()
}

/// A valid block that takes about so long, its time, and that of a probe.
fn block(
    executor: &mut impl Executor,
    reference: &mut impl Meter,
    wanted_s: f64,
) -> (Block, f64, f64) {
    const STEP_UNITS: u64 = 20_000;
    let salt = Digest::of(&[&rand::random::<[u8; 8]>()]);
    let mut block = Block { shard: 0, slot: rand::random(), units: 0, salt, result: salt };
    let (mut run, mut time_s, mut probes_s) = (executor.begin(&block).unwrap(), 0.0, Vec::new());
    while time_s < wanted_s {
        time_s += seconds_of(|| executor.advance(&mut run, STEP_UNITS).unwrap());
        block.units += STEP_UNITS;
        if time_s > 0.03 * probes_s.len() as f64 {
            let [_, _, mut warm_ns @ ..] = [(); 5].map(|()| reference.probe());
            warm_ns.sort_unstable();
            probes_s.push(f64::from(warm_ns[1]) / 1e9);
        }
    }
    let probe_s = probes_s.iter().sum::<f64>() / probes_s.len() as f64;
    (Block { result: executor.result(&run), ..block }, time_s, probe_s)
}

fn estimate_s(lane: &mut impl Runner, block: Block, probe_s: f64) -> f64 {
    let (probe, depth_us) = (Log2::of((probe_s * 1e9) as u64), Rules::default().check_limit_us);
    let duty = Duty {
        block: block.into(),
        reference: block.reference(),
        kind: DutyKind::Check,
        priority: Priority::Seated,
        depth_us,
        reach_us: depth_us,
        rank: 0,
        calibration: Calibration { reference: probe, profile: Profile::new(probe) },
        logged_us: 0,
        class: None,
        band: None,
        may_pass: false,
        early_depth_us: None,
        is_owed: true,
        logged: None,
    };
    lane.observe(Agenda { duties: vec![duty], ..Agenda::default() });
    loop {
        if let Some(Output::Reading(_, reading)) = lane.turn().expect("an answer").output {
            return reading.estimate_us() as f64 / 1e6;
        }
    }
}

/// Adds up the CPU time of its calls of `advance`.
struct Counted<E>(E);

thread_local! {
    static ADVANCED_S: Cell<f64> = const { Cell::new(0.0) };
}

impl<E: Executor> Executor for Counted<E> {
    type Run = E::Run;
    const EVEN_UNITS: bool = E::EVEN_UNITS;

    fn begin(&mut self, block: &Block) -> Result<E::Run, LocalError> {
        self.0.begin(block)
    }

    fn advance(&mut self, run: &mut E::Run, units: u64) -> Result<(), LocalError> {
        let time_s = seconds_of(|| self.0.advance(run, units).unwrap());
        ADVANCED_S.set(ADVANCED_S.get() + time_s);
        Ok(())
    }

    fn fuel(&self, run: &E::Run) -> Option<u64> {
        self.0.fuel(run)
    }

    fn result(&mut self, run: &E::Run) -> Digest {
        self.0.result(run)
    }

    fn probe(&mut self) {
        self.0.probe();
    }

    fn test_block(&mut self) -> Option<Block> {
        self.0.test_block()
    }
}

fn row<E: Executor + Default>(name: &str, block_s: f64, rounds: usize) {
    let stopwatch = Stopwatch::new(Counted(E::default()), CpuShare::FULL);
    let (mut lane, mut plain) = (Lane::new(stopwatch, Rules::default()), E::default());
    let mut reference = Stopwatch::new(E::default(), CpuShare::FULL);
    let mut figures = [const { Vec::new() }; 3];
    for _ in 0..rounds {
        let ((block, true_s, probe_s), mut read_s) =
            (block(&mut plain, &mut reference, block_s), 0.0);
        IS_TIMED.store(true, Relaxed);
        let taken_s = seconds_of(|| read_s = estimate_s(&mut lane, block, probe_s));
        IS_TIMED.store(false, Relaxed);
        let advanced_s = ADVANCED_S.take();
        let round = [read_s / true_s, taken_s / advanced_s, advanced_s / true_s];
        figures.iter_mut().zip(round).for_each(|(all, figure)| all.push(figure));
    }
    let [read, cost, slowed] = figures.map(|mut all| {
        all.sort_by(f64::total_cmp);
        format!("{:.2} ({:.2} to {:.2})", all[rounds / 2], all[0], all[rounds - 1])
    });
    println!("{name:22} reads {read}, costs {cost}, ran slower by {slowed}");
}

fn flicker(period: Duration) {
    membarrier(MembarrierCommand::RegisterPrivateExpedited).unwrap();
    loop {
        let start = Instant::now();
        while start.elapsed() < period * 2 / 3 && IS_TIMED.load(Relaxed) {
            membarrier(MembarrierCommand::PrivateExpedited).unwrap();
        }
        thread::sleep(period / 3);
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|word| word.parse());
    let numbers: Vec<u64> = numbers.collect::<Result<_, _>>().map_err(|_| USAGE)?;
    let [block_ms, rounds @ (1..), ref period_ms @ ..] = numbers[..] else { Err(USAGE)? };
    if let [period_ms] = *period_ms {
        thread::spawn(move || flicker(Duration::from_millis(period_ms)));
    }
    let (block_s, rounds) = (block_ms as f64 / 1000.0, rounds as usize);
    row::<Workload>("chain", block_s, rounds);
    row::<Maze>("memory", block_s, rounds);
    row::<Wiper<true>>("wiper, same places", block_s, rounds);
    row::<Wiper<false>>("wiper, next places", block_s, rounds);
    Ok(())
}
