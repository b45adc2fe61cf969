//! What the handovers say of addresses that the present committee has no use for.

use lattice_protocol::ValidatorId;
use lattice_store::StoredSuccession;
use std::collections::BTreeMap;

const READ_AT_ONCE: u64 = 64;
const ADDRESSES_A_SEAT: usize = 6;

#[derive(Default)]
pub struct Moves {
    /// Up to which era the handovers have been read.
    read: u64,
    /// For each seat that has moved, the era that its last move began and its latest addresses, oldest first.
    seats: BTreeMap<ValidatorId, (u64, Vec<String>)>,
}

impl Moves {
    /// Reads a few more handovers, if there are any.
    pub fn read_on(&mut self, succession: &StoredSuccession) {
        if self.read > succession.current().era() {
            // Damage has taken handovers.
            *self = Self::default();
        }
        let handovers = succession.handovers(self.read..self.read + READ_AT_ONCE);
        for handover in handovers.map_while(Result::ok) {
            self.read += 1;
            for (seat, address) in handover.changes.iter().filter_map(|it| it.new_address()) {
                let first = || (0, succession.first().addresses(seat).map(Into::into).collect());
                let (era, addresses) = self.seats.entry(seat).or_insert_with(first);
                *era = self.read;
                addresses.retain(|old| old != address);
                addresses.push(address.into());
                addresses.drain(..addresses.len().saturating_sub(ADDRESSES_A_SEAT));
            }
        }
    }

    /// The era that the seat's last move began, or zero.
    pub fn last_of(&self, seat: ValidatorId) -> u64 {
        self.seats.get(&seat).map_or(0, |&(era, _)| era)
    }

    /// Where the seat's earlier operators were. One that missed its handover may still run there.
    pub fn leavers<'a>(
        &'a self,
        seat: ValidatorId,
        succession: &'a StoredSuccession,
    ) -> impl Iterator<Item = &'a String> {
        let addresses = self.seats.get(&seat).into_iter().flat_map(|(_, addresses)| addresses);
        addresses.filter(move |old| succession.current().addresses(seat).all(|it| it != *old))
    }
}
