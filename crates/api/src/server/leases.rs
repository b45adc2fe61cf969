//! Shares a bounded resource among client addresses, or shards, so that a greedy one cannot take it all.

use crate::limits::Allowance;
use std::{
    collections::HashMap,
    hash::Hash,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex},
};

/// Whom limits apply to: an IPv4 address, or an IPv6 /64, which is what one host is usually given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer(IpAddr);

impl From<IpAddr> for Peer {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

struct Usage<Holder> {
    total: usize,
    by_peer: HashMap<Holder, usize>,
}

#[derive(Clone)]
pub struct Leases<Holder = Peer> {
    allowance: Allowance,
    usage: Arc<Mutex<Usage<Holder>>>,
}

/// Gives its amount back when dropped.
pub struct Lease<Holder: Copy + Eq + Hash = Peer> {
    usage: Arc<Mutex<Usage<Holder>>>,
    peer: Holder,
    amount: usize,
}

impl<Holder: Copy + Eq + Hash> Leases<Holder> {
    pub fn new(allowance: Allowance) -> Self {
        Self { allowance, usage: Arc::new(Mutex::new(Usage { total: 0, by_peer: HashMap::new() })) }
    }

    pub fn lease(&self, peer: Holder, amount: usize) -> Option<Lease<Holder>> {
        let mut usage = self.usage.lock().expect("a panic ends the process");
        let held = usage.by_peer.get(&peer).unwrap_or(&0) + amount;
        if usage.total + amount > self.allowance.ceiling(held) {
            return None;
        }
        usage.total += amount;
        usage.by_peer.insert(peer, held);
        Some(Lease { usage: self.usage.clone(), peer, amount })
    }
}

impl<Holder: Copy + Eq + Hash> Drop for Lease<Holder> {
    fn drop(&mut self) {
        let mut usage = self.usage.lock().expect("a panic ends the process");
        usage.total -= self.amount;
        match usage.by_peer[&self.peer] - self.amount {
            0 => usage.by_peer.remove(&self.peer),
            held => usage.by_peer.insert(self.peer, held),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(address: &str) -> Peer {
        address.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn a_greedy_address_gets_half_and_others_their_share_of_the_rest() {
        let pool = Leases::new(Allowance { capacity: 8, reserved_share: 2 });
        let grab = |address| std::iter::from_fn(|| pool.lease(peer(address), 1)).collect();
        let leases: [Vec<_>; 4] = ["192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"].map(grab);
        assert_eq!(leases.each_ref().map(Vec::len), [4, 2, 2, 0]);
        drop(leases);
        assert!(pool.usage.lock().unwrap().by_peer.is_empty());
        assert_eq!(grab("192.0.2.4").len(), 4);
    }

    #[test]
    fn a_second_address_still_gets_a_quarter() {
        let pool = Leases::new(Allowance { capacity: 224, reserved_share: 4 });
        let grab = |address| std::iter::from_fn(|| pool.lease(peer(address), 1)).collect();
        let leases: [Vec<_>; 3] = ["192.0.2.1", "192.0.2.2", "192.0.2.3"].map(grab);
        assert_eq!(leases.each_ref().map(Vec::len), [112, 56, 4]);
    }

    #[test]
    fn one_host_is_one_peer_however_it_is_written() {
        assert_eq!(peer("2001:db8::1"), peer("2001:db8::ffff:2"));
        assert_ne!(peer("2001:db8::1"), peer("2001:db8:0:1::1"));
        assert_eq!(peer("::ffff:192.0.2.1"), peer("192.0.2.1"));
        assert_ne!(peer("::ffff:192.0.2.1"), peer("::ffff:192.0.2.2"));
    }
}
