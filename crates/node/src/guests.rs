//! Those with whom the carrier talks outside the link: leavers, or on a leaver the seated.

use crate::{courier::Sender, peer::Peer};
use lattice_carrier::FIRST_GUEST;
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;

/// Lower numbers are for seats.
const FIRST_LEAVER: ValidatorId = FIRST_GUEST + FIRST_GUEST / 2;

#[derive(Default)]
pub struct Guests {
    numbers: BTreeMap<Peer, ValidatorId>,
    senders: BTreeMap<ValidatorId, Sender>,
    last_leaver: ValidatorId,
}

impl Guests {
    /// Returns the number by which the carrier knows it.
    pub fn admit(&mut self, sender: Sender) -> ValidatorId {
        let number = *self.numbers.entry(sender.peer).or_insert_with(|| match sender.peer {
            Peer::Seat(seat) => FIRST_GUEST + seat,
            Peer::At(_) => {
                self.last_leaver = self.last_leaver.wrapping_add(1).max(FIRST_LEAVER);
                self.last_leaver
            }
        });
        self.senders.insert(number, sender);
        number
    }

    pub fn number_of(&self, peer: Peer) -> Option<ValidatorId> {
        self.numbers.get(&peer).copied()
    }

    pub fn sender(&self, number: ValidatorId) -> Option<Sender> {
        self.senders.get(&number).copied()
    }

    /// Forgets all others, and returns their numbers.
    pub fn set_leavers(&mut self, leavers: impl Iterator<Item = Sender>) -> Vec<ValidatorId> {
        let mut present = Vec::from_iter(leavers.map(|leaver| self.admit(leaver)));
        present.sort();
        self.numbers.retain(|_, number| present.binary_search(number).is_ok());
        self.senders.retain(|number, _| present.binary_search(number).is_ok());
        present
    }
}
