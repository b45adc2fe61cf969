//! The ledger of protocol 6. What it left as an earlier protocol had it stays with that one.

mod admission;
mod band;
mod baselines;
mod block;
mod blocks;
mod changing;
mod class;
mod closing;
mod conduct;
mod enactments;
mod governance;
mod handover;
mod judges;
mod lapsing;
mod ledger;
mod legacy;
mod length;
mod margins;
mod minute;
mod old_motions;
mod payments;
mod premises;
mod producers;
mod ratios;
mod reading;
mod retelling;
mod roster;
mod rulebook;
mod service;
mod settling;
mod shard;
mod sizing;
mod suspicion;
mod tempo;
mod vacating;
mod waits;

/// The parts of an [`Inheritance`](crate::Inheritance) that today's ledger reads field by field.
pub mod inheritance {
    pub use super::{
        band::Band,
        block::{Dispute, OpenBlock, Phase},
        governance::{Governance, OpenMotion},
        roster::Validator,
    };
}

use crate::{
    Replayed as Effects, SECOND_US,
    offences::{self, Offence, OffenceKind},
    v2::{alarms::AlarmKind, lanes::LaneClaim},
    v3::{PATIENCE_US, alarms},
    v5::{
        class::Class,
        orders,
        roster::BenchCause,
        sampling::SkipList,
        sanctions::{self, Sanction},
        vote::{Vote, near_limit_us},
    },
};
use admission::Refusal;
use closing::Awaited;
use conduct::Conduct;
use governance::{Denial, Scheduled};
use inheritance::{Band, Dispute, OpenBlock, OpenMotion, Phase, Validator};
pub use ledger::Ledger;
use margins::{accepting_margin, helps_refuse, rejecting_margin};
use minute::{DUE_AGE_US, MINUTE_US, Wait};
use producers::{OWN_PLACES, SURE_PLACES};
use service::{Arrears, Service};
