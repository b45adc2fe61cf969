//! The ledger turns the log of blocks and reports into seats, disputes, verdicts, stakes and
//! alarms. It has no clock, IO or floating point, so every node gets the same state from the same
//! log. The numbers in comments (B1, D2, ...) are those of `docs/protocol.md`, and C1 to
//! C6 those of `docs/calibration.md`.
//!
//! Call [`Ledger::apply`] once for each height, with or without entries. Everything else only reads.

mod admission;
mod alarms;
mod block;
mod closing;
mod draw_sizes;
mod ledger;
mod lifecycle;
mod offences;
mod ratios;
mod roster;
mod settlement;
mod shard;
mod suspicion;

pub use admission::{ROUTINE_BLOCKS_MAX, Refusal, Standing};
pub use alarms::{AlarmKind, AlarmRecord};
pub use block::{Answer, Dispute, OpenBlock, Phase, Seat};
pub use ledger::{Effects, Ledger, MAX_ENTRIES};
pub use offences::{Offence, OffenceKind};
pub use roster::{Absence, BenchCause, INITIAL_STAKE, Validator};

const SECOND_US: u64 = 1_000_000;
