//! Entries and bodies as protocol 3 encoded them. Protocol 4 added one flag to a body.

use crate::statements::Block;
use crate::wire::{Hello, Lanes, Packed, Petition};
use lattice_protocol::{BlockRef, Digest, Report, Signed, Signers, ValidatorId};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) enum PassCause {
    Refused,
    Unavailable,
    Unsure { estimate_us: u32 },
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Pass {
    pub validator: ValidatorId,
    pub block: BlockRef,
    pub cause: PassCause,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) enum Entry {
    Block(Signed<Block>),
    Report(Signed<Report>),
    Pass(Signed<Pass>),
    Hello(Signed<Hello>),
    Lanes(Signed<Lanes>),
}

pub(crate) struct Body {
    pub seed: Digest,
    pub entries: Vec<Entry>,
    pub petitions: Vec<Petition>,
    pub skipped: Vec<ValidatorId>,
}

impl Body {
    /// With the bytes that follow it.
    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((packed, petitions, skipped), rest): ((Packed<Entry>, _, Signers), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let (seed, entries) = packed.unpack(Entry::Report);
        Some((Self { seed, entries, petitions, skipped: skipped.iter().collect() }, rest))
    }
}
