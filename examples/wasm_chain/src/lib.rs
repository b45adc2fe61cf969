//! A chain whose blocks are WebAssembly programs.
//!
//! A block's data is its module, its `units` are its gas limit, and its `result` is the hash of what
//! `main` returns. Lattice carries the module to the validators that run it.
//!
//! The chain can also bring a module to every validator itself. Its block then names no data, and its `salt`
//! is the module's SHA-256.

mod follower;
mod limits;
mod programs;
mod vm;

pub use follower::{Fault, Follower};
pub use programs::Program;
pub use vm::{Run, Vm};

use lattice::{Digest, LocalError};
use std::fs;

/// The folder of the modules that the chain brings, in the node's working folder.
const BROUGHT: &str = "blocks";
const LARGEST_MODULE: usize = 8 << 20;

/// A module that is missing, half written or damaged is this machine's trouble, not the block's.
fn read_module(salt: &Digest) -> Result<Vec<u8>, LocalError> {
    let path = format!("{BROUGHT}/{salt}.wasm");
    let module = fs::read(&path).map_err(|error| format!("cannot read {path}: {error}"))?;
    match Digest::of(&[&module]) == *salt {
        true => Ok(module),
        false => Err(format!("{path} does not match its name").into()),
    }
}
