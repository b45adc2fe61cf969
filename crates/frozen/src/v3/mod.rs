//! The ledger of protocol 3.

mod admission;
mod alarms;
mod block;
mod blocks;
mod changing;
mod closing;
mod handover;
mod ledger;
mod length;
mod margins;
mod orders;
mod producers;
mod roster;
mod sampling;
mod sanctions;
pub(crate) mod shard;
pub(crate) mod wire;

/// The parts of an [`Inheritance`](crate::Inheritance) that today's ledger reads field by field.
pub mod inheritance {
    pub use super::{
        block::{Dispute, OpenBlock, Phase},
        roster::Validator,
    };
    pub use crate::ratios::Ratios;
}

use crate::{
    SECOND_US,
    v2::{alarms::AlarmKind, lanes::LaneClaim},
};
use block::{Answer, accepting_margin};
use inheritance::{Dispute, OpenBlock, Phase, Validator};
pub use ledger::Ledger;
pub(crate) use orders::Chance;
use roster::{Bench, BenchCause};
use sanctions::Sanction;
pub(crate) use wire::Body;

const PATIENCE_US: u64 = 12 * SECOND_US;
