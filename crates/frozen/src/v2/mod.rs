//! The ledger of protocol 2.

mod admission;
pub(crate) mod alarms;
mod backing;
pub mod bequest;
mod block;
mod blocks;
mod changing;
mod closing;
mod drawable;
pub(crate) mod handover;
pub(crate) mod lanes;
mod ledger;
mod lifecycle;
mod outages;
mod pace;
mod producers;
mod punctuality;
mod queue;
pub(crate) mod roster;
mod sanctions;
mod seating;
pub(crate) mod shard;
mod timetable;
mod walks;

use crate::{SECOND_US, calibration, governance, legacy, offences, ratios, sampling, verdict};
use alarms::{AlarmKind, AlarmRecord};
pub(crate) use block::{Answer, Dispute, OpenBlock, Phase, Seat};
use calibration::RATIO_RANGE_PPM;
use lanes::LaneClaim;
pub(crate) use ledger::Ledger;
use offences::{Offence, OffenceKind};
pub(crate) use roster::Validator;
use roster::{Bench, BenchCause};
use verdict::{Bounds, Claim, Judgement, judge, refutes};
use walks::has_margin;

const BLOCK_LIFE_US: u64 = 50 * SECOND_US;
