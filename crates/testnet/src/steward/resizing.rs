//! The motions that add and vacate seats, in the largest steps that the ledger takes.

use super::{Outlook, Steward};
use crate::scenario::Kind;
use lattice_ledger::with_fitting_rules;
use lattice_protocol::{Change, MAX_MOTION_CHANGES, ValidatorId};
use std::{collections::BTreeSet, time::Duration};

impl Steward {
    /// The changes of each motion that the present step still lacks. Events are carried out one after another.
    pub(super) fn next_resizing(&self, now: Duration, outlook: &Outlook) -> Vec<Vec<Change>> {
        let pending = outlook.motions.iter().flat_map(|entry| &entry.motion.changes);
        let pending = BTreeSet::from_iter(pending.filter_map(Change::occupancy));
        let mut due = self.plan.scenario.resizings();
        due.retain(|event| event.at <= now);
        let undone = due.iter().flat_map(|event| {
            let is_added = event.kind == Kind::AddSeats;
            let is_undone = move |&&id: &&ValidatorId| match is_added {
                true => self.seats[usize::from(id)].is_awaited,
                false => self.seated.contains(id) || self.seats[usize::from(id)].is_awaited,
            };
            self.plan.members(event).iter().filter(is_undone).map(move |&id| (id, is_added))
        });
        let Some((_, grows)) = undone.clone().next() else { return Vec::new() };
        // Newcomers may be a third of the new set, and leavers a third of the old.
        let most = if grows { self.seated.count() / 2 } else { self.seated.faulty() };
        let step = undone.take_while(|&(_, is_added)| is_added == grows).take(most);
        // A height logs one large motion, so a node gives up on most of those that it gets at once.
        let step = step.filter(|it| !pending.contains(it));
        let step = Vec::from_iter(step.map(|(validator, is_added)| match is_added {
            true => Change::AddSeat {
                validator,
                identity: self.secret(validator).identity(),
                address: self.seats[usize::from(validator)].address.clone(),
            },
            false => Change::VacateSeat { validator },
        }));
        let fitted = |part: &[Change]| with_fitting_rules(outlook.coming_rules, part.to_vec());
        step.chunks(MAX_MOTION_CHANGES - 1).map(fitted).collect()
    }
}
