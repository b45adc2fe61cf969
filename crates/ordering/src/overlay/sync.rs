//! Comparing certificates with peers: with a quorum at start-up, and with one at a time whenever
//! the view stands still, which spreads a certificate that its collector gave to only a few.

use super::{Action, Overlay};
use crate::{Message, Progress, Quorum};
use lattice_protocol::ValidatorId;
use rand::seq::IteratorRandom;
use std::time::Duration;
use tokio::time::Instant;

const STILL_AFTER: Duration = Duration::from_millis(1000);
const ASK_EVERY: Duration = Duration::from_millis(290);
/// Peers asked at once during start-up. Their answers must fit the socket's buffer.
const ASKED_AT_ONCE: usize = 200;
/// After this many rounds most peers are taken to be down, and are asked four times more slowly.
const EAGER_ROUNDS: u32 = 10;

impl Overlay {
    pub(super) fn ask(&mut self, to: Vec<ValidatorId>) {
        self.send(to, Message::Ask { nonce: self.nonce, progress: self.progress() });
    }

    pub(super) fn ask_if_due(&mut self, now: Instant) {
        if now < self.next_ask {
            return;
        }
        if self.rejoin.joined().is_none() {
            let awaited = self.others().filter(|&peer| self.rejoin.awaits(peer));
            let peers = awaited.sample(&mut self.rng, ASKED_AT_ONCE);
            self.ask(peers);
            self.asks += 1;
            self.next_ask = now + ASK_EVERY * if self.asks < EAGER_ROUNDS { 1 } else { 4 };
        } else if now - self.moved >= STILL_AFTER {
            let peer = self.others().sample(&mut self.rng, 1);
            self.ask(peer);
            self.next_ask = now + ASK_EVERY;
        }
    }

    pub(super) fn on_ask(&mut self, from: ValidatorId, nonce: u64, theirs: Progress) {
        let progress = self.progress();
        let finalization =
            self.finalization.iter().filter(|_| progress.finalized > theirs.finalized);
        let opening = self.opening.iter().filter(|_| progress.view > theirs.view);
        let quorums = finalization.chain(opening).cloned().collect();
        self.send(vec![from], Message::Answer { nonce, progress, quorums });
    }

    pub(super) fn on_answer(
        &mut self,
        from: ValidatorId,
        nonce: u64,
        theirs: Progress,
        quorums: Vec<Quorum>,
        now: Instant,
    ) {
        if quorums.len() > 2 {
            return self.actions.push(Action::Misbehaved { peer: from, how: "sent a bad answer" });
        }
        quorums.into_iter().for_each(|quorum| self.on_quorum(from, quorum, now));
        let view = self.progress().view;
        if nonce != self.nonce || theirs.view > view {
            return;
        }
        if self.rejoin.joined().is_none() {
            let quorum = self.verifier.committee().rules().quorum();
            self.rejoin.answered(from, quorum, view, now);
        } else if theirs.view < view
            && now - self.moved >= STILL_AFTER
            && let Some(opening) = self.opening.clone()
        {
            self.send(vec![from], Message::Quorum(opening));
        }
    }
}
