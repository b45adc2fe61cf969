//! Asking the missing validators, before a vote that would reject a block for want of them (D4).
//!
//! The log cannot tell a validator that is down from one that its leaders censor. Its peers can.
//!
//! Each voter asks only some of the missing, so that a canvass costs a node the same in any network.
//! Some voters still reach each of them, and one that finds an answer left out shows it to others,
//! who do the same.
//!
//! - **D4** Censoring leaders can make anyone look dead in the log. So before a validator votes for
//!   a batch that rejects a disputed block which is not discredited, or finds a block bad or lets
//!   it lapse for want of votes, it asks up to 164 of those who have not reported, at random. If
//!   one shows a `valid` answer that was left out, it refuses the batch and offers that answer to
//!   the next leaders. It also shows it to 32 other voters, who do the same. It refuses at most 12
//!   batches for one block and height. By arithmetic, all voters miss a lone such answer less than
//!   once in ten million times, even at 30% loss.

#[cfg(test)]
mod tests;

use crate::timers::{CANVASS_GRACE, CANVASSED_EVERY};
use lattice_protocol::{BlockRef, Digest, Entry, ValidatorId};
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// One is enough to stop a proposal, and these fit a datagram.
pub const MOST_ANSWERS: usize = 8;
/// How many each ask goes to. A batch needs the votes of a third who are honest. Even where 30% of all
/// datagrams are lost, their first asks alone miss any one validator less than once in ten million times.
const ASKED: [usize; 3] = [100, FEW_MISSING, FEW_MISSING];
/// If no more are missing, 87% of the voters hear from any one of them at that loss, without help.
const FEW_MISSING: usize = 32;
/// So many hear of a left-out answer from each voter that has it. Two such hops reach nearly all.
const TOLD: usize = 32;
/// A voter passes on the answers of so many at once. Each costs it a check, and the leader a datagram.
const FINDS_PASSED_ON: usize = 2;
/// One that began ahead of its proposal is good for so many times its own wait: two slow heights.
const FRESH_WAITS: u32 = 4;
/// A third leads so many terms in a row once in 500,000 times. Without a bound, an answer that
/// no leader would log could halt the log.
const MOST_REFUSALS: u32 = 12;

pub struct Canvasses {
    /// The newest last. Ours may be the only vote for a batch, so that of its parent is kept too.
    recent: Vec<Canvass>,
    /// The highest height for which a proposal has been refused, and how many have been since for each
    /// block. With one count for all, liars could use it up on a block of their own, and then drop a good one.
    refused: (u64, BTreeMap<BlockRef, u32>),
    /// The last answer that each peer has found left out, unchecked. It may overtake the proposal.
    told: BTreeMap<ValidatorId, Entry>,
    rng: StdRng,
}

impl Canvasses {
    pub fn new(seed: [u8; 32]) -> Self {
        let (recent, refused, told) = <_>::default();
        Self { recent, refused, told, rng: StdRng::from_seed(seed) }
    }

    /// The one that asks about `blocks` after `parent`, which begins now if there is none.
    pub fn about(
        &mut self,
        (parent, blocks): (Digest, &[BlockRef]),
        missing_from: impl Fn(&[BlockRef]) -> Vec<ValidatorId>,
        round_trip: Duration,
        now: Instant,
    ) -> &mut Canvass {
        let earlier = self.recent.extract_if(.., |it| it.parent == parent).next();
        let canvass = match earlier {
            Some(earlier) if earlier.covers(blocks, now) => earlier,
            _ => {
                let asked = earlier.into_iter().flat_map(|it| it.blocks);
                let blocks = Vec::from_iter(BTreeSet::from_iter(asked.chain(blocks.to_vec())));
                let (missing, (is_over, asks, answers)) = (missing_from(&blocks), <_>::default());
                Canvass { parent, blocks, missing, round_trip, began: now, is_over, asks, answers }
            }
        };
        self.recent.drain(..self.recent.len().saturating_sub(1));
        self.recent.push(canvass);
        self.recent.last_mut().expect("it was just added")
    }

