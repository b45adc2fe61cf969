//! What a node shows of a switch to a later release, and is told of its own next program
//! (`docs/upgrades.md`).

mod agreement;
#[cfg(test)]
mod tests;

pub(crate) use agreement::{Agreement, Step};

use crate::Handle;
use lattice_protocol::{Release, ValidatorId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// How far the network is on its way to a later release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Switch {
    pub protocol: u16,
    pub messages: u16,
    /// Whether this node has that release's program.
    pub staged: bool,
    /// The present validators who have said that they have it.
    pub ready: Vec<ValidatorId>,
    /// The fewest with which the network can switch.
    pub needed: usize,
    /// The present release's last, once that is agreed.
    pub height: Option<u64>,
    /// What holds it up besides the count, for people.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<String>,
}

impl Switch {
    /// Whether the network can go on without this node.
    pub fn leaves_it_behind(&self) -> bool {
        !self.staged && (self.height.is_some() || self.ready.len() >= self.needed)
    }
}

impl fmt::Display for Switch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, staged, ready, needed, height, obstacle, .. } = self;
        write!(f, "the switch to protocol {protocol} ")?;
        match height {
            Some(height) => write!(f, "comes after height {height}")?,
            None => write!(f, "needs at least {needed} ready validators, and has {}", ready.len())?,
        }
        obstacle.iter().try_for_each(|obstacle| write!(f, "; {obstacle}"))?;
        match staged {
            true => write!(f, "; this node has the program"),
            false => write!(f, "; this node lacks the program, so stage it"),
        }
    }
}

/// What lies in a node's folder of staged programs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Staging {
    /// That of the program which has passed its trial, and which the node is to signal.
    pub release: Option<Release>,
    /// Why another file there is of no use.
    pub refusal: Option<String>,
}

/// The node takes no more part, and its files hold all that the next program needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// The one that the network runs.
    pub protocol: u16,
    /// The node's final height, if it was ready until a moment ago. See [`crate::Node::take_over`].
    pub ready_at: Option<u64>,
}

impl Handle {
    pub fn stage(&self, staging: Staging) {
        self.inbox().staging = Some(staging);
    }

    pub fn refused_program(&self) -> Option<String> {
        self.inbox().staging.as_ref()?.refusal.clone()
    }

    /// `None` unless a validator has a later release's program.
    pub fn switch(&self) -> Option<Switch> {
        self.published().switch.clone()
    }

    pub fn fence(&self) -> Option<Fence> {
        self.published().fence
    }
}
