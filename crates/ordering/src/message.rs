//! What validators send one another to agree on the log.

use bytes::Bytes;
use lattice_protocol::{
    Certificate, Committee, Digest, Header, Secret, Signed, Statement, ValidatorId, VoteKind,
    VoteSignature,
};
use serde::{Deserialize, Serialize};

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub kind: VoteKind,
    pub view: u64,
    pub parent_view: u64,
    pub header: Digest,
}

impl Ballot {
    pub fn nullify(view: u64) -> Self {
        Self { kind: VoteKind::Nullify, view, parent_view: 0, header: Digest::default() }
    }

    pub fn message(&self, network: &Digest) -> Vec<u8> {
        self.kind.message(network, self.view, self.parent_view, &self.header)
    }

    pub fn sign(self, network: &Digest, secret: &Secret) -> Vote {
        Vote { ballot: self, signature: secret.vote(&self.message(network)) }
    }
}

/// The voter is whoever sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    pub signature: VoteSignature,
}

/// A leader's vote is relayed, so it also gets an Ed25519 signature, which a relay checks forty
/// times as fast as the vote's own.
impl Statement for Vote {
    const NAMESPACE: &'static [u8] = b"lattice-proposal";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.ballot.message(&Digest::default())[..], &self.signature.0].concat()
    }
}

/// A quorum's votes on one ballot: a notarization, nullification or finalization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub ballot: Ballot,
    pub certificate: Certificate,
}

/// One height of the log: its header and its encoded entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub header: Header,
    pub body: Bytes,
}

impl Batch {
    /// Whether this is the batch, body included, that `digest` names.
    pub fn is(&self, digest: &Digest) -> bool {
        self.header.digest() == *digest && self.header.body == Digest::of(&[&self.body])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub vote: Signed<Vote>,
    pub batch: Batch,
}

impl Proposal {
    pub fn ballot(&self) -> &Ballot {
        &self.vote.message.ballot
    }

    pub(crate) fn is_by(&self, leader: ValidatorId, committee: &Committee) -> bool {
        let ballot = self.ballot();
        ballot.kind == VoteKind::Notarize
            && self.batch.header.view == ballot.view
            && self.batch.is(&ballot.header)
            && committee.verify_statement(leader, &self.vote).is_ok()
    }
}

/// How far the certificates that a node holds have taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The highest view that a certificate opens.
    pub view: u64,
    pub finalized: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// From the leader, it also names those to whom the recipient must pass it on.
    Proposal {
        proposal: Box<Proposal>,
        relay_to: Vec<ValidatorId>,
    },
    Vote(Vote),
    Quorum(Quorum),
    /// The leader still lacks the recipient's vote.
    Prod {
        kind: VoteKind,
        view: u64,
    },
    /// Answers a prod: the proposal never came.
    WantProposal {
        view: u64,
    },
    Ask {
        nonce: u64,
        progress: Progress,
    },
    /// Carries the certificates that the asker lacks.
    Answer {
        nonce: u64,
        progress: Progress,
        quorums: Vec<Quorum>,
    },
    /// The engine's own requests for old certificates, and their answers.
    Resolver(Bytes),
}