    /// Whom to ask now, and about which blocks.
    pub fn take_due_asks(&mut self, now: Instant) -> Vec<(Vec<ValidatorId>, Vec<BlockRef>)> {
        let is_due = |it: &&mut Canvass| now >= it.began + CANVASSED_EVERY * it.asks;
        let ask = |canvass: &mut Canvass| {
            let count = *ASKED.get(canvass.asks as usize)?;
            canvass.asks += 1;
            let silent = canvass.missing.iter().filter(|id| !canvass.answers.contains_key(id));
            Some((silent.copied().sample(&mut self.rng, count), canvass.blocks.clone()))
        };
        self.recent.iter_mut().filter(is_due).filter_map(ask).collect()
    }

    /// Whether these, which are not noted yet, are among the first few that a canvass has found.
    pub fn are_first_finds(&self, from: ValidatorId, answers: &[Entry]) -> bool {
        let has_room = |it: &Canvass| {
            !it.is_over && it.answers.len() < FINDS_PASSED_ON && !it.answers.contains_key(&from)
        };
        answers.len() <= MOST_ANSWERS && self.recent.iter().any(has_room)
    }

    /// Where busy lanes keep finishing, later answers would stop one honest leader after another.
    pub fn note_answers(&mut self, from: ValidatorId, answers: &[Entry]) {
        for canvass in &mut self.recent {
            if !canvass.is_over && answers.len() <= MOST_ANSWERS {
                canvass.answers.insert(from, answers.to_vec());
            }
        }
    }

    pub fn note_left_out(&mut self, from: ValidatorId, answer: Entry) {
        self.told.insert(from, answer);
    }

    /// An answer for whose sake the proposal of the newest canvass is to be refused. A forger loses
    /// its say. Each voter looks from its own seat on, so that one refusal brings many answers to the
    /// next leader.
    pub fn find_left_out(
        &mut self,
        me: ValidatorId,
        is_left_out: impl Fn(&Entry) -> bool,
        is_signed: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        let answers = &mut self.recent.last_mut()?.answers;
        loop {
            let in_turn = answers.range(me..).chain(answers.range(..me));
            let asked = in_turn.flat_map(|(from, all)| all.iter().map(move |it| (from, it)));
            let (&from, &answer) = asked.chain(&self.told).find(|(_, it)| is_left_out(it))?;
            if is_signed(&answer) {
                return Some(answer);
            }
            answers.remove(&from);
            self.told.remove(&from);
        }
    }

    /// Those of `blocks` for whose sake a further proposal for `height` may be refused.
    pub fn still_defended(&mut self, height: u64, blocks: &[BlockRef]) -> Vec<BlockRef> {
        if height > self.refused.0 {
            self.refused = (height, BTreeMap::new());
        }
        let is_defended = |block: &_| self.refused.1.get(block) < Some(&MOST_REFUSALS);
        blocks.iter().copied().filter(is_defended).collect()
    }

    pub fn count_refusal(&mut self, block: BlockRef) {
        *self.refused.1.entry(block).or_default() += 1;
    }

    /// Those of `peers` who are to hear why a proposal is refused.
    pub fn whom_to_tell(&mut self, peers: impl Iterator<Item = ValidatorId>) -> Vec<ValidatorId> {
        peers.sample(&mut self.rng, TOLD)
    }
}

/// It serves every proposal that builds on one parent.
pub struct Canvass {
    parent: Digest,
    blocks: Vec<BlockRef>,
    missing: Vec<ValidatorId>,
    round_trip: Duration,
    began: Instant,
    is_over: bool,
    asks: u32,
    /// Their signatures are not checked yet.
    answers: BTreeMap<ValidatorId, Vec<Entry>>,
}

impl Canvass {
    fn wait(&self) -> Duration {
        self.round_trip + CANVASS_GRACE
    }

    fn covers(&self, blocks: &[BlockRef], now: Instant) -> bool {
        let is_stale = !self.is_over && now > self.began + self.wait() * FRESH_WAITS;
        !is_stale && blocks.iter().all(|block| self.blocks.contains(block))
    }

    /// Whether the missing have had their time, now that a proposal which came at `proposed` depends
    /// on it. A voter that has not asked them all gives the others two hops to tell what they found.
    pub fn conclude(&mut self, proposed: Instant, now: Instant) -> bool {
        let ends = self.began + self.wait();
        self.is_over = now >= ends;
        let has_asked_all = self.missing.len() <= FEW_MISSING;
        self.is_over
            && (has_asked_all || now >= ends.max(proposed + CANVASS_GRACE) + self.round_trip)
    }
}
