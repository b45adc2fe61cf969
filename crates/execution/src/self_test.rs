//! The executor's test block, whose result is known and whose length this machine has seen before.

use crate::{LocalError, Meter, execution::Execution, level::Level, probing::Prober};

/// It runs until the median is within 1.2× of the usual length. A false alarm costs the lane all
/// that it has learned, so a change must outlast many runs.
const AS_USUAL: f64 = 0.18;
const RUNS_MAX: usize = 9;
/// A run that takes a hundred times what it should has failed.
const LONGEST_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SelfTest {
    /// The executor has no test block.
    Missing,
    Failed,
    Passed {
        /// The logarithm of its microseconds. Measured in probes, it would share their errors.
        time: f64,
    },
}

/// Other lanes may slow this one. It then takes its time for that at `lone_probe`, its usual probe.
pub(crate) fn run(
    prober: &mut Prober<impl Meter>,
    level: Option<Level>,
    lone_probe: Option<f64>,
) -> Result<SelfTest, LocalError> {
    let Some(block) = prober.meter.test_block() else { return Ok(SelfTest::Missing) };
    let mut times = Vec::new();
    loop {
        let mut run = Execution::begin(prober, &block)?;
        while run.sample.result.is_none() && run.time_us < LONGEST_US {
            run.advance(prober, f64::INFINITY)?;
        }
        if run.sample.result != Some(block.result) {
            return Ok(SelfTest::Failed);
        }
        times.push(run.sample.length.ln() + lone_probe.unwrap_or(run.sample.probe));
        times.sort_by(f64::total_cmp);
        let time = (times[(times.len() - 1) / 2] + times[times.len() / 2]) / 2.0;
        let is_usual = level.is_some_and(|level| (time - level.usual).abs() <= AS_USUAL);
        if is_usual || times.len() == RUNS_MAX {
            return Ok(SelfTest::Passed { time });
        }
    }
}
