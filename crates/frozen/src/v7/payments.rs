//! How many of a roster's payments each operator has had (G10). A roster numbers them, and takes
//! those below this count as made. So no other change of stake may raise it.

use crate::v7::Scheduled;
use lattice_protocol::{Change, Digest, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    /// Those in force, by seat. An operator that is left out has had none.
    pub made: BTreeMap<ValidatorId, u32>,
    /// The motions of protocol 5 that count, which had no mark for that.
    pub unmarked: BTreeSet<Digest>,
}

fn seat_given_by(change: &Change) -> Option<ValidatorId> {
    change.validator().filter(|_| change.gives_a_seat())
}

impl Payments {
    /// Each change, with the seat that it pays if it counts.
    fn payees<'a>(
        &self,
        passed: &'a Scheduled,
    ) -> impl Iterator<Item = (&'a Change, Option<ValidatorId>)> + use<'a> {
        let counts = passed.motion.is_payroll() || self.unmarked.contains(&passed.id);
        let payee = move |change: &Change| change.stake().filter(|_| counts).map(|it| it.validator);
        passed.motion.changes.iter().map(move |change| (change, payee(change)))
    }

    pub(crate) fn enact(&mut self, passed: &Scheduled) {
        for (change, payee) in self.payees(passed) {
            if let Some(seat) = payee {
                let made = self.made.entry(seat).or_default();
                *made = made.wrapping_add(1);
            } else if let Some(seat) = seat_given_by(change) {
                self.made.remove(&seat);
            }
        }
    }
}
