//! What peers' answers are worth, and how many there are of each kind.

use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a node's answer is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Credence {
    /// It may understate.
    Doubtful,
    /// It is to begin the log. That counts only with those who know no height either.
    First,
    /// It has its own record, and neither the asker nor any other that it has heard knows better.
    Own,
    /// The same, and a whole quorum has said as much to it. Or it is trusted.
    Intact,
    /// It has joined and run ever since, so no disk can have been swapped under it.
    Sure,
    /// It has joined after a cold start, and holds finality back for this much longer.
    Holding { left_ms: u16 },
    /// It has its own record, but has yet to hear the asker, or enough others. So it may understate.
    Listening,
    /// As `Own`, but its record lacks a draft that a third has forgotten. So it may have gone back too.
    Behind,
}

impl Credence {
    /// Whether it is as a power cut, or a first start, leaves a node.
    pub(in crate::replica) fn is_backing(self, has_begun: bool) -> bool {
        match self {
            Self::Doubtful | Self::Listening => false,
            Self::First => !has_begun,
            Self::Own | Self::Behind | Self::Intact | Self::Holding { .. } | Self::Sure => true,
        }
    }

    pub(in crate::replica) fn has_own_record(self) -> bool {
        self == Self::Listening || self.is_backing(true)
    }

    pub(super) fn is_intact(self) -> bool {
        self == Self::Intact || self.has_joined()
    }

    /// Such a peer has nothing more to tell, for as long as it runs.
    pub(in crate::replica) fn has_joined(self) -> bool {
        matches!(self, Self::Holding { .. } | Self::Sure)
    }

    fn kind(self) -> Self {
        match self {
            Self::Holding { .. } => Self::Holding { left_ms: 0 },
            plain => plain,
        }
    }
}

/// Each peer's latest. Every question and answer needs their counts, and a start has thousands.
#[derive(Default)]
pub struct Standings {
    by_peer: BTreeMap<ValidatorId, Credence>,
    counts: BTreeMap<Credence, usize>,
}

impl Standings {
    pub fn insert(&mut self, peer: ValidatorId, credence: Credence) {
        *self.counts.entry(credence.kind()).or_default() += 1;
        if let Some(earlier) = self.by_peer.insert(peer, credence) {
            self.counts.entry(earlier.kind()).and_modify(|count| *count -= 1);
        }
    }

    pub fn of(&self, peer: ValidatorId) -> Option<Credence> {
        self.by_peer.get(&peer).copied()
    }

    pub fn len(&self) -> usize {
        self.by_peer.len()
    }

    pub fn count(&self, is_counted: impl Fn(Credence) -> bool) -> usize {
        self.counts.iter().filter(|&(&kind, _)| is_counted(kind)).map(|(_, count)| count).sum()
    }
}
