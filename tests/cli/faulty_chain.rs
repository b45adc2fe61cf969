//! The `lattice` command with an executor that a block can break, and such a data source.

use lattice::{Block, DataSource, Digest, Executor, LocalError, ValidatorId};
use lattice_execution::{Chain, Workload};
use std::{
    hint::black_box,
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
};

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

    fn data_source() -> Result<Option<impl DataSource>, LocalError> {
        Ok(Some(Touchy::default()))
    }
}

/// Its first fetch of a salt of all fours panics.
#[derive(Default)]
struct Touchy {
    has_panicked: AtomicBool,
}

impl DataSource for Touchy {
    async fn fetch(&self, block: &Block, _: &[ValidatorId]) -> Result<(), LocalError> {
        if block.salt.0 == [0x44; 32] {
            assert!(self.has_panicked.swap(true, Ordering::Relaxed), "a malformed header");
        }
        Ok(())
    }

    fn release(&self, _: &Digest) -> Result<(), LocalError> {
        Ok(())
    }

    fn held(&self) -> Result<Vec<Digest>, LocalError> {
        Ok(Vec::new())
    }
}

fn main() -> ExitCode {
    lattice::main_with(|| Faulty)
}
