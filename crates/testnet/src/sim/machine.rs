//! A machine in virtual time: the planned hardware's slowness in place of burned CPU.

use crate::{
    machine::{Clock, Hardware},
    plan::{PlannedBlock, Truth},
};
use lattice_execution::{LocalError, Meter, Slice};
use lattice_protocol::{Block, HexBytes};

/// About what the median test machine's probe takes.
pub const MEDIAN_PROBE_NS: f64 = 600_000.0;
const RIGHT_RESULT: HexBytes<32> = HexBytes([0; 32]);

/// The block for a [`VirtualMachine`], on which a unit is a microsecond of the median machine.
pub(super) fn block(planned: &PlannedBlock) -> Block {
    let PlannedBlock { shard, slot, truth, work, .. } = *planned;
    let result = if truth == Truth::Invalid { HexBytes([1; 32]) } else { RIGHT_RESULT };
    Block { shard, slot, units: work.as_micros() as u64, salt: HexBytes([0; 32]), result }
}

pub(super) struct VirtualMachine<C>(pub Hardware<C>);

pub(super) struct Run {
    units: u64,
    units_done: u64,
    bias: f64,
    valid: bool,
}

impl<C: Clock> Meter for VirtualMachine<C> {
    type Run = Run;

    fn probe(&mut self) -> u32 {
        (MEDIAN_PROBE_NS * self.0.draw_probe_slowness()) as u32
    }

    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        let (bias, valid) = (self.0.draw_run_bias(block.shard), block.result == RIGHT_RESULT);
        Ok(Run { units: block.units, units_done: 0, bias, valid })
    }

    fn run(&mut self, run: &mut Run, budget_us: u64) -> Result<Slice, LocalError> {
        let us_per_unit = self.0.slowness() * run.bias;
        let units =
            ((budget_us as f64 / us_per_unit).ceil() as u64).min(run.units - run.units_done);
        run.units_done += units;
        Ok(Slice {
            time_us: (units as f64 * us_per_unit) as u64,
            doubt_us: 0,
            noise_us: 0,
            units_done: run.units_done,
            valid: (run.units_done == run.units).then_some(run.valid),
        })
    }
}
