//! What a producer needs of an executor: a block's true result, and how many units fit a time.

use anyhow::anyhow;
use lattice_execution::{Executor, LocalError, Speed};
use lattice_protocol::{Block, Digest};
use std::time::{Duration, Instant};

/// A stretch of units that takes this long can be timed.
const MEASURABLE: Duration = Duration::from_millis(1);

fn start<E: Executor>(executor: &mut E, block: &Block) -> Result<E::Run, LocalError> {
    let mut run = executor.begin(block)?;
    while !executor.load(&mut run)? {}
    Ok(run)
}

fn failed(cause: LocalError) -> anyhow::Error {
    anyhow!("cannot execute the block: {cause}")
}

pub fn result(executor: &mut impl Executor, block: &Block) -> anyhow::Result<Digest> {
    let mut run = start(executor, block).map_err(failed)?;
    executor.advance(&mut run, block.units).map_err(failed)?;
    Ok(executor.result(&run))
}

/// Times the first few dozen milliseconds of an endless block like this one.
pub fn speed(executor: &mut impl Executor, like: &Block) -> anyhow::Result<Speed> {
    let mut run = start(executor, &Block { units: u64::MAX, ..*like }).map_err(failed)?;
    let mut units = 1;
    loop {
        let began = Instant::now();
        executor.advance(&mut run, units).map_err(failed)?;
        if began.elapsed() >= MEASURABLE {
            break;
        }
        units *= 2;
    }
    let mut outcome = Ok(());
    let speed = Speed::of(units, |units| {
        if outcome.is_ok() {
            outcome = executor.advance(&mut run, units);
        }
    });
    outcome.map(|()| speed).map_err(failed)
}
