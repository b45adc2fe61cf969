//! The seats that vote, and the thresholds that follow from how many they are.

use crate::{Change, Signers, ValidatorId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Seats are numbered below this, the vacant ones too.
pub const MAX_VALIDATORS: u16 = 2000;
/// The fewest of whom one may be faulty.
pub const MIN_VALIDATORS: u16 = 4;

/// The occupied seats. A seat keeps its number when others are vacated, so their count is no range
/// of ids: walk [`Self::ids`], and size what is indexed by id with [`Self::id_space`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Seats {
    id_space: u16,
    /// `None` while no seat is vacant, and each one's rank is its id.
    ranking: Option<Arc<Ranking>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Ranking {
    /// By rank.
    ids: Vec<ValidatorId>,
    /// By id.
    ranks: Vec<Option<u16>>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    id_space: u16,
    vacant: Signers,
}

impl From<Stored> for Seats {
    fn from(Stored { id_space, vacant }: Stored) -> Self {
        Self::among(id_space, |seat| !vacant.contains(seat))
    }
}

impl From<Seats> for Stored {
    fn from(seats: Seats) -> Self {
        Self { id_space: seats.id_space, vacant: seats.vacant().collect() }
    }
}

impl Seats {
    /// Seats 0 to `count − 1`.
    pub const fn full(count: u16) -> Self {
        Self { id_space: count, ranking: None }
    }

    pub(crate) fn among(id_space: u16, is_occupied: impl Fn(ValidatorId) -> bool) -> Self {
        let ids = Vec::from_iter((0..id_space).filter(|&seat| is_occupied(seat)));
        let mut ranks = vec![None; id_space.into()];
        ids.iter().zip(0..).for_each(|(&seat, rank)| ranks[usize::from(seat)] = Some(rank));
        Self { id_space, ranking: (ids.len() < ranks.len()).then(|| Ranking { ids, ranks }.into()) }
    }

    /// The same set, with this seat occupied.
    pub fn with(&self, seat: ValidatorId) -> Self {
        self.changed([(seat, true)])
    }

    /// The same set, with this seat vacant.
    pub fn without(&self, seat: ValidatorId) -> Self {
        self.changed([(seat, false)])
    }

    /// As they are once these changes have been made, in this order.
    pub fn after<'a>(&self, changes: impl IntoIterator<Item = &'a Change>) -> Self {
        let mut steps = changes.into_iter().filter_map(Change::occupancy).peekable();
        if steps.peek().is_some() { self.changed(steps) } else { self.clone() }
    }

    fn changed(&self, steps: impl IntoIterator<Item = (ValidatorId, bool)>) -> Self {
        let mut occupied = Vec::from_iter((0..self.id_space).map(|seat| self.contains(seat)));
        for (seat, is_occupied) in steps.into_iter().filter(|&(seat, _)| seat < MAX_VALIDATORS) {
            occupied.resize(occupied.len().max(usize::from(seat) + 1), false);
            occupied[usize::from(seat)] = is_occupied;
        }
        Self::among(occupied.len() as u16, |seat| occupied[usize::from(seat)])
    }

    /// Every id lies below this, the vacant ones too. It never shrinks.
    pub fn id_space(&self) -> usize {
        self.id_space.into()
    }

    /// `n`
    pub fn count(&self) -> usize {
        self.ranking.as_ref().map_or(self.id_space(), |ranking| ranking.ids.len())
    }

    /// `q = ceil(2n/3)`: 600 of 900.
    pub fn quorum(&self) -> usize {
        (2 * self.count()).div_ceil(3)
    }

    /// `f = n − q`, the most that may lie or be missing: 300 of 900.
    pub fn faulty(&self) -> usize {
        self.count() - self.quorum()
    }

    /// More than half: 451 of 900.
    pub fn majority(&self) -> usize {
        self.count() / 2 + 1
    }

    pub fn contains(&self, seat: ValidatorId) -> bool {
        self.rank_of(seat).is_some()
    }

    /// Ascending.
    pub fn ids(&self) -> impl DoubleEndedIterator<Item = ValidatorId> + Clone + use<> {
        let seats = self.clone();
        (0..self.id_space).filter(move |&seat| seats.contains(seat))
    }

    /// The other ids below [`Self::id_space`], ascending.
    pub fn vacant(&self) -> impl Iterator<Item = ValidatorId> {
        (0..self.id_space).filter(|&seat| !self.contains(seat))
    }

    /// Its position in [`Self::ids`]. Rings, trees and lotteries count in these.
    pub fn rank_of(&self, seat: ValidatorId) -> Option<usize> {
        match &self.ranking {
            Some(ranking) => ranking.ranks.get(usize::from(seat))?.map(usize::from),
            None => (seat < self.id_space).then_some(seat.into()),
        }
    }

    /// The seat at this position in [`Self::ids`], which begin again after the last.
    pub fn at_rank(&self, rank: usize) -> ValidatorId {
        let rank = rank % self.count();
        self.ranking.as_ref().map_or(rank as ValidatorId, |ranking| ranking.ids[rank])
    }

    /// Whether `q` of these hold seats.
    pub fn has_quorum(&self, signers: &Signers) -> bool {
        signers.iter().filter(|&seat| self.contains(seat)).count() >= self.quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thresholds_and_ranks_follow_the_occupied_seats_and_ids_stay() {
        let seats = Seats::full(10).without(9).without(0).without(4).without(3).without(4);
        assert_eq!(Vec::from_iter(seats.ids()), [1, 2, 5, 6, 7, 8]);
        let sizes = [seats.id_space(), seats.count(), seats.quorum(), seats.faulty()];
        assert_eq!((sizes, seats.majority()), ([10, 6, 4, 2], 4));
        for (rank, seat) in seats.ids().enumerate() {
            assert_eq!((seats.rank_of(seat), seats.at_rank(rank + 6)), (Some(rank), seat));
        }
        assert_eq!([0, 3, 9, 10].map(|seat| seats.rank_of(seat)), [None; 4]);
        assert!(!seats.has_quorum(&(0..=5).collect()) && seats.has_quorum(&(0..=6).collect()));
    }
}
