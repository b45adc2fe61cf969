//! Uplinks with a rate and a tail-drop queue.

use crate::Setting;
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_protocol::ValidatorId;
use std::{
    io,
    net::SocketAddr,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::Instant;

/// Those of IPv6 and UDP.
pub const HEADER_BYTES: usize = 48;

/// Of each twenty validators, so many are on each continent and those before it.
const CONTINENTS: [u16; 4] = [9, 15, 19, 20];
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[20, 95, 175, 280], [95, 20, 150, 190], [175, 150, 20, 125], [280, 190, 125, 20]];

impl Setting {
    pub fn delay(&self, from: ValidatorId, to: ValidatorId) -> Duration {
        let [from, to] = [from, to].map(|id| CONTINENTS.partition_point(|&end| end <= id % 20));
        Duration::from_millis(if self.continents {
            ROUND_TRIPS_MS[from][to]
        } else {
            self.round_trip
        }) / 2
    }
}

/// Keeps what a link sends.
#[derive(Default)]
pub struct Outgoing(pub Vec<(ValidatorId, Vec<u8>)>);

impl Socket for Outgoing {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.0.extend(datagrams.chunks(DATAGRAM_BYTES).map(|datagram| (to, datagram.to_vec())));
    }

    fn reply(&mut self, _: SocketAddr, _: &[u8]) {}

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

pub struct Uplink {
    pub free_at: Instant,
}

impl Uplink {
    /// When the datagram has left, unless the queue is full.
    pub fn carry(&mut self, bytes: usize, setting: &Setting, now: Instant) -> Option<Instant> {
        let bits = ((bytes + HEADER_BYTES) * 8) as f64;
        let gone = self.free_at.max(now) + Duration::from_secs_f64(bits / setting.uplink / 1e6);
        (gone <= now + Duration::from_millis(setting.queue)).then(|| {
            self.free_at = gone;
            gone
        })
    }
}
