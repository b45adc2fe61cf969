//! The ledger of protocol 1, as release 0.1.0 ran it. **Nothing here may change**, faults included:
//! a quorum has signed what this code computes, down to the encoding of its state.
//!
//! It replays the heights of protocol 1 that a journal or a peer still holds, and judges old
//! verdicts. The state is public so that today's ledger can take it over. The numbers in comments
//! (B1, D2, ...) are those of that release's docs.

mod admission;
mod alarms;
mod block;
mod calibration;
mod closing;
mod demand;
mod draw_sizes;
mod forecast;
mod ledger;
mod lifecycle;
mod offences;
mod ratios;
mod roster;
mod sampling;
mod settlement;
mod shard;
mod sharing;
mod suspicion;
mod verdict;

pub use alarms::{AlarmKind, AlarmRecord};
pub use block::{Answer, Dispute, OpenBlock, Phase, Seat};
pub use calibration::Profile;
pub use ledger::{Effects, Ledger};
pub use offences::{Offence, OffenceKind};
pub use ratios::{Ratios, Reference};
pub use roster::{Absence, BenchCause, Roster, Validator};
pub use shard::Shard;
pub use suspicion::Suspicion;
pub use verdict::{Judgement, judge};

const SECOND_US: u64 = 1_000_000;
