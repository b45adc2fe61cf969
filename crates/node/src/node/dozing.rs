//! A voter whose log runs smoothly has nothing to retry or repair, and need not wake for every tick.

use super::Node;
use crate::timers::TICK;
use lattice_ordering::Progress;
use tokio::time::Instant;

/// By how many ticks a repair can come late, if its loss is the first of a while.
const TICKS_SLEPT_THROUGH: u32 = 2;
/// A view that is older may have lost its leader.
const SMOOTH_VIEW_TICKS: u32 = 5;
const SMOOTH_LOSS: f64 = 0.002;
/// Among fewer, one node's delay can hold up the quorum.
const FEWEST_VALIDATORS: usize = 48;

impl Node {
    /// When to wake for the tick that is `due`. Anything that wakes the node sooner runs that too.
    pub(super) fn wake_for_tick(&self, due: Instant) -> Instant {
        let Progress { view, notarized, .. } = self.replica.progress();
        let runs_smoothly = self.seat.committee.seats().count() >= FEWEST_VALIDATORS
            && view == notarized + 1
            && self.network.link.loss() < SMOOTH_LOSS
            && !self.replica.has_given_up()
            && !self.replica.awaits_own_vote()
            && !self.leads_soon()
            && !self.awaits_finality();
        let smooth_until = self.replica.view_began() + TICK * SMOOTH_VIEW_TICKS;
        match runs_smoothly {
            true => smooth_until.clamp(due, due + TICK * TICKS_SLEPT_THROUGH),
            false => due,
        }
    }
}
