//! Finalizations that wait to be checked.
//!
//! Voting needs only notarizations, and one finalization covers all before it. So while no client
//! looks, a node spares itself most of these pairing checks.

use super::Replica;
use crate::{CertifiedBallot, timers::DEFERRED_FOR};
use lattice_protocol::{ValidatorId, VoteKind};
use tokio::time::Instant;

#[derive(Default)]
pub struct Deferred {
    is_allowed: bool,
    /// With their senders and times of arrival, in rising views.
    unchecked: Vec<(ValidatorId, CertifiedBallot, Instant)>,
}

impl Replica {
    pub fn allow_deferring(&mut self, is_allowed: bool, now: Instant) {
        self.deferred.is_allowed = is_allowed;
        self.check_deferred_if_due(now);
    }

    pub fn is_deferring(&self) -> bool {
        !self.deferred.unchecked.is_empty()
    }

    /// Only a finalization of what this node has voted to finalize can tell it nothing else. A second
    /// one for a view is checked at once, so a forgery cannot take the place of the true one.
    pub(super) fn on_lone_certified(
        &mut self,
        from: ValidatorId,
        certified: CertifiedBallot,
        now: Instant,
    ) {
        // Whether it may rest in its next turn depends on this finalization.
        let is_own_turn = self.is_spare_in(certified.ballot.view);
        let (ballot, Deferred { is_allowed, unchecked }) = (certified.ballot, &mut self.deferred);
        let own = self.own_votes.get(&(ballot.view, VoteKind::Finalize));
        if *is_allowed
            && !is_own_turn
            && own.is_some_and(|vote| vote.ballot == ballot)
            && unchecked.last().is_none_or(|(_, last, _)| last.ballot.view < ballot.view)
        {
            unchecked.push((from, certified, now));
        } else {
            self.on_certified(from, certified, now);
        }
    }

    /// The newest goes first, since the others are no news once it has passed.
    pub(super) fn check_deferred_if_due(&mut self, now: Instant) {
        let finalized = self.progress().finalized;
        let Deferred { is_allowed, unchecked } = &mut self.deferred;
        unchecked.retain(|(_, certified, _)| certified.ballot.view > finalized);
        if unchecked.first().is_some_and(|&(.., at)| !*is_allowed || now >= at + DEFERRED_FOR) {
            for (from, certified, _) in std::mem::take(unchecked).into_iter().rev() {
                self.on_certified(from, certified, now);
            }
        }
    }
}
