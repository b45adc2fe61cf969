//! What a worker process costs against a thread, and against its floor: a bare round trip.
//!
//! `cargo run --release -p lattice-execution --example worker_overhead`

use lattice_execution::{CpuShare, Isolated, Meter, Speed, Stopwatch, Workload, counted_us, serve};
use lattice_protocol::Block;
use std::{
    env,
    io::{self, Read, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::Command,
    time::{Duration, Instant},
};

const SLICE_US: u64 = 200_000;
const ROUNDS: usize = 21;

fn this_program(role: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg(role);
    command
}

fn block(units: u64) -> Block {
    Block { shard: 0, slot: 0, units, salt: <_>::default(), result: <_>::default() }
}

/// Returns the time that the lane would report, and the slices.
fn execute(meter: &mut impl Meter, block: &Block) -> (u64, u64) {
    let (mut run, mut slices) = (meter.begin(&(*block).into()).unwrap(), Vec::new());
    loop {
        let slice = meter.run(&mut run, SLICE_US).unwrap();
        slices.push(slice);
        if slice.result.is_some() {
            return (counted_us(&slices, meter.share()), slices.len() as u64);
        }
    }
}

fn mean_us(times: u32, mut work: impl FnMut()) -> f64 {
    let start = Instant::now();
    (0..times).for_each(|_| work());
    start.elapsed().as_secs_f64() * 1e6 / f64::from(times)
}

/// An empty slice, an empty block, and a real block by the wall clock and as reported.
fn round(meter: &mut impl Meter, real: &Block) -> [f64; 5] {
    let (mut run, mut reported) = (meter.begin(&block(0).into()).unwrap(), (0, 0));
    let slice = mean_us(500, || _ = meter.run(&mut run, SLICE_US).unwrap());
    let empty = mean_us(500, || _ = execute(meter, &block(0)));
    let wall = mean_us(1, || reported = execute(meter, real));
    [slice, empty, wall, reported.0 as f64, reported.1 as f64]
}

fn show(name: &str, values: impl Iterator<Item = f64>) {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let [least, median, most] = [0, ROUNDS / 2, ROUNDS - 1].map(|rank| values[rank]);
    println!("{name:38} {median:10.1}  ({least:.1} to {most:.1})");
}

fn echo() -> io::Result<()> {
    let mut line = UnixStream::from(std::os::fd::AsFd::as_fd(&io::stdin()).try_clone_to_owned()?);
    let mut byte = [0];
    while line.read(&mut byte)? > 0 {
        line.write_all(&byte)?;
    }
    Ok(())
}

fn main() -> io::Result<()> {
    match env::args().nth(1).as_deref() {
        Some("worker") => return serve(&<_>::default(), || Workload),
        Some("echo") => return echo(),
        _ => {}
    }
    let (mut line, theirs) = UnixStream::pair()?;
    let mut echo = this_program("echo").stdin(OwnedFd::from(theirs)).spawn()?;
    let mut ping = || line.write_all(&[0]).and_then(|()| line.read_exact(&mut [0])).unwrap();
    let start = || Isolated::start(|| this_program("worker")).unwrap();
    let (mut thread, mut worker) = (Stopwatch::new(Workload, CpuShare::FULL), start());
    let real = block(Speed::measure().units(Duration::from_millis(500)));
    let rounds: Vec<_> = (0..ROUNDS)
        .map(|_| (mean_us(500, &mut ping), [round(&mut thread, &real), round(&mut worker, &real)]))
        .collect();
    show("bare round trip, µs", rounds.iter().map(|round| round.0));
    let figures = [
        "empty slice, µs",
        "empty block, µs",
        "0.5 s block, wall µs",
        "0.5 s block, reported µs",
        "0.5 s block, slices",
    ];
    for (figure, name) in figures.iter().enumerate() {
        for (place, host) in ["thread", "worker"].iter().enumerate() {
            show(&format!("{name}, {host}"), rounds.iter().map(|round| round.1[place][figure]));
        }
    }
    show("starting a worker, µs", (0..ROUNDS).map(|_| mean_us(1, || drop(start()))));
    drop(line);
    echo.wait().map(drop)
}
