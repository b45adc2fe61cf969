//! How far the network was when this node started.
//!
//! A finalization rests on a quorum's locks, which outlive their data folders. So one of any quorum
//! that answers now proves a view beyond every verdict that a client can have seen.

use lattice_protocol::{Signers, ValidatorId};

pub enum Rejoin {
    Asking { answered: Signers },
    Joined { view: u64 },
}

impl Rejoin {
    pub fn new(me: ValidatorId) -> Self {
        Self::Asking { answered: Signers::from_iter([me]) }
    }

    pub fn awaits(&self, peer: ValidatorId) -> bool {
        matches!(self, Self::Asking { answered } if !answered.contains(peer))
    }

    /// Records a fresh answer, once we have come as far (`view`) as it claims. Returns whether it
    /// completes the quorum.
    pub fn answered(&mut self, peer: ValidatorId, quorum: usize, view: u64) -> bool {
        let Self::Asking { answered } = self else { return false };
        let is_last = answered.insert(peer) && answered.count() >= quorum;
        if is_last {
            *self = Self::Joined { view };
        }
        is_last
    }

    pub fn answers(&self) -> Option<usize> {
        let Self::Asking { answered } = self else { return None };
        Some(answered.count())
    }

    pub fn joined(&self) -> Option<u64> {
        let Self::Joined { view } = self else { return None };
        Some(*view)
    }
}
