//! How many datagrams a peer may cost in a second, and how this node keeps within that at relays.

use crate::timers::SECOND;
use tokio::time::Instant;

/// What one peer may send, or have sent again.
pub const PEER_ALLOWANCE: u32 = 4000;
/// What it may have relayed. The two are apart, so that detours never crowd out direct messages.
pub const RELAY_ALLOWANCE: u32 = 8000;
/// How many of its stamps are answered.
pub const ECHO_ALLOWANCE: u32 = 50;

/// A count that starts anew each second.
#[derive(Default)]
pub struct Meter(Option<(Instant, u32)>);

impl Meter {
    pub fn read(&self, now: Instant) -> u32 {
        self.current(now).1
    }

    /// Returns the count before.
    pub fn add(&mut self, datagrams: u32, now: Instant) -> u32 {
        let (since, count) = self.current(now);
        self.0 = Some((since, count.saturating_add(datagrams)));
        count
    }

    fn current(&self, now: Instant) -> (Instant, u32) {
        self.0.filter(|&(since, _)| now - since < SECOND).unwrap_or((now, 0))
    }
}

/// Whether one more datagram may go through a relay that has carried `for_all` of ours in this
/// second, to a peer that has been sent `for_peer` through relays. Liars can draw large answers
/// through a relay of their choice, so half of our allowance there is shared out: all liars
/// together, being under a third, cannot use it up.
pub fn may_detour(for_all: u32, for_peer: u32, validators: usize) -> bool {
    let half = RELAY_ALLOWANCE / 2;
    for_all < half || for_peer < 2 * half / validators as u32
}
