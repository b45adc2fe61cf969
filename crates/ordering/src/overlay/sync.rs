//! Comparing certificates with peers: with a quorum at start-up, and with one at a time whenever
//! the view stands still, which spreads a certificate that its collector gave to only a few.

use super::Overlay;
use crate::{Message, Progress, Quorum};
use lattice_protocol::ValidatorId;
use rand::{Rng, seq::IteratorRandom};
use std::time::Duration;
use tokio::time::Instant;

const STILL_AFTER: Duration = Duration::from_millis(1000);
const ASK_EVERY: Duration = Duration::from_millis(290);
/// Peers asked at once during start-up. Their answers must fit the socket's buffer.
const ASKED_AT_ONCE: usize = 200;
/// After this many rounds most peers are taken to be down, and are asked four times more slowly.
const EAGER_ROUNDS: u32 = 10;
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
        if self.joined().is_none() {
            let awaited = self.others().filter(|&peer| self.rejoin.awaits(peer));
            let peers = awaited.sample(&mut self.rng, ASKED_AT_ONCE);
            self.ask(peers);
            self.asking.rounds += 1;
            let slowdown = if self.asking.rounds < EAGER_ROUNDS { 1 } else { 4 };
            self.asking.next = now + ASK_EVERY * slowdown;
        } else if self.is_still(now) {
            let peer = self.others().sample(&mut self.rng, 1);
            self.ask(peer);
            self.asking.next = now + ASK_EVERY;
        }
    }

    pub(super) fn on_ask(&mut self, from: ValidatorId, nonce: u64, theirs: Progress) {
        let quorums = self.certificates.beyond(theirs).into_iter().cloned().collect();
        self.send(vec![from], Message::Answer { nonce, progress: self.progress(), quorums });
    }

    pub(super) fn on_answer(
        &mut self,
        from: ValidatorId,
        nonce: u64,
        theirs: Progress,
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
        let (progress, quorum) = (self.progress(), self.committee.rules().quorum());
        if self.joined().is_some() && self.is_still(now) {
            let lacking: Vec<_> = self.certificates.beyond(theirs).into_iter().cloned().collect();
            lacking.into_iter().for_each(|quorum| self.send(vec![from], Message::Quorum(quorum)));
        } else if !theirs.is_ahead_of(&progress)
            && self.rejoin.answered(from, quorum, progress.view)
        {
            // The record may have gone back in time with the whole machine. Then the votes that it
            // forgot are most likely within what the quorum has shown.
            self.record.raise(progress.view, self.certificates.notarization());
            self.timeouts.begin_term(now);
        }
    }
}
