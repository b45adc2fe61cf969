//! Finds out how far the log has got by now. Heights that keep arriving do not show that, since on
//! a slow link all of them are old. Only answers to a question do.

use crate::timers::{QUESTIONS_APART, QUESTIONS_APART_EACH};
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
}

pub struct Inquiry {
    me: ValidatorId,
    question: Option<Question>,
    next_sweep: Instant,
    rng: StdRng,
}

impl Inquiry {
    pub fn new(me: ValidatorId, seed: [u8; 32], now: Instant) -> Self {
        Self { me, question: None, next_sweep: now, rng: StdRng::from_seed(seed) }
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
        let validators = committee.rules().validators;
        self.question.take_if(|question| question.era != committee.era());
        if now >= self.next_sweep {
            self.next_sweep = now + QUESTIONS_APART.max(QUESTIONS_APART_EACH * validators.into());
            let question = self.question.get_or_insert_with(|| Question {
                nonce: self.rng.next_u64(),
                era: committee.era(),
                horizon: Horizon { at: now, view: notarized.max(committee.first_view()) },
                silent: committee.seats().ids().filter(|&peer| peer != self.me).collect(),
                unasked: Vec::new(),
            });
            question.unasked = question.silent.iter().copied().collect();
        }
        let Question { nonce, unasked, .. } = self.question.as_mut()?;
        let peers = unasked.split_off(unasked.len().saturating_sub(ASKED_IN_A_TICK));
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
