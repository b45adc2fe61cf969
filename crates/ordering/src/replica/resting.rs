//! When this node, as a [spare](crate::spares), casts no vote.
//!
//! Safety never needs a vote, and whatever vote it does cast is checked and stored as any other.
//! For progress it is enough that a prod ends the rest. The other conditions save that prod.

#[cfg(test)]
mod tests;

use super::{Action, Replica};
use crate::{
    CertifiedBallot, Progress, is_spare, next_term_start, spares::SPARE_EVERY, spares_in, term_of,
};
use lattice_link::timers::{ms, ticks};
use lattice_protocol::{Signers, ValidatorId, VoteKind};
use std::time::Duration;
use tokio::time::Instant;

/// Spares that were needed go on voting until a multiple of this. So all try resting at one view,
/// and the missing cost a prod only then.
const SHIFT_VIEWS: u64 = 16;
/// Spares count as needed if over one in so many validators is a spare that has signed. A few always
/// vote for reasons of their own, such as a lost datagram.
const FEW_SPARES: usize = 50;
/// For the finalization that would spare a notarization its check. Votes seldom take longer.
const FINALIZATION_AWAITED_FOR: Duration = ticks(3);
/// Without the spares a quorum needs its farthest site, so they rest only where most peers are near.
const NEAR_ROUND_TRIP: Duration = ms(60);
/// Busy hosts delay echoes too, and they gain most from a rest. Distances do not change so quickly.
const NEAR_FOR_VIEWS: u64 = 512;
/// About 170 entries, whose signatures take longer to check than a certificate does.
const LONG_BODY_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Rest {
    /// It has been asked to vote up to this view.
    called_until: u64,
    /// Its peers count as near up to this one,
    near_until: u64,
    /// unless enough echoes have shown otherwise (`journal/shorter-heights.md`).
    are_many_far: bool,
    /// A notarization that has not been checked, with its sender and time of arrival.
    unchecked: Option<(ValidatorId, CertifiedBallot, Instant)>,
}

impl Replica {
    pub(super) fn is_spare_in(&self, view: u64) -> bool {
        is_spare(self.committee.seats(), self.me, view)
    }

    /// `view` is the current one, or the one just notarized.
    pub(super) fn rests_in(&self, view: u64) -> bool {
        let Progress { notarized, finalized, .. } = self.progress();
        // Long batches cut terms short, and their finalizations come late.
        let unfinalized = SPARE_EVERY * (1 + u64::from(self.is_batch_long(view)));
        let goes_well = view <= next_term_start(notarized)
            && finalized + unfinalized >= view.min(notarized + 1);
        self.is_spare_in(view)
            && view > self.rest.called_until.max(self.record.voted)
            && view <= self.rest.near_until
            && !self.rest.are_many_far
            && goes_well
            && self.joined().is_some()
            && !self.is_holding()
            && !self.timeouts.delays.are_slow()
            && self.notarization().is_some_and(|newest| !self.shows_need_of_spares(newest, view))
    }

    /// Whether this node rests in a view whose batch is long. It then leaves the batch alone until
    /// a notarization shows that a quorum has checked it, or until it is called to vote.
    pub fn leaves_batch_to_voters(&self) -> bool {
        let view = self.progress().view;
        self.is_batch_long(view) && self.rests_in(view)
    }

    fn is_batch_long(&self, view: u64) -> bool {
        self.proposals.get(&view).is_some_and(|it| it.proposal.batch.body.len() >= LONG_BODY_BYTES)
    }

    /// Spares get no early prod, and so ask for no lost proposal. If the quorum cannot do without
    /// those who are `wanting` it, they will have lost it too, and may soon be needed.
    pub(super) fn with_spares_if_many(&self, wanting: Signers, view: u64) -> Signers {
        let seats = self.committee.seats();
        let spares = spares_in(seats, view).filter(|&spare| spare != self.me);
        let all = Signers::from_iter(wanting.iter().chain(spares));
        if all.count() > seats.faulty() { all } else { wanting }
    }

    /// Takes [`lattice_link::Link::distance_of_most`].
    pub fn set_distance_of_most(&mut self, round_trip: Option<Duration>) {
        self.rest.are_many_far = round_trip >= Some(NEAR_ROUND_TRIP);
    }

    pub(super) fn note_distances(&mut self) {
        let round_trip = self.timeouts.delays.round_trip;
        if !round_trip.is_zero() && round_trip < NEAR_ROUND_TRIP {
            self.rest.near_until = self.progress().view + NEAR_FOR_VIEWS;
        }
    }

    fn shows_need_of_spares(
        &self,
        CertifiedBallot { ballot, certificate }: &CertifiedBallot,
        view: u64,
    ) -> bool {
        let seats = self.committee.seats();
        let signed = spares_in(seats, ballot.view).filter(|&it| certificate.signers.contains(it));
        view <= ballot.view.next_multiple_of(SHIFT_VIEWS)
            && signed.count() > seats.count() / FEW_SPARES
    }

    /// A collector lacks such a vote. That calls only the view's spares: its voters are prodded
    /// whenever they are slow. The prod's own view is only its sender's word.
    pub(super) fn end_rest(&mut self, kind: VoteKind, view: u64, now: Instant) {
        let (is_spare, view) = (self.is_spare_in(view), view.min(self.progress().view + 1));
        let until = match kind {
            VoteKind::Notarize if is_spare => view.next_multiple_of(SHIFT_VIEWS),
            VoteKind::Finalize if is_spare => view,
            _ => 0,
        };
        if until > self.rest.called_until {
            self.rest.called_until = until;
            self.actions.push(Action::Called);
        }
        self.check_notarization(now);
    }

    /// The last view that a finalize vote in `view` claims on disk, so that the next notarize vote
    /// needs no sync of the record. A node that restarts sits these out, so they lie in one term.
    pub(super) fn view_to_claim_after(&self, view: u64) -> u64 {
        let skips_one = self.is_spare_in(view + 1) && term_of(view + 1) == term_of(view + 2);
        view + 1 + u64::from(skips_one)
    }

    /// A finalization shows all that its view's notarization does. So a node that needs no lock waits
    /// for that, and learns what is final at no further cost, unless its lane waits for the batch.
    /// Returns a certificate that cannot wait.
    pub(super) fn put_off_notarization(
        &mut self,
        from: ValidatorId,
        certified: CertifiedBallot,
        now: Instant,
    ) -> Option<CertifiedBallot> {
        let view = self.progress().view;
        let proposal = self.leaders_proposal(view).map(|held| &held.proposal);
        let may_wait = proposal
            .is_some_and(|it| (it.leader(), it.ballot()) == (from, &certified.ballot))
            && self.rest.unchecked.as_ref().is_none_or(|(_, it, _)| it.ballot.view < view)
            && self.leader(view + 1) != Some(self.me)
            && self.rests_in(view)
            && !self.leaves_batch_to_voters();
        if !may_wait {
            return Some(certified);
        }
        self.rest.unchecked = Some((from, certified, now));
        None
    }

    pub(super) fn check_notarization_if_due(&mut self, now: Instant) {
        if self
            .rest
            .unchecked
            .as_ref()
            .is_some_and(|&(.., at)| now >= at + FINALIZATION_AWAITED_FOR)
        {
            self.check_notarization(now);
        }
    }

    /// It costs nothing once a finalization has made it no news.
    fn check_notarization(&mut self, now: Instant) {
        if let Some((from, certified, _)) = self.rest.unchecked.take() {
            self.on_certified(from, certified, now);
        }
    }
}
