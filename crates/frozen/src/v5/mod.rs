//! The ledger of protocol 5. What it left as an earlier protocol had it stays with that one.

mod admission;
mod band;
mod block;
mod blocks;
mod body;
mod changing;
mod class;
mod closing;
mod conduct;
mod governance;
mod handover;
mod ledger;
mod legacy;
mod length;
mod margins;
mod orders;
mod producers;
mod ratios;
mod roster;
mod sampling;
mod sanctions;
mod service;
mod settling;
mod sizing;
mod suspicion;
mod vacating;
mod vote;

/// The parts of an [`Inheritance`](crate::Inheritance) that today's ledger reads field by field.
pub mod inheritance {
    pub use super::{
        band::Band,
        block::{Dispute, OpenBlock, Phase},
        governance::{Governance, OpenMotion},
        roster::Validator,
    };
}

use crate::{SECOND_US, v3::PATIENCE_US};
pub(crate) use body::Body;
use class::Class;
use closing::{Awaited, DUE_AGE_US};
use conduct::Conduct;
use inheritance::{Band, Dispute, OpenBlock, OpenMotion, Phase, Validator};
pub use ledger::Ledger;
use margins::{accepting_margin, helps_refuse, rejecting_margin};
use producers::{OWN_PLACES, SURE_PLACES};
use roster::BenchCause;
use sanctions::Sanction;
use service::{Arrears, Service};
use vote::{Vote, near_limit_us};

/// A validator unheard for this long cannot save a block.
const LONG_SILENCE_US: u64 = 28 * SECOND_US;
