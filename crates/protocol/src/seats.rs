//! The seats that vote, and the thresholds that follow from how many they are.

use crate::{Signers, ValidatorId};
use serde::{Deserialize, Serialize};

/// The occupied seats. A seat keeps its number when others are vacated, so their count is no range
/// of ids: walk [`Self::ids`], and size what is indexed by id with [`Self::id_space`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    id_space: u16,
    /// Ascending. These are few, so every question about a full set is answered at once.
    vacant: Vec<ValidatorId>,
}

impl Seats {
    /// Seats 0 to `count − 1`.
    pub const fn full(count: u16) -> Self {
        Self { id_space: count, vacant: Vec::new() }
    }

    /// The same set, with this seat vacant.
    pub fn without(&self, seat: ValidatorId) -> Self {
        let is_vacant = |&id: &ValidatorId| id == seat || !self.contains(id);
        Self { id_space: self.id_space, vacant: (0..self.id_space).filter(is_vacant).collect() }
    }

    /// Every id lies below this, the vacant ones too.
    pub fn id_space(&self) -> usize {
        self.id_space.into()
    }

    /// `n`
    pub fn count(&self) -> usize {
        self.id_space() - self.vacant.len()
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

    /// Its position in [`Self::ids`]. Rings, trees and lotteries count in these.
    pub fn rank_of(&self, seat: ValidatorId) -> Option<usize> {
        let vacant_below = self.vacant.binary_search(&seat).err()?;
        (seat < self.id_space).then(|| usize::from(seat) - vacant_below)
    }

    /// The seat at this position in [`Self::ids`], which begin again after the last.
    pub fn at_rank(&self, rank: usize) -> ValidatorId {
        let rank = (rank % self.count()) as ValidatorId;
        self.vacant.iter().fold(rank, |seat, &vacant| seat + u16::from(vacant <= seat))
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
