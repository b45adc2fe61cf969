//! The JSON that nodes and clients exchange.

mod event;
mod receipt;
mod state;
mod status;
mod verdict;

pub use event::{DisputeOpened, Event};
pub use receipt::{ErrorBody, ErrorCode, Outcome, Receipt};
pub use state::{
    AlarmEntry, AlarmList, CountedReport, OpenBlock, OpenBlockList, Phase, ReportPage,
    ValidatorEntry, ValidatorList,
};
pub use status::{Health, LaneStatus, Margin, ProcessStatus, Side, Status};
pub use verdict::{ProvedVerdict, VerdictPage, VerdictSummary};
