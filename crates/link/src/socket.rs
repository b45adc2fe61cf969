//! Datagrams to and from validators.

use super::{
    DATAGRAM_BYTES, MAX_MESSAGE_BYTES,
    addresses::{Addresses, WANTED_DESCRIPTORS},
    new_ports::NewPorts,
    spares::Spares,
};
use crate::timers::SEND_ERRORS_LOGGED_EVERY;
use lattice_protocol::{Genesis, ValidatorId};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::SocketAddr,
    task::{Context, Poll, ready},
};
use tokio::{io::Interest, time::Instant};

const KERNEL_BUFFER_BYTES: usize = 4 << 20;
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// The kernel takes at most 64 KiB in one call, headers included.
const MAX_BURST_DATAGRAMS: usize = 44;
/// Pings and votes go to every untried address of a name. Proposals do not, or a liar that lists
/// many and never says which works could use up a leader's uplink.
const COPIED_BYTES: usize = 256;

/// Whether a receive buffer cannot hold what comes at once: a largest message, which Linux books at
/// about twice its size, and a datagram from every validator.
fn is_too_small(buffer_bytes: usize, validators: usize) -> bool {
    buffer_bytes < (2 * (MAX_MESSAGE_BYTES + validators * DATAGRAM_BYTES)).min(KERNEL_BUFFER_BYTES)
}

/// An unreliable, unauthenticated network.
pub trait Socket: Send {
    /// Sends `datagrams`, which lie end to end: [`DATAGRAM_BYTES`] each, but for the last.
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]);

    /// Sends one datagram to where another came from. Anyone can forge that source.
    fn reply(&mut self, to: SocketAddr, datagram: &[u8]);

    /// Hands some datagrams to `deliver`, one by one and each with its source. It is polled again
    /// after every `send`, so a socket may do delayed sending here.
    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>>;

    /// `peer` does not answer, so it may have moved.
    fn look_up(&mut self, _peer: ValidatorId) {}

    /// Sends one datagram to a `HOST:PORT` that the log has named for `peer`'s seat.
    fn send_to(&mut self, peer: ValidatorId, _address: &str, datagram: &[u8]) {
        self.send(peer, datagram);
    }

    /// From now on `send` goes to this `HOST:PORT`.
    fn set_address(&mut self, _peer: ValidatorId, _address: &str) {}

    /// The addresses of `peer`'s host name, if it has several and none has answered.
    fn untried_addresses(&self, _peer: ValidatorId) -> Vec<SocketAddr> {
        Vec::new()
    }

    /// `peer` got a datagram at that one, so `send` uses it alone, until [`Self::look_up`].
    fn keep_address(&mut self, _peer: ValidatorId, _address: SocketAddr) {}

    /// Sends one datagram from a port that no router has known for long.
    fn try_new_port(&mut self, _peer: ValidatorId, _datagram: &[u8]) {}

    /// That one arrived, so for a while `send` uses its port.
    fn keep_new_port(&mut self, _peer: ValidatorId) {}

    /// How many sends have failed on this machine.
    fn send_errors(&self) -> u64 {
        0
    }
}

/// UDP with segmentation offload: a whole proposal is one system call on each side.
pub struct UdpSocket {
    socket: tokio::net::UdpSocket,
    state: UdpSocketState,
    spares: Spares,
    new_ports: NewPorts,
    peers: Addresses,
    buffer: Vec<u8>,
    /// Bursts that the kernel had no room for.
    backlog: VecDeque<(ValidatorId, Vec<u8>)>,
    backlog_bytes: usize,
    send_errors: u64,
    warned: Option<Instant>,
}

impl UdpSocket {
    /// Listens on `address`. Call it inside a Tokio runtime.
    pub fn bind(address: SocketAddr, genesis: &Genesis) -> io::Result<Self> {
        Self::bind_with(address, genesis, KERNEL_BUFFER_BYTES)
    }

    fn bind_with(address: SocketAddr, genesis: &Genesis, send_bytes: usize) -> io::Result<Self> {
        let peers = genesis.validators.iter().map(|member| member.address.clone());
        let descriptors = crate::raise_descriptors(WANTED_DESCRIPTORS)?;
        let resolver = crate::resolver::Resolver::new();
        let look_up = move |peer| resolver.clone().look_up(peer);
        Self::among(Addresses::new(address, descriptors, peers, look_up)?, address, send_bytes)
    }

