//! The workloads that a test machine can run, and slow down by taking more steps of the same kind.

use super::Sizing;
use crate::scenario::WorkloadName;
use lattice_execution::{Chain, CpuShare, Executor, Maze, Walk, Workload};
use lattice_protocol::{Block, HexBytes};

pub trait Load: Executor<Run: Default + Send> + Default {
    /// The steps in one call of [`Executor::probe`].
    const PROBE_STEPS: u64;
    /// What a step is made to take on a lane with part of a core. It is about a server's time.
    const STEP_NS: f64;

    fn take_steps(run: &mut Self::Run, steps: u64);

    /// The units of a block with this salt that takes this many steps.
    fn units_for(steps: u64, salt: &HexBytes<32>) -> u64;
}

impl Load for Workload {
    const PROBE_STEPS: u64 = Self::PROBE_UNITS;
    const STEP_NS: f64 = 2.5;

    fn take_steps(run: &mut Chain, steps: u64) {
        run.advance(steps);
    }

    fn units_for(steps: u64, _: &HexBytes<32>) -> u64 {
        steps
    }
}

impl Load for Maze {
    const PROBE_STEPS: u64 = Self::PROBE_READS;
    const STEP_NS: f64 = 125.0;

    fn take_steps(run: &mut Walk, steps: u64) {
        run.read(steps);
    }

    fn units_for(steps: u64, salt: &HexBytes<32>) -> u64 {
        Self::units_for(steps, salt)
    }
}

pub(super) fn result<L: Load>(block: &Block) -> HexBytes<32> {
    let mut load = L::default();
    let mut run = load.begin(block).expect("test workloads cannot fail");
    load.advance(&mut run, block.units).expect("test workloads cannot fail");
    load.result(&run)
}

impl WorkloadName {
    pub fn sizing(self, share: CpuShare, host_noise: bool) -> Sizing {
        match self {
            Self::Chain => Sizing::of::<Workload>(share, host_noise),
            Self::Memory => Sizing::of::<Maze>(share, host_noise),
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
