//! The shards' heads: how a quorum sets one, and how a client proves them.

use crate::{
    Change, Checkpoint, Digest, Extension, Finality, Handover, Parent, ProofError, Succession,
    merkle::{self, Frontier},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const TAG: &[u8] = b"head";

/// It travels as a [`Change::Extension`], which the verifiers of earlier releases hash and pass over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeadChange {
    pub shard: u16,
    /// Without one, the shard takes blocks that name no parent.
    pub head: Option<Parent>,
}

impl HeadChange {
    /// Also the shard's leaf in the tree of heads.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [self.shard.to_be_bytes().to_vec(), self.head.map_or(Vec::new(), |it| it.to_bytes())]
            .concat()
    }
}

impl From<HeadChange> for Change {
    fn from(change: HeadChange) -> Self {
        Self::Extension(Extension([TAG, &change.to_bytes()].concat()))
    }
}

impl Change {
    pub fn new_head(&self) -> Option<HeadChange> {
        let Self::Extension(Extension(bytes)) = self else { return None };
        let (&shard, rest) = bytes.strip_prefix(TAG)?.split_first_chunk()?;
        let head = match rest {
            [] => None,
            rest => Some(Parent::read(rest).filter(|(_, rest)| rest.is_empty())?.0),
        };
        Some(HeadChange { shard: u16::from_be_bytes(shard), head })
    }
}

/// Proves every shard's head, as of the latest snapshot, to a client that has only the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeadProof {
    /// The height after which these were the heads.
    pub height: u64,
    /// By shard. Null for one whose blocks name no parents.
    pub heads: Vec<Option<Parent>>,
    /// This, `changes`, `work` and `rest` are the digests of the snapshot's other parts.
    #[schema(value_type = String)]
    pub stakes: Digest,
    #[schema(value_type = String)]
    pub changes: Digest,
    #[schema(value_type = String)]
    pub work: Digest,
    #[schema(value_type = String)]
    pub rest: Digest,
    pub finality: Finality,
    /// As in a verdict's proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeadError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the heads are not those that the header commits to")]
    Heads,
}

impl Checkpoint {
    /// `heads` is by shard. It is a tree, so that a contract can be shown one shard's alone.
    pub fn root_of_heads(heads: impl IntoIterator<Item = Option<Parent>>) -> Digest {
        let mut tree = Frontier::default();
        for (nth, head) in heads.into_iter().enumerate() {
            tree.push(merkle::leaf(&HeadChange { shard: nth as u16, head }.to_bytes()), |_, _| {});
        }
        tree.root()
    }
}

impl Succession {
    /// Checks the proof, and keeps the handovers in it.
    pub fn verify_heads(&mut self, proof: &HeadProof) -> Result<(), HeadError> {
        self.extend(&proof.handovers)?;
        self.verify_finality(&proof.finality)?;
        let HeadProof { height, stakes, changes, work, rest, .. } = *proof;
        let heads = Checkpoint::root_of_heads(proof.heads.iter().copied());
        let state = Checkpoint::state_of(&work, &Checkpoint::ledger_of(&heads, &rest));
        let digest = Checkpoint { height, stakes, changes, state }.digest();
        (digest == proof.finality.header.snapshot).then_some(()).ok_or(HeadError::Heads)
    }
}
