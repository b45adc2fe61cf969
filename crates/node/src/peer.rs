//! Whom a node exchanges handovers and history with.

use lattice_protocol::ValidatorId;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub enum Peer {
    /// Whoever is at the addresses that the log gives for this seat.
    Seat(ValidatorId),
    /// Whoever is at the source of a datagram. It may hold no seat.
    At(SocketAddr),
}

impl From<ValidatorId> for Peer {
    fn from(seat: ValidatorId) -> Self {
        Self::Seat(seat)
    }
}

impl Peer {
    pub fn seat(self) -> Option<ValidatorId> {
        if let Self::Seat(seat) = self { Some(seat) } else { None }
    }

    /// The same for all addresses that cost a stranger nothing more: a host's ports, and the IPv6
    /// addresses of one /48, which a single site may own. Limits go by this.
    pub fn party(self) -> Self {
        let Self::At(address) = self else { return self };
        let host = match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
            ip => ip,
        };
        Self::At((host, 0).into())
    }
}
