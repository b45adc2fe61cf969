//! Datagrams that wait for the uplink, of which each party that they are sent for gets as many.

use crate::{DATAGRAM_BYTES, Socket};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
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
    /// The message whose repair waits for these fragments.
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
    /// Oldest first.
    parcels: VecDeque<Parcel>,
    cost: usize,
    /// Its round, which moves on by one for each datagram that the party is sent.
    turn: usize,
}

/// Parties are served in their order. One that has had a long parcel sits out as many rounds.
#[derive(Default)]
pub struct Queue {
    /// A party stays until the queue is empty, or it could begin anew after each parcel.
    parties: BTreeMap<Party, Waiting>,
    /// Of the parties that have parcels.
    turns: BTreeSet<(usize, Party)>,
    last_turn: (usize, Party),
    cost: usize,
}

impl Queue {
    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn parcels_of(&self, party: Party) -> impl Iterator<Item = &Parcel> {
        self.parties.get(&party).into_iter().flat_map(|waiting| &waiting.parcels)
    }

    /// Once `most_cost` waits, the party with the most loses its newest. So each can have as much
    /// waiting as its turns will send in the queue's time.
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
        let &(turn, party) = self.turns.first()?;
        self.last_turn = (turn, party);
        let mut parcel = self.remove(party, VecDeque::pop_front)?;
        let mut rest = None;
        let datagrams = (room * parcel.haste).div_ceil(with_headers(DATAGRAM_BYTES));
        if parcel.datagrams.len() > datagrams * DATAGRAM_BYTES {
            let datagrams = parcel.datagrams.split_off(datagrams * DATAGRAM_BYTES);
            rest = Some(Parcel { to: parcel.to.clone(), datagrams, ..parcel });
        }
        let waiting = self.parties.get_mut(&party)?;
        waiting.turn += parcel.datagrams.len().div_ceil(DATAGRAM_BYTES);
        if self.turns.remove(&(turn, party)) {
            self.turns.insert((waiting.turn, party));
        }
        match rest {
            Some(rest) => self.insert(party, rest, VecDeque::push_front),
            None if self.is_empty() => self.parties.clear(),
            None => {}
        }
        Some(parcel)
    }

    fn insert(&mut self, party: Party, parcel: Parcel, put: fn(&mut VecDeque<Parcel>, Parcel)) {
        let waiting = self.parties.entry(party).or_default();
        if waiting.parcels.is_empty() {
            let (round, last) = self.last_turn;
            waiting.turn = waiting.turn.max(round + usize::from(party <= last));
            self.turns.insert((waiting.turn, party));
        }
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
            self.turns.remove(&(waiting.turn, party));
        }
        Some(parcel)
    }
}
