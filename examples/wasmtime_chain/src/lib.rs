//! A chain whose shards each have a state and a WebAssembly runtime, which a block can replace.
//!
//! A block's data holds the state from which it starts. Its result is the digest of the state that it
//! leaves, so a child's parent vouches for that data.

mod runtime;
mod vm;

pub use runtime::{Runtime, sample_code};
pub use vm::Vm;

use lattice::{Content, Digest};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct State {
    /// The runtime of the shard's next block.
    pub code: Content,
    pub value: i64,
}

/// A block's data, in JSON.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Body {
    pub state: State,
    pub input: i64,
    /// The runtime from the next block on.
    pub upgrade: Option<Content>,
}

impl State {
    pub fn digest(&self) -> Digest {
        let Self { code: Content { length, root }, value } = self;
        Digest::of(&[&length.get().to_be_bytes(), &root.0, &value.to_be_bytes()])
    }
}

impl Body {
    /// Given what the runtime's `step` returned.
    pub fn next_state(&self, value: i64) -> State {
        State { code: self.upgrade.unwrap_or(self.state.code), value }
    }
}
