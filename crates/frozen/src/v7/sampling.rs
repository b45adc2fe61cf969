//! A block's public order of validators, and margins in it (O1 to O3).

use lattice_protocol::{Digest, Rules, Seats, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, sync::Arc};

/// What a position that is for a block weighs. Any other weighs at least as much, the other way.
pub const APPROVAL_WEIGHT: u32 = 16;

const WALKS: usize = 3;

/// At most `n − q` validators, whom one walk skips. Any list is safe, since it pays for its length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkipList {
    /// A bit for each validator.
    pub bits: Arc<[u8]>,
    pub len: u16,
    /// `n − q`
    pub most: u16,
    pub silence_weight: u32,
}

impl SkipList {
    /// Unknown names, and those beyond the first `n − q`, are ignored.
    pub(crate) fn new(seats: &Seats, names: impl IntoIterator<Item = ValidatorId>) -> Self {
        let most = seats.faulty() as u16;
        let mut bits = vec![0u8; seats.id_space().div_ceil(8)];
        for id in names.into_iter().filter(|&id| seats.contains(id)).take(most.into()) {
            bits[usize::from(id / 8)] |= 1 << (id % 8);
        }
        let len: u16 = bits.iter().map(|byte| byte.count_ones() as u16).sum();
        let pool = seats.count() as u64 - u64::from(len);
        let silence_weight = silence_weight(most.into(), pool, len > 0);
        Self { bits: bits.into(), len, most, silence_weight }
    }

    pub(crate) fn skips(&self, validator: ValidatorId) -> bool {
        self.bits.get(usize::from(validator / 8)).is_some_and(|it| it >> (validator % 8) & 1 == 1)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The lead in weight that this walk needs. With a full list liars may be half of those who
    /// are left, and no weight on silence makes their unbroken run rare enough.
    pub(crate) fn lead_for(&self, margin: u16) -> u32 {
        let sixfold = 6 * u32::from(self.most);
        u32::from(margin) * APPROVAL_WEIGHT * (sixfold + u32::from(self.len)) / sixfold
    }
}

/// With liars a share `p` of the `pool`, the least `w` for which `p z + (1 - p) z^-w <= 1` at
/// `z` = 15/8, so that they reach a lead `m` with probability at most `z^-m`. A list adds a
/// sixteenth, which makes its walk no likelier than the one that skips no one.
fn silence_weight(liars: u64, pool: u64, has_list: bool) -> u32 {
    let needed = Log2::of_fraction(8 * (pool - liars), 8 * pool - 15 * liars);
    let weight = needed.0 * APPROVAL_WEIGHT as i32 / Log2::of_fraction(15, 8).0 + 1;
    (weight as u32).max(APPROVAL_WEIGHT) + u32::from(has_list)
}

/// O4: a toss gives the seeds for so many terms, from that of its call.
pub const TOSS_TERMS: u64 = 21;
/// Each lets liars see further seeds, so one call is earned in this time,
pub const TOSS_EVERY_US: u64 = 300_000_000;
/// and so many can be saved up. An outage takes two to four.
pub const TOSSES_IN_A_ROW: u64 = 8;

/// Liars see about 1,400,000 heights' seeds a day at a height every 250 ms (`journal/windows.md`). If they
/// win on one seed in so many, by any of its orders and walks, that makes the chance a day of `docs/protocol.md`.
const SEEDS_FOR_A_WIN: u128 = 28_400_000_000;
/// They share little more than they would if each block had its own.
const MOST_WINDOWS: u128 = 64;
/// With fewer, a few validators would get all of a height's blocks. A network that cannot afford so
/// many keeps a slower pace instead.
const LEAST_WINDOWS: u128 = 16;

/// B5. A larger network needs more windows for a height's samples to reach all of it, and a wider
/// margin pays for those tries.
pub(crate) fn accepting_margin(rules: &Rules) -> u16 {
    rules.accepting_margin().max(match rules.validators {
        ..=900 => 0,
        901..=950 => 36,
        951..=1250 => 37,
        1251..=1650 => 38,
        _ => 39,
    })
}

/// How many orders a height has.
pub(crate) fn windows(seats: &Seats, margin: u16) -> usize {
    affordable_windows(seats, margin).max(LEAST_WINDOWS) as usize
}

/// Each is a try for liars to reach `margin` by themselves.
fn affordable_windows(seats: &Seats, margin: u16) -> u128 {
    // By reflection, they do so in the walk that skips no one in C(n, f − m) of the C(n, f) cases. A
    // list's walk is about as likely, and the tests compute it exactly.
    let (liars, honest) = (seats.faulty() as u128, seats.quorum() as u128);
    let enough = MOST_WINDOWS * WALKS as u128 * SEEDS_FOR_A_WIN;
    let longer = |odds: u128, step: u128| match liars.saturating_sub(step) {
        0 => enough << 20,
        left => (odds * (honest + 1 + step) / left).min(enough << 20),
    };
    let odds = (0..margin.into()).fold(1 << 20, longer) >> 20;
    odds / (WALKS as u128 * SEEDS_FOR_A_WIN)
}

/// The one of `count` places that the `nth` takes, so that any number lie evenly.
pub(crate) fn spread(nth: usize, count: usize) -> usize {
    (usize::from((nth as u16).reverse_bits()) * count) >> u16::BITS
}

/// All that an [`Order`] follows from, and all of it that is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    pub seed: Digest,
    pub seats: Seats,
    /// Those who come after all others, where no margin can need them.
    pub last: SkipList,
    /// The first skips no one.
    pub walks: [SkipList; WALKS],
    /// The position of the seed's shuffle at which the order begins.
    pub start: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Draw", into = "Draw")]
pub struct Order {
    /// All of them, first position first.
    pub validators: Arc<[ValidatorId]>,
    /// The first skips no one.
    pub walks: [SkipList; WALKS],
    pub seats: Seats,
    /// What the seed gives, before any come last.
    pub shuffle: Arc<[ValidatorId]>,
    pub seed: Digest,
    pub last: SkipList,
    pub start: u16,
}

impl From<Draw> for Order {
    fn from(Draw { seed, seats, last, walks, start }: Draw) -> Self {
        let mut order = Vec::from_iter(seats.ids());
        let mut stream = vec![0; 8 * order.len()];
        blake3::Hasher::new_keyed(&seed.0).finalize_xof().fill(&mut stream);
        for (place, word) in stream.as_chunks().0.iter().enumerate() {
            let further = u64::from_be_bytes(*word) % (order.len() - place) as u64;
            order.swap(place, place + further as usize);
        }
        let shuffle: Arc<[_]> = order.into();
        Self { validators: shuffle.clone(), shuffle, walks, seats, seed, last, start }
            .beginning_at(start.into())
    }
}

impl From<Order> for Draw {
    fn from(Order { seats, walks, seed, last, start, .. }: Order) -> Self {
        Self { seed, seats, last, walks, start }
    }
}

impl Order {
    /// The order of a height's `nth` block, from 0, which begins at one of `windows` evenly spaced
    /// positions of its shuffle. Each is as random as the first. They are taken in the order of the
    /// reversed bits of `nth`, so that any number of samples, of any length, lie evenly among the validators.
    pub(crate) fn window(&self, nth: usize, windows: usize) -> Self {
        self.window_at(spread(nth, windows), windows)
    }

