//! When a node that has just started may vote.
//!
//! It cannot tell an old disk from a current one, so it may have voted and forgotten. To vote in a
//! view it needed a quorum's certificate on the view or term before, and any quorum that it asks
//! now includes an honest signer of that certificate. So no forgotten vote lies past the first
//! view of the term after the highest view that a quorum reports. A node that has lost votes and not
//! yet caught up, this one included, is no honest signer here: it counts among the faults.

use crate::{Progress, TERM_VIEWS, schedule::next_term_start};
use lattice_protocol::{Signers, ValidatorId};
use std::time::Duration;
use tokio::time::Instant;

/// Longer than a dead leader holds up a network that has a quorum without us.
const STUCK_AFTER: Duration = Duration::from_secs(4);

pub enum Rejoin {
    Asking {
        answered: Signers,
    },
    /// A quorum had reached no further than `joined`.
    SittingOut {
        joined: u64,
        since: Instant,
    },
    Voting {
        joined: u64,
        from: u64,
    },
}

impl Rejoin {
    pub fn new(me: ValidatorId) -> Self {
        Self::Asking { answered: Signers::from_iter([me]) }
    }

    pub fn awaits(&self, peer: ValidatorId) -> bool {
        matches!(self, Self::Asking { answered } if !answered.contains(peer))
    }

    /// Records a fresh answer, once we have come as far (`view`) as it claims.
    pub fn answered(&mut self, peer: ValidatorId, quorum: usize, view: u64, now: Instant) {
        if let Self::Asking { answered } = self
            && answered.insert(peer)
            && answered.count() >= quorum
        {
            *self = Self::SittingOut { joined: view, since: now };
        }
    }

    /// `moved` is when the view last changed.
    pub fn observe(&mut self, progress: Progress, moved: Instant, now: Instant) {
        let Self::SittingOut { joined, since } = *self else { return };
        let horizon = next_term_start(joined);
        // A forgotten nullify vote also forbids finalize votes for the rest of its term, until a
        // finalization shows that it came to nothing.
        if progress.finalized >= horizon || progress.view >= horizon + TERM_VIEWS {
            *self = Self::Voting { joined, from: progress.view };
        } else if now - moved.max(since) >= STUCK_AFTER {
            // A rolled-back node may now contradict itself, and so stays one of the faults.
            tracing::info!(view = progress.view, "the network is stuck without us: voting");
            *self = Self::Voting { joined, from: progress.view };
        }
    }

    pub fn may_vote(&self, view: u64) -> bool {
        matches!(self, Self::Voting { from, .. } if view >= *from)
    }

    /// The view that the network had reached when this node started.
    pub fn joined(&self) -> Option<u64> {
        match self {
            Self::Asking { .. } => None,
            Self::SittingOut { joined, .. } | Self::Voting { joined, .. } => Some(*joined),
        }
    }
}
