//! The randomness and the skip lists from which blocks get their orders (O1, O2).

use super::sampling::{Draw, Order, SkipList};
use crate::v3::Chance;
use lattice_protocol::{Digest, Seats, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// An order uses the first lists of the terms that lie so many before its own. To know a seed when
/// they name a list, liars must lead 21 terms in a row. Slow heights and W12 make short terms.
const LIST_TERMS: [usize; 2] = [20, 21];
/// Or those of so many heights before it, if they are newer: no term has over four.
const LIST_AGES: [usize; 2] = [80, 84];
/// A lying leader sees a height's orders before it fills them, so each is a free try.
pub const ORDERS_PER_HEIGHT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// The first beacon of every term before this one, hashed together. A leader knows its own beacons long
    /// in advance, but not this. With all of them in it, a leader could vary it by ending its term
    /// early, and the tries would multiply over a run of lying terms.
    pub beacon: Digest,
    pub term: u64,
    /// This term's, if it had a first view. It stays out of the term's own seeds, which its leader
    /// could otherwise vary by building on an earlier height.
    first_beacon: Option<Digest>,
    /// `beacon` and this height's beacon.
    pub seed: Digest,
    /// Newest first.
    lists: VecDeque<SkipList>,
    /// A bit for each of those, from the lowest: its height was of its term's first view.
    term_starts: u128,
}

impl Orders {
    pub(crate) fn lists(&self) -> impl Iterator<Item = &SkipList> {
        self.lists.iter()
    }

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

    /// That of the `nth` block of this height, from 0. Nothing that a producer chooses goes into it.
    pub(crate) fn draw(&self, seats: &Seats, nth: usize, last: SkipList) -> Order {
        let nth = (nth % ORDERS_PER_HEIGHT) as u8;
        let seed = Digest::of(&[b"lattice-order", &[nth], &self.seed.0]);
        let none = SkipList::new(seats, []);
        let [newer, older] = [0, 1].map(|walk| {
            let mut starts = (0..LIST_AGES[walk]).filter(|age| self.term_starts >> age & 1 == 1);
            let age = starts.nth(LIST_TERMS[walk]).unwrap_or(LIST_AGES[walk]);
            self.lists.get(age).unwrap_or(&none).clone()
        });
        Draw { seed, seats: seats.clone(), last, walks: [none, newer, older] }.into()
    }

    /// A list's length and weights follow from the set, and these are still to be used.
    pub(crate) fn refit_lists(&mut self, former: &Seats, seats: &Seats) {
        for list in &mut self.lists {
            *list = SkipList::new(seats, former.ids().filter(|&id| list.skips(id)));
        }
    }
}
