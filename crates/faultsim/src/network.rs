//! Datagrams between machines.

use crate::{Millis, Rng, address::Datagram, shared_queue::SharedQueue};
use rand::{RngExt, seq::IndexedRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

const STRAGGLER_DELAY: Millis = 20_000;
/// The headers of IPv6 and UDP.
pub const HEADER_BYTES: usize = 48;
const RECORDED_DATAGRAMS: usize = 256;

/// How the network treats each datagram.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share that arrive with a byte changed.
    pub damage: f64,
    pub delay: Millis,
    /// A random extra delay of up to this, which reorders.
    pub jitter: Millis,
    /// The share that are held for up to [`STRAGGLER_DELAY`].
    pub stragglers: f64,
}

/// What is wrong with one machine's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineFault {
    /// It carries this much each way, and drops what would wait longer than its queue.
    Thin { kbit_s: u64, queue: Millis },
    /// It delays each packet, each way. While there is such a machine, clients send only to it.
    #[cfg_attr(not(test), expect(dead_code, reason = "only written plans have it"))]
    Long { delay: Millis },
    /// It drops larger packets without a word.
    Narrow { mtu: usize },
    /// Someone on it sends the machine old datagrams again.
    Replayed { per_ms: u64 },
}

/// Directed pairs of machines.
pub type Cut = BTreeSet<(usize, usize)>;

/// One direction of a line.
#[derive(Clone, Copy, Default)]
struct Queue {
    free_at_us: u64,
}

impl Queue {
    /// When the packet is through, if it gets through.
    fn pass(
        &mut self,
        line: Option<LineFault>,
        datagram: &Datagram,
        now: Millis,
    ) -> Option<Millis> {
        let bytes = datagram.bytes.len() + HEADER_BYTES;
        match line {
            Some(LineFault::Long { delay }) => Some(now + delay),
            Some(LineFault::Narrow { mtu }) => (bytes <= mtu).then_some(now),
            Some(LineFault::Thin { kbit_s, queue }) if self.free_at_us <= (now + queue) * 1000 => {
                self.free_at_us = self.free_at_us.max(now * 1000) + bytes as u64 * 8000 / kbit_s;
                Some(self.free_at_us / 1000)
            }
            Some(LineFault::Thin { .. }) => None,
            Some(LineFault::Replayed { .. }) | None => Some(now),
        }
    }
}

#[derive(Clone, Default)]
pub struct Port {
    /// With the time at which it is mended.
    pub line: Option<(Millis, LineFault)>,
    /// An extra delay on what the machine is sent.
    pub lag: Millis,
    inward: Queue,
    outward: Queue,
    /// Some of all that was ever sent to the machine, its earlier processes included.
    recorded: Vec<Datagram>,
}

impl Port {
    fn line(&self, now: Millis) -> Option<LineFault> {
        self.line.filter(|&(until, _)| now < until).map(|(_, line)| line)
    }
}

struct Packet {
    to: usize,
    datagram: Datagram,
    has_queued: bool,
}

pub struct Network {
    pub weather: Weather,
    /// Each with the time at which it heals.
    pub cuts: Vec<(Millis, Cut)>,
    pub ports: Vec<Port>,
    shared: Option<SharedQueue>,
    rng: Rng,
    /// By arrival and then by order of sending.
    in_flight: BTreeMap<(Millis, u64), Packet>,
    sent: u64,
    trace: DefaultHasher,
}

impl Network {
    pub fn new(machines: usize, rng: Rng) -> Self {
        let (weather, cuts, in_flight, trace) = <_>::default();
        let ports = vec![Port::default(); machines];
        Self { weather, cuts, ports, shared: None, rng, in_flight, sent: 0, trace }
    }

    pub fn share_queue(&mut self, packets_a_second: u64, now: Millis) {
        self.shared = Some(SharedQueue::new(packets_a_second, now));
    }

    /// A hash of every datagram sent so far, with its time and its ends.
    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub fn far_machine(&self, now: Millis) -> Option<usize> {
        self.ports.iter().position(|port| matches!(port.line(now), Some(LineFault::Long { .. })))
    }

    /// Whether nothing is cut, and every line is quick and loses little.
    pub fn is_good(&self, now: Millis) -> bool {
        let Weather { loss, damage, delay, jitter, stragglers, .. } = self.weather;
        loss + damage + stragglers <= 0.1
            && delay + jitter <= 200
            && self.shared.is_none()
            && self.cuts.iter().all(|(until, _)| now >= *until)
            && self.ports.iter().all(|port| port.line(now).is_none())
    }

