//! How many datagrams a peer may cost in a second, and how this node keeps within that at relays.

use crate::{Limit, Link};
use lattice_protocol::ValidatorId;

/// What one peer may send, or have sent again.
pub const PEER_ALLOWANCE: Limit = Limit::per_second(4000);
/// What it may have relayed. The two are apart, so that detours never crowd out direct messages.
pub const RELAY_ALLOWANCE: Limit = Limit::per_second(RELAYED_A_SECOND);
/// What it may send of blocks' data, which is apart too.
pub const BULK_ALLOWANCE: Limit = Limit::per_second(16_000);
/// How many of its stamps, knocks and questions are answered.
pub const ECHO_ALLOWANCE: Limit = Limit::per_second(50);

const RELAYED_A_SECOND: u32 = 8000;
/// The half of our allowance at a relay that goes to whichever peer needs it first.
const COMMON_HALF: Limit = Limit::per_second(RELAYED_A_SECOND / 2);

impl Link {
    /// Blocks' data leaves half of the common half to the log.
    pub(crate) fn relays_have_room_for_bulk(&self, relays: &[ValidatorId]) -> bool {
        let room = |relay| self.peers[usize::from(relay)].carried.room(COMMON_HALF, self.now);
        relays.iter().all(|&relay| room(relay) > COMMON_HALF.at_once / 2.0)
    }

    /// Whether one more datagram may go to `peer` through `relays`. Liars can draw large answers
    /// through a relay of their choice, so half of our allowance there is shared out: all liars
    /// together, being under a third, cannot use it up.
    pub(crate) fn book_relays(&mut self, peer: ValidatorId, relays: &[ValidatorId]) -> bool {
        let (peers, now) = (&mut self.peers, self.now);
        let share = Limit::per_second(RELAYED_A_SECOND / peers.len() as u32);
        let relays = || relays.iter().map(|&relay| usize::from(relay));
        if relays().any(|relay| peers[relay].carried.room(COMMON_HALF, now) < 1.0) {
            return peers[usize::from(peer)].detoured.admit(1, share, now);
        }
        relays().for_each(|relay| peers[relay].carried.spend(1.0, COMMON_HALF, now));
        true
    }
}
