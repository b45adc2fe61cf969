//! The `lattice` command with an executor that a block can break, for `walkthrough.rs`.

use lattice::{Block, Digest, Executor, LocalError};
use lattice_execution::{Chain, Workload};
use std::{hint::black_box, process::ExitCode};

/// The built-in workload, unless the salt is all ones, twos or threes.
struct Faulty;

impl Executor for Faulty {
    type Run = (Chain, Digest);
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        Ok((Workload.begin(block)?, block.salt))
    }

    fn advance(&mut self, (chain, salt): &mut Self::Run, units: u64) -> Result<(), LocalError> {
        assert!(salt.0 != [0x11; 32], "division by zero");
        while black_box(salt.0) == [0x22; 32] {}
        if salt.0 == [0x33; 32] {
            black_box(vec![0_u8; Self::MEMORY_LIMIT as usize]);
        }
        Workload.advance(chain, units)
    }

    fn result(&mut self, (chain, _): &Self::Run) -> Digest {
        Workload.result(chain)
    }

    fn probe(&mut self) {
        Workload.probe();
    }
}

fn main() -> ExitCode {
    lattice::main_with(|| Faulty)
}
