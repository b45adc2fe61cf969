//! What the rest make of it when a third or more have strayed (`docs/recovery.md`, rule H7).
//!
//! Only a stray can tell that its batches may replace verdicts, and it forgets that if it is wiped or
//! goes back once more. Laggards and witnesses would then make those batches final. So strays say so,
//! and whoever has heard that from enough of them remembers it too.

use super::super::{Claim, Credence, Replica};
use crate::{CertifiedBallot, Message, Progress, timers::LISTENED_FOR};
use lattice_link::timers::secs;
use lattice_protocol::{Seats, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// The pause between a stray's words to all doubles from the first of these to the second.
const TOLD_APART: [Duration; 2] = [secs(1), secs(64)];

#[derive(Default)]
pub struct Strays {
    /// Those that have said so since this view became final.
    peers: (u64, BTreeSet<ValidatorId>),
    /// The view of each one's last vote, for as long as the log may go on from its batches.
    unsuperseded: BTreeMap<ValidatorId, u64>,
    /// The newest final view, and since when this node knows of it.
    finalized: Option<(u64, Instant)>,
    /// The last view in which nothing had become final for as long as restored nodes must listen.
    stalled_in: u64,
    /// When this node last said so, and the pause after that.
    told: Option<(Instant, Duration)>,
}

impl Strays {
    fn note(
        &mut self,
        peer: ValidatorId,
        said: Credence,
        finalized: u64,
        newest: Option<&CertifiedBallot>,
    ) {
        let (since, peers) = &mut self.peers;
        if std::mem::replace(since, finalized) != finalized {
            peers.clear();
        }
        if let Credence::Strayed { voted } = said {
            peers.insert(peer);
            self.unsuperseded.insert(peer, voted);
        } else {
            peers.remove(&peer);
        }
        self.unsuperseded.retain(|&stray, &mut voted| {
            let is_of_lost_history = |it: &CertifiedBallot| {
                it.ballot.view > voted && it.certificate.signers.contains(stray)
            };
            voted > finalized && !newest.is_some_and(is_of_lost_history)
        });
    }

    /// Whether they leave no quorum, or are all that two quorums need share and so may have made a
    /// rival. The second takes one fewer if the seats are a multiple of three.
    fn are_too_many(&self, seats: &Seats) -> bool {
        self.peers.1.len() > seats.faulty()
            || self.unsuperseded.len() >= 2 * seats.quorum() - seats.count()
    }
}

impl Replica {
    pub(super) fn watch_for_stalls(&mut self, now: Instant) {
        let (Progress { view, finalized, .. }, strays) = (self.progress(), &mut self.hold.strays);
        strays.finalized.take_if(|(known, _)| *known != finalized);
        if now - strays.finalized.get_or_insert((finalized, now)).1 >= LISTENED_FOR {
            strays.stalled_in = view;
        }
    }

    /// Then it is none of the laggards that a rival needs, who waited for the restored nodes to join.
    fn has_seen_the_log_go_on(&self) -> bool {
        let finalized = self.progress().finalized;
        self.covering_view().is_some_and(|view| finalized >= view.max(self.hold.strays.stalled_in))
    }

    /// A peer that has joined asks only one at a time, so this answers a question that no one has put.
    pub(super) fn tell_of_straying_if_due(&mut self, now: Instant) {
        let told = self.hold.strays.told;
        if !self.has_strayed() || told.is_some_and(|(at, pause)| now < at + pause) {
            return;
        }
        let pause = told.map_or(TOLD_APART[0], |(_, pause)| TOLD_APART[1].min(2 * pause));
        self.hold.strays.told = Some((now, pause));
        let credence = Credence::Strayed { voted: self.saved_voted };
        let (progress, certificates) = (self.progress(), Vec::from_iter(self.proofs().cloned()));
        let word = Message::Answer { nonce: 0, progress, certificates, credence, mark: None };
        self.send(self.others().collect(), word);
    }

    pub(in crate::replica) fn note_whether_strayed(&mut self, peer: ValidatorId, said: Credence) {
        let (finalized, seats) = (self.progress().finalized, self.committee.seats());
        self.hold.strays.note(peer, said, finalized, self.certificates.notarization());
        // Or exactly a third could halt a healthy network with a lie.
        if self.has_seen_the_log_go_on() {
            self.hold.strays.unsuperseded.clear();
        }
        let is_known = self.claim.awaits_finalization() && self.joined().is_none();
        if is_known || !self.hold.strays.are_too_many(seats) {
            return;
        }
        tracing::warn!(
            "a third of the validators or more have voted from disks that had gone back in time, so \
             the newest batches may replace verdicts. This node makes none of them final"
        );
        self.leave_as(if self.is_holding() { Claim::Strayed } else { Claim::BesideStrays });
    }
}
