//! When to give up on a leader.
//!
//! The timeouts stretch when leaders prove to be alive but late, and hardly at all when they are
//! silent: doubling after every failure would let a run of bad leaders hold up the log for minutes.

use crate::term_of;
use std::time::Duration;
use tokio::time::Instant;

/// From entering a view to its proposal.
const PROPOSAL: Duration = Duration::from_millis(1500);
/// From entering a view to its notarization.
const NOTARIZATION: Duration = Duration::from_secs(4);
/// How long a leader may go on without finalizing.
const FINALIZATION: Duration = Duration::from_secs(6);

const STRETCH_IF_SILENT: Duration = Duration::from_millis(100);
const STRETCH_IF_LATE: Duration = Duration::from_millis(650);
const MAX_STRETCH: Duration = Duration::from_secs(30);
/// A view that takes no longer than this needs no stretch.
const BRISK_VIEW: Duration = Duration::from_secs(1);
/// Syncs that a view can wait for in a row: two at a voter and one at the leader.
const SYNCS_IN_A_VIEW: u32 = 3;

pub struct Timeouts {
    stretch: Duration,
    /// What a sync of this node's disk has lately taken.
    pub sync: Duration,
    view_began: Instant,
    /// The last finalization, or the start of the term.
    finalized_at: Instant,
    /// A term that we gave up on, and whose leader has not been heard from since.
    silent_term: Option<u64>,
}

impl Timeouts {
    pub fn new(now: Instant) -> Self {
        let (stretch, sync, silent_term) = <_>::default();
        Self { stretch, sync, view_began: now, finalized_at: now, silent_term }
    }

    /// How much slower than a brisk one the network is taken to be.
    pub fn stretch(&self) -> Duration {
        self.stretch
    }

    pub fn view_began(&self) -> Instant {
        self.view_began
    }

    pub fn deadline(&self, has_proposal: bool) -> Instant {
        let extra = self.stretch + self.sync * SYNCS_IN_A_VIEW;
        let view = if has_proposal { NOTARIZATION + extra * 3 / 2 } else { PROPOSAL + extra };
        (self.view_began + view).min(self.finalized_at + FINALIZATION + extra * 3)
    }

    /// Starts all timeouts afresh.
    pub fn restart(&mut self, now: Instant) {
        (self.view_began, self.finalized_at) = (now, now);
    }

    pub fn view_was_notarized(&mut self, now: Instant) {
        let needed = (now - self.view_began).saturating_sub(BRISK_VIEW);
        self.stretch = needed.clamp(self.stretch * 3 / 4, self.stretch);
        self.view_began = now;
    }

    pub fn finalized(&mut self, now: Instant) {
        self.finalized_at = now;
    }

    /// Call it once a term at most.
    pub fn expired(&mut self, view: u64) {
        self.silent_term = Some(term_of(view));
        self.stretch_by(STRETCH_IF_SILENT);
    }

    pub fn heard_leader(&mut self, view: u64) {
        if self.silent_term.take_if(|term| *term == term_of(view)).is_some() {
            self.stretch_by(STRETCH_IF_LATE);
        }
    }

    fn stretch_by(&mut self, more: Duration) {
        self.stretch = (self.stretch + more).min(MAX_STRETCH);
    }
}
