//! A leader may send its next batch while its last is still being notarized (`journal/proposing-ahead.md`).
//!
//! Such a proposal is only early data. It lacks its parent's certificate, and gets no vote until a
//! node has added the one that it has checked itself. From then on it is a proposal like any other.
//! Both views lie in one term, so a leader risks only its own.

use super::{Delays, Replica};
use crate::{Batch, ORDINARY_LINE, shape::LOSSY_FROM, starts_term};
use lattice_protocol::Digest;
use tokio::time::Instant;

/// For a line of so many bytes a second, which loses this share. On a poorer one the two would be in
/// each other's way, and the second no longer makes up for a certificate that is lost.
pub fn carries_two_proposals((line, loss): (f64, f64), delays: Delays) -> bool {
    line >= ORDINARY_LINE && loss < LOSSY_FROM && !delays.are_slow()
}

impl Replica {
    /// The view for which this node may propose ahead, and its own batch on which that would build.
    pub fn view_to_propose_ahead(&self) -> Option<(u64, Digest)> {
        let view = self.progress().view;
        let last = self.own_proposal(view).filter(|_| self.leader(view) == Some(self.me))?;
        // A draft would open the next view too, and the proposal could not build on that.
        let may_draft =
            self.is_holding() || self.draft().is_some() || self.may_be_needed_for_a_draft();
        let has_room = carries_two_proposals((self.line, self.loss), self.timeouts.delays);
        let is_open = !starts_term(view + 1) && !self.proposals.contains_key(&(view + 1));
        (is_open && !may_draft && has_room && !self.has_given_up())
            .then_some((view + 1, last.ballot().header))
    }

    /// `batch` is for [`Self::view_to_propose_ahead`].
    pub fn propose_ahead(&mut self, batch: Batch, now: Instant) {
        let view = self.progress().view;
        self.send_proposal(batch, (view + 1, view), None, now);
    }

    /// The current view has just opened. A proposal that came ahead gets its parent, or is dropped.
    pub(super) fn complete_proposal(&mut self, now: Instant) {
        let view = self.progress().view;
        let Some(held) = self.proposals.get_mut(&view).filter(|it| it.proposal.is_ahead()) else {
            return;
        };
        held.proposal.complete_with(self.certificates.notarization());
        if held.proposal.is_ahead() {
            self.proposals.remove(&view);
            self.spreads.remove(&view);
            return;
        }
        held.since = now;
        let bytes = held.proposal.batch.body.len();
        self.allow_for_proposal(view, bytes);
        if let Some(spread) = self.spreads.get(&view) {
            // Voters begin to check it only when the certificate reaches them.
            let certified = now + self.timeouts.delays.round_trip / 2;
            self.collect_votes(view, spread.arrived.max(certified));
        }
    }
}