    pub(super) fn among(
        peers: Addresses,
        address: SocketAddr,
        send_bytes: usize,
    ) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address).map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot listen on UDP {address}: {cause}"))
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), send_bytes)?;
        let for_sending = state.send_buffer_size((&socket).into())?;
        let spares = Spares::new(address.ip(), send_bytes, for_sending);
        let granted = state.recv_buffer_size((&socket).into())?;
        if is_too_small(granted, peers.id_space()) {
            tracing::warn!(
                granted,
                "the kernel caps UDP buffers, so bursts of votes are lost and sent again, which \
                 slows verdicts: run `sysctl net.core.rmem_max={KERNEL_BUFFER_BYTES}`"
            );
        }
        Ok(Self {
            socket: tokio::net::UdpSocket::from_std(socket)?,
            state,
            spares,
            new_ports: NewPorts::new(address.ip()),
            peers,
            buffer: vec![0; 1 << 16],
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            send_errors: 0,
            warned: None,
        })
    }

    /// False if the kernel has no room. Any other failure is a lost datagram.
    fn try_send(&mut self, to: ValidatorId, contents: &[u8]) -> bool {
        let untried = self.peers.untried(to.into());
        if !untried.is_empty() && contents.len() <= COPIED_BYTES {
            return self.try_send_to_each(to, &untried, contents);
        }
        // Its look-up has said why.
        self.peers.of(to.into()).is_none_or(|address| self.try_send_to(to, address, contents))
    }

    /// A machine often has no route to some addresses of a name, so only a failure of all is reported.
    fn try_send_to_each(&mut self, to: ValidatorId, all: &[SocketAddr], datagram: &[u8]) -> bool {
        let Some((&last, others)) = all.split_last() else { return true };
        let sent = others.iter().filter(|&&it| self.socket.try_send_to(datagram, it).is_ok());
        if sent.count() == 0 {
            return self.try_send_to(to, last, datagram);
        }
        _ = self.socket.try_send_to(datagram, last);
        true
    }

    fn try_send_to(&mut self, to: ValidatorId, destination: SocketAddr, contents: &[u8]) -> bool {
        if let Some(port) = self.new_ports.serving(to) {
            let mut datagrams = contents.chunks(DATAGRAM_BYTES);
            if let Err(error) = datagrams.try_for_each(|it| port.send_to(it, destination).map(drop))
            {
                self.report(to, Some(destination), &error.to_string());
            }
            return true;
        }
        let (segment_size, segments) = (Some(DATAGRAM_BYTES), self.state.max_gso_segments());
        let burst = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        let send = || self.state.try_send((&self.socket).into(), &burst);
        let sent = match self.socket.try_io(Interest::WRITABLE, send) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.spares.try_send(&burst, self.peers.id_space())
            }
            sent => sent,
        };
        match sent {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
            Err(error) => self.report(to, Some(destination), &error.to_string()),
        }
        if self.state.max_gso_segments() < segments {
            self.keep_offload_if_blameless(
                destination,
                &contents[..contents.len().min(DATAGRAM_BYTES)],
            );
        }
        true
    }

    /// `quinn_udp` gives up offload for all peers at the first `EINVAL`. If a plain datagram fails
    /// too, the cause is this destination, such as a route that discards it.
    fn keep_offload_if_blameless(&mut self, destination: SocketAddr, datagram: &[u8]) {
        if self.socket.try_send_to(datagram, destination).is_err()
            && let Ok(state) = UdpSocketState::new((&self.socket).into())
        {
            self.state = state;
        }
    }

    fn report(&mut self, peer: ValidatorId, address: Option<SocketAddr>, cause: &str) {
        self.send_errors += 1;
        if self.warned.is_none_or(|at| at.elapsed() >= SEND_ERRORS_LOGGED_EVERY) {
            self.warned = Some(Instant::now());
            let address = address.map(tracing::field::display);
            let failures = self.send_errors;
            tracing::warn!(
                peer,
                address,
                cause,
                failures,
                "cannot send to a validator; check the route, the firewall and that the MTU is 1280 or more"
            );
        }
    }

    fn poll_listening_port(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_recv_ready(context))?;
            let mut meta = [RecvMeta::default()];
            let received = self.socket.try_io(Interest::READABLE, || {
                let buffers = &mut [IoSliceMut::new(&mut self.buffer)];
                self.state.recv((&self.socket).into(), buffers, &mut meta)
            });
            // An error is either "nothing left" or the echo of an earlier send that failed.
            if received.is_ok() {
                let [RecvMeta { len, stride, addr: source, .. }] = meta;
                self.buffer[..len].chunks(stride.max(1)).for_each(|one| deliver(one, source));
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn poll_backlog(&mut self, context: &mut Context<'_>) {
        while let Some((to, burst)) = self.backlog.pop_front() {
            if self.try_send(to, &burst) {
                self.backlog_bytes -= burst.len();
                continue;
            }
            self.backlog.push_front((to, burst));
            if !matches!(self.socket.poll_send_ready(context), Poll::Ready(Ok(()))) {
                return;
            }
        }
    }
}

