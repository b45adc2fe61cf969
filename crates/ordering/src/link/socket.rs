//! Datagrams to and from validators.

use super::{DATAGRAM_BYTES, addresses::Addresses};
use lattice_protocol::{Genesis, ValidatorId};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::SocketAddr,
    task::{Context, Poll, ready},
};
use tokio::{io::Interest, net::lookup_host};

const KERNEL_BUFFER_BYTES: usize = 4 << 20;
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// The kernel takes at most 64 KiB in one call, headers included.
const MAX_BURST_DATAGRAMS: usize = 44;

/// An unreliable, unauthenticated network.
pub trait Socket: Send {
    /// Sends `datagrams`, which lie end to end: [`DATAGRAM_BYTES`] each, but for the last.
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]);

    /// Hands some datagrams to `deliver`, one by one. It is polled again after every `send`, so a
    /// socket may do delayed sending here.
    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Poll<io::Result<()>>;
}

/// UDP with segmentation offload: a whole proposal is one system call on each side.
pub struct UdpSocket {
    socket: tokio::net::UdpSocket,
    state: UdpSocketState,
    peers: Addresses,
    buffer: Vec<u8>,
    /// Bursts that the kernel had no room for.
    backlog: VecDeque<(SocketAddr, Vec<u8>)>,
    backlog_bytes: usize,
}

impl UdpSocket {
    /// Listens on `address`. Call it inside a Tokio runtime.
    pub fn bind(address: SocketAddr, genesis: &Genesis) -> io::Result<Self> {
        let peers = genesis.validators.iter().map(|member| member.address.clone());
        let look_up = |peer| async { Ok(lookup_host(peer).await?.collect()) };
        let peers = Addresses::new(address, peers, look_up)?;
        let socket = std::net::UdpSocket::bind(address).map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot listen on UDP {address}: {cause}"))
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        Ok(Self {
            socket: tokio::net::UdpSocket::from_std(socket)?,
            state,
            peers,
            buffer: vec![0; 1 << 16],
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        })
    }

    /// False if the kernel has no room. Any other failure is a lost datagram.
    fn try_send(&self, destination: SocketAddr, contents: &[u8]) -> bool {
        let segment_size = Some(DATAGRAM_BYTES);
        let burst = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        let send = || self.state.try_send((&self.socket).into(), &burst);
        let sent = self.socket.try_io(Interest::WRITABLE, send);
        !sent.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    fn poll_backlog(&mut self, context: &mut Context<'_>) {
        while let Some((destination, burst)) = self.backlog.front() {
            if !matches!(self.socket.poll_send_ready(context), Poll::Ready(Ok(()))) {
                return;
            }
            if self.try_send(*destination, burst) {
                self.backlog_bytes -= burst.len();
                self.backlog.pop_front();
            }
        }
    }
}

impl Socket for UdpSocket {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        let Some(destination) = self.peers.of(to.into()) else { return };
        let burst_datagrams = self.state.max_gso_segments().min(MAX_BURST_DATAGRAMS);
        for burst in datagrams.chunks(burst_datagrams * DATAGRAM_BYTES) {
            let is_sent = self.backlog.is_empty() && self.try_send(destination, burst);
            if !is_sent && self.backlog_bytes < MAX_BACKLOG_BYTES {
                self.backlog_bytes += burst.len();
                self.backlog.push_back((destination, burst.to_vec()));
            }
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Poll<io::Result<()>> {
        self.poll_backlog(context);
        loop {
            ready!(self.socket.poll_recv_ready(context))?;
            let mut meta = [RecvMeta::default()];
            let received = self.socket.try_io(Interest::READABLE, || {
                let buffers = &mut [IoSliceMut::new(&mut self.buffer)];
                self.state.recv((&self.socket).into(), buffers, &mut meta)
            });
            // An error is either "nothing left" or the echo of an earlier send that failed.
            if received.is_ok() {
                self.buffer[..meta[0].len].chunks(meta[0].stride.max(1)).for_each(deliver);
                return Poll::Ready(Ok(()));
            }
        }
    }
}
