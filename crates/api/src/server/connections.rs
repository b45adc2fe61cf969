//! Shares the connections among addresses. An idle one costs its client nothing, so those that came
//! first cannot be allowed to keep them all: the next to call may be a witness.

use super::Peer;
use crate::limits::Allowance;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

pub struct Connections<T> {
    allowance: Allowance,
    count: usize,
    /// Each address's, by a number that grows with time.
    open: HashMap<Peer, BTreeMap<u64, T>>,
}

#[derive(Debug, PartialEq)]
pub enum Room<T> {
    Free,
    /// This one is no longer counted, and must be closed.
    InPlaceOf(T),
    None,
}

impl<T> Connections<T> {
    pub fn new(allowance: Allowance) -> Self {
        Self { allowance, count: 0, open: HashMap::new() }
    }

    /// When all are taken, the address that has the most loses its oldest.
    pub fn make_room(&mut self, peer: Peer) -> Room<T> {
        let held = self.open.get(&peer).map_or(0, BTreeMap::len);
        if self.count < self.allowance.ceiling(held + 1) {
            return Room::Free;
        }
        if held >= self.allowance.reserved_share {
            return Room::None;
        }
        let richer = self.open.iter().filter(|(_, theirs)| held == 0 || theirs.len() > held + 1);
        let oldest = richer.filter_map(|(&peer, all)| Some((all.len(), *all.keys().next()?, peer)));
        let loser = oldest.max_by_key(|&(count, number, _)| (count, Reverse(number)));
        let closed = loser.and_then(|(_, number, peer)| self.remove(peer, number));
        closed.map_or(Room::None, Room::InPlaceOf)
    }

    pub fn insert(&mut self, peer: Peer, number: u64, connection: T) {
        self.open.entry(peer).or_default().insert(number, connection);
        self.count += 1;
    }

    pub fn remove(&mut self, peer: Peer, number: u64) -> Option<T> {
        let theirs = self.open.get_mut(&peer)?;
        let connection = theirs.remove(&number)?;
        if theirs.is_empty() {
            self.open.remove(&peer);
        }
        self.count -= 1;
        Some(connection)
    }
}

#[test]
fn a_full_server_closes_the_oldest_connection_of_the_address_that_has_most() {
    use Room::*;
    let mut connections = Connections::new(Allowance { capacity: 6, reserved_share: 2 });
    let calls = [
        (1, Free),
        (1, Free),
        (1, Free),
        (1, None),
        (2, Free),
        (2, Free),
        (2, None),
        (3, Free),
        (3, InPlaceOf(0)),
        (4, InPlaceOf(1)),
        (4, None),
        (1, None),
        (5, InPlaceOf(4)),
        (6, InPlaceOf(7)),
        (7, InPlaceOf(2)),
    ];
    for (number, (host, expected)) in (0..).zip(calls) {
        let peer = std::net::IpAddr::from([192, 0, 2, host]).into();
        assert_eq!(connections.make_room(peer), expected, "call {number}");
        if expected != None {
            connections.insert(peer, number, number);
        }
    }
}
