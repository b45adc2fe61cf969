//! The JSON that nodes and clients exchange.

mod causes;
mod changes;
mod event;
mod executors;
mod progress;
mod receipt;
mod shards;
mod state;
mod status;
mod tally;
mod verdict;
mod warnings;

pub use crate::stalls::ranges;
pub use causes::{alarm_cause, verdict_cause};
pub use changes::{
    HandoverPage, Holder, MotionEntry, MotionPage, PetitionReceipt, Stage, describe_change,
    rule_values,
};
pub use event::{AlarmRaised, DisputeOpened, Event};
pub use executors::{ExecutorStatus, count_executors};
pub use lattice_ledger::{
    BenchCause, bench_cause, benchings, may_be_unnoted, opener, uncertain_benchings,
};
pub use progress::{Class, Milestone, Moment, Progress, Step};
pub use receipt::{ErrorBody, ErrorCode, Hint, Outcome, Receipt, Resume, WaitsFor};
pub use shards::{ShardDetail, ShardEntry, ShardList, ShardState};
pub use state::{
    AlarmList, CountedReading, CountedReport, OpenBlock, OpenBlockList, PenaltyEntry, Phase,
    ReportPage, ValidatorDetail, ValidatorEntry, ValidatorList,
};
pub use status::{
    DiskInodes, DiskSpace, DiskUse, Health, HealthReport, Margin, ProcessStatus, Side, Status,
};
pub use tally::Tally;
pub use verdict::{ProvedVerdict, VerdictPage, VerdictSummary};
pub(crate) use warnings::{FROZEN_MS, STALLED_MS};

/// A plain enum's name, as in JSON.
pub fn word(value: &impl serde::Serialize) -> String {
    serde_plain::to_string(value).expect("a unit variant has a name")
}
