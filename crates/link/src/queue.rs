//! Datagrams that wait for the uplink, with a turn for each party that they are sent for.

use crate::{DATAGRAM_BYTES, Socket};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    ops::Bound::{Excluded, Unbounded},
};

/// The headers of IPv6 and UDP, which are a quarter of a vote's packet.
const HEADER_BYTES: usize = 48;

/// What a line carries for so many bytes of datagrams that lie end to end.
pub const fn with_headers(bytes: usize) -> usize {
    bytes + bytes.div_ceil(DATAGRAM_BYTES) * HEADER_BYTES
}

/// The validator whose turns a parcel takes. All other parcels share one party.
pub type Party = Option<ValidatorId>;

/// One of the ways in which a [`Socket`] sends.
#[derive(Clone)]
pub enum Destination {
    Seat(ValidatorId),
    SeatAt(ValidatorId, String),
    Source(SocketAddr),
    /// The uplink rests for as long as the parcel would take.
    Nowhere,
}

pub struct Parcel {
    pub to: Destination,
    /// They lie end to end.
    pub datagrams: Bytes,
    /// How many times faster than the uplink's rate they leave.
    pub haste: usize,
    /// The message whose lost fragments these are.
    pub repairs: Option<u32>,
}

impl Parcel {
    pub fn new(to: Destination, datagrams: impl Into<Bytes>) -> Self {
        Self { to, datagrams: datagrams.into(), haste: 1, repairs: None }
    }

    /// In bytes at the uplink's rate.
    pub fn cost(&self) -> usize {
        with_headers(self.datagrams.len()) / self.haste
    }

    pub fn send(&self, socket: &mut dyn Socket) {
        match &self.to {
            Destination::Seat(seat) => socket.send(*seat, &self.datagrams),
            Destination::SeatAt(seat, address) => socket.send_to(*seat, address, &self.datagrams),
            Destination::Nowhere => {}
            Destination::Source(address) => socket.reply(*address, &self.datagrams),
        }
    }
}

#[derive(Default)]
struct Waiting {
    /// Oldest first, and never empty.
    parcels: VecDeque<Parcel>,
    cost: usize,
}

#[derive(Default)]
pub struct Queue {
    parties: BTreeMap<Party, Waiting>,
    last_served: Party,
    cost: usize,
}

impl Queue {
    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn parcels_of(&self, party: Party) -> impl Iterator<Item = &Parcel> {
        self.parties.get(&party).into_iter().flat_map(|waiting| &waiting.parcels)
    }

    /// Once `most_cost` waits, the party with the most loses its newest, so a flood displaces only itself.
    pub fn push(&mut self, party: Party, parcel: Parcel, most_cost: usize) {
        while self.cost >= most_cost
            && let Some((&greediest, _)) = self.parties.iter().max_by_key(|(_, it)| it.cost)
        {
            if greediest == party {
                return;
            }
            self.remove(greediest, VecDeque::pop_back);
        }
        self.insert(party, parcel, VecDeque::push_back);
    }

    /// The next party's oldest datagrams: as many as it takes to use up `room`, or to end their parcel.
    pub fn pop(&mut self, room: usize) -> Option<Parcel> {
        let mut later = self.parties.range((Excluded(self.last_served), Unbounded));
        let (&party, _) = later.next().or(self.parties.first_key_value())?;
        self.last_served = party;
        let mut parcel = self.remove(party, VecDeque::pop_front)?;
        let datagrams = (room * parcel.haste).div_ceil(with_headers(DATAGRAM_BYTES));
        if parcel.datagrams.len() > datagrams * DATAGRAM_BYTES {
            let datagrams = parcel.datagrams.split_off(datagrams * DATAGRAM_BYTES);
            let rest = Parcel { to: parcel.to.clone(), datagrams, ..parcel };
            self.insert(party, rest, VecDeque::push_front);
        }
        Some(parcel)
    }

    fn insert(&mut self, party: Party, parcel: Parcel, put: fn(&mut VecDeque<Parcel>, Parcel)) {
        let waiting = self.parties.entry(party).or_default();
        waiting.cost += parcel.cost();
        self.cost += parcel.cost();
        put(&mut waiting.parcels, parcel);
    }

    fn remove(
        &mut self,
        party: Party,
        take: fn(&mut VecDeque<Parcel>) -> Option<Parcel>,
    ) -> Option<Parcel> {
        let waiting = self.parties.get_mut(&party)?;
        let parcel = take(&mut waiting.parcels)?;
        waiting.cost -= parcel.cost();
        self.cost -= parcel.cost();
        if waiting.parcels.is_empty() {
            self.parties.remove(&party);
        }
        Some(parcel)
    }
}
