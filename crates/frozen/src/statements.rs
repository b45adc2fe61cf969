//! The signed statements whose form a later protocol may change or add to, as protocols 5 and 6 had
//! them. Blocks had this form from protocol 1 on.

use lattice_protocol::{
    Approval, Arrival, BlockReading, BlockRef, Custody, Digest, Hello, HexBytes, LaneCount, Motion,
    Proposal, Report, Signed, ValidatorId,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub shard: u16,
    pub slot: u32,
    pub units: u64,
    pub salt: HexBytes<32>,
    pub result: HexBytes<32>,
}

impl Block {
    pub(crate) fn reference(&self) -> BlockRef {
        let Self { shard, slot, units, salt, result } = *self;
        let place = [&shard.to_be_bytes()[..], &slot.to_be_bytes()].concat();
        let digest = Digest::of(&[&place, &units.to_be_bytes(), &salt.0, &result.0]);
        BlockRef { shard, slot, digest }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PassCause {
    Refused,
    Unavailable,
    Unsure { estimate_us: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub validator: ValidatorId,
    pub block: BlockRef,
    pub cause: PassCause,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lanes {
    pub validator: ValidatorId,
    pub seen_us: u64,
    pub count: LaneCount,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Block(Signed<Block>),
    Report(Signed<Report>),
    Pass(Signed<Pass>),
    Hello(Signed<Hello>),
    Lanes(Signed<Lanes>),
    Reading(Signed<BlockReading>),
}

impl Entry {
    /// The validator that signs this entry. A block is signed by its shard's producer.
    pub(crate) fn validator(&self) -> Option<ValidatorId> {
        match self {
            Self::Block(_) => None,
            Self::Report(signed) => Some(signed.message.validator),
            Self::Pass(signed) => Some(signed.message.validator),
            Self::Hello(signed) => Some(signed.message.validator),
            Self::Lanes(signed) => Some(signed.message.validator),
            Self::Reading(signed) => Some(signed.message.validator),
        }
    }

    /// The block that a report, reading or pass is about.
    pub(crate) fn subject(&self) -> Option<BlockRef> {
        match self {
            Self::Report(signed) => Some(signed.message.block),
            Self::Reading(signed) => Some(signed.message.block),
            Self::Pass(signed) => Some(signed.message.block),
            Self::Block(_) | Self::Hello(_) | Self::Lanes(_) => None,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) enum Petition {
    Motion(Signed<Motion>),
    Approval(Signed<Approval>),
    Arrival(Signed<Arrival>),
    Custody(Signed<Custody>),
    Proposal(Box<Signed<Proposal>>),
}

impl Petition {
    /// Its signer.
    pub(crate) fn validator(&self) -> ValidatorId {
        match self {
            Self::Motion(signed) => signed.message.validator,
            Self::Approval(signed) => signed.message.validator,
            Self::Arrival(signed) => signed.message.validator,
            Self::Custody(signed) => signed.message.validator,
            Self::Proposal(signed) => signed.message.motion.validator,
        }
    }

    /// The one that it makes.
    pub(crate) fn motion(&self) -> Option<&Motion> {
        match self {
            Self::Motion(signed) => Some(&signed.message),
            Self::Proposal(signed) => Some(&signed.message.motion),
            Self::Approval(_) | Self::Arrival(_) | Self::Custody(_) => None,
        }
    }
}