    pub fn mend(&mut self) {
        self.cuts.clear();
        self.ports.iter_mut().for_each(|port| port.line = None);
    }

    pub fn send(&mut self, from: usize, to: usize, datagram: &Datagram, now: Millis) {
        (from, to, datagram, now).hash(&mut self.trace);
        match &mut self.shared {
            Some(shared) => shared.push(from, to, datagram.clone()),
            None => self.carry(from, to, datagram, now),
        }
    }

    fn carry(&mut self, from: usize, to: usize, datagram: &Datagram, now: Millis) {
        let line = self.ports[from].line(now);
        let Some(left) = self.ports[from].outward.pass(line, datagram, now) else { return };
        let Weather { loss, duplication, damage, delay, jitter, stragglers } = self.weather;
        let is_cut = self.cuts.iter().any(|(until, cut)| now < *until && cut.contains(&(from, to)));
        if is_cut || self.rng.random_bool(loss) {
            return;
        }
        self.record(to, datagram);
        for _ in 0..=u8::from(self.rng.random_bool(duplication)) {
            let spread = if self.rng.random_bool(stragglers) { STRAGGLER_DELAY } else { jitter };
            let arrival = left + delay + self.ports[to].lag + self.rng.random_range(0..=spread);
            let mut datagram = datagram.clone();
            if self.rng.random_bool(damage) {
                let index = self.rng.random_range(0..datagram.bytes.len());
                datagram.bytes[index] = self.rng.random();
            }
            self.fly(arrival, Packet { to, datagram, has_queued: false });
        }
    }

    /// Plays the recordings of the next `length` of time.
    pub fn replay(&mut self, now: Millis, length: Millis) {
        for to in 0..self.ports.len() {
            let Some(LineFault::Replayed { per_ms }) = self.ports[to].line(now) else { continue };
            for _ in 0..per_ms * length {
                if let Some(datagram) = self.ports[to].recorded.choose(&mut self.rng).cloned() {
                    self.fly(now, Packet { to, datagram, has_queued: true });
                }
            }
        }
    }

    pub fn next_arrival(&mut self, now: Millis) -> Option<(usize, Datagram)> {
        while let Some((from, to, datagram)) = self.shared.as_mut().and_then(|it| it.pop(now)) {
            self.carry(from, to, &datagram, now);
        }
        loop {
            let packet = self.in_flight.first_entry().filter(|at| at.key().0 <= now)?.remove();
            let port = &mut self.ports[packet.to];
            let line = port.line(now).filter(|_| !packet.has_queued);
            match port.inward.pass(line, &packet.datagram, now) {
                Some(at) if at > now => self.fly(at, Packet { has_queued: true, ..packet }),
                Some(_) => return Some((packet.to, packet.datagram)),
                None => {}
            }
        }
    }

    fn fly(&mut self, arrival: Millis, packet: Packet) {
        self.sent += 1;
        self.in_flight.insert((arrival, self.sent), packet);
    }

    fn record(&mut self, to: usize, datagram: &Datagram) {
        let recorded = &mut self.ports[to].recorded;
        if recorded.len() == RECORDED_DATAGRAMS {
            recorded.swap_remove(self.rng.random_range(0..RECORDED_DATAGRAMS));
        }
        recorded.push(datagram.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::address::Site;
    use rand::SeedableRng;

    /// When each of a burst of datagrams arrives.
    fn arrivals(line: LineFault, on: usize, datagram_bytes: usize) -> Vec<Millis> {
        let mut network = Network::new(2, Rng::seed_from_u64(0));
        network.ports[on].line = Some((Millis::MAX, line));
        let [from, to] = [0, 1].map(|seat| Site::First.of(seat));
        let datagram = Datagram { from, to, bytes: vec![0; datagram_bytes] };
        (0..100).for_each(|_| network.send(0, 1, &datagram, 0));
        let count = |now| vec![now; std::iter::from_fn(|| network.next_arrival(now)).count()];
        (0..1000).flat_map(count).collect()
    }

    #[test]
    fn a_thin_line_spaces_a_burst_and_drops_what_its_queue_cannot_hold() {
        for on in [0, 1] {
            let times =
                arrivals(LineFault::Thin { kbit_s: 160, queue: 200 }, on, 1000 - HEADER_BYTES);
            assert_eq!(times, [50, 100, 150, 200, 250]);
        }
    }

    #[test]
    fn a_narrow_line_counts_the_headers() {
        let line = LineFault::Narrow { mtu: 1280 };
        assert_eq!([1232, 1233].map(|bytes| arrivals(line, 1, bytes).len()), [100, 0]);
    }
}
