//! When a node that seems only to have lagged doubts its record (`docs/recovery.md`, rule H8).
//!
//! A witness's certificate exposes only its signers. Among a multiple of three those can be just a
//! third, and the rest a quorum. If a third of that has gone back too, the lost history may have gone
//! on without the witnesses. It looks the same if the first third lies and the second has lagged, but
//! such liars could fork the log anyway.
//!
//! - **H8** If `n` is a multiple of three, a witness's notarization may expose only a third, and
//!   leave a quorum. If another third has restarted with records that end before it, those may have
//!   gone back too, and are in doubt. `lattice trust` ends the wait if they had only lagged. The
//!   same holds for a draft that the first third has forgotten. A node that lacks it is not intact,
//!   unless the draft is from its present run.

use super::{Claim, Credence, Hold, Replica};
use crate::{CertifiedBallot, Drafted};
use lattice_protocol::{Digest, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// What the peers that have restarted last said of their records.
#[derive(Default)]
pub struct PeersRecords {
    /// Each with the batch of a draft that it has forgotten.
    rolled_back: BTreeMap<ValidatorId, Option<Digest>>,
    voted: BTreeMap<ValidatorId, u64>,
    behind_a_draft: BTreeSet<ValidatorId>,
}

impl PeersRecords {
    pub fn note(
        &mut self,
        peer: ValidatorId,
        credence: Credence,
        voted: Option<u64>,
        forgotten: Option<Digest>,
    ) {
        self.rolled_back.remove(&peer);
        self.voted.remove(&peer);
        match credence {
            Credence::Behind => self.behind_a_draft.insert(peer),
            // It may have found the same as this node is about to.
            Credence::Doubtful if voted.is_some() => false,
            _ => self.behind_a_draft.remove(&peer),
        };
        match voted {
            _ if credence == Credence::Sure => {}
            Some(view) => _ = self.voted.insert(peer, view),
            None => _ = self.rolled_back.insert(peer, forgotten),
        }
    }

    pub fn may_have_gone_back(&self, peer: ValidatorId) -> bool {
        self.rolled_back.contains_key(&peer) || self.behind_a_draft.contains(&peer)
    }
}

impl Replica {
    /// For its answers. A record that was only emptied shows no rollback.
    pub(super) fn recorded_view(&self) -> Option<u64> {
        let before_hold = match self.may_have_lost_a_released_hold() {
            true => 0,
            false => self.released_hold().map_or(u64::MAX, |it| it.progress.view),
        };
        let is_rolled_back = self.claim == Claim::RolledBack && self.saved_voted > 0;
        (!is_rolled_back).then_some(self.saved_voted.min(before_hold))
    }

    /// Its record then covers any lost vote, so no witness can expose it.
    fn may_have_lost_a_released_hold(&self) -> bool {
        self.record.drafts.bare_released_lock > self.progress().finalized
    }

    pub(super) fn drafted(&self) -> Drafted {
        // The stalled ones go with the same answer.
        let mut shown = self.stalled_drafts().chain(self.certificates.drafts().values());
        let is_forgotten = |it: &&CertifiedBallot| {
            it.certificate.signers.contains(self.me) && self.lacks_draft(&it.ballot)
        };
        let forgotten =
            (self.claim == Claim::RolledBack).then(|| shown.find(is_forgotten)).flatten();
        Drafted {
            last_view: self.record.drafts.last_view().max(self.record.locked_view()),
            forgotten: forgotten.map(|it| it.ballot.header),
        }
    }

    /// Rule T8. It has helped those that went back to notarize a rival, which outranks the witness's lock.
    pub(super) fn retire_record_if_it_has_backed_a_rival(&mut self) {
        let seats = self.committee.seats();
        let PeersRecords { rolled_back, voted, .. } = &self.hold.records;
        let can_be_a_rival = |own| {
            let unexposable = voted.values().filter(|&&view| view == 0).count() + own;
            rolled_back.len() + unexposable >= 2 * seats.quorum() - seats.count()
        };
        let (claim, remedy) = if self.claim != Claim::RolledBack
            && self.released_hold().is_some_and(|it| !it.shown.is_empty())
            && can_be_a_rival(0)
        {
            (
                Claim::RolledBack,
                "Continue the network from a witness's folder, with `lattice genesis`",
            )
        } else if matches!(self.claim, Claim::Own | Claim::Inherited)
            && !self.hold.run.was_trusted
            && self.may_have_lost_a_released_hold()
            && !rolled_back.is_empty()
            && can_be_a_rival(1)
        {
            (
                Claim::Lost,
                "Its data folder is lost. If it has not gone back too, run `lattice trust`",
            )
        } else {
            return;
        };
        tracing::warn!(
            "under release 0.5.0 this node may have voted in a hold, beside disks that had gone back, so \
             its signing record does not count. {remedy}"
        );
        self.join_anew();
        self.save_claim(claim);
    }

    /// More leave no quorum anyway.
    fn vouches_beside_just_a_third(&self) -> bool {
        let seats = self.committee.seats();
        let just_a_third = 2 * seats.quorum() - seats.count()..=seats.faulty();
        just_a_third.contains(&self.hold.records.rolled_back.len())
            && matches!(self.claim, Claim::Own | Claim::First | Claim::Inherited)
            && !self.hold.run.was_trusted
    }

    /// A third misses some draft in many a plain hold, so only one from before this run counts. It is
    /// not if one of its signers, which has not gone back, has since been heard without it.
    ///
    /// New drafts reuse the views of lost ones, so peers cannot tell this from a view, and are told.
    pub(super) fn lacks_a_forgotten_draft(&self) -> bool {
        let Hold { records, run, .. } = &self.hold;
        let is_from_before = |draft: &CertifiedBallot| {
            let signers = draft.certificate.signers.iter();
            let witnesses = signers.filter(|it| !records.rolled_back.contains_key(it));
            let mut said = witnesses.filter_map(|it| run.drafted_at_first.get(&it));
            said.all(|&view| view >= draft.ballot.view)
        };
        let named = records.rolled_back.values().flatten();
        let mut forgotten = named.filter_map(|batch| self.certificates.drafts().get(batch));
        self.vouches_beside_just_a_third()
            && (self.joined().is_none() || self.is_holding())
            && forgotten.any(|it| self.lacks_draft(&it.ballot) && is_from_before(it))
    }

    pub(super) fn doubt_record_if_a_quorum_is_behind(&mut self) {
        if !self.vouches_beside_just_a_third() {
            return;
        }
        let newest = self.progress().notarized;
        let PeersRecords { rolled_back, voted, behind_a_draft } = &self.hold.records;
        let is_quorum = |others| rolled_back.len() + others + 1 >= self.committee.seats().quorum();
        let is_from_before = self.joined().is_none_or(|view| self.is_holding() && newest < view);
        let lacks_notarization = is_from_before
            && self.recorded_view() < Some(newest)
            && is_quorum(voted.values().filter(|&&view| view < newest).count());
        let lacks_draft = is_quorum(behind_a_draft.len()) && self.lacks_a_forgotten_draft();
        if !(lacks_notarization || lacks_draft) {
            return;
        }
        tracing::warn!(
            "a third of the validators have gone back to old disks, and this node is as far behind, with \
             another third. If its signing record is not from a snapshot, run `lattice trust`"
        );
        if self.joined().is_some() {
            self.join_anew();
        }
        self.claim = Claim::Lost;
        // Its limit on voting is not saved, since the others must still find it behind.
        self.save_record();
    }
}
