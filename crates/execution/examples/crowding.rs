//! Lanes that start and stop beside each other time the same blocks, with nothing to check against.
//! Prints how far their estimates stray from those of a lane that works alone: as one validator's
//! lanes, and as strangers that know nothing of each other.
//!
//! `cargo run --release -p lattice-execution --example crowding -- chain|memory LANES SECONDS`

use lattice_execution::{
    CpuShare, Executor, Lane, LaneFigures, Maze, Output, Place, Runner, Stopwatch, Workload,
    probe_ns, thread_cpu_time,
};
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::{Block, HexBytes, LaneCount, Reading, Rules};
use lattice_rules::{Calibration, Log2, calibration::Profile};
use std::{
    error::Error,
    thread,
    time::{Duration, Instant},
};

const USAGE: &str = "usage: crowding chain|memory LANES SECONDS";
const WORK: Duration = Duration::from_millis(300);
const LONGEST_REST_MS: u64 = 600;

/// A valid block that takes about [`WORK`] here.
fn block(mut executor: impl Executor) -> Block {
    const STEP_UNITS: u64 = 10_000;
    let salt = HexBytes(rand::random());
    let mut block = Block { shard: 0, slot: 0, units: 0, salt, result: salt };
    let (mut run, start) = (executor.begin(&block).unwrap(), thread_cpu_time());
    while thread_cpu_time() - start < WORK {
        executor.advance(&mut run, STEP_UNITS).unwrap();
        block.units += STEP_UNITS;
    }
    Block { result: executor.result(&run), ..block }
}

fn agenda(block: Block, probe: Log2) -> Agenda {
    let (block, depth_us) = (Block { slot: rand::random(), ..block }, Rules::default().overrun_us);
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
        is_owed: false,
        logged: None,
    };
    Agenda { duties: vec![duty], ..Agenda::default() }
}

fn work(
    mut lane: impl Runner,
    agenda: impl Fn() -> Agenda,
    until: Instant,
) -> (Vec<Reading>, LaneFigures) {
    let mut readings = Vec::new();
    while Instant::now() < until {
        thread::sleep(Duration::from_millis(rand::random_range(0..LONGEST_REST_MS)));
        lane.observe(agenda());
        while let Some(turn) = lane.turn() {
            if let Some(Output::Reading(_, reading)) = turn.output {
                readings.push(reading);
            }
        }
    }
    (readings, lane.figures())
}

/// The least, the median and the most.
fn range(values: impl Iterator<Item = u64>) -> [f64; 3] {
    let mut values: Vec<u64> = values.collect();
    values.sort_unstable();
    let at = |index| values.get(index).map_or(f64::NAN, |&value| value as f64);
    [0, values.len() / 2, values.len().saturating_sub(1)].map(at)
}

fn survey<E: Executor>(executor: fn() -> E, lanes: LaneCount, time: Duration) {
    let (block, probe) = (block(executor()), Log2::of(probe_ns(executor(), CpuShare::FULL).into()));
    let strangers = (0..lanes.get()).map(|_| Place::alone()).collect();
    let team = Place::all(lanes).collect();
    let mut alone_us = None;
    println!(
        "            reports repeated withheld busy ms   estimate: least median most   probe: least most"
    );
    for (name, places) in
        [("alone", vec![Place::alone()]), ("strangers", strangers), ("one team", team)]
    {
        let until = Instant::now() + time;
        let run = move |place| {
            let meter = Stopwatch::new(executor(), CpuShare::FULL);
            work(Lane::at(place, meter, Rules::default()), || agenda(block, probe), until)
        };
        let threads: Vec<_> = places.into_iter().map(|at| thread::spawn(move || run(at))).collect();
        let (readings, figures): (Vec<_>, Vec<_>) =
            threads.into_iter().map(|thread| thread.join().unwrap()).unzip();
        let readings = readings.concat();
        let total = |figure: fn(&LaneFigures) -> u64| figures.iter().map(figure).sum::<u64>();
        let (count, repeated, withheld) =
            (readings.len(), total(|it| it.repeated), total(|it| it.withheld));
        let busy_ms = total(|it| it.busy_us) / count.max(1) as u64 / 1000;
        print!("{name:<11}{count:>8}{repeated:>9}{withheld:>9}{busy_ms:>8}");
        let estimates_us = range(readings.iter().map(Reading::estimate_us));
        let alone_us = *alone_us.get_or_insert(estimates_us[1]);
        let [least, median, most] = estimates_us.map(|us| us / alone_us);
        let [low, usual, high] = range(readings.iter().map(|reading| reading.probe_ns.into()));
        println!("{least:>18.2}{median:>7.2}{most:>5.2}{:>15.2}{:>5.2}", low / usual, high / usual);
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).ok_or(USAGE);
    let (lanes, time) = (argument(2)?.parse()?, Duration::from_secs(argument(3)?.parse()?));
    match argument(1)?.as_str() {
        "chain" => survey(|| Workload, lanes, time),
        "memory" => survey(Maze::default, lanes, time),
        _ => return Err(USAGE.into()),
    }
    Ok(())
}
