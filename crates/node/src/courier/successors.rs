//! Shows, takes and passes on a [`Continuation`] (`docs/recovery.md`, rule A7).

use super::{
    Continuation, Courier, PastCommittees,
    forgers::Forgers,
    letter::{Content, Sender},
};
use lattice_link::Socket;
use lattice_ordering::CertifiedBallot;
use tokio::time::Instant;

#[derive(Default)]
pub struct Successors {
    /// The first certificate of the node's own history that it has had in this run.
    begun: Option<CertifiedBallot>,
    /// A true one that a peer or a client has shown. Its witness may reach no other node.
    proof: Option<Continuation>,
    /// That came while the node was starting or stood still.
    is_heeded: bool,
    past: PastCommittees,
    /// A true proof fails if most keys have changed, so the rest that its sender shows still counts.
    pub(super) unreadable: Forgers,
}

impl Courier {
    /// Call it on every tick. A witness whose log goes on shows no lock, and needs one of these.
    pub fn note_certificates<'a>(&mut self, held: impl IntoIterator<Item = &'a CertifiedBallot>) {
        let anchored = self.succession().first().anchored_view();
        if anchored > 0 && self.successors.begun.is_none() {
            self.successors.begun = held.into_iter().find(|it| it.ballot.view > anchored).cloned();
        }
    }

    /// Whether a quorum has gone on under a later genesis file than the node's.
    pub fn is_history_given_up(&self) -> bool {
        self.successors.is_heeded
    }

    /// For a node in the history that the `nth` anchor ended.
    pub(super) fn continuation_after(&self, nth: usize) -> Option<Continuation> {
        let own = self.successors.begun.iter().chain(self.shown_of_era(self.era())).cloned();
        Continuation::among(nth, self.succession(), own)
    }

    pub(super) fn pass_on_continuation(&self, to: Sender, socket: &mut dyn Socket) {
        if let Some(proof) = &self.successors.proof {
            self.post().send_if_it_fits(
                to,
                self.era(),
                Content::Continued(proof.clone().into()),
                socket,
            );
        }
    }

    pub(super) fn wants_continuation(&self) -> bool {
        self.heeds_locks() && !self.is_history_given_up()
    }

    pub(super) fn take_continuation(
        &mut self,
        from: Sender,
        shown: Continuation,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        if !self.wants_continuation() {
            return;
        }
        if !from.is_proven {
            return self.post().send(from, Content::LockWanted, socket);
        }
        if self.successors.unreadable.is_worth_a_check(from.peer, now)
            && !self.check_continuation(shown)
        {
            self.successors.unreadable.note(from.peer, now);
        }
    }

    /// Keeps it if it is true, and returns whether it was.
    pub(super) fn check_continuation(&mut self, shown: Continuation) -> bool {
        let is_true = shown.is_true(self.succession(), &self.successors.past);
        if is_true {
            self.successors.is_heeded |= self.heeds_locks();
            self.successors.proof = Some(shown);
        }
        is_true
    }
}
