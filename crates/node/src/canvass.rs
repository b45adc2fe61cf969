//! Asking the missing validators, before a vote that would reject a block for want of them (D4).
//!
//! The log cannot tell a validator that is down from one that its leaders censor. Its peers can.

use crate::timers::{CANVASS_GRACE, CANVASSED_EVERY};
use lattice_protocol::{BlockRef, Digest, Entry, ValidatorId};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// One is enough to stop a proposal, and these fit a datagram.
pub const MOST_ANSWERS: usize = 8;
/// Where 30% of all datagrams are lost, 87% of the voters then hear from any one validator.
const ASKS: u32 = 3;
/// A third leads so many terms in a row once in 500,000 times. Without a bound, an answer that
/// no leader would log could halt the log.
const MOST_REFUSALS: u32 = 12;

/// It serves every proposal that builds on one parent.
pub struct Canvass {
    parent: Digest,
    blocks: Vec<BlockRef>,
    began: Instant,
    ends: Instant,
    is_over: bool,
    asks: u32,
    /// Their signatures are not checked yet.
    answers: BTreeMap<ValidatorId, Vec<Entry>>,
    refusals: u32,
}

impl Canvass {
    pub fn new(parent: Digest, blocks: Vec<BlockRef>, round_trip: Duration, now: Instant) -> Self {
        let (ends, answers) = (now + round_trip + CANVASS_GRACE, BTreeMap::new());
        Self { parent, blocks, began: now, ends, is_over: false, asks: 0, answers, refusals: 0 }
    }

    pub fn covers(&self, parent: &Digest, blocks: &[BlockRef]) -> bool {
        self.parent == *parent && blocks.iter().all(|block| self.blocks.contains(block))
    }

    pub fn take_due_ask(&mut self, now: Instant) -> Option<(Digest, Vec<BlockRef>)> {
        let is_due = self.asks < ASKS && now >= self.began + CANVASSED_EVERY * self.asks;
        self.asks += u32::from(is_due);
        is_due.then(|| (self.parent, self.blocks.clone()))
    }

    /// Whether the missing have had their time, now that a proposal depends on it.
    pub fn conclude(&mut self, now: Instant) -> bool {
        self.is_over = now >= self.ends;
        self.is_over
    }

    /// Where busy lanes keep finishing, later answers would stop one honest leader after another.
    pub fn note_answers(&mut self, from: ValidatorId, answers: Vec<Entry>) {
        if !self.is_over && answers.len() <= MOST_ANSWERS {
            self.answers.insert(from, answers);
        }
    }

    /// An answer for whose sake a proposal is to be refused. A forger loses its say.
    pub fn find_left_out(
        &mut self,
        is_left_out: impl Fn(&Entry) -> bool,
        is_signed: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        while self.refusals < MOST_REFUSALS {
            let (from, answer) = self.answers.iter().find_map(|(&from, answers)| {
                Some((from, answers.iter().copied().find(&is_left_out)?))
            })?;
            if is_signed(&answer) {
                self.refusals += 1;
                return Some(answer);
            }
            self.answers.remove(&from);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{tests::block, timers::TICK};

    fn begun(now: Instant) -> Canvass {
        Canvass::new(Digest::default(), Vec::new(), TICK, now)
    }

    #[test]
    fn it_asks_three_times_and_takes_no_answer_once_it_is_over() {
        let start = Instant::now();
        let mut canvass = begun(start);
        let asks =
            [0, 0, 1, 2, 3].map(|ticks| canvass.take_due_ask(start + TICK * ticks).is_some());
        assert_eq!(asks, [true, false, true, true, false]);
        assert_eq!([3, 4].map(|ticks| canvass.conclude(start + TICK * ticks)), [false, true]);
        canvass.note_answers(1, vec![block(0, 1, 1)]);
        assert_eq!(canvass.find_left_out(|_| true, |_| true), None);
    }

    #[test]
    fn an_answer_stops_twelve_proposals_and_a_forged_one_none() {
        let (mut canvass, forged, signed) = (begun(Instant::now()), block(0, 1, 1), block(0, 2, 1));
        canvass.note_answers(1, vec![forged]);
        canvass.note_answers(2, vec![signed]);
        let found = std::iter::from_fn(|| canvass.find_left_out(|_| true, |it| *it == signed));
        assert_eq!(Vec::from_iter(found.take(20)), [signed; 12]);
    }
}
