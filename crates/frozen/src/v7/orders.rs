//! The randomness and the skip lists from which blocks get their orders (O1, O2).

use crate::v7::sampling::{Draw, Order, SkipList, TOSS_TERMS, spread, windows};
use crate::v7::toss::Outcome;
use lattice_protocol::{Digest, Seats, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, ops::Range};

/// An order uses the first lists of the terms that lie so many before its own. To know a seed when
/// they name a list, liars must lead 21 terms in a row. Slow heights and W12 make short terms.
const LIST_TERMS: [usize; 2] = [20, 21];
/// While a toss gives the seeds, its orders go through the lists from before its call.
const _: () = assert!(TOSS_TERMS <= LIST_TERMS[0] as u64 + 1);
/// Or those of so many heights before it, if they are newer: no term has over four.
const LIST_AGES: [usize; 2] = [80, 84];

/// A leader can give one window so many times its share of the height's blocks.
const MOST_SHARES: usize = 3;

/// A height's randomness, which only its leader knew before.
#[derive(Clone, Copy, Debug)]
pub struct Chance {
    pub beacon: Digest,
    pub term: u64,
    /// The height is of that term's first view.
    pub starts_term: bool,
}

/// A height's orders: rotations of one shuffle, so that their samples lie side by side.
pub struct Windows {
    pub shuffle: Order,
    /// A lying leader sees them before it fills them, so each is a free try.
    pub count: usize,
    /// How many blocks have taken each, and any.
    pub taken: Vec<usize>,
    pub blocks: usize,
}

impl Windows {
    pub(crate) fn at(&self, window: usize) -> Order {
        self.shuffle.window_at(window, self.count)
    }

    /// Whether the next block may choose it. A lying leader must not give a few validators all of its blocks.
    pub(crate) fn has_room(&self, window: usize) -> bool {
        let most = (MOST_SHARES * (self.blocks + 1)).div_ceil(self.count);
        self.taken.get(window).is_some_and(|&taken| taken < most)
    }

    /// The next block's: the `chosen` one if that has room, and otherwise by turns.
    pub(crate) fn take(&mut self, chosen: Option<usize>) -> usize {
        let window =
            chosen.filter(|&it| self.has_room(it)).unwrap_or(spread(self.blocks, self.count));
        self.taken[window] += 1;
        self.blocks += 1;
        window
    }

    /// That of the `nth` block, from 0, where no one chooses.
    pub(crate) fn order(&self, nth: usize) -> Order {
        self.shuffle.window(nth, self.count)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// The first beacon of every term before this one, hashed together. A leader knows its own beacons long
    /// in advance, but not this. With all of them in it, a leader could vary it by ending its term
    /// early, and the tries would multiply over a run of lying terms.
    pub beacon: Digest,
    pub term: u64,
    /// This term's, if it had a first view. It stays out of the term's own seeds, which its leader
    /// could otherwise vary by building on an earlier height.
    pub first_beacon: Option<Digest>,
    /// `beacon` and this height's beacon.
    pub seed: Digest,
    /// Newest first.
    pub lists: VecDeque<SkipList>,
    /// A bit for each of those, from the lowest: its height was of its term's first view.
    pub term_starts: u128,
}

impl Orders {
    pub(crate) fn begin_height(&mut self, seats: &Seats, chance: Chance, skipped: &[ValidatorId]) {
        if std::mem::replace(&mut self.term, chance.term) != chance.term
            && let Some(first) = self.first_beacon.take()
        {
            self.beacon = Digest::of(&[&self.beacon.0, &first.0]);
        }
        if chance.starts_term {
            self.first_beacon = Some(chance.beacon);
        }
        self.seed = Digest::of(&[&self.beacon.0, &chance.beacon.0]);
        self.lists.push_front(SkipList::new(seats, skipped.iter().copied()));
        self.term_starts = self.term_starts << 1 | u128::from(chance.starts_term);
        self.lists.truncate(LIST_AGES[1] + 1);
    }

    /// Those of this height. Nothing that a producer chooses goes into them. A `toss` gives the seed, and
    /// takes the older list's walk.
    pub(crate) fn draw(
        &self,
        seats: &Seats,
        margin: u16,
        last: SkipList,
        toss: Option<Outcome>,
    ) -> Windows {
        let seed = Digest::of(&[b"lattice-order\0", &toss.map_or(self.seed, |it| it.seed).0]);
        let walks = self.walks(seats, toss);
        let draw = Draw { seed, seats: seats.clone(), last, walks, start: 0 };
        let count = windows(seats, margin);
        Windows { shuffle: draw.into(), count, taken: vec![0; count], blocks: 0 }
    }

    fn walks(&self, seats: &Seats, toss: Option<Outcome>) -> [SkipList; 3] {
        let none = SkipList::new(seats, []);
        let starts = |ages: Range<usize>| ages.filter(|age| self.term_starts >> age & 1 == 1);
        let aged = |walk: usize| {
            self.lists
                .get(starts(0..LIST_AGES[walk]).nth(LIST_TERMS[walk]).unwrap_or(LIST_AGES[walk]))
        };
        let [newer, older] = match toss {
            None => [aged(0), aged(1)],
            // This counts back from the call. Liars know their seeds, and could otherwise pick among
            // the lists by leaving out views.
            Some(Outcome { list, term, heights, .. }) => {
                let terms = LIST_TERMS[0].saturating_sub(self.term.saturating_sub(term) as usize);
                let age = starts(heights..self.lists.len()).nth(terms);
                [age.map(|age| &self.lists[age]), Some(list)]
            }
        };
        [None, newer, older].map(|list| list.unwrap_or(&none).clone())
    }

    /// A list's length and weights follow from the set, and these are still to be used.
    pub(crate) fn refit_lists(&mut self, former: &Seats, seats: &Seats) {
        for list in &mut self.lists {
            *list = SkipList::new(seats, former.ids().filter(|&id| list.skips(id)));
        }
    }

    pub(crate) fn lists(&self) -> impl Iterator<Item = &SkipList> {
        self.lists.iter()
    }
}
