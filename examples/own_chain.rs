//! The whole `lattice` command for a chain with its own executor (`docs/integration.md`).
//!
//! `cargo run --release --example own_chain -- node --key alice.key`

use lattice::{Block, Digest, Executor, LocalError};
use std::{hint::black_box, process::ExitCode};

/// A block is a chain of SHA-256 hashes, and one unit is one hash.
struct HashChain;

fn hash_chain(start: Digest, hashes: u64) -> Digest {
    (0..hashes).fold(start, |digest, _| Digest::of(&[&digest.0]))
}

impl Executor for HashChain {
    type Run = Digest;
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, block: &Block) -> Result<Digest, LocalError> {
        Ok(block.salt)
    }

    fn advance(&mut self, run: &mut Digest, units: u64) -> Result<(), LocalError> {
        *run = hash_chain(*run, units);
        Ok(())
    }

    fn result(&mut self, run: &Digest) -> Digest {
        *run
    }

    fn probe(&mut self) {
        black_box(hash_chain(black_box(Digest::default()), 500));
    }
}

fn main() -> ExitCode {
    lattice::main_with(|| HashChain)
}