    pub(crate) fn window_at(&self, window: usize, windows: usize) -> Self {
        self.clone().beginning_at(window * self.shuffle.len() / windows)
    }

    /// Liars can get themselves slashed once they know a seed. So that only takes them out of a window, and
    /// does not move where it begins.
    fn beginning_at(self, start: usize) -> Self {
        let (before, after) = self.shuffle.split_at(start.min(self.shuffle.len()));
        let mut validators = [after, before].concat();
        if !self.last.is_empty() {
            validators.retain(|&id| !self.last.skips(id));
            validators.extend(self.shuffle.iter().filter(|&&id| self.last.skips(id)));
        }
        Self { validators: validators.into(), start: start as u16, ..self }
    }

    pub(crate) fn first(&self, count: usize) -> &[ValidatorId] {
        &self.validators[..count.min(self.validators.len())]
    }

    /// The walks, less those whose list an earlier one has.
    pub(crate) fn distinct_walks(&self) -> impl DoubleEndedIterator<Item = usize> {
        let walks = &self.walks;
        (0..walks.len()).filter(|&walk| !walks[..walk].contains(&walks[walk]))
    }

    /// The length of the shortest prefix, among these `lengths`, in which those who are for have
    /// `margin` in one walk or are over half of all validators. They are at most `most_for`.
    fn prefix_among(
        &self,
        lengths: RangeInclusive<usize>,
        walk: usize,
        margin: u16,
        mut most_for: usize,
        is_for: impl Fn(ValidatorId) -> bool,
    ) -> Option<usize> {
        let (list, one) = (&self.walks[walk], i64::from(APPROVAL_WEIGHT));
        let (mut short, mut lacking) = (i64::from(list.lead_for(margin)), self.majority());
        let longest = self.first(*lengths.end());
        for (len, &validator) in (1..).zip(longest) {
            let is_for = is_for(validator);
            lacking -= i64::from(is_for);
            most_for -= usize::from(is_for);
            if !list.skips(validator) {
                short += if is_for { -one } else { list.silence_weight.into() };
            }
            let left = most_for.min(longest.len() - len) as i64;
            if (short <= 0 || lacking <= 0) && len >= *lengths.start() {
                return Some(len);
            } else if short > left * one && lacking > left {
                break;
            }
        }
        None
    }

    fn majority(&self) -> i64 {
        self.validators.len() as i64 / 2 + 1
    }

    /// The shortest prefix of `least` or more that has the margin in any walk.
    pub(crate) fn with_margin_from(
        &self,
        least: usize,
        margin: u16,
        is_for: impl Fn(ValidatorId) -> bool,
    ) -> Option<&[ValidatorId]> {
        let shorter = |best: Option<usize>, walk| {
            let lengths = least..=best.unwrap_or(usize::MAX);
            self.prefix_among(lengths, walk, margin, usize::MAX, &is_for).or(best)
        };
        self.distinct_walks().rev().fold(None, shorter).map(|len| self.first(len))
    }

    /// Whether any prefix has the margin, where at most `most_for` are for. Knowing that ends a vain
    /// walk after about so many positions, and not halfway through the order.
    pub(crate) fn has_margin(
        &self,
        margin: u16,
        most_for: usize,
        is_for: impl Fn(ValidatorId) -> bool,
    ) -> bool {
        let prefix = |walk| self.prefix_among(0..=usize::MAX, walk, margin, most_for, &is_for);
        self.distinct_walks().find_map(prefix).is_some()
    }

    pub(crate) fn with_margin(
        &self,
        margin: u16,
        is_for: impl Fn(ValidatorId) -> bool,
    ) -> Option<&[ValidatorId]> {
        self.with_margin_from(0, margin, is_for)
    }
}
