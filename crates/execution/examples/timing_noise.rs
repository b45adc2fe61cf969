//! Times the same blocks again and again on many threads, and prints how far readings stray from
//! their median, by the lane's estimator and by the plain sum of the CPU clock.
//!
//! `cargo run --release -p lattice-execution --example timing_noise -- THREADS SECONDS`

use lattice_execution::{CpuShare, Meter, Speed, Stopwatch, Workload, thread_cpu_time};
use lattice_protocol::{Block, HexBytes};
use std::{
    error::Error,
    thread,
    time::{Duration, Instant},
};

const SHARE: f64 = 0.01;
const WORK_MS: [u64; 3] = [40, 100, 300];

#[derive(Clone, Copy)]
struct Sample {
    work_ms: u64,
    time_us: f64,
    doubt_us: f64,
    plain_us: f64,
    probe_ns: f64,
}

fn sample(speed: Speed, share: CpuShare, until: Instant) -> Vec<Sample> {
    let mut stopwatch = Stopwatch::new(Workload, share);
    let time_block = |work_ms| {
        let units = speed.units(share.cpu_time(Duration::from_millis(work_ms)));
        let zero = HexBytes([0; 32]);
        let block = Block { shard: 0, slot: 0, units, salt: zero, result: zero };
        let mut run = stopwatch.begin(&block).expect("the workload cannot fail");
        let probe_ns = stopwatch.probe().into();
        let (mut plain_us, mut chunked_us, mut doubt_us) = (0.0, 0.0, 0.0);
        loop {
            // Lanes sleep for about 10 ms at the least between slices.
            thread::sleep(Duration::from_millis(10));
            let start = thread_cpu_time();
            let slice = stopwatch.run(&mut run, 200_000).expect("the workload cannot fail");
            plain_us += share.lane_time(thread_cpu_time() - start).as_micros() as f64;
            chunked_us += slice.time_us as f64;
            doubt_us += slice.doubt_us as f64;
            if slice.result.is_some() {
                let time_us = chunked_us - slice.noise_us as f64;
                return Sample { work_ms, time_us, doubt_us, plain_us, probe_ns };
            }
        }
    };
    let works = WORK_MS.into_iter().cycle().take_while(|_| Instant::now() < until);
    works.map(time_block).collect()
}

fn print_spread(name: &str, values: impl Iterator<Item = f64>) {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let at = |quantile: f64| values[((values.len() - 1) as f64 * quantile) as usize];
    let [least, low, high, most] = [0.0, 0.001, 0.999, 1.0].map(|quantile| at(quantile) / at(0.5));
    let (count, median) = (values.len(), at(0.5));
    println!("{name:<26}{count:>8}{median:>10.0}{least:>7.2}{low:>7.2}{high:>7.2}{most:>7.2}");
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).ok_or("usage: timing_noise THREADS SECONDS");
    let (threads, seconds): (usize, u64) = (argument(1)?.parse()?, argument(2)?.parse()?);
    if threads == 0 || seconds == 0 {
        return Err("THREADS and SECONDS must be at least 1".into());
    }
    let (speed, share) = (Speed::measure(), CpuShare::new(SHARE)?);
    let until = Instant::now() + Duration::from_secs(seconds);
    let lanes: Vec<_> =
        (0..threads).map(|_| thread::spawn(move || sample(speed, share, until))).collect();
    let samples: Vec<_> = lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect();

    println!("{:<26} samples    median  least   0.1%  99.9%   most", "at a share of 0.01");
    for work_ms in WORK_MS {
        let of_size = || samples.iter().filter(move |sample| sample.work_ms == work_ms);
        let sure = of_size().filter(|sample| sample.doubt_us <= sample.time_us / 4.0);
        print_spread(&format!("{work_ms} ms, plain sum, µs"), of_size().map(|s| s.plain_us));
        print_spread(&format!("{work_ms} ms, capped, µs"), of_size().map(|s| s.time_us));
        print_spread(&format!("{work_ms} ms, not in doubt, µs"), sure.map(|s| s.time_us));
    }
    print_spread("probe, ns", samples.iter().map(|sample| sample.probe_ns));
    Ok(())
}
