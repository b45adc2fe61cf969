//! Comparing certificates with peers: with a quorum at start-up, and with one at a time whenever
//! the view stands still, which spreads a certificate that its collector gave to only a few.

use super::{Action, Overlay};
use crate::{
    Message, Progress, Quorum,
    timers::{ASK_RETRY, STILL_AFTER},
};
use lattice_protocol::ValidatorId;
use rand::{Rng, seq::IteratorRandom};
use tokio::time::Instant;

/// Peers asked at once during start-up. Their answers must fit the socket's buffer.
const ASKED_AT_ONCE: usize = 200;
/// One of each kind.
const MOST_CERTIFICATES: usize = 3;

pub struct Asking {
    /// Marks answers to this run's questions.
    pub nonce: u64,
    next: Instant,
    rounds: u32,
}

impl Asking {
    pub fn new(rng: &mut impl Rng, now: Instant) -> Self {
        Self { nonce: rng.next_u64(), next: now, rounds: 0 }
    }
}

impl Overlay {
    pub(super) fn ask(&mut self, to: Vec<ValidatorId>) {
        self.send(to, Message::Ask { nonce: self.asking.nonce, progress: self.progress() });
    }

    fn is_still(&self, now: Instant) -> bool {
        now - self.timeouts.view_began() >= STILL_AFTER
    }

    pub(super) fn ask_if_due(&mut self, now: Instant) {
        if now < self.asking.next {
            return;
        }
        if self.rejoin.is_asking(self.progress()) {
            let awaited = self.others().filter(|&peer| self.rejoin.awaits(peer));
            let peers = awaited.sample(&mut self.rng, ASKED_AT_ONCE);
            self.ask(peers);
            self.asking.rounds += 1;
            self.asking.next = now + ASK_RETRY.after(self.asking.rounds);
        } else if self.is_still(now) {
            let peer = self.others().sample(&mut self.rng, 1);
            self.ask(peer);
            self.asking.next = now + ASK_RETRY.first;
        }
    }

    pub(super) fn on_ask(&mut self, from: ValidatorId, nonce: u64, theirs: Progress) {
        let quorums = self.certificates.beyond(theirs).into_iter().cloned().collect();
        let (progress, is_intact) = (self.progress(), self.is_intact);
        self.send(vec![from], Message::Answer { nonce, progress, quorums, is_intact });
    }

    pub(super) fn on_answer(
        &mut self,
        answer @ (from, _, theirs): (ValidatorId, bool, Progress),
        nonce: u64,
        quorums: Vec<Quorum>,
        now: Instant,
    ) {
        if quorums.len() > MOST_CERTIFICATES {
            return self.blame(from, "sent a bad answer");
        }
        quorums.into_iter().for_each(|quorum| _ = self.on_quorum(from, quorum, now));
        if nonce != self.asking.nonce {
            return;
        }
        self.note_poll_answer(from, theirs);
        if self.takes_part() && self.is_still(now) {
            let lacking: Vec<_> = self.certificates.beyond(theirs).into_iter().cloned().collect();
            lacking.into_iter().for_each(|quorum| self.send(vec![from], Message::Quorum(quorum)));
        }
        let ours = self.progress();
        if !theirs.is_ahead_of(&ours)
            && let Some(voted) = self.rejoin.answered(self.me, answer, ours, self.committee.rules())
        {
            self.end_round(voted, now);
        }
    }

    fn end_round(&mut self, voted: u64, now: Instant) {
        (self.asking.rounds, self.asking.next) = (0, now);
        self.timeouts.begin_term(now);
        let Some(view) = self.joined() else { return };
        // An intact node does so too, in case its disk was rolled back beneath the file system.
        self.record.raise(voted, self.certificates.notarization());
        if !std::mem::replace(&mut self.is_intact, true) {
            let record = self.record_to_save(self.record.voted);
            self.actions.push(Action::MakeDurable(view, Some(record)));
        }
    }
}
