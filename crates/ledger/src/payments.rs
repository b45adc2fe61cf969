//! How many of a roster's payments each operator has had (G10). A roster numbers them, and takes
//! those below this count as made. So no other change of stake may raise it.

use crate::Scheduled;
use lattice_protocol::{Change, Digest, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Payments {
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

    /// With the `coming` ones that reach the seat's present operator.
    pub fn count(&self, seat: ValidatorId, coming: &[Scheduled]) -> u32 {
        let coming = coming.iter().flat_map(|passed| self.payees(passed));
        let own = coming.take_while(|(change, _)| seat_given_by(change) != Some(seat));
        let due = own.filter(|&(_, payee)| payee == Some(seat)).count() as u32;
        self.made.get(&seat).map_or(due, |made| made.wrapping_add(due))
    }

    pub fn enact(&mut self, passed: &Scheduled) {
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
