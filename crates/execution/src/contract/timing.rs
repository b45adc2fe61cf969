//! Checks that a block's calls compute, and that units which are said to be even are so.

use super::{
    Breach, Outcome, breach,
    calls::{Calls, Spent},
    runs::failed,
};
use crate::{
    Clock, CpuShare, Executor, Input, Meter, Stopwatch,
    execution::SLICE_US,
    noise::{Stretch, calm_share},
    timesheet::BURST,
};
use std::time::Duration;

/// Sleep is only sampled, and noise must have a chance to spare one run.
const LEAST_TIME: Duration = Duration::from_millis(600);
const FEWEST_RUNS: usize = 3;
/// Sleep holds the lane, and counts for no block.
const MOST_ASLEEP: f64 = 1.0 / 3.0;
/// Noise leaves more than this of the calmest run.
const LEAST_COUNTED: f64 = 0.7;

pub fn check<E: Executor>(executor: E, input: &Input, calls: &Calls) -> Outcome {
    let mut stopwatch = Stopwatch::on(Clock::Process, executor, CpuShare::FULL);
    let (mut all, mut runs) = (Spent::default(), Vec::new());
    while all.whole() < LEAST_TIME || runs.len() < FEWEST_RUNS {
        let (counted, spent) = time(&mut stopwatch, input, calls)?;
        all.add(spent);
        runs.push((counted, spent.computing));
    }
    let Spent { computing, asleep } = all;
    if asleep > all.whole().mul_f64(MOST_ASLEEP) {
        return breach(
            format!(
                "its calls slept for {asleep:.0?} and computed for {computing:.0?}, and only the latter counts"
            ),
            "Do a block's work in the calls themselves. Have Lattice bring its data, with `Parts::DATA`.",
        );
    }
    let calmest = runs.into_iter().min_by_key(|&(counted, taken)| taken.saturating_sub(counted));
    let (counted, taken) = calmest.expect("there were runs");
    let found = format!("a run of {taken:.1?} takes {counted:.1?} at the pace of its calm part");
    if E::EVEN_UNITS && counted + BURST < taken.mul_f64(LEAST_COUNTED) {
        return breach(
            found,
            "Set `EVEN_UNITS` only if all units cost the same. Nothing limits the units of a call then, so dear ones after cheap ones can hang it.",
        );
    }
    Ok(found)
}

/// A run's time with all that looks like noise taken out, however much that is.
fn time(meter: &mut impl Meter, input: &Input, calls: &Calls) -> Result<(Duration, Spent), Breach> {
    let (run, mut spent) = calls.make("begin", || meter.begin(input));
    let (mut run, mut stretches) = (run.map_err(|error| failed("begin", error))?, Vec::new());
    let (mut time, mut stepped) = (Duration::ZERO, Duration::ZERO);
    loop {
        let (slice, more) = calls.make("advance", || meter.run(&mut run, SLICE_US));
        let slice = slice.map_err(|error| failed("advance", error))?;
        spent.add(more);
        time += Duration::from_micros(slice.time_us);
        if let Some(steps) = slice.steps {
            let [whole, calm] = [steps.time_us, steps.calm_us].map(Duration::from_micros);
            stepped += whole;
            stretches.push((whole, Stretch { steps: steps.count, time: calm }));
        }
        if slice.result.is_some() {
            let noise = stepped.mul_f64(1.0 - calm_share(stretches.into_iter()));
            return Ok((time.saturating_sub(noise), spent));
        }
    }
}
