//! Paths that pass small datagrams and drop full ones, as a tunnel can.
//!
//! Such a path passes every check, and no message of several fragments. So a peer that keeps asking
//! for the same fragments is checked with full datagrams only, until it has long needed no detour.

use super::{
    Link, Socket,
    frame::{self, Body, Control},
};
use crate::timers::CHECKED_IN_FULL_FOR;
use lattice_protocol::ValidatorId;

/// Even where 30% are lost, chance does that to only one fragment in 400.
const VAIN_REPAIRS: u8 = 5;

impl Link {
    /// `peer` has asked again, and none of the last `vain` repairs has brought it anything.
    pub(super) fn note_vain_repairs(&mut self, peer: ValidatorId, vain: u8) {
        if vain >= VAIN_REPAIRS {
            self.peers[usize::from(peer)].narrow_since = Some(self.now);
        }
    }

    /// Sends the stamp that `relays` are due in a full datagram of its own, if they may be narrow.
    /// Returns whether it did.
    pub(super) fn check_in_full(
        &mut self,
        peer: ValidatorId,
        relays: &[ValidatorId],
        socket: &mut dyn Socket,
    ) -> bool {
        let (now, is_detoured) = (self.now, self.routes.is_detoured(peer));
        let since = &mut self.peers[usize::from(peer)].narrow_since;
        *since = since.map(|since| if is_detoured { now } else { since });
        if since.is_none_or(|since| now - since >= CHECKED_IN_FULL_FOR) {
            *since = None;
            return false;
        }
        if self.book_relays(peer, relays) {
            let (stamp, mut datagram) = (self.stamp(), Vec::new());
            let write = |out: &mut Vec<u8>| {
                frame::write_delivery(stamp, relays, &Body::Control(Control::Ping), out);
                frame::fill(out, relays.len());
            };
            self.seal(peer, write, &mut datagram);
            self.wrap(peer, relays, 0, &mut datagram);
            self.flush(relays.first().copied().unwrap_or(peer), &mut datagram, socket);
        }
        true
    }
}
