//! Whether the probe does the same work at each call. A shared host changes speed too, by up to two
//! times, but not at every call.

use super::{Outcome, breach, calls::Calls};
use crate::Executor;
use std::{ops::RangeInclusive, time::Duration};

const TIME: Duration = Duration::from_millis(500);
const MOST_CALLS: usize = 20_000;
const STRETCH: usize = 32;
/// A shorter call is lost in the clock's own cost, and a longer one takes much of a lane's time.
const LENGTHS: RangeInclusive<Duration> = Duration::from_micros(10)..=Duration::from_millis(1);
/// In the calmest stretches of calls. The host's noise comes and goes, and the probe's own stays.
const MOST_JITTER: f64 = 1.3;
/// Between the quickest and the slowest tenth of all calls.
const MOST_DRIFT: f64 = 3.0;
/// Between two executors that take turns, and so share the host's noise.
const MOST_APART: f64 = 1.4;
const COMPARED_STRETCHES: usize = 9;
const UNSTEADY: &str = "Do exactly the same work at each call, on the same data, and let nothing pile up between calls.";

pub fn check<E: Executor>(executor: &mut E, unused: &mut E, calls: &Calls) -> Outcome {
    let (mut times, mut spent) = (Vec::new(), Duration::ZERO);
    while times.len() < STRETCH || (spent < TIME && times.len() < MOST_CALLS) {
        let ((), call) = calls.make("probe", || executor.probe());
        times.push(call.computing);
        spent += call.whole();
    }
    let mut jitters = Vec::from_iter(times.chunks_exact(STRETCH).map(jitter));
    jitters.sort_by(f64::total_cmp);
    let jitter = jitters[jitters.len() / 20];
    times.sort();
    let [low, median, high] = [1, 5, 9].map(|tenths| times[times.len() * tenths / 10]);
    let found = format!(
        "a call takes {low:.1?} to {high:.1?}, and on a calm host differs from the last by {:.0}%",
        100.0 * (jitter - 1.0)
    );
    let apart = apart([executor, unused], calls);
    if !LENGTHS.contains(&median) {
        let remedy = "Do about 50 µs of work like a block's, and pass its input and result through `std::hint::black_box`.";
        breach(format!("a call takes {median:.1?}"), remedy)
    } else if jitter > MOST_JITTER {
        breach(found, UNSTEADY)
    } else if high > low.mul_f64(MOST_DRIFT) {
        breach(format!("its calls drift between {low:.1?} and {high:.1?}"), UNSTEADY)
    } else if apart > MOST_APART {
        breach(
            format!("its calls have come to differ {apart:.1} times from a new executor's"),
            UNSTEADY,
        )
    } else {
        Ok(found)
    }
}

fn apart<E: Executor>(mut pair: [&mut E; 2], calls: &Calls) -> f64 {
    let mut ratios: [f64; COMPARED_STRETCHES] = std::array::from_fn(|_| {
        let [one, other] = pair.each_mut().map(|executor| {
            let times = (0..STRETCH).map(|_| calls.make("probe", || executor.probe()).1.computing);
            times.min().unwrap_or_default()
        });
        one.div_duration_f64(other)
    });
    ratios.sort_by(f64::total_cmp);
    let median = ratios[COMPARED_STRETCHES / 2];
    median.max(median.recip())
}

/// The upper quartile of the ratios between calls in a row.
fn jitter(times: &[Duration]) -> f64 {
    let ratio = |pair: &[Duration]| pair[0].max(pair[1]).div_duration_f64(pair[0].min(pair[1]));
    let mut ratios = Vec::from_iter(times.windows(2).map(ratio));
    ratios.sort_by(f64::total_cmp);
    ratios[ratios.len() * 3 / 4]
}
