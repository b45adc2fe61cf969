//! Views of the final ledger.

use lattice_protocol::{BlockRef, Digest, Finding, Role, ValidatorId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorEntry {
    pub validator: ValidatorId,
    pub stake: u64,
    /// The machine's slowness against the median checker, in millionths. Null until it is known.
    pub ratio_ppm: Option<u32>,
    /// Left out of draws for being slashed or contradicted.
    pub benched: bool,
    /// Left out of draws for missing its seats.
    pub absent: bool,
    /// Reports refused for a ratio out of range.
    pub refused_ratios: u32,
    /// Blocks on which it signed two different reports.
    pub double_reports: u32,
    /// Its ratio does not fit the rest of what it reports.
    pub suspected_co_scaler: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorList {
    pub height: u64,
    pub validators: Vec<ValidatorEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlarmEntry {
    /// The log time at which it was raised.
    pub time_us: u64,
    pub alarm: String,
    /// The block whose verdict raised it, if one did.
    pub block: Option<BlockRef>,
}

/// Recent alarms, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlarmList {
    pub alarms: Vec<AlarmEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    Backing,
    Checking,
    Disputed,
}

/// A block that is in the log and has no verdict yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenBlock {
    pub shard: u16,
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    pub phase: Phase,
    pub logged_us: u64,
    pub disputed_us: Option<u64>,
    /// Reports counted so far.
    pub report_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenBlockList {
    /// The log time of this view.
    pub time_us: u64,
    pub blocks: Vec<OpenBlock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CountedReport {
    /// The height that logged it.
    pub height: u64,
    pub shard: u16,
    pub slot: u32,
    pub validator: ValidatorId,
    pub role: Role,
    pub finding: Finding,
    pub estimate_us: u64,
    pub ratio_ppm: u32,
}

/// Recently counted reports, in log order and in whole heights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportPage {
    pub reports: Vec<CountedReport>,
    /// The `after` of the next page.
    pub next: u64,
    /// False if the node has forgotten, or never saw, some heights after the one asked for.
    pub complete: bool,
}
