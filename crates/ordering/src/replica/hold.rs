//! After a cold start a node works at once, but helps to make nothing final for a while
//! (`docs/recovery.md`, rules H1 to H3).
//!
//! A quorum whose disks have gone back looks like one that had a power cut. Only a witness can tell
//! them apart, and it may be far off, have moved, or start late. One finalization covers all batches
//! before it, so waiting for a witness costs the longer of the hold and the work, not their sum.

mod strays;

use super::{Claim, Credence, Rejoin, Replica};
use crate::{
    Progress,
    timers::{HELD_FOR, LISTENED_FOR},
};
use lattice_link::timers::ms;
use lattice_protocol::{Signers, ValidatorId};
use std::{collections::BTreeMap, time::Duration};
use strays::Strays;
use tokio::time::Instant;

#[derive(Default)]
pub struct Hold {
    /// While it lasts.
    until: Option<Instant>,
    /// From when each peer that has joined casts finalize votes.
    peers_until: BTreeMap<ValidatorId, Instant>,
    /// Those that have shown this run whatever they hold against it.
    heard: Signers,
    /// Once it is over, the first view whose finalization cannot be from before this run.
    fresh_from: u64,
    strays: Strays,
    /// Until it joins: this run has taken over from one that was ready.
    pub is_spared: bool,
}

impl Hold {
    pub fn has_heard(&self, peer: ValidatorId) -> bool {
        self.heard.contains(peer)
    }

    pub fn knows_end_of(&self, peer: ValidatorId) -> bool {
        self.peers_until.contains_key(&peer)
    }

    pub fn note_answer(&mut self, peer: ValidatorId, credence: Credence, now: Instant) {
        self.heard.insert(peer);
        match credence {
            Credence::Sure => self.peers_until.insert(peer, now),
            Credence::Holding { left_ms } => {
                self.peers_until.insert(peer, now + ms(left_ms.into()))
            }
            _ => self.peers_until.remove(&peer),
        };
    }

    /// Rule H2. Without it, nodes that restart in turn would keep one another holding for ever.
    fn shortened(&self, until: Instant, peers_needed: usize) -> Instant {
        let mut ends = Vec::from_iter(self.peers_until.values().copied().filter(|&at| at < until));
        ends.sort_unstable();
        ends.get(peers_needed - 1).copied().unwrap_or(until)
    }
}

impl Replica {
    pub fn is_holding(&self) -> bool {
        self.hold.until.is_some()
    }

    /// The node has in effect run all along, so no disk can have been swapped under it.
    pub fn spare_hold(&mut self) {
        self.hold.is_spared = true;
    }

    /// `None` unless it holds finality back.
    pub fn hold_left(&self, now: Instant) -> Option<Duration> {
        self.hold.until.map(|until| until.saturating_duration_since(now))
    }

    /// The first view whose finalization covers all that any client was shown before this run. A
    /// holder cannot tell: it has joined on answers that a witness may yet prove wrong.
    pub fn covering_view(&self) -> Option<u64> {
        self.joined().filter(|_| !self.is_holding()).map(|view| view.max(self.hold.fresh_from))
    }

    /// Rule H1, and the one place that decides whether a start is held. The node has just joined.
    pub(super) fn hold_if_cold(&mut self, now: Instant) {
        // On slow links, or among many, joining takes longer than listening. A witness has had that time.
        let began = self.listening.own_quorum_since.map_or(now, |up| now.min(up + LISTENED_FOR));
        let until = self.hold.shortened(began + HELD_FOR, self.peers_needed());
        let is_whole = matches!(self.claim, Claim::Own | Claim::Trusted);
        let is_spared = std::mem::take(&mut self.hold.is_spared) && is_whole;
        if until <= now || is_spared || !self.has_log_begun() {
            return;
        }
        self.hold.until = Some(until);
        // A record that was not its own may lack any vote up to here.
        if self.claim != Claim::Own {
            self.marks.covered = self.marks.covered.max(self.progress().view);
        } else if self.marks.covered == 0 {
            // A new operator has no vote yet. The seat's signatures in earlier eras are another's,
            // and must not count against what it remembers of this hold.
            self.marks.covered = self.committee.first_view() - 1;
        }
        self.begin_held_votes();
    }

    pub(super) fn end_hold_if_due(&mut self, now: Instant) {
        self.watch_for_stalls(now);
        self.tell_of_straying_if_due(now);
        let Some(until) = self.hold.until else { return };
        let until = self.hold.shortened(until, self.peers_needed());
        self.hold.until = Some(until).filter(|_| now < until || !self.listening.is_over);
        if !self.is_holding() {
            let Progress { view, notarized, .. } = self.progress();
            let is_own = self.notarization().is_some_and(|it| self.held_votes.has(&it.ballot));
            self.hold.fresh_from = if is_own { notarized } else { view };
        }
        self.forget_held_votes();
    }

    /// It stops voting, and must join anew with this claim.
    pub(super) fn leave_as(&mut self, claim: Claim) {
        (self.rejoin, self.hold, self.joined_at) = (Rejoin::new(), Hold::default(), None);
        self.save_claim(claim);
    }

    fn peers_needed(&self) -> usize {
        self.committee.seats().faulty() + 1
    }
}
