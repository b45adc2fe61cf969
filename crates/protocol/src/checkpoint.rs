//! What a header's `snapshot` commits to. A client can open four parts of it without the snapshot
//! itself: the stakes, the counts of work, the heads, and the changes with which an era ends.

use crate::{Digest, Finality, Handover, HexBytes, ProofError, Succession};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every so many heights the header commits to the whole ledger. An era can end only at these.
pub const SNAPSHOT_HEIGHTS: u64 = 64;

/// No snapshot of protocol 1 starts like this: it would have more backers than validators.
const TAG: &[u8] = b"lattice-snapshot";
/// Nor does the ledger of any protocol, for the same reason.
const WORK_TAG: &[u8] = b"lattice-work";
const HEADS_TAG: &[u8] = b"lattice-heads";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub height: u64,
    /// See [`Self::digest_of_stakes`].
    pub stakes: Digest,
    /// See [`crate::Change::digest_of`]. Zeros unless an era ends at this height.
    pub changes: Digest,
    /// See [`Self::state_of`]. Before protocol 5, the digest of the encoded ledger.
    pub state: Digest,
}

/// A snapshot of protocol 2 or later.
pub struct SnapshotParts<'a> {
    pub checkpoint: Checkpoint,
    /// The ledger, and the edge of the tree of verdicts.
    pub encoded: &'a [u8],
    /// The digest of that, if the snapshot also commits to counts of work.
    pub beside_work: Option<Digest>,
    /// If it commits to heads too: the digests of the counts of work, and of `encoded`.
    pub beside_heads: Option<(Digest, Digest)>,
}

impl<'a> SnapshotParts<'a> {
    pub fn read(snapshot: &'a [u8]) -> Option<Self> {
        let (height, rest) = snapshot.strip_prefix(TAG)?.split_first_chunk()?;
        let (&stakes, rest) = rest.split_first_chunk()?;
        let (&changes, rest) = rest.split_first_chunk()?;
        let (work, encoded) =
            rest.strip_prefix(WORK_TAG).and_then(<[u8]>::split_first_chunk).unzip();
        let encoded = encoded.unwrap_or(rest);
        let (heads, after_heads) =
            encoded.strip_prefix(HEADS_TAG).and_then(<[u8]>::split_first_chunk).unzip();
        let encoded = after_heads.unwrap_or(encoded);
        let rest = Digest::of(&[encoded]);
        let ledger = heads.map_or(rest, |&heads| Checkpoint::ledger_of(&HexBytes(heads), &rest));
        let checkpoint = Checkpoint {
            height: u64::from_be_bytes(*height),
            stakes: HexBytes(stakes),
            changes: HexBytes(changes),
            state: work.map_or(ledger, |&work| Checkpoint::state_of(&HexBytes(work), &ledger)),
        };
        let beside_heads = heads.and(work).map(|&work| (HexBytes(work), rest));
        Some(Self { checkpoint, encoded, beside_work: work.and(Some(ledger)), beside_heads })
    }
}

impl Checkpoint {
    pub fn digest_of_stakes(stakes: impl IntoIterator<Item = u64>) -> Digest {
        Digest::of(&[&stakes.into_iter().flat_map(u64::to_be_bytes).collect::<Vec<u8>>()])
    }

    /// What a snapshot's bytes start with.
    pub fn head(height: u64, stakes: &Digest, changes: &Digest) -> Vec<u8> {
        [TAG, &height.to_be_bytes(), &stakes.0, &changes.0].concat()
    }

    /// What comes between that and the encoded ledger, from protocol 5 on.
    pub fn work_head(work: &Digest) -> Vec<u8> {
        [WORK_TAG, &work.0].concat()
    }

    /// The verifiers of earlier releases never open `state`, so the counts of work go in there.
    pub fn state_of(work: &Digest, ledger: &Digest) -> Digest {
        Digest::of(&[&Self::work_head(work), &ledger.0])
    }

    /// What comes after [`Self::work_head`], from protocol 7 on. See [`Self::root_of_heads`].
    pub fn heads_head(root: &Digest) -> Vec<u8> {
        [HEADS_TAG, &root.0].concat()
    }

    /// Nor do they open the ledger's digest, so the heads go in there.
    pub fn ledger_of(heads: &Digest, rest: &Digest) -> Digest {
        Digest::of(&[&Self::heads_head(heads), &rest.0])
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&[&Self::head(self.height, &self.stakes, &self.changes), &self.state.0])
    }

    /// What a header names these bytes by, in any protocol.
    pub fn digest_of_snapshot(snapshot: &[u8]) -> Digest {
        let parts = SnapshotParts::read(snapshot);
        parts.map_or_else(|| Digest::of(&[snapshot]), |parts| parts.checkpoint.digest())
    }
}

/// Proves every validator's stake, as of the latest snapshot, to a client that has only the genesis
/// file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StakeProof {
    /// The height after which these were the stakes.
    pub height: u64,
    /// By validator.
    #[serde(with = "crate::exact")]
    #[schema(value_type = Vec<crate::exact::Exact>)]
    pub stakes: Vec<u64>,
    #[schema(value_type = String)]
    pub changes: Digest,
    #[schema(value_type = String)]
    pub state: Digest,
    pub finality: Finality,
    /// As in a verdict's proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl Succession {
    /// Checks the proof, and keeps the handovers in it.
    pub fn verify_stakes(&mut self, proof: &StakeProof) -> Result<(), ProofError> {
        self.extend(&proof.handovers)?;
        self.verify_finality(&proof.finality)?;
        let StakeProof { height, changes, state, .. } = *proof;
        let stakes = Checkpoint::digest_of_stakes(proof.stakes.iter().copied());
        let digest = Checkpoint { height, stakes, changes, state }.digest();
        (digest == proof.finality.header.snapshot).then_some(()).ok_or(ProofError::Stakes)
    }
}
