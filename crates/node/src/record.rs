//! What the journal holds. The store versions the format, these records included.

use crate::{
    Fork,
    chain::Snapshot,
    released_votes::{EngineWrite, ReleasedCertificate},
};
use lattice_ordering::{Batch, CertifiedBallot, HoldNote, Mark};
use lattice_protocol::{Committee, Digest, Entry, ValidatorId, Verdict};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// Starts a journal. The archive durably holds every verdict up to it, or a hole in its place.
    Snapshot(Snapshot),
    Batch(Batch),
    /// Only release 0.1.0 wrote this and the next.
    ReleasedCertificate(ReleasedCertificate),
    ReleasedEngine(Vec<EngineWrite>),
    /// As `Signed`, but written by release 0.1.0 or 0.2.0.
    ReleasedSigned(lattice_frozen::StoredEntry),
    /// Signed under the network's id.
    Certified(CertifiedBallot),
    /// Evidence of a rival history.
    Fork(Box<Fork>),
    /// An entry that this validator signed.
    Signed(Entry),
    /// Peers' notes to themselves, kept for them.
    Marks(Vec<(ValidatorId, Mark)>),
    /// Only release 0.5.0 wrote this.
    ReleasedHold(HoldNote),
    /// As `CertifiedBallot`, but signed under this id, after history was given up.
    Continued(Digest, CertifiedBallot),
    /// Only release 0.7.0 wrote this copy of a batch's verdicts, after the batch's digest and view.
    ReleasedVerdicts(Digest, u64, Vec<Verdict>),
}

impl Record {
    pub fn certificate(certified: CertifiedBallot, committee: &Committee) -> Self {
        match committee.history_at(certified.ballot.view) {
            history if history == committee.id() => Self::Certified(certified),
            history => Self::Continued(*history, certified),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("records are plain data")
    }
}
