//! The ledger of protocol 2.

mod admission;
pub(crate) mod alarms;
mod backing;
mod block;
mod blocks;
pub(crate) mod calibration;
mod changing;
mod closing;
mod drawable;
pub(crate) mod governance;
mod handover;
pub(crate) mod lanes;
mod ledger;
pub(crate) mod legacy;
mod lifecycle;
pub(crate) mod offences;
mod outages;
mod pace;
mod producers;
mod punctuality;
mod queue;
pub(crate) mod ratios;
pub(crate) mod roster;
mod sampling;
mod sanctions;
mod seating;
pub(crate) mod shard;
pub(crate) mod suspicion;
mod timetable;
mod verdict;
mod walks;

use alarms::{AlarmKind, AlarmRecord};
pub(crate) use block::{Answer, Dispute, OpenBlock, Phase, Seat};
use calibration::{Calibration, RATIO_RANGE_PPM};
use lanes::LaneClaim;
pub(crate) use ledger::Ledger;
use offences::{Offence, OffenceKind};
pub(crate) use roster::Validator;
use roster::{Bench, BenchCause};
use verdict::{Bounds, Claim, Judgement, judge, refutes};
use walks::has_margin;

const SECOND_US: u64 = 1_000_000;
const BLOCK_LIFE_US: u64 = 50 * SECOND_US;
