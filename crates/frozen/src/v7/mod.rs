//! The ledger of protocol 7.

mod admission;
mod alarms;
mod band;
mod baselines;
mod block;
mod blocks;
mod body;
mod chains;
mod changing;
mod class;
mod closing;
mod conduct;
mod early;
mod governance;
mod handover;
mod judges;
mod lanes;
mod lapsed;
mod lapsing;
mod ledger;
mod legacy;
mod length;
mod margins;
mod minute;
mod offences;
mod old_motions;
mod orders;
mod parking;
mod payments;
mod premises;
mod producers;
mod quotas;
mod ratios;
mod reading;
mod retelling;
mod roster;
mod rulebook;
mod sampling;
mod sanctions;
mod service;
mod settling;
mod shard;
mod sizing;
pub(crate) mod statements;
mod suspicion;
mod tempo;
mod toss;
mod vacating;
mod vote;
mod waits;

/// The parts of an [`Inheritance`](crate::Inheritance) that today's ledger may read field by field.
pub mod inheritance {
    pub use super::{
        band::Band,
        block::{OpenBlock, Phase},
        blocks::Blocks,
        governance::Governance,
        roster::Roster,
    };
}

pub(crate) use crate::v7::sampling::SkipList;
pub(crate) use admission::{Admissibility, Refusal};
pub(crate) use alarms::{AlarmKind, AlarmRecord};
pub(crate) use band::Band;
pub(crate) use block::{Dispute, OpenBlock, Phase};
pub(crate) use body::Body;
pub(crate) use chains::WaitingBlock;
pub(crate) use class::Class;
pub(crate) use closing::Awaited;
pub(crate) use conduct::Conduct;
pub(crate) use early::objects;
pub(crate) use governance::{Denial, OpenMotion, Scheduled};
pub(crate) use lanes::LaneClaim;
pub(crate) use lapsed::Lapsed;
pub(crate) use ledger::Effects;
pub use ledger::Ledger;
pub(crate) use margins::{accepting_margin, helps_refuse, rejecting_margin};
pub(crate) use minute::{DUE_AGE_US, MINUTE_US, Wait};
pub(crate) use offences::{Offence, OffenceKind};
pub(crate) use orders::Chance;
pub(crate) use producers::{OWN_PLACES, SURE_PLACES};
pub(crate) use roster::{BenchCause, Validator};
pub(crate) use sanctions::Sanction;
pub(crate) use service::{Arrears, Service};
pub(crate) use vacating::Obstacle;
pub(crate) use vote::{Vote, near_limit_us};

const SECOND_US: u64 = 1_000_000;
/// A silence this long is taken to last: that of a validator, or of all who have yet to answer.
const PATIENCE_US: u64 = 12 * SECOND_US;
