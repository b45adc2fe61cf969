//! Questions that a node repeats to many peers, in rounds, until each has answered.
//!
//! A copy that joins the last one in a queue only delays the answer, and all else that the node sends.
//! So a ping follows each round, and any echo of it or of a later stamp shows that the round has left.
//! While a few have not, further questions are paid for from the budget.

use super::{Errand, Need, Path, Route, Routes, is_within};
use crate::{
    frame::Control,
    timers::{CHECK_EVERY, ROUND_AWAITED_FOR, TICK},
};
use lattice_protocol::ValidatorId;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::VecDeque;
use tokio::time::Instant;

/// Rounds follow each other within half a round trip.
const MOST_ROUNDS_UNDER_WAY: usize = 3;

#[derive(Default)]
pub struct Rounds {
    /// When each was sent, oldest first.
    under_way: VecDeque<Instant>,
    /// The node has asked or tried to since the last tick.
    is_asking: bool,
}

impl Rounds {
    /// What was sent by then has come through.
    pub fn note_echo(&mut self, sent: Instant) {
        self.under_way.retain(|&round| round > sent);
    }

    /// Copies that leave together are one round.
    fn admit(&mut self, now: Instant) -> bool {
        self.is_asking = true;
        self.under_way.retain(|&round| now - round < ROUND_AWAITED_FOR);
        let is_begun = is_within(self.under_way.back().copied(), TICK / 2, now);
        let begins = !is_begun && self.under_way.len() < MOST_ROUNDS_UNDER_WAY;
        self.under_way.extend(begins.then_some(now));
        is_begun || begins
    }
}

impl Routes {
    pub fn thin_out_questions(&mut self, peers: &mut Vec<ValidatorId>, now: Instant) {
        if peers.len() > 1 && !self.rounds.admit(now) {
            peers.shuffle(&mut self.rng);
            peers.retain(|_| self.budget.spend(1, Need::Others, now));
        }
    }

    pub(super) fn follow_the_rounds(&mut self, now: Instant) {
        if std::mem::take(&mut self.rounds.is_asking) && !self.rounds.under_way.is_empty() {
            let has_answered =
                |&peer: &ValidatorId| is_within(self.peer(peer).direct.answered, CHECK_EVERY, now);
            let (answered, others): (Vec<_>, _) =
                self.neighbours().into_iter().partition(has_answered);
            let peers = if answered.is_empty() { others } else { answered };
            let (peer, route) = (
                peers.into_iter().choose(&mut self.rng),
                Route { relays: Path::new(), is_checked: true },
            );
            self.errands.extend(peer.map(|peer| Errand::Say(peer, route, Control::Ping)));
        }
    }
}
