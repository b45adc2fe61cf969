//! A test validator that runs the program's own executor, in real workers and with its planned faults.

use super::{Clock, Corruption, Hardware};
use lattice_execution::{
    Input, Isolated, LaneFigures, Lanes, LocalError, Loss, Meter, Parts, Slice,
};
use lattice_protocol::{Block, BlockRef, LaneCount};
use std::{ffi::OsString, io, time::Duration};

/// What only the chain's program knows. It is no type parameter, so this crate is compiled once.
pub trait OwnExecutor {
    /// This machine's time for the probe.
    fn probe_ns(&self) -> anyhow::Result<u32>;

    /// What a test validator's command needs besides its own arguments.
    fn arguments(&self) -> Vec<OsString>;

    /// A worker for each lane of the validator that this process is.
    fn start_workers(&self, lanes: LaneCount) -> io::Result<Vec<Isolated>>;

    /// Gives its lanes all that a node's have, such as a workshop.
    fn equip(&self, lanes: Lanes) -> io::Result<Lanes>;
}

/// A planned slowness multiplies its times, and the lane then waits for as long.
pub struct OwnMachine<C> {
    pub worker: Isolated,
    pub hardware: Hardware<C>,
}

pub struct Run {
    run: <Isolated as Meter>::Run,
    bias: f64,
    corruption: Corruption,
}

impl<C: Clock> Meter for OwnMachine<C> {
    type Run = Run;

    fn probe(&mut self) -> u32 {
        (f64::from(self.worker.probe()) * self.hardware.draw_probe_slowness()) as u32
    }

    fn begin(&mut self, input: &Input) -> Result<Run, LocalError> {
        let bias = self.hardware.draw_run_bias(&input.block())?;
        Ok(Run {
            run: self.worker.begin(input)?,
            bias,
            corruption: self.hardware.draw_corruption(),
        })
    }

    fn run(&mut self, run: &mut Run, budget_us: u64) -> Result<Slice, LocalError> {
        let slowness = self.hardware.slowness() * run.bias;
        let slice = self.worker.run(&mut run.run, (budget_us as f64 / slowness).ceil() as u64)?;
        let (time_us, result) = ((slice.time_us as f64 * slowness) as u64, slice.result);
        Ok(Slice { time_us, result: result.map(|it| run.corruption.of(it)), ..slice })
    }

    fn samples(&self) -> bool {
        self.worker.samples()
    }

    fn takes(&self) -> Parts {
        self.worker.takes()
    }

    fn test_block(&mut self) -> Option<Block> {
        self.worker.test_block()
    }

    fn limit_calls(&mut self, time_us: u64) {
        self.worker.limit_calls(time_us);
    }

    fn allow_sleep(&mut self, time_us: u64) {
        self.worker.allow_sleep(time_us);
    }

    fn is_ready(&mut self) -> bool {
        self.worker.is_ready()
    }

    fn longest_rest(&self, is_ready: bool) -> Option<Duration> {
        self.worker.longest_rest(is_ready)
    }

    fn take_losses(&mut self) -> Vec<Loss> {
        self.worker.take_losses()
    }

    fn may_be_worn(&mut self, block: BlockRef, has_waited: bool) -> bool {
        self.worker.may_be_worn(block, has_waited)
    }

    fn renew(&mut self, block: BlockRef) {
        self.worker.renew(block);
    }

    fn holds_memory(&mut self) -> bool {
        self.worker.holds_memory()
    }

    fn complete(&self, figures: LaneFigures) -> LaneFigures {
        self.worker.complete(figures)
    }
}
