//! Finds out how far the log has got by now. Heights that keep arriving do not show that, since on
//! a slow link all of them are old. Only answers to a question do.

use crate::timers::{QUESTIONS_APART, QUESTIONS_APART_EACH, TICK};
use lattice_ordering::{Credence, Message};
use lattice_protocol::{Committee, ValidatorId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;
use tokio::time::Instant;

/// Their answers must fit the socket's buffer.
const ASKED_IN_A_TICK: usize = 100;

/// Nothing above `view` was final anywhere at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    pub at: Instant,
    pub view: u64,
}

struct Question {
    nonce: u64,
    era: u64,
    horizon: Horizon,
    silent: BTreeSet<ValidatorId>,
    unasked: Vec<ValidatorId>,
    next_sweep: Instant,
    /// A client may prompt the node between its ticks.
    next_part: Instant,
}

pub struct Inquiry {
    me: ValidatorId,
    question: Option<Question>,
    /// When the questions so far are paid for. It may be a tick ahead, so that none waits for a tick
    /// while there is time to spare.
    paid_at: Instant,
    rng: StdRng,
}

impl Inquiry {
    pub fn new(me: ValidatorId, seed: [u8; 32], now: Instant) -> Self {
        Self { me, question: None, paid_at: now, rng: StdRng::from_seed(seed) }
    }

    pub fn abandon(&mut self) {
        self.question = None;
    }

    /// The question's nonce, and whom to ask now. `notarized` is this node's own.
    pub fn ask(
        &mut self,
        committee: &Committee,
        notarized: u64,
        now: Instant,
    ) -> Option<(u64, Vec<ValidatorId>)> {
        self.question.take_if(|question| question.era != committee.era());
        let is_paid = self.paid_at <= now + TICK;
        if self.question.is_none() && is_paid {
            self.question = Some(Question {
                nonce: self.rng.next_u64(),
                era: committee.era(),
                horizon: Horizon { at: now, view: notarized.max(committee.first_view()) },
                silent: committee.seats().ids().filter(|&peer| peer != self.me).collect(),
                unasked: Vec::new(),
                next_sweep: now,
                next_part: now,
            });
        }
        let Question { nonce, silent, unasked, next_sweep, next_part, .. } =
            self.question.as_mut().filter(|question| now >= question.next_part)?;
        if unasked.is_empty() && now >= *next_sweep && is_paid {
            *next_sweep = now + QUESTIONS_APART;
            unasked.extend(silent.iter());
        }
        let peers = unasked.split_off(unasked.len().saturating_sub(ASKED_IN_A_TICK));
        if !peers.is_empty() {
            // A tick may come a little early.
            *next_part = now + TICK * 3 / 4;
            self.paid_at = self.paid_at.max(now) + QUESTIONS_APART_EACH * peers.len() as u32;
        }
        (!peers.is_empty()).then_some((*nonce, peers))
    }

    /// The view that `message` claims to be notarized, if it answers the open question. A peer that
    /// has not joined may have forgotten its lock.
    pub fn claim_in(&self, message: &Message) -> Option<u64> {
        let Message::Answer { nonce, progress, credence: Credence::Sure, .. } = message else {
            return None;
        };
        self.question.as_ref().filter(|open| open.nonce == *nonce).map(|_| progress.notarized)
    }

    /// `notarized` is as much of the peer's claim as its certificates bore out.
    pub fn note_answer(&mut self, peer: ValidatorId, notarized: u64) {
        if let Some(question) = &mut self.question {
            question.silent.remove(&peer);
            question.horizon.view = question.horizon.view.max(notarized);
        }
    }

    /// A quorum is locked on every final batch, and shares an honest node with those who answered.
    pub fn conclude(&mut self, committee: &Committee) -> Option<Horizon> {
        let is_answered = |question: &mut Question| {
            question.era == committee.era() && question.silent.len() <= committee.seats().faulty()
        };
        self.question.take_if(is_answered).map(|question| question.horizon)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Genesis, Rules};
    use std::time::Duration;

    /// The questions that are settled in a minute, and the peers that are asked, if a client prompts
    /// the node every millisecond. The first `up` answer at once.
    fn in_a_minute(validators: u16, up: u16) -> (usize, usize) {
        let rules = Rules { validators, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(1, rules, |seat| format!("127.0.0.1:{}", 7600 + seat));
        let (committee, start) = (Committee::new(genesis).unwrap(), Instant::now());
        let (mut inquiry, mut settled, mut asked) = (Inquiry::new(0, [0; 32], start), 0, 0);
        for now in (0..60_000).map(|ms| start + Duration::from_millis(ms)) {
            let (_, peers) = inquiry.ask(&committee, 1, now).unwrap_or_default();
            asked += peers.len();
            peers.into_iter().filter(|&it| it < up).for_each(|it| inquiry.note_answer(it, 1));
            settled += usize::from(inquiry.conclude(&committee).is_some());
        }
        (settled, asked)
    }

    #[test]
    fn questions_follow_each_other_as_fast_as_their_cost_allows() {
        for (validators, up, least) in [(4, 4, 9000), (4, 2, 0), (100, 67, 300), (900, 900, 49)] {
            let (settled, asked) = in_a_minute(validators, up);
            assert!(settled >= least && asked <= 31_000, "{validators}: {settled}, {asked}");
        }
    }

    #[test]
    #[should_panic(expected = "the round takes over a minute")]
    fn known_issue_k25_a_poller_of_many_shards_gets_round_a_large_network_in_a_minute() {
        assert!(in_a_minute(200, 200).0 >= 341, "the round takes over a minute");
    }
}
