//! Tosses, by which a skip list counts at once (O4).

use crate::v7::sampling::{SkipList, TOSS_EVERY_US, TOSS_TERMS, TOSSES_IN_A_ROW};
use crate::v7::{Admissibility, Ledger, orders::Chance};
use lattice_protocol::{Coin, Digest, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

/// The most lists that one call can name.
pub const TOSS_LISTS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Toss {
    /// No other final call has it, in any history. So none of its coins has been shown before.
    pub id: u64,
    pub called_us: u64,
    pub term: u64,
    /// Since its call.
    pub heights: usize,
    /// At least one. Each height draws one of them, so a slow validator can be spared a part of its share.
    pub lists: Arc<[SkipList]>,
    /// Those whose coins are missing.
    pub awaited: Arc<BTreeSet<ValidatorId>>,
    /// The exclusive or of the others' faces, which their order in the log cannot vary.
    pub mix: Digest,
}

/// What a toss gives one height's orders.
#[derive(Clone, Copy)]
pub struct Outcome<'a> {
    pub seed: Digest,
    pub list: &'a SkipList,
    /// The term of its call, and the heights since.
    pub term: u64,
    pub heights: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tosses {
    pub open: Option<Toss>,
    /// The newest that has all its coins.
    pub done: Option<Toss>,
    /// This height's.
    pub beacon: Digest,
    /// Those whose coins were missing from a toss that another has replaced.
    pub defaulters: Arc<BTreeSet<ValidatorId>>,
    /// The log time by which all calls so far are earned back.
    pub earned_us: u64,
}

impl Tosses {
    pub(crate) fn begin_height(&mut self, chance: Chance) {
        self.beacon = chance.beacon;
        for toss in [&mut self.open, &mut self.done] {
            toss.take_if(|toss| chance.term >= toss.term + TOSS_TERMS);
            toss.iter_mut().for_each(|toss| toss.heights += 1);
        }
    }

    /// A new key may have been chosen to suit an outcome, and a new set may have no honest coin among those asked.
    pub(crate) fn end_era(&mut self) {
        *self = Self { earned_us: self.earned_us, ..Self::default() };
    }

    /// The seed leaves out the running hash, or liars could search all their ways
    /// through the next terms anew with each toss. It picks the list, so that is no further choice.
    pub(crate) fn in_force(&self) -> Option<Outcome<'_>> {
        let &Toss { mix, ref lists, term, heights, .. } = self.done.as_ref()?;
        let seed = Digest::of(&[&mix.0, &self.beacon.0]);
        Some(Outcome { seed, list: &lists[usize::from(seed.0[0]) % lists.len()], term, heights })
    }

    pub(crate) fn admit(&self, coin: &Coin) -> Result<(), Admissibility> {
        let toss = self.open.as_ref().filter(|toss| toss.id == coin.toss);
        let is_awaited = toss.is_some_and(|toss| toss.awaited.contains(&coin.validator));
        is_awaited.then_some(()).ok_or(Admissibility::Late)
    }

    pub(crate) fn take(&mut self, coin: &Coin) {
        let Some(toss) = &mut self.open else { return };
        Arc::make_mut(&mut toss.awaited).remove(&coin.validator);
        toss.mix.0.iter_mut().zip(coin.face().0).for_each(|(byte, other)| *byte ^= other);
        if toss.awaited.is_empty() {
            self.done = self.open.take();
        }
    }
}

impl Ledger {
    /// Each call gives liars a few more tries, so calls have a budget.
    pub(crate) fn may_call_toss(&self) -> bool {
        self.tosses.earned_us <= self.now_us + (TOSSES_IN_A_ROW - 1) * TOSS_EVERY_US
    }

    /// The leader of the height that has just been applied calls a toss, if it names any `lists` and the budget
    /// allows. That replaces any which is still open.
    pub(crate) fn call_toss(&mut self, lists: &[Vec<ValidatorId>]) {
        if lists.is_empty() || !self.may_call_toss() {
            return;
        }
        let list = |names: &Vec<_>| SkipList::new(&self.seats, names.iter().copied());
        let lists: Arc<[_]> = lists.iter().take(TOSS_LISTS).map(list).collect();
        let tosses = &mut self.tosses;
        if tosses.earned_us <= self.now_us {
            (tosses.earned_us, tosses.defaulters) = (self.now_us, Arc::default());
        }
        tosses.earned_us += TOSS_EVERY_US;
        if let Some(failed) = tosses.open.take() {
            Arc::make_mut(&mut tosses.defaulters).extend(failed.awaited.iter());
        }
        // Any choice is safe, and these are the likeliest to answer.
        let mut asked = Vec::from_iter(self.seats.ids());
        asked.sort_by_key(|&id| {
            let validator = self.roster.get(id);
            let is_doubted = tosses.defaulters.contains(&id) || validator.benched.is_some();
            (is_doubted, lists[0].skips(id), Reverse(validator.heard_us))
        });
        let awaited = Arc::new(asked.into_iter().take(self.seats.faulty() + 1).collect());
        let id = u64::from_be_bytes(self.orders.seed.0.as_chunks().0[0]);
        let (called_us, term, mix) = (self.now_us, self.orders.term, Digest::default());
        tosses.open = Some(Toss { id, called_us, term, heights: 0, lists, awaited, mix });
    }
}
