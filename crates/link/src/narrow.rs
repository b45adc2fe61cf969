//! Paths that pass small datagrams and drop full ones, as a tunnel can.
//!
//! Such a path passes every check, and no long message. So a peer that keeps needing the same
//! fragments is checked with full datagrams only, until it has long needed no detour.

use super::{
    DATAGRAM_BYTES, Link, Priority, Socket,
    frame::{self, Body, Control},
    queue::{Destination, Parcel},
};
use crate::timers::CHECKED_IN_FULL_FOR;
use lattice_protocol::{Digest, ValidatorId};
use tokio::time::Instant;

/// Even where 30% are lost, chance does that to only one fragment in 400.
const VAIN_REPAIRS: u8 = 5;
/// A message that is no longer than this fits IPv4's least MTU of 576.
const SHORT_MESSAGE_BYTES: usize = 512;

/// The last long message that went to a peer.
pub struct Repeated {
    /// Of its first fragment.
    digest: Digest,
    sent: Instant,
    repeats: u8,
}

impl Link {
    /// A peer that gets no fragment of a message asks for no repair, but the layers above repeat it.
    pub(super) fn note_repeats(&mut self, to: &[ValidatorId], message: &[u8]) {
        if message.len() <= SHORT_MESSAGE_BYTES {
            return;
        }
        let (digest, now) =
            (Digest::of(&[&message[..message.len().min(DATAGRAM_BYTES)]]), self.now);
        for &peer in to {
            let last = &mut self.peers[usize::from(peer)].repeated;
            let same = last.take().filter(|last| last.digest == digest);
            // Copies that leave together are one try.
            let repeats = same.map_or(0, |it| it.repeats.saturating_add((it.sent < now).into()));
            *last = Some(Repeated { digest, sent: now, repeats });
            self.note_vain_repairs(peer, repeats);
        }
    }

    /// `peer` needs it again, and none of the last `vain` repairs has brought it anything.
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
            let mut datagram = Vec::new();
            self.seal_full_ping(peer, self.stamp(), relays, &mut datagram);
            let first_hop = Destination::Seat(relays.first().copied().unwrap_or(peer));
            self.post(Parcel::new(first_hop, datagram), Priority::Own, None, socket);
        }
        true
    }

    pub(super) fn seal_full_ping(
        &mut self,
        peer: ValidatorId,
        stamp: u32,
        relays: &[ValidatorId],
        out: &mut Vec<u8>,
    ) {
        let start = out.len();
        let write = |out: &mut Vec<u8>| {
            frame::write_delivery(stamp, relays, &Body::Control(Control::Ping), out);
            frame::fill(out, start, relays.len());
        };
        self.seal(peer, write, out);
        self.wrap(peer, relays, start, out);
    }
}
