//! The signed statements by which motions are made, approved and carried out.

use crate::{
    Change, ChangeError, Digest, HexBytes, KeyProof, Motion, Rules, Secret, Signed, SlatePart,
    Statement, ValidatorId,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A motion with what its author took for granted. The log may move on while it is under way, and
/// it counts only if all of that still holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub motion: Motion,
    /// The id of the author's open motion, which this one drops. Null if there is none, or if this
    /// one changes only its author's keys and address.
    #[schema(value_type = Option<String>)]
    pub replaces: Option<Digest>,
    /// The coming rules, from which its new rules were made. Null if it has none.
    pub amends: Option<Rules>,
    /// Null unless it changes only its author's keys, and perhaps its address.
    pub key_proof: Option<KeyProof>,
}

impl Proposal {
    /// `open` is the id of the motion that its author has open.
    pub fn new(motion: Motion, open: Option<Digest>, coming_rules: &Rules) -> Self {
        let replaces = open.filter(|_| !motion.is_own());
        let amends = motion.new_rules().map(|_| coming_rules.clone());
        Self { motion, replaces, amends, key_proof: None }
    }

    /// Adds the proof that a rotation needs. `find` gives the secret of its new signing key.
    pub fn with_key_proof(
        self,
        network: &Digest,
        find: impl FnOnce(&HexBytes<32>) -> Option<Secret>,
    ) -> Self {
        let secret = self.motion.own_keys().and_then(|new| find(&new.signing_key));
        Self { key_proof: secret.map(|it| it.prove_keys(network, self.motion.validator)), ..self }
    }

    /// Its motion has passed [`crate::Committee::check_motion`].
    pub(crate) fn check_key_proof(&self, network: &Digest) -> Result<(), ChangeError> {
        let validator = self.motion.validator;
        let holds = match (self.motion.own_keys(), &self.key_proof) {
            (Some(identity), Some(proof)) => proof.holds(network, validator, identity),
            (identity, proof) => identity.is_none() && proof.is_none(),
        };
        holds.then_some(()).ok_or(ChangeError::KeyProof(validator))
    }
}

impl Statement for Proposal {
    const NAMESPACE: &'static [u8] = b"lattice-proposal";

    /// The key proof speaks for itself.
    fn to_bytes(&self) -> Vec<u8> {
        let optional = |part: Option<Vec<u8>>| part.map_or(vec![0], |it| [vec![1], it].concat());
        let replaces = optional(self.replaces.map(|id| id.0.to_vec()));
        let amends = optional(self.amends.as_ref().map(Rules::to_bytes));
        [self.motion.to_bytes(), replaces, amends].concat()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub validator: ValidatorId,
    /// The motion's id.
    #[schema(value_type = String)]
    pub motion: Digest,
}

impl Statement for Approval {
    const NAMESPACE: &'static [u8] = b"lattice-approval";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.motion.0].concat()
    }
}

/// A new operator's word that the validators reach it at the address that a motion gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Arrival {
    /// The seat that is to be its own.
    pub validator: ValidatorId,
    /// The motion's id, or that of an election's call.
    #[schema(value_type = String)]
    pub motion: Digest,
    /// Its signer, whom no committee knows yet.
    #[schema(value_type = String)]
    pub signing_key: HexBytes<32>,
}

impl Statement for Arrival {
    const NAMESPACE: &'static [u8] = b"lattice-arrival";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.motion.0, &self.signing_key.0].concat()
    }
}

/// A validator's word that it has stored the whole history. No key serves twice, so the word of a
/// seat's earlier operator cannot pass for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Custody {
    pub validator: ValidatorId,
}

impl Statement for Custody {
    const NAMESPACE: &'static [u8] = b"lattice-custody";

    fn to_bytes(&self) -> Vec<u8> {
        self.validator.to_be_bytes().to_vec()
    }
}

/// What a height logs about changes. These are rare and large, so they travel apart from entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Petition {
    /// Without premises, as programs for earlier protocols send it.
    Motion(Signed<Motion>),
    Approval(Signed<Approval>),
    Arrival(Signed<Arrival>),
    Custody(Signed<Custody>),
    Proposal(Box<Signed<Proposal>>),
    Slate(Signed<SlatePart>),
}

impl From<Signed<Proposal>> for Petition {
    fn from(signed: Signed<Proposal>) -> Self {
        Self::Proposal(Box::new(signed))
    }
}

impl Petition {
    /// Its signer.
    pub fn validator(&self) -> ValidatorId {
        match self {
            Self::Motion(signed) => signed.message.validator,
            Self::Approval(signed) => signed.message.validator,
            Self::Arrival(signed) => signed.message.validator,
            Self::Custody(signed) => signed.message.validator,
            Self::Proposal(signed) => signed.message.motion.validator,
            Self::Slate(signed) => signed.message.validator,
        }
    }

    /// The one that it makes.
    pub fn motion(&self) -> Option<&Motion> {
        match self {
            Self::Motion(signed) => Some(&signed.message),
            Self::Proposal(signed) => Some(&signed.message.motion),
            Self::Approval(_) | Self::Arrival(_) | Self::Custody(_) | Self::Slate(_) => None,
        }
    }

    pub fn changes(&self) -> &[Change] {
        match self {
            Self::Slate(signed) => &signed.message.changes,
            _ => self.motion().map_or(&[], |motion| &motion.changes),
        }
    }
}
