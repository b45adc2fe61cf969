//! Entries, petitions and bodies as protocols 1 and 2 encoded them. The first knew only a part,
//! and protocol 3 had the same but for its passes and its bodies.

use crate::statements::Block;
use lattice_protocol::{
    BlockRef, Change, Digest, HexBytes, Reading, Report, Signature, Signed, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub validator: ValidatorId,
    pub block: BlockRef,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub validator: ValidatorId,
    pub seen_us: u64,
    pub probe_ns: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lanes {
    pub validator: ValidatorId,
    pub seen_us: u64,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Outage {
    pub validator: ValidatorId,
    pub seen_us: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Block(Signed<Block>),
    Report(Signed<Report>),
    Pass(Signed<Pass>),
    Hello(Signed<Hello>),
    Lanes(Signed<Lanes>),
    Outage(Signed<Outage>),
}

impl Entry {
    pub fn validator(&self) -> Option<ValidatorId> {
        match self {
            Self::Block(_) => None,
            Self::Report(signed) => Some(signed.message.validator),
            Self::Pass(signed) => Some(signed.message.validator),
            Self::Hello(signed) => Some(signed.message.validator),
            Self::Lanes(signed) => Some(signed.message.validator),
            Self::Outage(signed) => Some(signed.message.validator),
        }
    }
}

/// An entry that a validator signed, as an old journal holds it.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredEntry(Entry);

impl StoredEntry {
    /// Only a report binds its author. The rest can be said anew.
    pub fn report(&self) -> Option<Signed<Report>> {
        if let Entry::Report(report) = self.0 { Some(report) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    pub validator: ValidatorId,
    pub serial: u32,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Approval {
    pub validator: ValidatorId,
    pub motion: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Arrival {
    pub validator: ValidatorId,
    pub motion: Digest,
    pub signing_key: HexBytes<32>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) enum Petition {
    Motion(Signed<Motion>),
    Approval(Signed<Approval>),
    /// From protocol 3 on.
    Arrival(Signed<Arrival>),
}

impl Petition {
    /// Whether protocol 2 knew its kind, and those of its changes.
    fn was_readable(&self) -> bool {
        use Change::*;
        let Self::Motion(signed) = self else { return matches!(self, Self::Approval(_)) };
        let was_known = |change: &Change| {
            matches!(
                change,
                Keys { .. } | Address { .. } | Seat { .. } | Producer { .. } | Rules(_)
            )
        };
        signed.message.changes.iter().all(was_known)
    }
}

impl Motion {
    pub(crate) fn id(&self) -> Digest {
        let (validator, serial) = (self.validator.to_be_bytes(), self.serial.to_be_bytes());
        Digest::of(&[b"lattice-motion", &validator, &serial, &Change::digest_of(&self.changes).0])
    }

    pub(crate) fn is_own(&self) -> bool {
        let is_own = |change: &Change| match *change {
            Change::Keys { validator, .. } | Change::Address { validator, .. } => {
                validator == self.validator
            }
            _ => false,
        };
        !self.changes.is_empty() && self.changes.iter().all(is_own)
    }
}

pub(crate) struct Body {
    pub seed: Digest,
    pub entries: Vec<Entry>,
    pub petitions: Vec<Petition>,
}

/// How every body begins.
#[derive(Deserialize)]
pub(crate) struct Packed<E> {
    /// The beacon's output and its proof.
    beacon: (Digest, Signature),
    others: Vec<E>,
    reports: BTreeMap<BlockRef, Vec<(ValidatorId, Reading, Signature)>>,
}

impl<E> Packed<E> {
    /// Its seed and its entries.
    pub fn unpack(self, entry: fn(Signed<Report>) -> E) -> (Digest, Vec<E>) {
        let Self { beacon: (output, _), others: mut entries, reports } = self;
        for (block, reports) in reports {
            entries.extend(reports.into_iter().map(|(validator, reading, signature)| {
                entry(Signed { message: Report { validator, block, reading }, signature })
            }));
        }
        (Digest::of(&[&output.0]), entries)
    }
}

impl Body {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (packed, rest) = postcard::take_from_bytes::<Packed<Entry>>(bytes).ok()?;
        let (seed, entries) = packed.unpack(Entry::Report);
        // What follows the entries was ignored unless it read as petitions.
        let petitions = postcard::from_bytes::<Vec<Petition>>(rest).ok();
        let petitions =
            petitions.filter(|all| all.iter().all(Petition::was_readable)).unwrap_or_default();
        Some(Self { seed, entries, petitions })
    }
}
