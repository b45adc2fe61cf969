//! Other ports to send from, for peers that the listening port does not reach.
//!
//! A router decides at a flow's first datagram where it goes, and forgets that only once the flow is
//! idle. So if a peer's port is forwarded late, our own pings keep the dead end alive. Another
//! source port makes another flow, and lets the first one rest.

use crate::timers::{NEW_PORT_TRIED_FOR, NEW_PORT_USED_FOR};
use lattice_protocol::ValidatorId;
use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    task::{Context, Poll},
};
use tokio::{io::ReadBuf, net::UdpSocket, time::Instant};

/// They must leave file descriptors for the API's connections.
const MOST_PORTS: usize = 8;

pub struct NewPorts {
    host: IpAddr,
    /// Oldest first.
    ports: Vec<Port>,
}

struct Port {
    /// Tokio sends nothing on a socket before its driver has seen it.
    sender: std::net::UdpSocket,
    receiver: UdpSocket,
    opened: Instant,
    /// The peers that were last tried from it, and those that are sent to from it.
    tried: BTreeSet<ValidatorId>,
    served: BTreeSet<ValidatorId>,
}

impl Port {
    fn open(host: IpAddr) -> io::Result<Self> {
        let sender = std::net::UdpSocket::bind((host, 0))?;
        sender.set_nonblocking(true)?;
        let (receiver, (tried, served)) =
            (UdpSocket::from_std(sender.try_clone()?)?, <_>::default());
        Ok(Self { sender, receiver, opened: Instant::now(), tried, served })
    }

    fn is_spent(&self) -> bool {
        let life = if self.served.is_empty() { NEW_PORT_TRIED_FOR } else { NEW_PORT_USED_FOR };
        self.opened.elapsed() >= life
    }
}

impl NewPorts {
    pub fn new(host: IpAddr) -> Self {
        Self { host, ports: Vec::new() }
    }

    pub fn try_one(
        &mut self,
        peer: ValidatorId,
        to: SocketAddr,
        datagram: &[u8],
    ) -> io::Result<()> {
        self.ports.retain(|port| !port.is_spent());
        let is_stale = self.ports.last().is_none_or(|it| it.opened.elapsed() >= NEW_PORT_TRIED_FOR);
        if is_stale && self.ports.len() == MOST_PORTS {
            self.ports.remove(0);
        }
        if is_stale {
            self.ports.push(Port::open(self.host)?);
        }
        self.ports.iter_mut().for_each(|port| _ = port.tried.remove(&peer));
        let newest = self.ports.last_mut().expect("there is a fresh one");
        newest.tried.insert(peer);
        newest.sender.send_to(datagram, to).map(drop)
    }

    pub fn keep(&mut self, peer: ValidatorId) {
        for port in &mut self.ports {
            port.served.remove(&peer);
            port.served.extend(port.tried.get(&peer));
        }
    }

    pub fn serving(&self, peer: ValidatorId) -> Option<&std::net::UdpSocket> {
        self.ports.iter().find(|port| port.served.contains(&peer)).map(|port| &port.sender)
    }

    /// Some datagrams are answered at their source.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        self.ports.retain(|port| !port.is_spent());
        let mut buffer = ReadBuf::new(buffer);
        for port in &self.ports {
            if let Poll::Ready(Ok(source)) = port.receiver.poll_recv_from(context, &mut buffer) {
                return Poll::Ready((buffer.filled().len(), source));
            }
        }
        Poll::Pending
    }
}
