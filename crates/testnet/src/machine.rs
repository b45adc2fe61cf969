//! A test validator's hardware: a workload, slowed by burning more real CPU.

mod ballast;
mod executions;
mod hardware;
mod load;
mod own;
#[cfg(test)]
mod tests;

pub use ballast::Sizing;
pub use executions::{ExecutionLog, Executions};
pub use hardware::{Corruption, Hardware, TEST_SHARD};
pub use load::Load;
pub use own::{OwnExecutor, OwnMachine};

use ballast::Ballast;
use lattice_execution::{CpuShare, Executor, LocalError, Parts, Stopwatch};
use lattice_protocol::{Block, HexBytes};
use std::time::Duration;

/// The median machine takes this many steps for each one that a block needs, which leaves room for
/// machines that are this many times faster.
const MEDIAN_STEPS: u32 = 32;
/// The median machine's time for the test block.
pub const TEST_BLOCK: Duration = Duration::from_millis(15);

/// Tells the time since the scenario's start.
pub trait Clock: Fn() -> Duration + Clone + Send + 'static {}

impl<T: Fn() -> Duration + Clone + Send + 'static> Clock for T {}

pub struct Machine<L: Load, C> {
    load: L,
    hardware: Hardware<C>,
    ballast: Ballast<L>,
    test_block: Block,
    share: CpuShare,
    probe_calls: usize,
    probe_slowness: f64,
}

pub struct Run<R> {
    run: R,
    bias: f64,
    corruption: Corruption,
}

impl<L: Load, C: Clock> Machine<L, C> {
    pub fn new(hardware: Hardware<C>, share: CpuShare) -> Self {
        let (load, ballast) = (L::default(), Ballast::new(share, hardware.host_noise));
        // The workload's own test block would take a slowed machine at a low share far too long.
        let steps = ballast::timed_steps::<L>(share.cpu_time(TEST_BLOCK / MEDIAN_STEPS));
        let salt = HexBytes([0; 32]);
        let units = L::units_for(steps, &salt).max(1);
        let block = Block { shard: TEST_SHARD, slot: 0, units, salt, result: salt };
        let test_block = Block { result: load::result::<L>(&block), ..block };
        Self { load, hardware, ballast, test_block, share, probe_calls: 0, probe_slowness: 1.0 }
    }

    /// No other clock shows its probes.
    pub fn timed(self) -> Stopwatch<Self> {
        let (clock, share) = (ballast::cpu_time_with_probes, self.share);
        Stopwatch::on(lattice_execution::Clock::Virtual(clock), self, share)
    }
}

impl<L: Load, C: Clock> Executor for Machine<L, C> {
    type Run = Run<L::Run>;
    const EVEN_UNITS: bool = L::EVEN_UNITS;
    const TAKES: Parts = L::TAKES;

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        let (run, bias) = (self.load.begin(block)?, self.hardware.draw_run_bias(block)?);
        Ok(Run { run, bias, corruption: self.hardware.draw_corruption() })
    }

    fn advance(&mut self, run: &mut Self::Run, units: u64) -> Result<(), LocalError> {
        let multiplier = f64::from(MEDIAN_STEPS) * self.hardware.slowness() * run.bias;
        let (load, run) = (&mut self.load, &mut run.run);
        self.ballast.multiply(multiplier, || {
            let fuel_before = load.fuel(run);
            load.advance(run, units)?;
            Ok(load.fuel(run).zip(fuel_before).map_or(units, |(after, before)| after - before))
        })
    }

    fn fuel(&self, run: &Self::Run) -> Option<u64> {
        self.load.fuel(&run.run)
    }

    fn result(&mut self, run: &Self::Run) -> HexBytes<32> {
        run.corruption.of(self.load.result(&run.run))
    }

    fn test_block(&mut self) -> Option<Block> {
        Some(self.test_block)
    }

    fn probe(&mut self) {
        // Jitter belongs to a whole probe: between its chunks it would be filtered out as noise.
        if self.probe_calls.is_multiple_of(self.share.probe_calls()) {
            self.probe_slowness = self.hardware.draw_probe_slowness();
        }
        self.probe_calls += 1;
        self.ballast.probe(self.probe_slowness);
    }
}
