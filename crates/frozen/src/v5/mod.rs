//! The ledger of protocol 5. What it left as an earlier protocol had it stays with that one.

mod admission;
mod band;
mod block;
mod blocks;
mod body;
mod changing;
pub(crate) mod class;
mod closing;
mod conduct;
mod governance;
mod handover;
mod ledger;
mod legacy;
mod length;
mod margins;
pub(crate) mod orders;
mod producers;
mod ratios;
pub(crate) mod roster;
pub(crate) mod sampling;
pub(crate) mod sanctions;
mod service;
mod settling;
mod sizing;
mod suspicion;
mod vacating;
pub(crate) mod vote;

/// The parts that protocol 6 reads field by field.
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
