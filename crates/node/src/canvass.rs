//! Asking the missing validators, before a vote that would reject a block for want of them (D4).
//!
//! The log cannot tell a validator that is down from one that its leaders censor. Its peers can.

use crate::timers::{CANVASS_GRACE, CANVASSED_EVERY};
use lattice_protocol::{BlockRef, Digest, Entry, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// One is enough to stop a proposal, and these fit a datagram.
pub const MOST_ANSWERS: usize = 8;
/// Where 30% of all datagrams are lost, 87% of the voters then hear from any one validator.
const ASKS: u32 = 3;
/// One that began ahead of its proposal is good for so many times its own wait: two slow heights.
const FRESH_WAITS: u32 = 4;
/// A third leads so many terms in a row once in 500,000 times. Without a bound, an answer that
/// no leader would log could halt the log.
const MOST_REFUSALS: u32 = 12;

#[derive(Default)]
pub struct Canvasses {
    /// The newest last. Ours may be the only vote for a batch, so that of its parent is kept too.
    recent: Vec<Canvass>,
    /// The highest height for which a proposal has been refused, and how many have been since.
    refused: (u64, u32),
}

impl Canvasses {
    /// The one that asks about `blocks` after `parent`, which begins now if there is none.
    pub fn about(
        &mut self,
        parent: Digest,
        blocks: &[BlockRef],
        round_trip: Duration,
        now: Instant,
    ) -> &mut Canvass {
        let earlier = self.recent.extract_if(.., |it| it.parent == parent).next();
        let canvass = match earlier {
            Some(earlier) if earlier.covers(blocks, now) => earlier,
            _ => {
                let asked = earlier.into_iter().flat_map(|it| it.blocks);
                Canvass::new(parent, asked.chain(blocks.to_vec()).collect(), round_trip, now)
            }
        };
        self.recent.drain(..self.recent.len().saturating_sub(1));
        self.recent.push(canvass);
        self.recent.last_mut().expect("it was just added")
    }

    pub fn each(&mut self) -> impl Iterator<Item = &mut Canvass> {
        self.recent.iter_mut()
    }

    /// Counts a refusal of a proposal for `height`, unless there have been too many.
    pub fn may_refuse(&mut self, height: u64) -> bool {
        self.refused = self.refused.max((height, 0));
        self.refused.1 = self.refused.1.saturating_add(1);
        self.refused.1 <= MOST_REFUSALS
    }
}

/// It serves every proposal that builds on one parent.
pub struct Canvass {
    parent: Digest,
    blocks: BTreeSet<BlockRef>,
    began: Instant,
    ends: Instant,
    is_over: bool,
    asks: u32,
    /// Their signatures are not checked yet.
    answers: BTreeMap<ValidatorId, Vec<Entry>>,
}

impl Canvass {
    fn new(parent: Digest, blocks: BTreeSet<BlockRef>, round_trip: Duration, now: Instant) -> Self {
        let (ends, answers) = (now + round_trip + CANVASS_GRACE, BTreeMap::new());
        Self { parent, blocks, began: now, ends, is_over: false, asks: 0, answers }
    }

    fn covers(&self, blocks: &[BlockRef], now: Instant) -> bool {
        let is_stale = !self.is_over && now > self.began + (self.ends - self.began) * FRESH_WAITS;
        !is_stale && blocks.iter().all(|block| self.blocks.contains(block))
    }

    pub fn take_due_ask(&mut self, now: Instant) -> Option<(Digest, Vec<BlockRef>)> {
        let is_due = self.asks < ASKS && now >= self.began + CANVASSED_EVERY * self.asks;
        self.asks += u32::from(is_due);
        is_due.then(|| (self.parent, self.blocks.iter().copied().collect()))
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

    /// An answer for whose sake a proposal is to be refused. A forger loses its say. Each voter
    /// looks from its own seat on, so that one refusal brings many answers to the next leader.
    pub fn find_left_out(
        &mut self,
        me: ValidatorId,
        is_left_out: impl Fn(&Entry) -> bool,
        is_signed: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        loop {
            let mut in_turn = self.answers.range(me..).chain(self.answers.range(..me));
            let (from, answer) = in_turn.find_map(|(&from, answers)| {
                Some((from, answers.iter().copied().find(&is_left_out)?))
            })?;
            if is_signed(&answer) {
                return Some(answer);
            }
            self.answers.remove(&from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{tests::block, timers::TICK};

    fn begun(now: Instant) -> Canvass {
        Canvass::new(Digest::default(), BTreeSet::new(), TICK, now)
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
        assert_eq!(canvass.find_left_out(0, |_| true, |_| true), None);
    }

    #[test]
    fn a_forged_answer_stops_nothing_and_hides_no_other() {
        let (mut canvass, forged, signed) = (begun(Instant::now()), block(0, 1, 1), block(0, 2, 1));
        canvass.note_answers(1, vec![forged]);
        canvass.note_answers(2, vec![signed]);
        assert_eq!(canvass.find_left_out(0, |_| true, |it| *it == signed), Some(signed));
        assert_eq!(canvass.find_left_out(0, |_| true, |_| false), None);
    }

    #[test]
    fn twelve_proposals_are_refused_for_one_height_whatever_comes_between() {
        let mut all = Canvasses::default();
        assert_eq!((0..40).filter(|nth| all.may_refuse(5 - nth % 2)).count(), 12);
        assert!(all.may_refuse(6));
    }

    #[test]
    fn neither_other_blocks_nor_a_child_undo_a_parents_canvass() {
        let (mut all, start) = (Canvasses::default(), Instant::now());
        let [one, two] =
            [1, 2].map(|slot| [BlockRef { shard: 0, slot, digest: Digest::default() }]);
        let [parent, child] = [b"p", b"c"].map(|name| Digest::of(&[name]));
        all.about(parent, &one, TICK, start);
        all.about(parent, &two, TICK, start);
        all.about(child, &one, TICK, start);
        let [soon, late] = [4, 40].map(|ticks| start + TICK * ticks);
        assert!(all.about(parent, &one, TICK, soon).conclude(soon));
        assert!(!all.about(child, &one, TICK, late).conclude(late), "it had gone stale");
    }
}
