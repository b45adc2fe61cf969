//! Times blocks of the same work again and again on many threads, and prints how far readings stray from
//! their median, by the lane's estimator and by the plain sum of the CPU clock.
//!
//! `cargo run --release -p lattice-execution --example timing_noise -- chain|memory THREADS SECONDS`

use lattice_execution::{
    CpuShare, Executor, Maze, Meter, Speed, Stopwatch, Walk, Workload, counted_us, thread_cpu_time,
};
use lattice_protocol::{Block, HexBytes};
use std::{
    error::Error,
    thread,
    time::{Duration, Instant},
};

const USAGE: &str = "usage: timing_noise chain|memory THREADS SECONDS";
const SHARE: f64 = 0.01;
const WORK_MS: [u64; 3] = [40, 100, 300];

/// The units that take this much CPU, in a block with this salt.
trait Sizer: Fn(Duration, &HexBytes<32>) -> u64 + Copy + Send + 'static {}

impl<T: Fn(Duration, &HexBytes<32>) -> u64 + Copy + Send + 'static> Sizer for T {}

#[derive(Clone, Copy)]
struct Sample {
    work_ms: u64,
    time_us: f64,
    plain_us: f64,
    probe_ns: f64,
}

fn sample(
    executor: impl Executor,
    share: CpuShare,
    units_in: impl Sizer,
    until: Instant,
) -> Vec<Sample> {
    let mut stopwatch = Stopwatch::new(executor, share);
    let time_block = |work_ms| {
        // A new salt each time, or the block's reads would be in the cache already.
        let salt = HexBytes(rand::random());
        let units = units_in(share.cpu_time(Duration::from_millis(work_ms)), &salt);
        let block = Block { shard: 0, slot: 0, units, salt, result: salt };
        let mut run = stopwatch.begin(&block.into()).expect("the workload cannot fail");
        let (mut plain_us, mut slices) = (0.0, Vec::new());
        loop {
            let start = thread_cpu_time();
            let slice = stopwatch.run(&mut run, 200_000).expect("the workload cannot fail");
            plain_us += share.lane_time(thread_cpu_time() - start).as_micros() as f64;
            slices.push(slice);
            if slice.result.is_some() {
                let (time_us, probe_ns) = (counted_us(&slices, share), stopwatch.probe());
                return Sample {
                    work_ms,
                    time_us: time_us as f64,
                    plain_us,
                    probe_ns: probe_ns.into(),
                };
            }
            // Lanes sleep between slices, and others use the core and its cache meanwhile.
            thread::sleep(Duration::from_millis(10));
        }
    };
    WORK_MS.into_iter().cycle().take_while(|_| Instant::now() < until).map(time_block).collect()
}

fn print_spread(name: &str, values: impl Iterator<Item = f64>) {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let at = |quantile: f64| values[((values.len() - 1) as f64 * quantile) as usize];
    let [least, low, high, most] = [0.0, 0.001, 0.999, 1.0].map(|quantile| at(quantile) / at(0.5));
    let (count, median, log_sd) = (values.len(), at(0.5), (at(0.841) / at(0.159)).ln() / 2.0);
    print!("{name:<26}{count:>8}{median:>10.0}{log_sd:>7.3}");
    println!("{least:>7.2}{low:>7.2}{high:>7.2}{most:>7.2}");
}

fn survey<E: Executor + Copy>(executor: E, units_in: impl Sizer) -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).ok_or(USAGE);
    let (threads, seconds): (usize, u64) = (argument(2)?.parse()?, argument(3)?.parse()?);
    if threads == 0 || seconds == 0 {
        return Err("THREADS and SECONDS must be at least 1".into());
    }
    let share = CpuShare::new(SHARE)?;
    let until = Instant::now() + Duration::from_secs(seconds);
    let lane = |_| thread::spawn(move || sample(executor, share, units_in, until));
    let lanes: Vec<_> = (0..threads).map(lane).collect();
    let samples: Vec<_> = lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect();

    println!("{:<26} samples    median log-sd  least   0.1%  99.9%   most", "at a share of 0.01");
    for work_ms in WORK_MS {
        let of_size = || samples.iter().filter(move |sample| sample.work_ms == work_ms);
        print_spread(&format!("{work_ms} ms, plain sum, µs"), of_size().map(|s| s.plain_us));
        print_spread(&format!("{work_ms} ms, filtered, µs"), of_size().map(|s| s.time_us));
    }
    print_spread("probe, ns", samples.iter().map(|sample| sample.probe_ns));
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    match std::env::args().nth(1).as_deref() {
        Some("chain") => {
            let speed = Speed::measure();
            survey(Workload, move |work, _: &_| speed.units(work))
        }
        Some("memory") => {
            let (maze, mut walk) = (Maze::default(), Walk::default());
            let speed = Speed::of(Maze::PROBE_READS, |reads| walk.read(reads));
            survey(maze, move |work, salt: &_| Maze::units_for(speed.units(work), salt))
        }
        _ => Err(USAGE.into()),
    }
}
