//! The signed statements whose form a later protocol may change or add to.

use lattice_protocol::{
    Approval, Arrival, BlockReading, BlockRef, Coin, Custody, Hello, Lanes, Manifest, Motion,
    Proposal, Report, Signature, Signed, SlatePart, ValidatorId,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PassCause {
    /// Its run has gone past the near limit. A reading may follow.
    Refused,
    /// It cannot run the block, though it has the data.
    Unavailable,
    /// A *hint* of protocols 3 and 4. It counts for nothing, but their journals hold some.
    Unsure { estimate_us: u32 },
    /// It waits for the block's data. That is no vote, and it goes on trying.
    NoData,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub validator: ValidatorId,
    pub block: BlockRef,
    pub cause: PassCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Block(Signed<Manifest>),
    Report(Signed<Report>),
    Pass(Signed<Pass>),
    Hello(Signed<Hello>),
    Lanes(Signed<Lanes>),
    Reading(Signed<BlockReading>),
    /// A line of a sheet, which has the signature. It counts as any reading does.
    Vouch(BlockReading),
    Coin(Signed<Coin>),
}

impl Entry {
    /// `None` for a line of a sheet.
    pub(crate) fn signature(&self) -> Option<&Signature> {
        match self {
            Self::Block(signed) => Some(&signed.signature),
            Self::Report(signed) => Some(&signed.signature),
            Self::Pass(signed) => Some(&signed.signature),
            Self::Hello(signed) => Some(&signed.signature),
            Self::Lanes(signed) => Some(&signed.signature),
            Self::Reading(signed) => Some(&signed.signature),
            Self::Coin(signed) => Some(&signed.signature),
            Self::Vouch(_) => None,
        }
    }

    pub(crate) fn block(&self) -> Option<&Manifest> {
        if let Self::Block(signed) = self { Some(&signed.message) } else { None }
    }

    pub(crate) fn is_in_a_sheet(&self) -> bool {
        self.signature().is_none()
    }

    /// The validator that signs this entry. A block is signed by its shard's producer.
    pub(crate) fn validator(&self) -> Option<ValidatorId> {
        match self {
            Self::Block(_) => None,
            Self::Report(signed) => Some(signed.message.validator),
            Self::Pass(signed) => Some(signed.message.validator),
            Self::Hello(signed) => Some(signed.message.validator),
            Self::Lanes(signed) => Some(signed.message.validator),
            Self::Reading(signed) => Some(signed.message.validator),
            Self::Coin(signed) => Some(signed.message.validator),
            Self::Vouch(read) => Some(read.validator),
        }
    }

    /// The block that a report, reading or pass is about.
    pub(crate) fn subject(&self) -> Option<BlockRef> {
        match self {
            Self::Report(signed) => Some(signed.message.block),
            Self::Reading(signed) => Some(signed.message.block),
            Self::Vouch(read) => Some(read.block),
            Self::Pass(signed) => Some(signed.message.block),
            Self::Block(_) | Self::Hello(_) | Self::Lanes(_) | Self::Coin(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Petition {
    /// Without premises, as programs for earlier protocols send it.
    Motion(Signed<Motion>),
    Approval(Signed<Approval>),
    Arrival(Signed<Arrival>),
    Custody(Signed<Custody>),
    Proposal(Box<Signed<Proposal>>),
    Slate(Signed<SlatePart>),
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
            Self::Slate(signed) => signed.message.validator,
        }
    }

    /// The one that it makes.
    pub(crate) fn motion(&self) -> Option<&Motion> {
        match self {
            Self::Motion(signed) => Some(&signed.message),
            Self::Proposal(signed) => Some(&signed.message.motion),
            Self::Approval(_) | Self::Arrival(_) | Self::Custody(_) | Self::Slate(_) => None,
        }
    }
}
