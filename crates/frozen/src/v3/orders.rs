//! The randomness and the skip lists from which blocks get their orders (O1, O2).

use super::sampling::{Draw, Order, SkipList};
use lattice_protocol::{Digest, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// An order uses the lists of so many heights before it, which are of two different terms. To know
/// a seed when they name a list, liars must lead 20 terms in a row.
pub const LIST_AGES: [usize; 2] = [80, 84];
/// A lying leader sees a height's orders before it fills them, so each is a free try.
pub const ORDERS_PER_HEIGHT: usize = 16;
const TERM_VIEWS: u64 = 4;

/// A height's randomness, which only its leader knew before.
#[derive(Clone, Copy, Debug)]
pub struct Chance {
    pub beacon: Digest,
    pub term: u64,
    /// The height is of that term's first view.
    pub starts_term: bool,
}

impl Chance {
    pub(crate) fn new(beacon: Digest, view: u64) -> Self {
        Self { beacon, term: view.div_ceil(TERM_VIEWS), starts_term: view % TERM_VIEWS == 1 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// The first beacon of every term before this one, hashed together. A leader knows its own beacons long
    /// in advance, but not this. With all of them in it, a leader could vary it by ending its term
    /// early, and the tries would multiply over a run of lying terms.
    pub beacon: Digest,
    term: u64,
    /// This term's, if it had a first view. It stays out of the term's own seeds, which its leader
    /// could otherwise vary by building on an earlier height.
    first_beacon: Option<Digest>,
    /// `beacon` and this height's beacon.
    pub seed: Digest,
    /// Newest first.
    lists: VecDeque<SkipList>,
}

impl Orders {
    pub(crate) fn begin_height(&mut self, rules: &Rules, chance: Chance, skipped: &[ValidatorId]) {
        if std::mem::replace(&mut self.term, chance.term) != chance.term
            && let Some(first) = self.first_beacon.take()
        {
            self.beacon = Digest::of(&[&self.beacon.0, &first.0]);
        }
        if chance.starts_term {
            self.first_beacon = Some(chance.beacon);
        }
        self.seed = Digest::of(&[&self.beacon.0, &chance.beacon.0]);
        self.lists.push_front(SkipList::new(rules, skipped.iter().copied()));
        self.lists.truncate(LIST_AGES[1] + 1);
    }

    /// That of the `nth` block of this height, from 0. Nothing that a producer chooses goes into it.
    pub(crate) fn draw(&self, rules: &Rules, nth: usize, last: SkipList) -> Order {
        let nth = (nth % ORDERS_PER_HEIGHT) as u8;
        let seed = Digest::of(&[b"lattice-order", &[nth], &self.seed.0]);
        let none = SkipList::new(rules, []);
        let [newer, older] = LIST_AGES.map(|age| self.lists.get(age).unwrap_or(&none).clone());
        Draw { seed, validators: rules.validators, last, walks: [none, newer, older] }.into()
    }
}
