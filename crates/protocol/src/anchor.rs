//! Where a network has given up the rest of its history, and gone on under a new id
//! (`docs/recovery.md`, rules A1 and A2).
//!
//! Histories are named, not numbered. Two restores of one backup would pick the same number, and if
//! higher numbers won, a quorum of retired keys could overrule a running network.

use crate::{Certificate, Digest, Finality, Handover, Header, HexBytes, ValidatorId, era_of};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a salt begins since 0.6.0. A key of its own would make earlier verifiers refuse the file.
const TAGGED: &[u8] = b"tagged";

/// The last final height that a history keeps of the one before. No later certificate of that counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    pub header: Header,
    /// In which it was finalized: its own, or a later one in which it was proposed again.
    pub view: u64,
    pub parent_view: u64,
    pub certificate: Certificate,
    /// The newest batch after it that a quorum had notarized, on which the new history builds. Its
    /// verdicts may have been served: a power cut can take a finalization, but not the votes for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notarized: Option<Notarized>,
    /// Random, so that two histories from one height have different ids.
    #[schema(value_type = String)]
    pub salt: HexBytes<32>,
    /// The digest of each earlier era's last header, oldest first. Its own keys cannot tell a node
    /// whether its handovers lead here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub era_ends: Vec<Digest>,
    /// The log is known to have forked, so a certificate from before the anchor may be a rival's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forked: bool,
    /// After a fork, the earlier verdict roots that are kept too. The hashes that led from them to the
    /// anchor's are lost, so their verdicts can get no new proofs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub kept_roots: Vec<Digest>,
}

/// A header and a quorum's notarize votes on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Notarized {
    pub header: Header,
    pub view: u64,
    pub parent_view: u64,
    pub certificate: Certificate,
}

/// All that an anchor adds to the id before it, but for the ends of its eras. A node of that history has
/// those itself, and they would not fit a datagram.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    finalized: Digest,
    notarized: Digest,
    salt: HexBytes<32>,
    eras: usize,
    forked: bool,
    kept_roots: Vec<Digest>,
}

impl Descent {
    /// `None` if `era_ends` are too few.
    pub fn id_after(&self, previous: &Digest, era_ends: &[Digest]) -> Option<Digest> {
        let parts = [previous, &self.finalized, &self.notarized, &self.salt];
        let parts = parts.into_iter().chain(era_ends.get(..self.eras)?);
        let parts = Vec::from_iter(parts.flat_map(|it| it.0));
        let forked: &[u8] = if self.forked { b"forked" } else { b"" };
        let kept = Vec::from_iter(self.kept_roots.iter().flat_map(|it| it.0));
        Some(Digest::of(&[b"lattice-history", &parts, forked, &kept]))
    }
}

impl Anchor {
    /// At the header that `finality` proves, with nothing else to say.
    pub fn at(Finality { header, parent_view, certificate }: Finality, salt: [u8; 32]) -> Self {
        let (view, salt, (notarized, era_ends, forked, kept_roots)) =
            (header.view, HexBytes(salt), <_>::default());
        Self {
            header,
            view,
            parent_view,
            certificate,
            notarized,
            salt,
            era_ends,
            forked,
            kept_roots,
        }
    }

    /// For a new anchor, which is made from the data folder of the `source`.
    pub fn salt_from(mut random: [u8; 32], source: ValidatorId) -> [u8; 32] {
        let start = [TAGGED, &source.to_be_bytes()].concat();
        random[..start.len()].copy_from_slice(&start);
        random
    }

    pub fn is_made_from(&self, validator: ValidatorId) -> bool {
        self.salt.0 == Self::salt_from(self.salt.0, validator)
    }

    /// Whether it was made by a release whose events name their history. Its header cannot show
    /// that, since such a release may go on from an earlier one's backup.
    pub fn is_tagged(&self) -> bool {
        self.salt.0.starts_with(TAGGED)
    }

    /// The id of the history that goes on from here.
    pub fn id_after(&self, previous: &Digest) -> Digest {
        self.descent().id_after(previous, &self.era_ends).expect("it has its own eras' ends")
    }

    pub fn descent(&self) -> Descent {
        let notarized = self.notarized.as_ref().map_or_else(Digest::default, |it| {
            digest(&it.header, [it.view, it.parent_view], &it.certificate)
        });
        Descent {
            finalized: digest(&self.header, [self.view, self.parent_view], &self.certificate),
            notarized,
            salt: self.salt,
            eras: self.era_ends.len(),
            forked: self.forked,
            kept_roots: self.kept_roots.clone(),
        }
    }

    /// Whether an earlier header with this root may be of the other side of a fork.
    pub(crate) fn doubts(&self, verdict_root: &Digest) -> bool {
        self.forked
            && self.header.verdict_root != *verdict_root
            && !self.kept_roots.contains(verdict_root)
    }

    /// Whether the handover is of a history that forked before the anchor.
    pub fn rules_out(&self, handover: &Handover) -> bool {
        let ends_its_era_early = handover.era() == era_of(self.view)
            && handover.view <= self.view
            && handover.header != self.header;
        let end = self.era_ends.get(handover.era() as usize);
        ends_its_era_early || end.is_some_and(|end| *end != handover.header.digest())
    }

    /// The last that the new history keeps.
    pub fn last_header(&self) -> &Header {
        self.notarized.as_ref().map_or(&self.header, |it| &it.header)
    }

    pub fn last_view(&self) -> u64 {
        self.notarized.as_ref().map_or(self.view, |it| it.view)
    }
}

fn digest(header: &Header, views: [u64; 2], certificate: &Certificate) -> Digest {
    let (views, Certificate { signers, signature }) = (views.map(u64::to_be_bytes), certificate);
    Digest::of(&[&header.digest().0, views.as_flattened(), &signature.0, signers.as_bytes()])
}
