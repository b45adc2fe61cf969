//! A certified ballot as letters hold it. The link's own form may change with any protocol.

use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Certificate, Digest, VoteKind};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Lock {
    protocol: u16,
    kind: VoteKind,
    view: u64,
    parent_view: u64,
    header: Digest,
    certificate: Certificate,
}

pub fn serialize<S: Serializer>(lock: &CertifiedBallot, out: S) -> Result<S::Ok, S::Error> {
    let CertifiedBallot { ballot, certificate } = lock.clone();
    let Ballot { protocol, kind, view, parent_view, header } = ballot;
    Lock { protocol, kind, view, parent_view, header, certificate }.serialize(out)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<CertifiedBallot, D::Error> {
    let Lock { protocol, kind, view, parent_view, header, certificate } = Lock::deserialize(input)?;
    Ok(CertifiedBallot {
        ballot: Ballot { protocol, kind, view, parent_view, header },
        certificate,
    })
}
