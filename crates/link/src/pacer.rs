//! Spreads bursts over a round trip, once they seem to be lost, and keeps to a thin line's rate.
//!
//! A thin line with a short queue drops most of a proposal's burst, and most of every repair's.
//! Such a line is far from full on average. Other lines never get here, and wait for nothing.

use super::{DATAGRAM_BYTES, Socket};
use crate::timers::{LONGEST_PACED_BURST, PACED_FOR};
use lattice_protocol::ValidatorId;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// Small bursts leave at this many bytes a second, which is half a Mbit/s.
pub const LEAST_RATE: f64 = 64_000.0;
/// Timers are too coarse to space datagrams more finely.
const SLICE: Duration = Duration::from_millis(10);

/// The headers of IPv6 and UDP, which are a quarter of a vote's packet.
const HEADER_BYTES: usize = 48;
/// This bounds what waits, and what a wrong rate can cost.
const LONGEST_BURST_ON_A_THIN_LINE: Duration = Duration::from_secs(4);

pub struct Pacer {
    /// What the line carries, if it is known to be thin.
    line_rate: Option<f64>,
    /// Since the line was last free.
    burst_bytes: usize,
    /// Until when, and the time in which a burst must have left.
    pacing: Option<(Instant, Duration)>,
    waiting: VecDeque<(ValidatorId, Vec<u8>)>,
    bytes: usize,
    /// On other lines it only rises until all have left, so that none waits for longer than a burst may take.
    rate: f64,
    /// When the line has carried all that has left.
    free_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        let (line_rate, burst_bytes, pacing, waiting, bytes) = <_>::default();
        Self { line_rate, burst_bytes, pacing, waiting, bytes, rate: LEAST_RATE, free_at: now }
    }

    /// A liar can bring this about, and so cost each burst of ours the usual round trip at most.
    pub fn begin(&mut self, round_trip: Duration, now: Instant) {
        let within = round_trip.min(LONGEST_PACED_BURST);
        self.pacing = (within > SLICE).then_some((now + PACED_FOR, within));
    }

    pub fn set_line_rate(&mut self, rate: Option<f64>) {
        self.line_rate = rate;
    }

    /// How long a thin line takes for what waits, and `unsent` more bytes.
    pub fn wait(&self, unsent: usize) -> Duration {
        let wait = |rate| Duration::from_secs_f64((self.bytes + unsent) as f64 / rate);
        self.line_rate.map_or(Duration::ZERO, wait).min(LONGEST_BURST_ON_A_THIN_LINE)
    }

    /// What has been sent or waits since the line was last free.
    pub fn burst_bytes(&self, now: Instant) -> usize {
        if self.waiting.is_empty() && self.free_at < now { 0 } else { self.burst_bytes }
    }

    pub fn send(&mut self, to: ValidatorId, burst: &[u8], now: Instant, socket: &mut dyn Socket) {
        let (least_rate, within) = match (self.line_rate, self.pacing) {
            (Some(rate), _) => (rate, LONGEST_BURST_ON_A_THIN_LINE),
            (None, Some((until, within))) if now < until => (LEAST_RATE, within),
            _ => return socket.send(to, burst),
        };
        self.burst_bytes = self.burst_bytes(now) + size_on_line(burst);
        // On a thin line the repairs of what a higher rate loses would keep that rate up for ever.
        if self.waiting.is_empty() || self.line_rate.is_some() {
            self.rate = least_rate;
        }
        if self.waiting.is_empty() {
            self.free_at = self.free_at.max(now);
        }
        self.waiting.extend(burst.chunks(DATAGRAM_BYTES).map(|datagram| (to, datagram.to_vec())));
        self.bytes += size_on_line(burst);
        self.rate = self.rate.max(self.bytes as f64 / within.as_secs_f64());
        self.release(now, socket);
    }

    pub fn next_release(&self) -> Option<Instant> {
        self.waiting.front().map(|_| self.free_at)
    }

    pub fn release(&mut self, now: Instant, socket: &mut dyn Socket) {
        while let Some((to, datagram)) = self.waiting.pop_front_if(|_| self.free_at <= now + SLICE)
        {
            socket.send(to, &datagram);
            self.bytes -= size_on_line(&datagram);
            self.free_at += Duration::from_secs_f64(size_on_line(&datagram) as f64 / self.rate);
        }
    }
}

fn size_on_line(datagrams: &[u8]) -> usize {
    datagrams.len() + datagrams.len().div_ceil(DATAGRAM_BYTES) * HEADER_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        io,
        task::{Context, Poll},
    };

    struct Count(usize);

    impl Socket for Count {
        fn send(&mut self, _: ValidatorId, datagrams: &[u8]) {
            self.0 += datagrams.len().div_ceil(DATAGRAM_BYTES);
        }

        fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
            unreachable!("a link answers no source");
        }

        fn poll_receive(
            &mut self,
            _: &mut Context,
            _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
        ) -> Poll<io::Result<()>> {
            Poll::Pending
        }
    }

    /// How many of 200 datagrams have left at once, after 250 ms and after 520 ms.
    fn departures(mut pacer: Pacer, now: Instant) -> [usize; 3] {
        let mut socket = Count(0);
        (0..10).for_each(|peer| pacer.send(peer, &[0; 20 * DATAGRAM_BYTES], now, &mut socket));
        [0, 250, 520].map(|ms| {
            pacer.release(now + Duration::from_millis(ms), &mut socket);
            socket.0
        })
    }

    #[test]
    fn a_burst_takes_a_round_trip_only_for_a_while_after_a_loss() {
        let start = Instant::now();
        let warned = || {
            let mut pacer = Pacer::new(start);
            pacer.begin(Duration::from_millis(500), start);
            pacer
        };
        assert_eq!(departures(Pacer::new(start), start), [200; 3]);
        let [at_once, halfway, all] = departures(warned(), start);
        assert!(at_once <= 2 && (90..110).contains(&halfway) && all == 200, "{at_once} {halfway}");
        assert_eq!(departures(warned(), start + PACED_FOR), [200; 3]);
    }
}
