//! What a node says about itself.

use super::ExecutorStatus;
use crate::following::UpstreamStatus;
use bytesize::ByteSize;
use lattice_execution::LaneFigures;
use lattice_node::{Departure, Fork, Outdated, RosterState, Stats, Switch, Wait};
use lattice_protocol::{Committee, Digest, Rules, ValidatorId};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    time::{Duration, Instant},
};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "kebab-case")]
pub enum Health {
    Ready {
        /// Names a rival history that the node has seen, and has outgrown.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        conflict: Option<String>,
    },
    /// A rival history grows and the node's own does not. It still serves its own verdicts.
    Forked { conflict: String },
    CatchingUp {
        /// As in the status: a likely reason why it cannot.
        mismatch: Option<String>,
    },
    /// The node's loop has stopped turning, so it neither votes nor learns.
    Frozen { last_turn_ms: u64 },
    /// The network has moved to a release that this build does not know.
    Outdated { protocol: u16, view: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HealthReport {
    #[serde(flatten)]
    pub health: Health,
    /// As in the status. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl From<Status> for HealthReport {
    fn from(status: Status) -> Self {
        Self { health: status.health(), warnings: status.warnings }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// 65535 on a follower, where all that is about votes, lanes and open blocks is zero.
    pub validator: ValidatorId,
    /// The network's name and id, from the genesis file.
    pub name: String,
    #[schema(value_type = String)]
    pub network: Digest,
    /// The id of the history that it follows. Left out unless the network has given up history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub history: Option<Digest>,
    /// The version of this build.
    pub version: String,
    /// The chain's executor, here and on the other validators.
    #[serde(default)]
    pub executor: ExecutorStatus,
    /// Those in force.
    pub rules: Rules,
    /// How many handovers have changed the seats, keys or rules since the genesis.
    #[serde(default)]
    pub era: u64,
    /// Motions that wait for approvals, or for their height.
    #[serde(default)]
    pub pending_motions: usize,
    /// False while the node is catching up.
    pub ready: bool,
    /// What is wrong with the node and what to do about it, for people. The gravest is first.
    pub warnings: Vec<String>,
    /// What keeps the node from voting, if it is more than catching up.
    pub wait: Option<Wait>,
    /// While the log waits for an elected set, who has yet to store its last batch, for people.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_elected: Option<String>,
    /// Set once the seat has gone to another operator. It says when the data folder may be deleted.
    #[serde(default)]
    pub departure: Option<Departure>,
    /// Left out unless the node follows a roster file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster: Option<RosterState>,
    /// Left out unless a validator has a later release's program.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch: Option<Switch>,
    /// Why a file among the node's staged programs is of no use. Left out if there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_program: Option<String>,
    /// If a peer with another genesis or protocol version was heard just now, what differs.
    pub mismatch: Option<String>,
    /// What is damaged in the data folder, until the node has repaired it.
    pub damage: Option<String>,
    /// Of the data folder's file system, as measured in the last 20 s. Null if it has no size.
    #[serde(default)]
    pub disk: Option<DiskSpace>,
    /// Set while blocks come faster than they get their verdicts, with the signs of that.
    #[serde(default)]
    pub overload: Option<String>,
    /// The conflicting certificates, if the node has ever seen a rival history.
    pub fork: Option<Fork>,
    /// Set once the network has moved to a release that this build does not know.
    pub outdated: Option<Outdated>,
    /// The last final height, and its log time.
    pub height: u64,
    pub time_us: u64,
    /// How long ago this process saw a height become final. Null if it has seen none.
    pub final_age_ms: Option<u64>,
    pub verdict_count: u64,
    /// Those of them that the node skipped in order to vote sooner, and has yet to fetch.
    #[serde(default)]
    pub missing_verdicts: u64,
    /// How many recent blocks' data or codes it should hold, and has yet to fetch. It is at least 1 until the
    /// node has counted them.
    #[serde(default)]
    pub missing_files: u64,
    /// Those of them that the other validators say they lack too.
    #[serde(default)]
    pub lost_files: u64,
    /// Whether it still lacks files that may be had, after a start or a wipe of its folder. `/health` then
    /// gives 503.
    #[serde(default)]
    pub refilling: bool,
    /// Set while files in `blocks` are damaged, or cannot be read or deleted.
    #[serde(default)]
    pub file_fault: Option<String>,
    pub open_blocks: usize,
    pub open_disputes: usize,
    /// The open blocks that wait for their data.
    #[serde(default)]
    pub blocks_awaiting_data: usize,
    pub node: Stats,
    /// For all `lanes` together, since the process started. It counts blocks begun (`executions`), run
    /// more than once (`checked`), `withheld` and `misexecuted`, tries `repeated` after an error, and
    /// `crashes`, with the `last_crash`. It counts `readings` and `guarded` reports, and those of the latter
    /// whose ratio was `corrected`. Of `busy_us`, `check_us` went to checks; `cpu_ns` includes probes.
    /// It counts blocks whose data was `fetched`, in `fetch_us` together, and `fetch_errors`.
    /// It counts codes `prepared`, the `prepare_us` of all tries, and `prepare_errors`.
    /// `fault`, `queue_depth`, `awaiting_data`, `prepared_bytes`, `ratio_ppm` and `probe_ns` are as they are now.
    #[schema(value_type = Object)]
    pub lane: LaneFigures,
    pub process: ProcessStatus,
    /// Null if this validator has no recent estimate to compare with others'.
    pub margin: Option<Margin>,
    /// Only a follower has this key. They are in the order of its settings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<UpstreamStatus>,
}

impl Status {
    /// With only what the genesis and the committee in force say.
    pub fn bare(validator: ValidatorId, first: &Committee, current: &Committee) -> Self {
        Self {
            validator,
            name: first.genesis().name.clone(),
            network: *first.id(),
            history: Some(*first.history()).filter(|history| history != first.id()),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            rules: current.rules().clone(),
            era: current.era(),
            ..Self::default()
        }
    }

    pub fn is_follower(&self) -> bool {
        !self.upstreams.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// With less free, the node warns. It is 5 GB or a tenth of the data folder, whichever is more,
    /// but at most a tenth of the disk.
    pub reserve_bytes: u64,
    /// Each file takes one. Absent if the file system has no limit on them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inodes: Option<DiskInodes>,
    /// Which disk this is. It is the data folder's, unless only another is short of room.
    #[serde(default)]
    pub holds: DiskUse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskInodes {
    pub free: u64,
    pub total: u64,
    /// With fewer free, the node warns.
    pub reserve: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DiskUse {
    #[default]
    DataFolder,
    Blocks,
    SigningRecord,
}

impl DiskSpace {
    pub fn warning(self) -> Option<String> {
        let left = match self.inodes {
            _ if self.free_bytes < self.reserve_bytes => self.to_string(),
            Some(DiskInodes { free, total, reserve }) if free < reserve => {
                format!("{free} of {total} inodes free")
            }
            _ => return None,
        };
        let effect = match self.holds {
            DiskUse::DataFolder => {
                "the data folder, so the node refuses blocks' data, and stops when it is full"
            }
            DiskUse::Blocks => "the folder `blocks`, so the node refuses blocks' data",
            DiskUse::SigningRecord => "the signing record, so the node may stop when it is full",
        };
        Some(format!(
            "the disk is nearly full, with {left}: make room or enlarge it. It holds {effect}"
        ))
    }
}

impl fmt::Display for DiskSpace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [free, total] =
            [self.free_bytes, self.total_bytes].map(|it| ByteSize(it).display().si());
        write!(f, "{free} of {total} free")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcessStatus {
    /// User and system time of all threads, the lane's included.
    pub cpu_us: u64,
    pub peak_rss_bytes: u64,
    pub uptime_ms: u64,
    /// How long ago the node's loop last turned.
    #[serde(default)]
    pub last_turn_ms: u64,
    /// Lines that standard error did not take.
    #[serde(default)]
    pub log_lines_dropped: u64,
}

impl ProcessStatus {
    /// Of this process.
    pub fn now(started: Instant, since_last_turn: Duration, log_lines_dropped: u64) -> Self {
        const RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };
        let usage = getrusage(UsageWho::RUSAGE_SELF).expect("it fails only on bad arguments");
        Self {
            cpu_us: (usage.user_time() + usage.system_time()).num_microseconds() as u64,
            peak_rss_bytes: usage.max_rss() as u64 * RSS_UNIT_BYTES,
            uptime_ms: started.elapsed().as_millis() as u64,
            last_turn_ms: since_last_turn.as_millis() as u64,
            log_lines_dropped,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Side {
    Low,
    High,
}

/// The recent reading of this validator that came nearest to the bounds that the others' set.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    /// How many estimates were compared.
    pub samples: usize,
    pub shard: u16,
    pub slot: u32,
    /// The bound that it was nearest to.
    pub side: Side,
    /// The factor by which it could have moved that way and stayed within them. Below 1 it is outside.
    pub headroom: f64,
    /// Whether `headroom` is below the square root of `slash_factor`: halfway, on a log scale.
    pub warning: bool,
}
