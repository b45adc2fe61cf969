//! Proof that the network has been continued, for nodes that still have the old genesis file
//! (`docs/recovery.md`, rule A7).
//!
//! They may have forgotten nothing of their own history, so no vote exposes them. But a quorum's
//! certificate under an id that follows from theirs shows that it was given up. A certificate alone would
//! not, since keys are used again in other networks.

use super::{Courier, forgers::Forgers, letter::Sender};
use crate::node::finalization_of;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Anchor, Descent, Digest, VoteKind, era_of};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

#[derive(Serialize, Deserialize)]
pub struct Continuation {
    /// From the recipient's history to `history`.
    descents: Vec<Descent>,
    history: Digest,
    begun: CertifiedBallot,
}

#[derive(Default)]
pub struct Successors {
    /// The first certificate of the node's own history that it has had in this run.
    begun: Option<CertifiedBallot>,
    /// A peer has proved that the node's history was given up.
    is_proved: bool,
    /// A true proof fails if keys have changed, so the rest that its sender shows still counts.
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
        self.successors.is_proved
    }

    /// For a node in the history that the `nth` anchor ended. Its earliest certificate is the likeliest to
    /// have only keys which that node knows.
    pub(super) fn continuation_after(&self, nth: usize) -> Option<Continuation> {
        let (genesis, known) = (self.succession().first(), self.succession());
        let anchors = &genesis.genesis().anchors[nth..];
        let era = era_of(anchors[0].view);
        let endings = known.handovers(era..era + 2).flatten().map(|it| finalization_of(&it));
        let later_anchors = anchors[1..].iter().map(super::ancestors::finalization_at);
        let own = self.successors.begun.iter().chain(self.shown_of_era(self.era())).cloned();
        let with_descents = |begun: CertifiedBallot| {
            let view = begun.ballot.view;
            let last = anchors.iter().rposition(|it| it.view < view)?;
            (view > anchors[last].last_view()).then(|| Continuation {
                descents: anchors[..=last].iter().map(Anchor::descent).collect(),
                history: *genesis.history_at(view),
                begun,
            })
        };
        let proofs = endings.chain(later_anchors).chain(own).filter_map(with_descents);
        proofs.min_by_key(|it| it.begun.ballot.view)
    }

    pub(super) fn take_continuation(&mut self, from: Sender, shown: &Continuation, now: Instant) {
        let is_wanted = from.is_proven && self.heeds_locks() && !self.is_history_given_up();
        if !(is_wanted && self.successors.unreadable.is_worth_a_check(from.peer, now)) {
            return;
        }
        match self.is_true(shown) {
            true => self.successors.is_proved = true,
            false => self.successors.unreadable.note(from.peer, now),
        }
    }

    /// Only present keys count, or retired ones could stop a network. The ids come last, since they take
    /// a reading of every handover.
    fn is_true(&self, Continuation { descents, history, begun }: &Continuation) -> bool {
        let (known, committee) = (self.succession(), self.succession().current());
        let is_signed = begun.ballot.kind != VoteKind::Nullify
            && !committee.histories().contains(history)
            && committee.verify_certificate(&begun.ballot.message(history), &begun.certificate);
        is_signed && {
            let ends =
                known.handovers(0..self.era()).map_while(|it| Some(it.ok()?.header.digest()));
            let ends = Vec::from_iter(ends);
            let follow = |id: Digest, next: &Descent| next.id_after(&id, &ends);
            descents.iter().try_fold(*committee.history(), follow) == Some(*history)
        }
    }
}
