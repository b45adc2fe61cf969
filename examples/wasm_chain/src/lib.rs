//! A chain whose blocks are WebAssembly programs.
//!
//! A block's `salt` is the SHA-256 of its module, its `units` are its gas limit, and its `result`
//! is the hash of what `main` returns.

mod follower;
mod limits;
mod programs;
mod vm;

pub use follower::{Fault, Follower};
pub use programs::Program;
pub use vm::{Run, Vm};

use lattice::Digest;
use std::path::{Path, PathBuf};

/// Where a validator keeps the modules of open blocks. Getting them there is the chain's job.
pub fn module_path(salt: &Digest) -> PathBuf {
    Path::new("blocks").join(format!("{salt}.wasm"))
}
