//! Room in the kernel for datagrams that wait.
//!
//! Linux holds a datagram for a neighbour that is switched off for 3 s, and charges that to the
//! socket that sent it. Its usual cap on a socket's buffer is used up by fifty such neighbours, and
//! nobody could be sent to then. More sockets give the room that the cap denies to one.

use quinn_udp::{Transmit, UdpSocketState};
use std::{
    io::{self, ErrorKind},
    net::{IpAddr, UdpSocket},
};

/// For each validator. A third may be off, and each has been seen to hold 20 KB.
const ROOM_PER_VALIDATOR: usize = 24 << 10;
/// They must leave file descriptors for the API's connections.
const MOST_SPARES: usize = 64;

/// Sockets that only send, each opened when all before it are full.
pub struct Spares {
    host: IpAddr,
    buffer_bytes: usize,
    granted: usize,
    sockets: Vec<(UdpSocket, UdpSocketState)>,
}

impl Spares {
    /// A socket that asks for `buffer_bytes` is `granted` so many.
    pub fn new(host: IpAddr, buffer_bytes: usize, granted: usize) -> Self {
        Self { host, buffer_bytes, granted, sockets: Vec::new() }
    }

    pub fn try_send(&mut self, burst: &Transmit, validators: usize) -> io::Result<()> {
        for index in 0..(ROOM_PER_VALIDATOR * validators / self.granted.max(1)).min(MOST_SPARES) {
            if index == self.sockets.len() {
                let socket = UdpSocket::bind((self.host, 0))?;
                let state = UdpSocketState::new((&socket).into())?;
                state.set_send_buffer_size((&socket).into(), self.buffer_bytes)?;
                self.sockets.push((socket, state));
            }
            let (socket, state) = &self.sockets[index];
            match state.try_send(socket.into(), burst) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                sent => return sent,
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }
}
