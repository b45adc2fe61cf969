//! The seats that `add-seats` and `vacate-seats` events call for.
//!
//! A scenario's `rules.validators` counts every machine, whether or not the genesis gives it a seat.

use super::{Event, Kind, Scenario};
use lattice_protocol::Rules;
use lattice_wording::check_scenario_rules;
use std::collections::BTreeSet;

const FEWEST_SEATS: u16 = 4;

impl Scenario {
    /// In the order in which they are carried out.
    pub fn resizings(&self) -> Vec<&Event> {
        let mut events = Vec::from_iter(self.events.iter().filter(|event| event.kind.resizes()));
        events.sort_by_key(|event| event.at);
        events
    }

    /// The groups that begin without seats, in the order in which they get them.
    pub fn joining_groups(&self) -> impl DoubleEndedIterator<Item = &String> {
        let adding = self.resizings().into_iter().filter(|event| event.kind == Kind::AddSeats);
        adding.filter_map(|event| event.group.as_ref())
    }

    /// The genesis file's. Its seats have the lowest numbers.
    pub fn first_rules(&self) -> Rules {
        let joining = self.joining_groups().filter_map(|name| self.groups.get(name));
        let validators =
            joining.fold(self.rules.validators, |left, group| left.saturating_sub(group.count));
        Rules { validators, ..self.rules }
    }

    /// The error has the first event that cannot be carried out.
    pub(super) fn check_resizings(&self) -> Result<(), (&Event, String)> {
        let (events, first) = (self.resizings(), self.first_rules());
        let (mut named, mut gone) = (BTreeSet::new(), BTreeSet::new());
        let mut counts = Vec::new();
        for &event in &events {
            let refuse = |cause: &str| Err((event, cause.to_owned()));
            let Some(group) = event.group.as_ref().and_then(|name| self.groups.get(name)) else {
                return refuse("this kind of event needs one of [groups], not a site or everyone");
            };
            let is_first = named.insert(&event.group);
            match event.kind {
                Kind::AddSeats if !is_first => {
                    return refuse("a group gets its seats once, and before it leaves them");
                }
                Kind::AddSeats if group.stake.is_some() => {
                    return refuse(
                        "`stake` is for the genesis; give newcomers a change-stake event",
                    );
                }
                Kind::VacateSeats if !gone.insert(&event.group) => {
                    return refuse("this group has left its seats already");
                }
                _ => counts.push(group.count),
            }
        }
        if let Some(&event) = events.iter().find(|event| event.kind == Kind::AddSeats) {
            let seats = first.validators;
            let flaw = |cause| {
                (event, format!("the genesis has {seats} seats without the newcomers: {cause}"))
            };
            check_scenario_rules(&first).map_err(flaw)?;
        }
        let mut seats = first.validators;
        for (event, count) in events.into_iter().zip(counts) {
            seats = if event.kind == Kind::AddSeats { seats + count } else { seats - count };
            if seats < FEWEST_SEATS {
                return Err((
                    event,
                    format!("that leaves {seats} seats, and {FEWEST_SEATS} are needed"),
                ));
            }
        }
        Ok(())
    }
}
