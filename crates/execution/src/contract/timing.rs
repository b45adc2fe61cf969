//! Compares the time that a lane would sign for a block with the time that its run took.

use super::{
    Breach, Outcome, breach,
    calls::{Calls, Spent},
    runs::failed,
};
use crate::{Clock, CpuShare, Executor, Meter, Stopwatch, execution::SLICE_US, stopwatch::BURST};
use lattice_protocol::Block;
use std::time::Duration;

/// Sleep is only sampled, and noise must have a chance to spare one run.
const LEAST_TIME: Duration = Duration::from_millis(600);
const FEWEST_RUNS: usize = 3;
/// A lane passes at a half. The work that sleep hides at a third makes a 4.5 s block read as 3 s.
const MOST_ASLEEP: f64 = 1.0 / 3.0;
/// The filters may take a fifth off a run with fuel.
const LEAST_COUNTED: f64 = 0.7;

pub fn check<E: Executor>(executor: E, block: &Block, calls: &Calls) -> Outcome {
    let mut stopwatch = Stopwatch::on(Clock::Process, executor, CpuShare::FULL);
    let (mut all, mut runs) = (Spent::default(), Vec::new());
    while all.whole() < LEAST_TIME || runs.len() < FEWEST_RUNS {
        let (counted, spent) = time(&mut stopwatch, block, calls)?;
        all.add(spent);
        runs.push((counted, spent.computing));
    }
    let Spent { computing, asleep } = all;
    if asleep > all.whole().mul_f64(MOST_ASLEEP) {
        return breach(
            format!(
                "its calls slept for {asleep:.0?} and computed for {computing:.0?}, and only the latter counts"
            ),
            "Do a block's work in the calls themselves, and not in another process. Leave waiting for data to a `DataSource`.",
        );
    }
    let calmest = runs.into_iter().min_by_key(|&(counted, taken)| taken.saturating_sub(counted));
    let (counted, taken) = calmest.expect("there were runs");
    let found = format!("a run of {taken:.1?} counted as {counted:.1?}");
    if counted + BURST < taken.mul_f64(LEAST_COUNTED) {
        return breach(
            found,
            "Set `EVEN_UNITS` only if all units cost the same. Dear ones are discounted as noise.",
        );
    }
    Ok(found)
}

fn time(meter: &mut impl Meter, block: &Block, calls: &Calls) -> Result<(Duration, Spent), Breach> {
    let (run, mut spent) = calls.make("begin", || meter.begin(block));
    let (mut run, mut time_us) = (run.map_err(|error| failed("begin", error))?, 0);
    loop {
        let (slice, more) = calls.make("advance", || meter.run(&mut run, SLICE_US));
        let slice = slice.map_err(|error| failed("advance", error))?;
        spent.add(more);
        time_us += slice.time_us;
        if slice.result.is_some() {
            return Ok((Duration::from_micros(time_us.saturating_sub(slice.noise_us)), spent));
        }
    }
}
