//! How long a node that starts with a mark counts as refilling.
//!
//! A machine that is restored from a snapshot looks like one that was stopped at that time, so each start may
//! be a restore. Most are not, so this wait ends where waiting brings nothing.

use super::debts::Debts;
use lattice_store::{BlockFolder, Part};
use std::collections::BTreeSet;

/// Two minutes. Rounds are counted, since there are none while the node is cut off.
const FRUITLESS_ROUNDS: u32 = 60;

pub struct Comeback {
    mark: u64,
    back_us: u64,
    /// How many files of its absence it lacked in the last round, and for how many rounds that has held.
    lacking: (usize, u32),
}

impl Comeback {
    pub fn new(mark: u64, back_us: u64) -> Self {
        Self { mark, back_us, lacking: (0, 0) }
    }

    /// Call it once in each round.
    pub fn is_over(&mut self, debts: &Debts, folder: &BlockFolder, lost: &BTreeSet<Part>) -> bool {
        let mut missed = debts.owed.iter().filter(|(_, debt)| {
            debt.place.sequence >= self.mark && debt.place.logged_us <= self.back_us
        });
        let (count, (last, rounds)) = (missed.clone().count(), self.lacking);
        self.lacking = (count, if count == last { rounds + 1 } else { 0 });
        self.lacking.1 >= FRUITLESS_ROUNDS
            || (debts.are_counted_from(self.mark)
                && missed.all(|(part, _)| lost.contains(part) || !folder.has_room_for(part)))
    }
}
