//! The header of one height. Its layout is the same in every protocol from 2 on, so that a client can
//! check any later one, and a node can tell when a quorum has moved to a protocol that it does not
//! know. What a protocol adds goes under `body` or `snapshot`, which a client takes as given.

use crate::{
    Digest, PROTOCOL_VERSION,
    versioned::{Versioned, first_version, is_first_version, next, serde_by_version},
};
use serde::{Deserialize, Serialize, de::SeqAccess, ser::SerializeTuple};
use utoipa::ToSchema;

/// One height of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Header {
    /// The protocol whose rules made this height. It never falls, and is left out when it is 1.
    #[serde(default = "first_version", skip_serializing_if = "is_first_version")]
    pub version: u16,
    pub height: u64,
    /// The consensus view in which it was proposed.
    pub view: u64,
    /// Log time.
    pub time_us: u64,
    /// The digest of the header before.
    #[schema(value_type = String)]
    pub parent: Digest,
    /// The digest of this height's entries.
    #[schema(value_type = String)]
    pub body: Digest,
    /// The digest of the latest snapshot of the ledger.
    #[schema(value_type = String)]
    pub snapshot: Digest,
    /// How many verdicts there are, up to and including this height.
    pub verdict_count: u64,
    /// The root of their Merkle tree.
    #[schema(value_type = String)]
    pub verdict_root: Digest,
}

impl Header {
    pub fn digest(&self) -> Digest {
        let version = self.version.to_be_bytes();
        Digest::of(&[
            b"lattice-header",
            if is_first_version(&self.version) { &[] } else { &version },
            &self.height.to_be_bytes(),
            &self.view.to_be_bytes(),
            &self.time_us.to_be_bytes(),
            &self.parent.0,
            &self.body.0,
            &self.snapshot.0,
            &self.verdict_count.to_be_bytes(),
            &self.verdict_root.0,
        ])
    }
}

impl Default for Header {
    fn default() -> Self {
        Self {
            version: PROTOCOL_VERSION,
            height: 0,
            view: 0,
            time_us: 0,
            parent: Digest::default(),
            body: Digest::default(),
            snapshot: Digest::default(),
            verdict_count: 0,
            verdict_root: Digest::default(),
        }
    }
}

impl Versioned for Header {
    fn version_and_count(&self) -> (u16, u64) {
        (self.version, self.height)
    }

    fn write_rest<S: SerializeTuple>(&self, out: &mut S) -> Result<(), S::Error> {
        let Self { view, time_us, parent, body, snapshot, verdict_count, verdict_root, .. } = self;
        out.serialize_element(&(view, time_us, parent, body, snapshot, verdict_count, verdict_root))
    }

    fn read_rest<'de, A: SeqAccess<'de>>(
        version: u16,
        height: u64,
        input: &mut A,
    ) -> Result<Self, A::Error> {
        let (view, time_us, parent, body, snapshot, verdict_count, verdict_root) = next(input)?;
        Ok(Self {
            version,
            height,
            view,
            time_us,
            parent,
            body,
            snapshot,
            verdict_count,
            verdict_root,
        })
    }
}

serde_by_version!(Header);
