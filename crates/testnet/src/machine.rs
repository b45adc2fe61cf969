//! A test validator's hardware: the built-in workload, slowed by burning more real CPU.

mod hardware;

pub use hardware::Hardware;

use lattice_execution::{CHUNKS, Chain, CpuShare, Executor, LocalError, Speed, Workload};
use lattice_protocol::{Block, HexBytes};
use std::time::Duration;

/// The median machine takes this many steps for each one that a block needs, which leaves room for
/// machines that are this many times faster.
const MEDIAN_STEPS: u32 = 32;

/// Tells the time since the scenario's start.
pub trait Clock: Fn() -> Duration + Clone + Send + 'static {}

impl<T: Fn() -> Duration + Clone + Send + 'static> Clock for T {}

/// The units of a block that takes `work` on the median test machine.
pub fn units(speed: Speed, work: Duration, share: CpuShare) -> u64 {
    speed.units(share.cpu_time(work) / MEDIAN_STEPS)
}

pub struct Machine<C> {
    hardware: Hardware<C>,
    /// Takes the extra steps.
    ballast: Chain,
    probe_calls: usize,
    probe_slowness: f64,
}

pub struct Run {
    chain: Chain,
    bias: f64,
}

impl<C: Clock> Machine<C> {
    pub fn new(hardware: Hardware<C>) -> Self {
        Self { hardware, ballast: Chain::default(), probe_calls: 0, probe_slowness: 1.0 }
    }
}

impl<C: Clock> Executor for Machine<C> {
    type Run = Run;
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        Ok(Run { chain: Workload.begin(block)?, bias: self.hardware.draw_run_bias(block.shard) })
    }

    fn advance(&mut self, run: &mut Run, units: u64) -> Result<(), LocalError> {
        let steps_per_unit = f64::from(MEDIAN_STEPS) * self.hardware.slowness() * run.bias;
        run.chain.advance(units);
        self.ballast.advance((units as f64 * (steps_per_unit - 1.0)) as u64);
        Ok(())
    }

    fn result(&mut self, run: &Run) -> HexBytes<32> {
        Workload.result(&run.chain)
    }

    fn probe(&mut self) {
        // Jitter belongs to a whole probe: between its chunks it would be filtered out as noise.
        if self.probe_calls.is_multiple_of(CHUNKS) {
            self.probe_slowness = self.hardware.draw_probe_slowness();
        }
        self.probe_calls += 1;
        self.ballast.advance((Workload::PROBE_UNITS as f64 * self.probe_slowness) as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{plan::Plan, scenario::Scenario};
    use lattice_execution::result_of;

    #[test]
    fn every_machine_gives_the_same_result() {
        let text = "[network]\nvalidators = 40\nshards = 2\ncheckers = 8";
        let plan = Plan::new(Scenario::parse(text).unwrap());
        let salt = HexBytes([3; 32]);
        let block = Block { shard: 1, slot: 0, units: 500, salt, result: result_of(500, &salt) };
        for validator in 0..40 {
            let mut machine = Machine::new(Hardware::new(&plan, validator, || Duration::ZERO));
            let mut run = machine.begin(&block).unwrap();
            machine.advance(&mut run, 200).unwrap();
            machine.probe();
            machine.advance(&mut run, 300).unwrap();
            assert_eq!(machine.result(&run), block.result);
        }
    }
}
