//! Everything that validators send one another.

use bytes::Bytes;
use lattice_ordering::Batch;
use lattice_protocol::{Digest, Entry, ValidatorId, Verdict};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Ordering(lattice_ordering::Message),
    /// For the next leader to log.
    Entries(Vec<Entry>),
    Fetch(Fetch),
    Fetched(Fetched),
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("messages hold only plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}

/// A node that is behind asks for things that it can check against a certified header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetch {
    /// A batch and its ancestors, down to just above a height.
    Batches {
        newest: Digest,
        above: u64,
    },
    /// Verdicts in order, proved in the tree of the first `size`.
    Verdicts {
        from: u64,
        size: u64,
    },
    Snapshot {
        digest: Digest,
        offset: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fetched {
    /// Newest first.
    Batches(Vec<Batch>),
    /// With the audit path of the last.
    Verdicts {
        verdicts: Vec<Verdict>,
        path: Vec<Digest>,
    },
    Snapshot {
        offset: usize,
        piece: Bytes,
        is_last: bool,
    },
}

/// Sits between a node and its peers, itself among them. Test networks make liars with it.
pub trait Tap: Send {
    fn inbound(&mut self, _from: ValidatorId, message: Message) -> Option<Message> {
        Some(message)
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        vec![(to, message)]
    }

    /// The node has begun to ignore `peer`.
    fn shunned(&mut self, _peer: ValidatorId, _how: &str) {}
}
