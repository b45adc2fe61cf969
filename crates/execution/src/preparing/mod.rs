//! Compiling a shard's code is no block's time (`docs/executor-code.md`).
//!
//! A validator's [`Workshop`] has each code prepared once, and keeps what comes of that. A block whose code
//! is not ready waits as one does for its data. The `Schedule` decides what is prepared when, and the `Shelf`
//! what is kept. A try begins only when the shelf has room for the most that it can give, and what a lane
//! waits for stays there until it has been used. So no work is done in a circle.

mod folder;
mod preparer;
mod schedule;
mod shelf;
mod workshop;

pub(crate) use preparer::Setback;
pub use preparer::{Preparer, serve_preparation};
pub(crate) use schedule::{Need, Want};
pub(crate) use workshop::Standing;
pub use workshop::Workshop;

use crate::Sealed;
use lattice_protocol::{Content, Manifest};

/// `prepare` is told only the code, so what comes of it serves all shards. The shard says whose bytes are
/// read, and who is charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub shard: u16,
    pub code: Content,
}

impl Key {
    pub fn of(block: &Manifest) -> Option<Self> {
        Some(Self { shard: block.shard, code: block.code? })
    }
}

/// `None` stands for invalid code.
pub(crate) type Prepared = Option<Sealed>;

/// One code's prepared form may have this part of `PREPARED_BYTES`.
const LARGEST_PART: u64 = 16;
