//! A change of the whole set of validators in one handover (`docs/changes.md`, G14).

use crate::{Change, Digest, Extension, HexBytes, MAX_MOTION_CHANGES, Statement, ValidatorId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const TAG: &[u8] = b"election";

/// It stands in a motion for a *slate*, a list of changes to the seats that may be too long for a
/// batch. It travels as a [`Change::Extension`], which verifiers hash and pass over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Election {
    /// [`Change::digest_of`] the slate.
    pub slate: Digest,
}

impl Election {
    pub fn of(slate: &[Change]) -> Self {
        Self { slate: Change::digest_of(slate) }
    }

    /// The one that a motion or a handover names.
    pub fn named_by(changes: &[Change]) -> Option<Self> {
        changes.iter().find_map(|change| {
            let Change::Extension(Extension(bytes)) = change else { return None };
            Some(Self { slate: HexBytes(bytes.strip_prefix(TAG)?.try_into().ok()?) })
        })
    }
}

impl From<Election> for Change {
    fn from(Election { slate }: Election) -> Self {
        Self::Extension(Extension([TAG, &slate.0].concat()))
    }
}

/// The next changes of an approved election's slate. The digest proves them, whoever sends them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SlatePart {
    pub validator: ValidatorId,
    pub changes: Vec<Change>,
    /// The digest of those that follow.
    #[schema(value_type = String)]
    pub rest: Digest,
}

impl SlatePart {
    /// As many of the `unlogged` changes as a batch takes.
    pub fn first_of(validator: ValidatorId, unlogged: &[Change]) -> Self {
        let (changes, rest) = unlogged.split_at(unlogged.len().min(MAX_MOTION_CHANGES));
        Self { validator, changes: changes.to_vec(), rest: Change::digest_of(rest) }
    }

    /// That of its changes and all that follow.
    pub fn digest(&self) -> Digest {
        self.changes.iter().rfold(self.rest, |rest, change| change.digest_before(&rest))
    }
}

impl Statement for SlatePart {
    const NAMESPACE: &'static [u8] = b"lattice-slate";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.rest.0, &self.digest().0].concat()
    }
}
