//! The body of a height. Protocol 6 added one flag at its end.

use crate::statements::{Entry, Petition};
use crate::wire::Packed;
use lattice_protocol::{
    BlockReading, BlockRef, Digest, Reading, Signature, Signed, Signers, ValidatorId,
};
use std::collections::BTreeMap;

type Readings = BTreeMap<BlockRef, Vec<(ValidatorId, Reading, Signature)>>;

pub(crate) struct Body {
    pub seed: Digest,
    pub entries: Vec<Entry>,
    pub petitions: Vec<Petition>,
    pub skipped: Vec<ValidatorId>,
    pub is_crowded: bool,
    pub puts_off_changes: bool,
}

impl Body {
    /// With the bytes that follow it.
    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((packed, readings, petitions, skipped, is_crowded, puts_off_changes), rest) =
            postcard::take_from_bytes::<(Packed<Entry>, Readings, _, Signers, _, _)>(bytes).ok()?;
        let (seed, mut entries) = packed.unpack(Entry::Report);
        for (block, readings) in readings {
            entries.extend(readings.into_iter().map(|(validator, reading, signature)| {
                let message = BlockReading { validator, block, reading };
                Entry::Reading(Signed { message, signature })
            }));
        }
        let skipped = skipped.iter().collect();
        Some((Self { seed, entries, petitions, skipped, is_crowded, puts_off_changes }, rest))
    }
}
