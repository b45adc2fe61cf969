//! Tosses, by which a skip list counts at once (O4).
//!
//! Whoever names a list must not know the orders that it will apply to. Age ensures that, since an honest
//! leader's beacon then lies between the two. A toss ensures it sooner: lists and `f + 1` validators are
//! fixed first, and later seeds need the coins of all of those. One of them is honest, and shows its coin
//! only once the call is final. No one has a choice of coins, so a call has one outcome or none.
//!
//! - **O4** A leader can make lists count at once by calling a *toss*. It names up to eight, and
//!   the ledger asks `f + 1` validators for their *coins*, which are outputs of their verifiable
//!   random functions. Each shows its coin once the call is final. From the last coin until the
//!   21st term after the call, all of them together seed the orders, with each height's beacon. One
//!   walk then leaves out one of the call's lists, and the other an old list from before the call.
//!   A handover ends a toss. The network earns one call every five minutes, and can save up eight.

use crate::{Admissibility, Ledger, orders::Chance};
use lattice_protocol::{Coin, Digest, ValidatorId};
use lattice_rules::sampling::{SkipList, TOSS_EVERY_US, TOSS_TERMS, TOSSES_IN_A_ROW};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

/// The most lists that one call can name.
pub const TOSS_LISTS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Toss {
    /// No other final call has it, in any history. So none of its coins has been shown before.
    pub id: u64,
    pub called_us: u64,
    term: u64,
    /// Since its call.
    heights: usize,
    /// At least one. Each height draws one of them, so a slow validator can be spared a part of its share.
    pub lists: Arc<[SkipList]>,
    /// Those whose coins are missing.
    pub awaited: Arc<BTreeSet<ValidatorId>>,
    /// The exclusive or of the others' faces, which their order in the log cannot vary.
    mix: Digest,
}

/// What a toss gives one height's orders.
#[derive(Clone, Copy)]
pub(crate) struct Outcome<'a> {
    pub seed: Digest,
    pub list: &'a SkipList,
    /// The term of its call, and the heights since.
    pub term: u64,
    pub heights: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tosses {
    open: Option<Toss>,
    /// The newest that has all its coins.
    done: Option<Toss>,
    /// This height's.
    beacon: Digest,
    /// Those whose coins were missing from a toss that another has replaced.
    defaulters: Arc<BTreeSet<ValidatorId>>,
    /// The log time by which all calls so far are earned back.
    earned_us: u64,
}

impl Tosses {
    pub fn begin_height(&mut self, chance: Chance) {
        self.beacon = chance.beacon;
        for toss in [&mut self.open, &mut self.done] {
            toss.take_if(|toss| chance.term >= toss.term + TOSS_TERMS);
            toss.iter_mut().for_each(|toss| toss.heights += 1);
        }
    }

    /// A new key may have been chosen to suit an outcome, and a new set may have no honest coin among those asked.
    pub fn end_era(&mut self) {
        *self = Self { earned_us: self.earned_us, ..Self::default() };
    }

    /// The seed leaves out the running hash, or liars could search all their ways
    /// through the next terms anew with each toss. It picks the list, so that is no further choice.
    pub fn in_force(&self) -> Option<Outcome<'_>> {
        let &Toss { mix, ref lists, term, heights, .. } = self.done.as_ref()?;
        let seed = Digest::of(&[&mix.0, &self.beacon.0]);
        Some(Outcome { seed, list: &lists[usize::from(seed.0[0]) % lists.len()], term, heights })
    }

    pub fn admit(&self, coin: &Coin) -> Result<(), Admissibility> {
        let toss = self.open.as_ref().filter(|toss| toss.id == coin.toss);
        let is_awaited = toss.is_some_and(|toss| toss.awaited.contains(&coin.validator));
        is_awaited.then_some(()).ok_or(Admissibility::Late)
    }

    pub fn take(&mut self, coin: &Coin) {
        let Some(toss) = &mut self.open else { return };
        Arc::make_mut(&mut toss.awaited).remove(&coin.validator);
        toss.mix.0.iter_mut().zip(coin.face().0).for_each(|(byte, other)| *byte ^= other);
        if toss.awaited.is_empty() {
            self.done = self.open.take();
        }
    }
}

impl Ledger {
    /// The toss that waits for coins. A validator shows its own only once this ledger is final.
    pub fn open_toss(&self) -> Option<&Toss> {
        self.tosses.open.as_ref()
    }

    /// The toss whose lists new orders use.
    pub fn toss_in_force(&self) -> Option<&Toss> {
        self.tosses.done.as_ref()
    }

    /// Each call gives liars a few more tries, so calls have a budget.
    pub fn may_call_toss(&self) -> bool {
        self.tosses.earned_us <= self.now_us + (TOSSES_IN_A_ROW - 1) * TOSS_EVERY_US
    }

    /// The leader of the height that has just been applied calls a toss, if it names any `lists` and the budget
    /// allows. That replaces any which is still open.
    pub fn call_toss(&mut self, lists: &[Vec<ValidatorId>]) {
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
