//! The ledger turns the log of blocks and reports into seats, disputes, verdicts, stakes and
//! alarms. It has no clock, IO or floating point, so every node gets the same state from the same
//! log. The numbers in comments (B1, D2, ...) are those of `docs/protocol.md`, and C1 to
//! C6 those of `docs/calibration.md`.
//!
//! Call [`Ledger::apply`] and then [`Ledger::govern`] once for each height. Everything else only reads.
//! Inside, `blocks`, `roster`, `ratios`, `offences`, `outages`, `alarms`, `governance` and `legacy` each own a part of the state;
//! `admission`, `queue`, `seating`, `backing`, `lifecycle`, `closing` and `sanctions` only decide; and `ledger`
//! carries their decisions out.

mod admission;
mod alarms;
mod backing;
mod block;
mod blocks;
mod changing;
mod closing;
mod drawable;
mod governance;
mod handover;
mod lanes;
mod ledger;
mod legacy;
mod lifecycle;
mod offences;
mod outages;
mod pace;
mod producers;
mod punctuality;
mod queue;
mod ratios;
mod reading;
mod roster;
mod rulebook;
mod sanctions;
mod seating;
mod shard;
mod suspicion;
mod timetable;
mod walks;

pub use admission::{Refusal, Standing};
pub use alarms::{AlarmKind, AlarmRecord};
pub use block::{Answer, Dispute, OpenBlock, Phase, Seat};
pub use governance::{Denial, OpenMotion, Scheduled};
pub use lanes::LaneClaim;
pub use ledger::{Effects, Ledger, MAX_ENTRIES};
pub use offences::{Offence, OffenceKind};
pub use outages::SHORTEST_OUTAGE_US;
pub use queue::ROUTINE_BLOCKS_MAX;
pub use roster::{Absence, Bench, BenchCause, INITIAL_STAKE, Validator};
pub use rulebook::Rulebook;
pub use sanctions::{Sanction, sanctions};
pub use shard::NEWEST_SLOTS;
pub use walks::has_margin;

const SECOND_US: u64 = 1_000_000;
