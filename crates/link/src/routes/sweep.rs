//! Finding a neighbour when no one answers. There may be only one, which the budget would take minutes to reach.
//!
//! So each peer in turn gets a single ping. The first echo ends that, however late it is, so a queue
//! that passes anything is not swept for long.

use super::{Errand, Path, Route, Routes, is_within};
use crate::{
    Limit, Limiter,
    frame::Control,
    timers::{CHECK_EVERY, SWEPT_EVERY},
};
use tokio::time::Instant;

/// One or two may just be down.
const LONELY_AFTER: usize = 3;
const PINGS_A_TICK: usize = 8;

#[derive(Default)]
pub struct Sweep {
    /// Peers that have fallen silent since any answered directly.
    silent_in_a_row: usize,
    echoed: Option<Instant>,
    /// Counted from this node's own rank, so that not all ping the same peer.
    turn: usize,
    pings: Limiter,
}

impl Sweep {
    pub fn note_echo(&mut self, now: Instant) {
        (self.silent_in_a_row, self.echoed) = (0, Some(now));
    }

    pub fn note_silence(&mut self) {
        self.silent_in_a_row += 1;
    }
}

impl Routes {
    pub(super) fn sweep_if_lonely(&mut self, now: Instant) {
        let Sweep { silent_in_a_row, echoed, turn, pings } = &mut self.sweep;
        if *silent_in_a_row < LONELY_AFTER || is_within(*echoed, CHECK_EVERY, now) {
            return;
        }
        let all = self.seats.count();
        let limit =
            Limit { per_second: all as f64 / SWEPT_EVERY.as_secs_f64(), at_once: all as f64 };
        for _ in (0..PINGS_A_TICK).take_while(|_| pings.admit(1, limit, now)) {
            *turn += 1;
            let peer = self.seats.at_rank((usize::from(self.me) + *turn) % all);
            if peer != self.me && !self.silent.contains(&peer) {
                let route = Route { relays: Path::new(), is_checked: true };
                self.errands.push(Errand::Say(peer, route, Control::Ping));
            }
        }
    }
}
