//! Proof that a network has been continued (`docs/recovery.md`, rule A7).
//!
//! Nodes with the old genesis file may have forgotten nothing of their own history, so no vote exposes
//! them. But a quorum's certificate under an id that follows from theirs shows that it was given up. A
//! certificate alone would not, since keys are used again in other networks.

use super::{ancestors::finalization_at, letter::lock_form, testimony::finalization_in};
use crate::node::finalization_of;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Anchor, Committee, Descent, Digest, Finality, VoteKind, era_of};
use lattice_store::StoredSuccession;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex};

/// So far may a history that was given up have gone past its anchor. Each takes 1 MB among 900 validators.
const PAST_ERAS: u64 = 24;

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
            && self.is_signed(present, &past.of_era(era_of(begun.ballot.view), known))
            && {
                let ends = known.handovers(0..present.era());
                let ends = Vec::from_iter(ends.map_while(|it| Some(it.ok()?.header.digest())));
                let follow = |id: Digest, next: &Descent| next.id_after(&id, &ends);
                descents.iter().try_fold(*present.history(), follow) == Some(*history)
            }
    }

    /// Retired keys may be anyone's by now. So over a third of the present ones must be among the signers.
    fn is_signed(&self, present: &Committee, signing: &Committee) -> bool {
        let CertifiedBallot { ballot, certificate } = &self.begun;
        let key = |of: &Committee, seat| of.member(seat).map(|it| it.identity.voting_key);
        let kept = certificate.signers.iter().filter(|&it| present.seats().contains(it));
        kept.filter(|&it| key(present, it) == key(signing, it)).count() > present.seats().faulty()
            && signing.verify_certificate(&ballot.message(&self.history), certificate)
    }
}

/// Those of the last eras, and then the present one. They are worked out once in an era, and only if
/// someone shows a certificate of an earlier one, since that reads every handover.
#[derive(Default)]
pub struct PastCommittees(Mutex<Vec<Arc<Committee>>>);

impl PastCommittees {
    /// The present one if that era's is not at hand. It may have the same keys.
    fn of_era(&self, era: u64, known: &StoredSuccession) -> Arc<Committee> {
        let present = known.current();
        let eras = present.era().saturating_sub(PAST_ERAS)..present.era();
        if !eras.contains(&era) {
            return present.clone();
        }
        let mut past = self.0.lock().expect("no holder panics");
        if past.last().is_none_or(|last| last.era() != present.era()) {
            past.clear();
            let mut committee = known.first().clone();
            for handover in known.handovers(0..eras.end).map_while(Result::ok) {
                past.extend(eras.contains(&committee.era()).then(|| committee.clone()));
                _ = Committee::follow(&mut committee, &handover);
            }
            past.push(present.clone());
        }
        past.iter().find(|it| it.era() == era).unwrap_or(present).clone()
    }
}
