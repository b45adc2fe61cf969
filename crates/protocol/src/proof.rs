//! What validators sign at each height, and how it proves a verdict to a client.

use crate::{Certificate, Committee, Digest, Header, PROTOCOL_VERSION, Verdict, merkle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VoteKind {
    Notarize = 0,
    Nullify = 1,
    Finalize = 2,
}

impl VoteKind {
    /// The bytes that such a vote signs. A nullify vote has a zero `parent_view` and `header`.
    pub fn message(
        self,
        protocol: u16,
        network: &Digest,
        view: u64,
        parent_view: u64,
        header: &Digest,
    ) -> Vec<u8> {
        let (view, parent_view) = (view.to_be_bytes(), parent_view.to_be_bytes());
        let namespace = match protocol {
            1 => b"lattice-vote".to_vec(),
            later => [&b"lattice-ballot"[..], &later.to_be_bytes()].concat(),
        };
        [&namespace[..], &network.0, &[self as u8], &view, &parent_view, &header.0].concat()
    }
}

/// A header and a quorum's finalize votes on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finality {
    pub header: Header,
    /// The view of the header before.
    pub parent_view: u64,
    pub certificate: Certificate,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("only {signers} validators signed, and a quorum is {quorum}")]
    TooFewSigners { signers: usize, quorum: usize },
    #[error("the certificate is not these validators' signature on this header in this network")]
    Signature,
    #[error("the verdict is not in the tree that the header commits to")]
    NotIncluded,
    #[error("the header is of protocol {0}, and this build knows none after {PROTOCOL_VERSION}")]
    Version(u16),
}

impl Finality {
    pub fn verify(&self, committee: &Committee) -> Result<(), ProofError> {
        let Self { header, parent_view, certificate } = self;
        let (signers, quorum) = (certificate.signers.count(), committee.rules().quorum());
        if signers < quorum {
            return Err(ProofError::TooFewSigners { signers, quorum });
        }
        let message = VoteKind::Finalize.message(
            header.version,
            committee.id(),
            header.view,
            *parent_view,
            &header.digest(),
        );
        committee.verify_aggregate(&message, certificate).then_some(()).ok_or(ProofError::Signature)
    }
}

/// Proves a verdict to a client that has only the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    pub finality: Finality,
    /// The verdict's audit path, from its leaf upward.
    #[schema(value_type = Vec<String>)]
    pub path: Vec<Digest>,
}

impl Proof {
    pub fn verify(&self, committee: &Committee, verdict: &Verdict) -> Result<(), ProofError> {
        let Header { version, verdict_count, verdict_root, .. } = self.finality.header;
        if version > PROTOCOL_VERSION {
            return Err(ProofError::Version(version));
        }
        self.finality.verify(committee)?;
        let root =
            merkle::root_from_path(verdict.leaf(), verdict.sequence, verdict_count, &self.path);
        (root == Some(verdict_root)).then_some(()).ok_or(ProofError::NotIncluded)
    }
}
