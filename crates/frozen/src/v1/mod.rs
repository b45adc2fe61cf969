//! The ledger of protocol 1.

mod admission;
mod alarms;
mod block;
mod closing;
mod demand;
mod draw_sizes;
mod forecast;
mod ledger;
mod lifecycle;
mod ratios;
mod roster;
mod settlement;
mod shard;
mod sharing;
mod suspicion;
mod verdict;

use crate::{SECOND_US, calibration, offences, sampling};
pub(crate) use alarms::{AlarmKind, AlarmRecord};
pub(crate) use block::{Answer, Dispute, OpenBlock, Phase, Seat};
pub(crate) use ledger::{Effects, Ledger};
use offences::{Offence, OffenceKind};
pub(crate) use ratios::Ratios;
pub(crate) use roster::{BenchCause, Validator};
pub use verdict::follows_from_reports;
