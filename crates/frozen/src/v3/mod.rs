//! The ledger of protocol 3.

mod admission;
pub(crate) mod alarms;
pub(crate) mod block;
mod blocks;
mod changing;
mod closing;
mod handover;
mod ledger;
mod length;
mod margins;
mod orders;
mod producers;
pub(crate) mod roster;
pub(crate) mod sampling;
pub(crate) mod sanctions;
pub(crate) mod shard;
pub(crate) mod wire;

use crate::{
    SECOND_US,
    v2::{alarms::AlarmKind, lanes::LaneClaim},
};
use block::{Answer, Dispute, OpenBlock, Phase, accepting_margin};
pub use ledger::Ledger;
pub(crate) use orders::Chance;
use roster::{Bench, BenchCause, Validator};
use sanctions::Sanction;
pub(crate) use wire::Body;

pub(crate) const PATIENCE_US: u64 = 12 * SECOND_US;
