//! When a node that seems only to have lagged doubts its record (`docs/recovery.md`, rule H8).
//!
//! A witness's certificate exposes only its signers. Among a multiple of three those can be just a
//! third, and the rest a quorum. If a third of that has gone back too, the lost history may have gone
//! on without the witnesses. It looks the same if the first third lies and the second has lagged, but
//! such liars could fork the log anyway.

use super::{Claim, Credence, Replica};
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, BTreeSet};

/// What the peers that have restarted last said of their records.
#[derive(Default)]
pub struct PeersRecords {
    rolled_back: BTreeSet<ValidatorId>,
    voted: BTreeMap<ValidatorId, u64>,
}

impl PeersRecords {
    pub fn note(&mut self, peer: ValidatorId, credence: Credence, voted: Option<u64>) {
        self.rolled_back.remove(&peer);
        self.voted.remove(&peer);
        match voted {
            _ if credence == Credence::Sure => {}
            Some(view) => _ = self.voted.insert(peer, view),
            None => _ = self.rolled_back.insert(peer),
        }
    }
}

impl Replica {
    /// For its answers. A record that was only emptied shows no rollback.
    pub(super) fn recorded_view(&self) -> Option<u64> {
        let before_hold = self.released_hold().map_or(u64::MAX, |it| it.progress.view);
        let is_rolled_back = self.claim == Claim::RolledBack && self.saved_voted > 0;
        (!is_rolled_back).then_some(self.saved_voted.min(before_hold))
    }

    /// Rule T8. It has helped those that went back to notarize a rival, which outranks the witness's lock.
    pub(super) fn retire_record_if_it_has_backed_a_rival(&mut self) {
        let seats = self.committee.seats();
        if self.claim != Claim::RolledBack
            && self.released_hold().is_some_and(|it| !it.shown.is_empty())
            && self.hold.records.rolled_back.len() >= 2 * seats.quorum() - seats.count()
        {
            tracing::warn!("the previous release has voted beside disks that had gone back");
            self.join_anew();
            self.save_claim(Claim::RolledBack);
        }
    }

    pub(super) fn doubt_record_if_a_quorum_is_behind(&mut self) {
        let (seats, newest) = (self.committee.seats(), self.progress().notarized);
        let PeersRecords { rolled_back, voted } = &self.hold.records;
        // More leave no quorum anyway.
        let just_a_third = 2 * seats.quorum() - seats.count()..=seats.faulty();
        let is_from_before = self.joined().is_none_or(|view| self.is_holding() && newest < view);
        let is_behind = self.claim == Claim::Own
            && !self.hold.run.was_trusted
            && self.recorded_view() < Some(newest);
        let others_behind = || voted.values().filter(|&&view| view < newest).count();
        if !(just_a_third.contains(&rolled_back.len())
            && is_from_before
            && is_behind
            && rolled_back.len() + others_behind() + 1 >= seats.quorum())
        {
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