impl Socket for UdpSocket {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        let burst_datagrams = self.state.max_gso_segments().min(MAX_BURST_DATAGRAMS);
        for burst in datagrams.chunks(burst_datagrams * DATAGRAM_BYTES) {
            if self.backlog.is_empty() && self.try_send(to, burst) {
                continue;
            }
            if self.backlog_bytes < MAX_BACKLOG_BYTES {
                self.backlog_bytes += burst.len();
                self.backlog.push_back((to, burst.to_vec()));
            } else {
                self.report(to, self.peers.of(to.into()), "the queue for sending is full");
            }
        }
    }

    fn send_to(&mut self, peer: ValidatorId, address: &str, datagram: &[u8]) {
        let destinations = self.peers.elsewhere(peer.into(), address);
        self.try_send_to_each(peer, &destinations, datagram);
    }

    /// A forged source may be invalid, so a failure is not reported.
    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        _ = self.socket.try_send_to(datagram, to);
    }

    fn look_up(&mut self, peer: ValidatorId) {
        self.peers.doubt(peer.into());
    }

    fn set_address(&mut self, peer: ValidatorId, address: &str) {
        // One operator's mistake must not stop the others.
        if let Err(cause) = self.peers.set(peer.into(), address.into()) {
            tracing::warn!(peer, %cause, "a validator has moved out of reach");
        }
    }

    fn untried_addresses(&self, peer: ValidatorId) -> Vec<SocketAddr> {
        self.peers.untried(peer.into())
    }

    fn keep_address(&mut self, peer: ValidatorId, address: SocketAddr) {
        if self.peers.keep(peer.into(), address) {
            tracing::debug!(peer, %address, "a validator answers at this address of its name");
        }
    }

    fn try_new_port(&mut self, peer: ValidatorId, datagram: &[u8]) {
        if let Some(address) = self.peers.of(peer.into())
            && let Err(error) = self.new_ports.try_one(peer, address, datagram)
        {
            self.report(peer, Some(address), &error.to_string());
        }
    }

    fn keep_new_port(&mut self, peer: ValidatorId) {
        self.new_ports.keep(peer);
    }

    fn send_errors(&self) -> u64 {
        self.send_errors
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        self.poll_backlog(context);
        // One at a time, and before the listening port, so that neither can shut the other out.
        if let Poll::Ready((len, source)) = self.new_ports.poll_receive(context, &mut self.buffer) {
            deliver(&self.buffer[..len], source);
            _ = self.poll_listening_port(context, deliver)?;
            return Poll::Ready(Ok(()));
        }
        self.poll_listening_port(context, deliver)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::committee;

    #[test]
    fn linuxs_default_cap_is_noticed_and_the_advised_one_is_enough() {
        for validators in [4, 900, 2000] {
            assert!(is_too_small(2 * 212_992, validators));
            assert!(!is_too_small(KERNEL_BUFFER_BYTES, validators));
        }
    }

    #[tokio::test]
    #[ignore = "needs the subnet of .ci/checks/dead-neighbours"]
    async fn dead_neighbours_hold_up_nothing_under_linuxs_default_cap() {
        let living = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut genesis = committee(151).genesis().clone();
        for (seat, member) in genesis.validators.iter_mut().enumerate() {
            member.address = format!("198.18.0.{}:7000", seat + 2);
        }
        genesis.validators[0].address = living.local_addr().unwrap().to_string();
        let mut socket = UdpSocket::bind_with(([0; 4], 0).into(), &genesis, 212_992).unwrap();
        socket.socket.writable().await.unwrap();
        for dead in (1..=50).cycle().take(50 * 16) {
            socket.send(dead, &[7; DATAGRAM_BYTES]);
        }
        assert_eq!(socket.send_errors(), 0, "the subnet is not there");
        socket.send(0, &[7]);
        assert!(socket.backlog.is_empty(), "it waits behind the dead");
        assert_eq!(living.recv(&mut [0; 9]).await.unwrap(), 1);
    }

    #[tokio::test]
    async fn a_send_that_the_kernel_refuses_is_counted_and_holds_up_no_other() {
        let peer = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut genesis = committee(4).genesis().clone();
        // Nothing can be sent to port 0.
        genesis.validators.iter_mut().for_each(|member| member.address = "127.0.0.1:0".into());
        genesis.validators[1].address = peer.local_addr().unwrap().to_string();
        let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), &genesis).unwrap();
        socket.socket.writable().await.unwrap();
        let segments = socket.state.max_gso_segments();
        [2, 3, 1].into_iter().for_each(|to| socket.send(to, &[7; DATAGRAM_BYTES]));
        assert_eq!((socket.send_errors(), socket.state.max_gso_segments()), (2, segments));
        let (ipv6_head, udp_head) = (40, 8);
        assert_eq!(peer.recv(&mut [0; 2000]).await.unwrap() + ipv6_head + udp_head, 1280);
    }

    #[tokio::test]
    async fn a_new_port_is_used_once_it_is_kept_and_hears_answers_until_its_time_is_up() {
        let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut genesis = committee(4).genesis().clone();
        let address = peer.local_addr().unwrap().to_string();
        genesis.validators.iter_mut().for_each(|member| member.address = address.clone());
        let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), &genesis).unwrap();
        socket.socket.writable().await.unwrap();
        let (listening, source) =
            (socket.socket.local_addr().unwrap(), || peer.recv_from(&mut [0]).unwrap().1);
        let sources = |socket: &mut UdpSocket| {
            [1, 2].map(|to| {
                socket.send(to, &[7]);
                source()
            })
        };
        socket.try_new_port(1, &[7]);
        let new = source();
        assert!(new != listening && sources(&mut socket) == [listening; 2]);
        socket.keep_new_port(1);
        assert_eq!(sources(&mut socket), [new, listening]);

        peer.send_to(&[8], new).unwrap();
        let mut heard = Vec::new();
        let mut note = |datagram: &[u8], _| heard.extend_from_slice(datagram);
        std::future::poll_fn(|context| socket.poll_receive(context, &mut note)).await.unwrap();
        assert_eq!(heard, [8]);

        tokio::time::pause();
        tokio::time::advance(crate::timers::NEW_PORT_USED_FOR).await;
        _ = socket.poll_receive(&mut Context::from_waker(std::task::Waker::noop()), &mut |_, _| {});
        assert_eq!(sources(&mut socket), [listening; 2]);
    }

    #[tokio::test]
    async fn a_reply_reaches_a_source_that_no_genesis_names() {
        let mut genesis = committee(4).genesis().clone();
        genesis.validators.iter_mut().for_each(|member| member.address = "127.0.0.1:0".into());
        let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), &genesis).unwrap();
        let stranger = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        stranger.send_to(&[7], socket.socket.local_addr().unwrap()).await.unwrap();
        let mut source = None;
        let mut note = |_: &[u8], from| source = Some(from);
        std::future::poll_fn(|context| socket.poll_receive(context, &mut note)).await.unwrap();
        let segments = socket.state.max_gso_segments();
        socket.reply(([127, 0, 0, 1], 0).into(), &[8]);
        socket.reply(source.unwrap(), &[8, 9]);
        assert_eq!(stranger.recv(&mut [0; 9]).await.unwrap(), 2);
        assert_eq!((socket.send_errors(), socket.state.max_gso_segments()), (0, segments));
    }
}
