//! Whose votes a view can usually do without.
//!
//! A certificate takes two-thirds of the votes, so the last third would be signed, synced and sent
//! in vain. A quarter of the validators in turn are *spares*, which leaves a twelfth that may be
//! slow or down before anyone has to call them.

use lattice_protocol::{Seats, ValidatorId};

/// Each validator is a spare in one of so many views.
pub const SPARE_EVERY: u64 = 4;
/// Among fewer, under four missing votes would call the spares.
const FEWEST_VALIDATORS: usize = 48;

/// Spares have neighbouring seats, which makes the sum of a certificate's keys cheaper.
pub fn is_spare(seats: &Seats, validator: ValidatorId, view: u64) -> bool {
    let turn = |rank| rank as u64 * SPARE_EVERY / seats.count() as u64;
    seats.count() >= FEWEST_VALIDATORS
        && seats.rank_of(validator).is_some_and(|rank| turn(rank) == view % SPARE_EVERY)
}

pub fn spares_in(seats: &Seats, view: u64) -> impl Iterator<Item = ValidatorId> {
    seats.ids().filter(move |&validator| is_spare(seats, validator, view))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_take_turns_and_the_others_are_always_more_than_a_quorum() {
        for id_space in (50..130).chain([902, 2000]) {
            let seats = Seats::full(id_space).without(0).without(17);
            let turns = Vec::from_iter((8..12).flat_map(|view| spares_in(&seats, view)));
            assert_eq!(turns, Vec::from_iter(seats.ids()));
            for view in 1..=4 {
                assert!(spares_in(&seats, view).count() + 3 <= seats.faulty(), "{id_space}");
            }
        }
        assert_eq!(spares_in(&Seats::full(47), 1).count(), 0);
    }
}
