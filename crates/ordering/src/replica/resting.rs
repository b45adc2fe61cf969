//! When this node, as a [spare](crate::spares), casts no vote.
//!
//! Safety never needs a vote, and whatever vote it does cast is checked and stored as any other.
//! It takes a voter's lock all the same, since it may be the only witness of a rollback.
//! For progress it is enough that a prod ends the rest. The other conditions save that prod.

#[cfg(test)]
mod tests;

use super::{Action, Replica};
use crate::{CertifiedBallot, Progress, is_spare, next_term_start, spares::SPARE_EVERY, spares_in};
use lattice_link::timers::ms;
use lattice_protocol::{Signers, VoteKind};
use std::time::Duration;

/// Spares that were needed go on voting until a multiple of this. So all try resting at one view,
/// and the missing cost a prod only then.
const SHIFT_VIEWS: u64 = 16;
/// Spares count as needed if over one in so many validators is a spare that has signed. A few always
/// vote for reasons of their own, such as a lost datagram.
const FEW_SPARES: usize = 50;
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
    pub(super) fn end_rest(&mut self, kind: VoteKind, view: u64) {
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
    }
}
