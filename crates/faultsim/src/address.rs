//! Where machines listen.

use lattice_protocol::ValidatorId;
use std::net::{IpAddr, SocketAddr};

/// Which of its seat's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    /// That of the genesis file.
    First,
    /// The one to which its first operator may move.
    Moved,
    /// That of its second operator.
    Newcomer,
}

impl Site {
    pub fn of(self, seat: ValidatorId) -> SocketAddr {
        let [high, low] = seat.to_be_bytes();
        SocketAddr::from(([10, self as u8, high, low], 7600))
    }
}

pub fn seat_at(address: SocketAddr) -> ValidatorId {
    let IpAddr::V4(ip) = address.ip() else { panic!("no machine has the address {address}") };
    let [.., high, low] = ip.octets();
    ValidatorId::from_be_bytes([high, low])
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Datagram {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}
