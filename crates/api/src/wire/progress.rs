//! Where a block stands, and what it waits or waited for.

use super::{Tally, WaitsFor};
use lattice_protocol::{Digest, ValidatorId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Backing,
    Checking,
    Disputed,
    Final,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Milestone {
    Logged,
    Backed,
    Disputed,
    Quorum,
    Verdict,
}

/// What a block's votes amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// Valid, and quick enough.
    Short,
    /// Invalid, too long, or not to be run.
    Bad,
}

impl From<lattice_ledger::Class> for Class {
    fn from(class: lattice_ledger::Class) -> Self {
        match class {
            lattice_ledger::Class::Short => Self::Short,
            lattice_ledger::Class::Bad => Self::Bad,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Moment {
    pub milestone: Milestone,
    /// Its log time.
    pub time_us: u64,
    /// The real time since the block was logged, with the outages that this node has seen.
    pub after_us: u64,
}

/// One node's account of a block. It comes with no proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub shard: u16,
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    pub step: Step,
    /// `data` while it can get no further without that, and otherwise absent. It then `awaits` those who lack the data.
    /// `parent` once it only waits for its parent's verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub waits_for: Option<WaitsFor>,
    /// Absent unless true: validators have its bytes, and trouble with their executors keeps them from running it. It
    /// lapses unless that is mended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stuck: bool,
    /// What it waits for, or how it ended, in sentences for people.
    pub summary: String,
    /// The real time from its logging until now, or until its verdict.
    pub age_us: u64,
    /// False if this node did not follow the log for all of that time, as on a follower. It may then
    /// have missed an outage, or put one in the wrong place.
    #[serde(default)]
    pub watched: bool,
    /// The real time from when a client first sent it to this node until its logging. `age_us` comes
    /// on top. Null if none did, or if the node has since restarted or taken 256 more of the shard.
    #[serde(default)]
    pub unlogged_us: Option<u64>,
    /// If it was logged within 5 s after a stall, the time for which log time had stood still.
    #[serde(default)]
    pub stall_before_us: Option<u64>,
    /// The votes or reports that help this step. Null for an undisputed block that ended long ago.
    pub has: Option<usize>,
    /// How many more it needs at least.
    pub needs: usize,
    /// Those whose answers would end this step soonest. For a block that ended lately, those of its
    /// sample who never answered. While nothing becomes final, those who do not answer this node.
    pub awaits: Vec<ValidatorId>,
    /// Null until its votes have fixed one, and for a block that ended long ago.
    #[serde(default)]
    pub class: Option<Class>,
    /// Null for a block that ended long ago.
    #[serde(default)]
    pub votes: Option<Tally>,
    /// Those whose vouches backed it. Empty for an undisputed block that ended long ago, as is `checkers`.
    #[serde(default)]
    pub backers: Vec<ValidatorId>,
    /// The others who voted for it. In a dispute, its opener and those of its sample who reported.
    #[serde(default)]
    pub checkers: Vec<ValidatorId>,
    /// The log time at which a dispute's window ends. It moves while older disputes take the lanes.
    pub deadline_us: Option<u64>,
    /// Oldest first. `backed` and `quorum` are forgotten after about 2,000 further verdicts.
    pub timeline: Vec<Moment>,
}

impl Progress {
    /// Its step in a few words for people.
    pub fn standing(&self) -> String {
        match self.waits_for {
            None if self.stuck => "stuck".into(),
            None => super::word(&self.step),
            Some(WaitsFor::Parent) => "waiting for its parent".into(),
            Some(_) => "waiting for data".into(),
        }
    }

    /// Adds the wait before logging, if that is known, to a time that counts from logging.
    pub fn since_sent_us(&self, since_logged_us: u64) -> u64 {
        self.unlogged_us.unwrap_or(0).saturating_add(since_logged_us)
    }

    /// What a reader must know about such times, in sentences.
    pub fn remarks(&self) -> Vec<String> {
        let seconds = |us: u64| us as f64 / 1e6;
        let unknown =
            "Times count from its logging, since this node does not know when it was first sent.";
        let start = match (self.unlogged_us.map(seconds), self.stall_before_us.map(seconds)) {
            (Some(wait), _) => format!(
                "Times count from when it was first sent to this node. It waited {wait:.1} s to be logged."
            ),
            (None, Some(stall)) => format!(
                "{unknown} A stall of over {} s had just ended, and it may have waited through that.",
                stall.floor()
            ),
            (None, None) => unknown.into(),
        };
        let unwatched =
            "This node did not watch all of that time, so it may have missed an outage.";
        [start].into_iter().chain((!self.watched).then(|| unwatched.into())).collect()
    }
}
