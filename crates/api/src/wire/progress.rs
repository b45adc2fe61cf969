//! Where a block stands, and what it waits or waited for.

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
    /// Invalid, too long, or not to be had.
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
    /// What it waits for, or how it ended, in sentences for people.
    pub summary: String,
    /// The real time from its logging until now, or until its verdict.
    pub age_us: u64,
    /// False if this node did not follow the log for all of that time, as on a follower. It may then
    /// have missed an outage, or put one in the wrong place.
    #[serde(default)]
    pub watched: bool,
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
    /// What a reader must know about its times, in sentences.
    pub fn remarks(&self) -> Vec<String> {
        let unwatched =
            "This node did not watch all of that time, so it may have missed an outage.";
        Vec::from_iter((!self.watched).then(|| unwatched.into()))
    }
}
