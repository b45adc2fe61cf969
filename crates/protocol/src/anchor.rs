//! Where a network has given up the rest of its history, and gone on under a new id
//! (`docs/recovery.md`, rules A1 and A2).
//!
//! Histories are named, not numbered. Two restores of one backup would pick the same number, and if
//! higher numbers won, a quorum of retired keys could overrule a running network.

use crate::{Certificate, Digest, Header, HexBytes};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The last height that a history keeps of the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    pub header: Header,
    /// In which it was finalized: its own, or a later one in which it was proposed again.
    pub view: u64,
    pub parent_view: u64,
    pub certificate: Certificate,
    /// Random, so that two histories from one height have different ids.
    #[schema(value_type = String)]
    pub salt: HexBytes<32>,
}

impl Anchor {
    /// The id of the history that goes on from here.
    pub fn id_after(&self, previous: &Digest) -> Digest {
        Digest::of(&[
            b"lattice-history",
            &previous.0,
            &self.header.digest().0,
            &self.view.to_be_bytes(),
            &self.parent_view.to_be_bytes(),
            &self.salt.0,
            &self.certificate.signature.0,
            self.certificate.signers.as_bytes(),
        ])
    }
}
