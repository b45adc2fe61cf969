//! Who is up. A certificate holds only the first quorum of votes, and a node sends to few but the
//! leader, so it knows of the rest only by asking.

use super::{Need, Routes};
use crate::timers::{CHECK_EVERY, FRESH_FOR};
use lattice_protocol::ValidatorId;
use std::collections::BTreeSet;
use tokio::time::Instant;

/// A round takes this long at most, so that it leaves pings for the paths that are in use.
const TICKS_A_ROUND: usize = 50;
const LEAST_A_TICK: usize = 10;

/// Validators in neither set are up: this node, and those that have just answered it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attendance {
    /// They answer neither directly nor through others.
    pub unreached: BTreeSet<ValidatorId>,
    /// They have not answered lately, and have not been given up yet.
    pub unchecked: BTreeSet<ValidatorId>,
}

impl Routes {
    /// Checks the next few peers.
    pub fn call_roll(&mut self, now: Instant) -> Attendance {
        let validators = self.seats.count();
        for _ in 0..validators.div_ceil(TICKS_A_ROUND).max(LEAST_A_TICK) {
            self.last_called = (self.last_called + 1) % validators;
            let peer = self.seats.at_rank(self.last_called);
            if self.is_stale(peer, CHECK_EVERY, now) {
                self.check_directly(peer, Need::RollCall);
            }
        }
        let is_unchecked = |&peer: &ValidatorId| self.is_stale(peer, FRESH_FOR, now);
        Attendance {
            unreached: &self.silent - &self.detoured,
            unchecked: self.seats.ids().filter(is_unchecked).collect(),
        }
    }
}
