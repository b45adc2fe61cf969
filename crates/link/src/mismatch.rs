//! Peers of another release or genesis. Every release begins its datagrams with the same eight
//! bytes, and answers a stranger with its own. None of that is authenticated.

use crate::frame::Origin;
use lattice_protocol::{HexBytes, ValidatorId};
use std::{cmp::Ordering, fmt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub(crate) theirs: Origin,
    pub(crate) ours: Origin,
}

impl Mismatch {
    pub fn peer(&self) -> ValidatorId {
        self.theirs.sender
    }

    /// The peer's, against this build's.
    pub fn release(&self) -> Ordering {
        self.theirs.version.cmp(&self.ours.version)
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { theirs, ours }, peer) = (self, self.peer());
        if self.release().is_eq() {
            let [theirs, ours] = [theirs.network, ours.network].map(HexBytes);
            write!(f, "validator {peer} has another genesis: its id starts {theirs}, ours {ours}")
        } else {
            let (theirs, ours) = (theirs.version, ours.version);
            let behind = if theirs < ours { "that validator" } else { "this node" };
            write!(
                f,
                "validator {peer} runs another release: its messages have version {theirs}, and this node's {ours}. That is expected for a moment while a network switches releases. If it lasts, {behind} must be upgraded"
            )
        }
    }
}
