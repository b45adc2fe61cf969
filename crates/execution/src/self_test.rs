//! The executor's test block, whose result is known and whose length this machine has seen before.

use crate::{
    LocalError, Meter,
    execution::{Execution, median_length},
    level::Level,
    probing::Prober,
};

/// A first run within 1.12× of the usual length is enough. Otherwise the median of three counts.
const AS_USUAL: f64 = 0.11;
const RUNS_MAX: usize = 3;
/// A run that takes a hundred times what it should has failed.
const LONGEST_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SelfTest {
    /// The executor has no test block.
    Missing,
    Failed,
    Passed {
        length: f64,
    },
}

pub(crate) fn run(
    prober: &mut Prober<impl Meter>,
    level: Option<Level>,
) -> Result<SelfTest, LocalError> {
    let Some(block) = prober.meter.test_block() else { return Ok(SelfTest::Missing) };
    let mut runs = Vec::new();
    loop {
        let mut run = Execution::begin(prober, &block)?;
        while run.sample.result.is_none() && run.time_us < LONGEST_US {
            run.advance(prober, f64::INFINITY)?;
        }
        if run.sample.result != Some(block.result) {
            return Ok(SelfTest::Failed);
        }
        runs.push(run.sample);
        let length = median_length(&runs);
        let is_usual = level.is_some_and(|level| (length - level.usual).abs() <= AS_USUAL);
        if runs.len() == RUNS_MAX || (runs.len() == 1 && is_usual) {
            return Ok(SelfTest::Passed { length });
        }
    }
}
