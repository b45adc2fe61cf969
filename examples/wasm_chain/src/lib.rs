//! A chain whose blocks are WebAssembly programs.
//!
//! A block's `salt` is the SHA-256 of its module, its `units` are its gas limit, and its `result`
//! is the hash of what `main` returns.
//!
//! A validator fetches the modules that it is asked to run, if its folder has a `sources.json` with
//! the addresses at which producers and other validators run `wasm-serve`:
//!
//! ```json
//! {"producers": {"0": "http://shard0.example:7800"}, "validators": {"1": "http://bob.example:7800"}}
//! ```

mod follower;
mod limits;
mod programs;
mod sources;
mod vm;

pub use follower::{Fault, Follower};
pub use programs::Program;
pub use vm::{Run, Vm};

use lattice::{Digest, LocalError};
use std::{fs, path::Path};

/// The folder of the modules that the operator has put there, such as a producer's own.
pub const BROUGHT: &str = "blocks";
/// The folder of those that the node has fetched, and will delete.
pub const FETCHED: &str = "fetched";
const LARGEST_MODULE: usize = 8 << 20;

fn module_name(salt: &Digest) -> String {
    format!("{salt}.wasm")
}

/// Data that is missing, half written or damaged is this machine's trouble, not the block's.
fn read_module(home: &Path, salt: &Digest) -> Result<Vec<u8>, LocalError> {
    let read = |folder| {
        let path = home.join(folder).join(module_name(salt));
        match fs::read(&path) {
            Ok(module) if Digest::of(&[&module]) == *salt => Ok(module),
            Ok(_) => Err(format!("{} does not match its name", path.display())),
            Err(error) => Err(format!("cannot read {}: {error}", path.display())),
        }
    };
    read(BROUGHT)
        .or_else(|first| read(FETCHED).map_err(|second| format!("{first}; {second}").into()))
}
