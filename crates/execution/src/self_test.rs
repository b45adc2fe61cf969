//! The executor's test block, whose result is known.

use crate::{LocalError, Meter, execution::Execution, probing::Prober};

/// A run that takes a hundred times what it should has failed.
pub(crate) const LONGEST_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SelfTest {
    /// The executor has no test block.
    Missing,
    Failed,
    Passed,
}

pub(crate) fn run(prober: &mut Prober<impl Meter>) -> Result<SelfTest, LocalError> {
    let Some(block) = prober.meter.test_block() else { return Ok(SelfTest::Missing) };
    let mut run = Execution::begin(prober, &block.into())?;
    while run.sample.result.is_none() && run.time_us < LONGEST_US {
        run.advance(prober, f64::INFINITY)?;
    }
    Ok(if run.sample.result == Some(block.result) { SelfTest::Passed } else { SelfTest::Failed })
}
