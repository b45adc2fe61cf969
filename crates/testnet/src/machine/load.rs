//! The workloads that a test machine can run, and slow down by taking more steps of the same kind.

use crate::scenario::WorkloadName;
use lattice_execution::{Chain, CpuShare, Executor, Maze, Speed, Walk, Workload, probe_ns};
use lattice_protocol::{Block, HexBytes};

pub trait Load: Executor<Run: Default + Send> + Default {
    /// The steps in one call of [`Executor::probe`].
    const PROBE_STEPS: u64;

    fn take_steps(run: &mut Self::Run, steps: u64);

    /// The units of a block with this salt that takes this many steps.
    fn units_for(steps: u64, salt: &HexBytes<32>) -> u64;
}

impl Load for Workload {
    const PROBE_STEPS: u64 = Self::PROBE_UNITS;

    fn take_steps(run: &mut Chain, steps: u64) {
        run.advance(steps);
    }

    fn units_for(steps: u64, _: &HexBytes<32>) -> u64 {
        steps
    }
}

impl Load for Maze {
    const PROBE_STEPS: u64 = Self::PROBE_READS;

    fn take_steps(run: &mut Walk, steps: u64) {
        run.read(steps);
    }

    fn units_for(steps: u64, salt: &HexBytes<32>) -> u64 {
        Self::units_for(steps, salt)
    }
}

fn speed<L: Load>() -> Speed {
    let mut run = L::Run::default();
    Speed::of(32 * L::PROBE_STEPS, |steps| L::take_steps(&mut run, steps))
}

pub(super) fn result<L: Load>(block: &Block) -> HexBytes<32> {
    let mut load = L::default();
    let mut run = load.begin(block).expect("test workloads cannot fail");
    load.advance(&mut run, block.units).expect("test workloads cannot fail");
    load.result(&run)
}

impl WorkloadName {
    /// The steps of a block that takes a second on the median test machine, as this host runs it.
    pub fn steps_per_s(self, share: CpuShare) -> u64 {
        let speed = match self {
            Self::Chain => speed::<Workload>(),
            Self::Memory => speed::<Maze>(),
        };
        speed.units(share.cpu_time(std::time::Duration::from_secs(1)) / super::MEDIAN_STEPS)
    }

    /// The median test machine's probe on this host.
    pub fn probe_ns(self, share: CpuShare) -> u32 {
        match self {
            Self::Chain => probe_ns(Workload, share),
            Self::Memory => probe_ns(Maze::default(), share),
        }
    }

    pub fn units_for(self, steps: u64, salt: &HexBytes<32>) -> u64 {
        match self {
            Self::Chain => Workload::units_for(steps, salt),
            Self::Memory => <Maze as Load>::units_for(steps, salt),
        }
    }

    /// The result that this block must claim to be valid.
    pub fn result(self, block: &Block) -> HexBytes<32> {
        match self {
            Self::Chain => result::<Workload>(block),
            Self::Memory => result::<Maze>(block),
        }
    }
}
