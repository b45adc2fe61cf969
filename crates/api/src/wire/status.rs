//! What a node says about itself.

use lattice_protocol::{Digest, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "kebab-case")]
pub enum Health {
    Ready,
    CatchingUp,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub validator: ValidatorId,
    /// The network's name and id, from the genesis file.
    pub name: String,
    #[schema(value_type = String)]
    pub network: Digest,
    /// The version of this build.
    pub version: String,
    pub rules: Rules,
    /// False while the node is catching up.
    pub ready: bool,
    /// The last final height, and its log time.
    pub height: u64,
    pub time_us: u64,
    /// How long ago this process saw a height become final. Null if it has seen none.
    pub final_age_ms: Option<u64>,
    pub verdict_count: u64,
    pub open_blocks: usize,
    pub open_disputes: usize,
    pub lane: LaneStatus,
    pub process: ProcessStatus,
    /// Null if this validator has no recent estimate to compare with others'.
    pub margin: Option<Margin>,
}

/// The execution lane, since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneStatus {
    pub executions: u64,
    /// Executions done again because the measurement was in doubt.
    pub repeated: u64,
    /// Reports not made because it stayed in doubt.
    pub withheld: u64,
    pub cpu_us: u64,
    pub queue_depth: u64,
    pub ratio_ppm: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcessStatus {
    /// User and system time of all threads, the lane's included.
    pub cpu_us: u64,
    pub peak_rss_bytes: u64,
    pub uptime_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Side {
    Low,
    High,
}

/// The recent estimate of this validator that came nearest to a slashing bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    /// How many estimates were compared.
    pub samples: usize,
    pub shard: u16,
    pub slot: u32,
    /// The bound that it was nearest to.
    pub side: Side,
    /// The factor by which it could have moved that way and not been slashed. Below 1 it is outside.
    pub headroom: f64,
    /// Whether `headroom` is below the square root of `slash_factor`: halfway, on a log scale.
    pub warning: bool,
}
