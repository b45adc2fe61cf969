//! Proof that a network has been continued (`docs/recovery.md`, rule A7).
//!
//! Nodes with the old genesis file may have forgotten nothing of their own history, so no vote exposes
//! them. But a quorum's certificate under an id that follows from theirs shows that it was given up. A
//! certificate alone would not, since keys are used again in other networks.
//!
//! - **A7** Validators and followers also show it a certificate of the new history, and how that id
//!   follows from its own. A quorum must have signed, under its present keys or those of an earlier
//!   era, and over a third of its present keys must be among them. A node that is starting or
//!   stands still then takes no more part in that run, and passes the proof on. Its status has the
//!   wait `genesis`.

use super::{ancestors::finalization_at, letter::lock_form, testimony::finalization_in};
use crate::node::finalization_of;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Anchor, Descent, Digest, Finality, PastVoters, VoteKind, era_of};
use lattice_store::StoredSuccession;
use serde::{Deserialize, Serialize};
use std::sync::Mutex;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Continuation {
    /// From the recipient's history to `history`.
    descents: Vec<Descent>,
    history: Digest,
    #[serde(with = "lock_form")]
    begun: CertifiedBallot,
}

impl Continuation {
    /// From a client's handovers and its newest proof, for the history that the `nth` anchor ended.
    pub fn after(nth: usize, known: &StoredSuccession, newest: Option<Finality>) -> Option<Self> {
        Self::among(nth, known, newest.map(finalization_in))
    }

    /// The earliest certificate is the likeliest to have only keys which the recipient knows.
    pub(super) fn among(
        nth: usize,
        known: &StoredSuccession,
        own: impl IntoIterator<Item = CertifiedBallot>,
    ) -> Option<Self> {
        let genesis = known.first();
        let anchors = &genesis.genesis().anchors[nth..];
        let era = era_of(anchors.first()?.view);
        let endings = known.handovers(era..era + 2).flatten().map(|it| finalization_of(&it));
        let later_anchors = anchors[1..].iter().map(finalization_at);
        let with_descents = |begun: CertifiedBallot| {
            let view = begun.ballot.view;
            let last = anchors.iter().rposition(|it| it.view < view)?;
            (view > anchors[last].last_view()).then(|| Self {
                descents: anchors[..=last].iter().map(Anchor::descent).collect(),
                history: *genesis.history_at(view),
                begun,
            })
        };
        let proofs = endings.chain(later_anchors).chain(own).filter_map(with_descents);
        proofs.min_by_key(|it| it.begun.ballot.view)
    }

    /// Whether it follows from the history of `known`. The ids come last, since they take a reading of
    /// every handover.
    pub fn is_true(&self, known: &StoredSuccession, past: &PastCommittees) -> bool {
        let Self { descents, history, begun } = self;
        let present = known.current();
        begun.ballot.kind != VoteKind::Nullify
            && !present.histories().contains(history)
            && self.is_signed(known, past)
            && {
                let ends = known.handovers(0..present.era());
                let ends = Vec::from_iter(ends.map_while(|it| Some(it.ok()?.header.digest())));
                let follow = |id: Digest, next: &Descent| next.id_after(&id, &ends);
                descents.iter().try_fold(*present.history(), follow) == Some(*history)
            }
    }

    /// Retired keys may be anyone's by now. So over a third of the present ones must be among the signers.
    fn is_signed(&self, known: &StoredSuccession, past: &PastCommittees) -> bool {
        let CertifiedBallot { ballot, certificate } = &self.begun;
        let (present, era) = (known.current(), era_of(ballot.view));
        let message = ballot.message(&self.history);
        let by_earlier_keys = |voters: &PastVoters| {
            let kept = certificate.signers.iter().filter(|&seat| voters.has_kept_key(seat, era));
            kept.count() > present.seats().faulty()
                && voters.verify_certificate(era, &message, certificate)
        };
        // Where that era's keys are not at hand, they may still be the present ones.
        let earlier = (era < present.era()).then(|| past.ask(known, by_earlier_keys)).flatten();
        earlier.unwrap_or_else(|| present.verify_certificate(&message, certificate))
    }
}

/// They are worked out only once someone shows a certificate of an earlier era, since that reads every
/// handover.
#[derive(Default)]
pub struct PastCommittees(Mutex<Option<PastVoters>>);

impl PastCommittees {
    /// `None` while a handover is damaged.
    fn ask<T>(&self, known: &StoredSuccession, question: impl Fn(&PastVoters) -> T) -> Option<T> {
        let (mut kept, era) = (self.0.lock().expect("no holder panics"), known.current().era());
        kept.take_if(|voters| voters.era() > era);
        let voters = kept.get_or_insert_with(|| PastVoters::new(known.first()));
        for handover in known.handovers(voters.era()..era).map_while(Result::ok) {
            voters.follow(&handover);
        }
        (voters.era() == era).then(|| question(voters))
    }
}
