//! What the journal holds. The store versions the format, these records included.

use crate::chain::Snapshot;
use lattice_ordering::{Batch, BlobWrite, Quorum};
use lattice_protocol::Entry;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// Starts a journal. The archive durably holds every verdict up to it.
    Snapshot(Snapshot),
    Batch(Batch),
    Quorum(Quorum),
    Engine(Vec<BlobWrite>),
    /// An entry that this validator signed.
    Signed(Entry),
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("records are plain data")
    }
}
