//! Peers of another release or genesis. Every release begins its datagrams with the same eight
//! bytes, and answers a stranger with its own. None of that is authenticated.

use crate::frame::Origin;
use lattice_protocol::{Digest, HexBytes, ValidatorId};
use std::{cmp::Ordering, fmt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub(crate) theirs: Origin,
    pub(crate) ours: Origin,
}

impl Mismatch {
    /// A datagram that a node of any other release refuses, at the address of the seat `me`.
    pub fn question(network: &Digest, me: ValidatorId) -> Vec<u8> {
        let mut datagram = Vec::new();
        Origin::new(network, me).write(&mut datagram);
        datagram.push(0);
        datagram
    }

    /// Takes any bytes. `None` unless they are from another release in this network.
    pub fn of_release(datagram: &[u8], network: &Digest, me: ValidatorId) -> Option<Self> {
        let (theirs, ours) = (Origin::read(datagram)?, Origin::new(network, me));
        (theirs.network == ours.network && theirs.version != ours.version)
            .then_some(Self { theirs, ours })
    }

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
