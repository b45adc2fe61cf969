//! Runs a block where a lane would. That comes before any other run, since only a worker's exit,
//! crash or lack of memory can be survived and named.

use super::{
    Breach, breach,
    runs::{LONGEST_RUN, TOO_LONG, failed},
};
use crate::{Input, LocalError, Meter, Slice, execution::SLICE_US, stopwatch::other_than};
use lattice_protocol::{Block, Digest};
use std::time::Duration;

const MADE_UP_RUN: Duration = Duration::from_millis(40);
pub const DEADLY: &str = "Never exit, panic or wait, do only what a call asks for, and stay within `MEMORY_LIMIT`. Return `Err` for a fault of the machine, and `RunState::Invalid` for one of the block.";

/// `None` if the block is invalid.
pub fn result(lane: &mut impl Meter, input: &Input) -> Result<Option<Digest>, Breach> {
    match run(lane, input, LONGEST_RUN)?.result {
        Some(result) => Ok(Some(result).filter(|&it| it != other_than(input.block().result))),
        None => breach(format!("a run had not ended after {LONGEST_RUN:?}"), TOO_LONG),
    }
}

pub fn made_up_block(lane: &mut impl Meter) -> Result<Block, Breach> {
    let (salt, result) = Default::default();
    let endless = Block { shard: 0, slot: 0, units: u64::MAX, salt, result };
    Ok(Block { units: run(lane, &endless.into(), MADE_UP_RUN)?.units_done.max(1), ..endless })
}

/// Returns its last slice.
fn run(lane: &mut impl Meter, input: &Input, limit: Duration) -> Result<Slice, Breach> {
    let mut run = lane.begin(input).map_err(|error| explain(lane, "begin", error))?;
    let mut spent = Duration::ZERO;
    loop {
        let slice =
            lane.run(&mut run, SLICE_US).map_err(|error| explain(lane, "advance", error))?;
        let lost_us: u64 = lane.take_losses().iter().map(|loss| loss.time_us).sum();
        spent += Duration::from_micros(slice.time_us + lost_us);
        if slice.result.is_some() || spent > limit {
            return Ok(slice);
        }
    }
}

pub fn death(lane: &impl Meter) -> Option<Breach> {
    lane.last_death().map(|found| Breach { found, remedy: DEADLY })
}

fn explain(lane: &impl Meter, method: &str, error: LocalError) -> Breach {
    death(lane).unwrap_or_else(|| failed(method, error))
}
