//! How each shard's blocks have lately fared. Waits are in log time, from a block's logging, so
//! all nodes give the same figures at the same height.

use super::{OpenBlock, VerdictSummary};
use lattice_ledger::AlarmRecord;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardEntry {
    pub shard: u16,
    /// How many of its latest verdicts the figures cover: at most 12.
    pub recent_verdicts: usize,
    /// Those of them that rejected their block.
    pub recent_rejections: usize,
    /// False if some of them may be missing, while this node fetches, indexes or repairs its history.
    pub complete: bool,
    /// This and the next two are null without verdicts. Of two in the middle, it is the longer.
    pub median_wait_us: Option<u64>,
    pub longest_wait_us: Option<u64>,
    /// The log time of its last verdict.
    pub last_closed_us: Option<u64>,
    /// Null on a follower, which has no ledger.
    pub state: Option<ShardState>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardState {
    /// It takes no new blocks.
    pub retired: bool,
    /// The last accepted block of its chain, without a proof. Left out if its blocks name no parents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub head: Option<lattice_protocol::Parent>,
    /// Bad blocks hold half of its places or more, so new ones wait or get 503.
    pub held: bool,
    pub open_blocks: usize,
    /// How long the oldest of them has waited so far.
    pub open_wait_us: Option<u64>,
    /// How many of the network's last 256 alarms name it, or one of its blocks.
    pub recent_alarms: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardList {
    /// The final height of this view, and its log time.
    pub height: u64,
    pub time_us: u64,
    /// The longest wait first, be it a verdict's or an open block's. Shards with no open block come
    /// last if they are retired, or have had no verdict for ten minutes.
    pub shards: Vec<ShardEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardDetail {
    #[serde(flatten)]
    pub entry: ShardEntry,
    /// The final height of this view, and its log time.
    pub height: u64,
    pub time_us: u64,
    /// Those that the figures cover, newest first.
    pub verdicts: Vec<VerdictSummary>,
    /// Its open blocks, oldest first. Null on a follower.
    pub blocks: Option<Vec<OpenBlock>>,
    /// Newest first. Null on a follower, which knows only the alarms in `verdicts`.
    pub alarms: Option<Vec<AlarmRecord>>,
}
