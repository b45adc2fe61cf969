//! Compiling a shard's code is no block's time (`docs/executor-code.md`).
//!
//! A validator's [`Workshop`] has each code prepared once, and keeps what comes of that. A block whose code
//! is not ready waits as one does for its data. The `Schedule` decides what is prepared when, and the `Shelf`
//! what is kept.

mod folder;
mod preparer;
mod schedule;
mod shelf;
mod workshop;

pub use preparer::{Preparer, serve_preparation};
pub(crate) use schedule::{Need, Want};
pub(crate) use workshop::Standing;
pub use workshop::Workshop;

use crate::Sealed;
use lattice_protocol::{Content, Manifest};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Shards share only successes, so that none can spoil or push out another's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// Why a try gave nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    /// This machine cannot read the code, or cannot prepare any, or has stalled. That says nothing of the block.
    #[error("its code cannot be prepared here: {0}")]
    Missing(String),
    #[error("its code could not be prepared: {0}")]
    Crashed(String),
    #[error("its code was not prepared within {0:.1?}")]
    TooSlow(Duration),
    #[error("its prepared code has {0} bytes, which is over a sixteenth of `PREPARED_BYTES`")]
    TooLarge(u64),
}
