//! Many links on a made-up network, in made-up time.

use super::*;
use crate::{queue::with_headers, timers::TICK};
use std::collections::BTreeMap;

pub const STEP: Duration = Duration::from_millis(10);
/// Where a datagram says what it is, and what it says if it is for a relay.
const KIND: (usize, u8) = (16, 2);

#[derive(Default)]
struct Port {
    sent: Vec<(ValidatorId, Vec<u8>)>,
    looked_up: Vec<ValidatorId>,
}

impl Socket for Port {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.sent.extend(datagrams.chunks(DATAGRAM_BYTES).map(|datagram| (to, datagram.to_vec())));
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
        unreachable!("a link answers no source");
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }

    fn look_up(&mut self, peer: ValidatorId) {
        self.looked_up.push(peer);
    }
}

/// What a link adds to the delay, and how much it loses.
type Congestion = (Duration, f64);

/// A queue behind the uplinks, through which every datagram must pass.
pub struct Bottleneck {
    pub datagrams_a_second: u32,
    /// It drops what would wait for longer.
    pub queue: Duration,
    pub busy_until: Instant,
}

pub struct Mesh {
    pub links: Vec<Link>,
    pub now: Instant,
    pub reaches: Box<dyn Fn(u16, u16) -> bool>,
    pub dead: BTreeSet<u16>,
    /// Relays that pass on nothing longer than `dropped_above` bytes.
    pub droppers: BTreeSet<u16>,
    pub dropped_above: usize,
    /// Before each of its ticks, every node gets a very late echo from each that reaches it.
    pub late_echoers: Vec<u16>,
    pub loss: f64,
    /// Links that drop whatever would not fit `narrow_mtu`.
    pub is_narrow: Box<dyn Fn(u16, u16) -> bool>,
    pub narrow_mtu: usize,
    pub delay: Duration,
    pub congestion: Box<dyn Fn(u16, u16) -> Option<Congestion>>,
    /// Of each node's uplink, headers included.
    pub bytes_a_second: Option<u32>,
    /// An uplink drops what would wait for longer.
    pub queue: Duration,
    pub dropped_by_queues: u64,
    pub bottleneck: Option<Bottleneck>,
    /// A random extra delay of up to this.
    pub jitter: Duration,
    /// It must divide a tick.
    pub step: Duration,
    /// In steps. A busy host lets a node send what is due only now and then.
    pub paces_every: usize,
    pub datagrams_sent: u64,
    pub rng: StdRng,
    ports: Vec<Port>,
    busy_until: Vec<Instant>,
    in_flight: BTreeMap<(Instant, u64), (u16, Vec<u8>)>,
    steps: usize,
}

impl Mesh {
    pub fn new(size: u16, seed: u64) -> Self {
        let (committee, mut rng) = (committee(size), StdRng::seed_from_u64(seed));
        let now = Instant::now();
        let start = |me| Link {
            routes: Routes::new(me, committee.seats().clone(), rng.random(), now),
            ..Link::new(committee.clone(), secret(me), me, rng.random(), now)
        };
        Self {
            links: (0..size).map(start).collect(),
            now,
            reaches: Box::new(|_, _| true),
            dead: BTreeSet::new(),
            droppers: BTreeSet::new(),
            dropped_above: 0,
            late_echoers: Vec::new(),
            loss: 0.0,
            is_narrow: Box::new(|_, _| false),
            narrow_mtu: 1200,
            delay: 2 * STEP,
            congestion: Box::new(|_, _| None),
            bytes_a_second: None,
            queue: Duration::MAX,
            dropped_by_queues: 0,
            bottleneck: None,
            jitter: Duration::ZERO,
            step: STEP,
            paces_every: 1,
            datagrams_sent: 0,
            rng,
            ports: (0..size).map(|_| Port::default()).collect(),
            busy_until: vec![now; size.into()],
            in_flight: BTreeMap::new(),
            steps: 0,
        }
    }

    /// Every seat of the next era goes on or starts, and all others stop.
    pub fn enter(&mut self, committee: &Arc<Committee>) {
        let (seats, now) = (committee.seats(), self.now);
        self.ports = (0..seats.id_space()).map(|_| Port::default()).collect();
        self.busy_until.resize(seats.id_space(), now);
        for (me, port) in (0..).zip(&mut self.ports) {
            match self.links.get_mut(usize::from(me)) {
                Some(link) => link.enter(committee.clone(), secret(me), port),
                None => self.links.push(Link::new(committee.clone(), secret(me), me, 0, now)),
            }
            self.dead.extend((!seats.contains(me)).then_some(me));
        }
    }

    pub fn living(&self) -> Vec<u16> {
        (0..self.links.len() as u16).filter(|node| !self.dead.contains(node)).collect()
    }

    pub fn total(&self, figure: impl Fn(Traffic) -> u64) -> u64 {
        self.links.iter().map(|link| figure(link.traffic())).sum()
    }

    pub fn take_look_ups(&mut self, node: u16) -> Vec<ValidatorId> {
        std::mem::take(&mut self.ports[usize::from(node)].looked_up)
    }

    pub fn send(&mut self, from: u16, to: &[u16], message: impl Into<Bytes>) {
        self.links[usize::from(from)].send(to, message.into(), &mut self.ports[usize::from(from)]);
    }

    /// Tells the link the time first, on which its pace depends.
    pub fn send_with(&mut self, priority: Priority, from: u16, to: &[u16], message: Bytes) {
        let (link, port) = (&mut self.links[usize::from(from)], &mut self.ports[usize::from(from)]);
        link.pace(self.now, port);
        link.send_with(priority, to, message, port);
    }

    pub fn survey(&mut self, from: u16) {
        let (link, port) = (&mut self.links[usize::from(from)], &mut self.ports[usize::from(from)]);
        let all = Vec::from_iter(link.committee.seats().ids());
        link.pace(self.now, port);
        link.send_surveying(Priority::Own, &all, "a ticket".into(), port);
    }

    /// Returns who got what from whom.
    pub fn step(&mut self) -> Vec<(u16, u16, Bytes)> {
        self.steps += 1;
        for from in self.living() {
            let node = usize::from(from);
            if self.links[node].pacer.next_release(self.now).is_some()
                && self.steps.is_multiple_of(self.paces_every)
            {
                self.links[node].pace(self.now, &mut self.ports[node]);
            }
            if (self.steps + node)
                .is_multiple_of((TICK.as_millis() / self.step.as_millis()) as usize)
            {
                for &liar in self
                    .late_echoers
                    .iter()
                    .filter(|&&liar| liar != from && (self.reaches)(liar, from))
                {
                    self.links[node].routes.on_echo(liar, Path::new(), 9 * SECOND, self.now);
                }
                self.links[node].tick(self.now, &mut self.ports[node]);
            }
            for (to, datagram) in std::mem::take(&mut self.ports[node].sent) {
                self.carry(from, to, datagram);
            }
        }
        self.now += self.step;
        let mut messages = Vec::new();
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= self.now)
        {
            let (to, datagram) = next.remove();
            let (link, port) = (&mut self.links[usize::from(to)], &mut self.ports[usize::from(to)]);
            messages.extend(link.receive(&datagram, self.now, port).map(|(from, m)| (to, from, m)));
        }
        messages
    }

    pub fn idle(&mut self, span: Duration) {
        (0..span.div_duration_f32(self.step) as u32).for_each(|_| _ = self.step());
    }

    /// As in a height: `leader` sends `bytes` to all, dead or not, and repeats it to those that have
    /// not replied. Returns how long it took until all the living had.
    pub fn round(&mut self, leader: u16, bytes: usize, limit: Duration) -> Duration {
        let (began, proposal) = (self.now, random_bytes(&mut self.rng, bytes));
        let vote = proposal.slice(..8);
        let mut awaited: Vec<_> = (0..self.links.len() as u16).filter(|&v| v != leader).collect();
        let mut next = self.now;
        while awaited.iter().any(|node| !self.dead.contains(node)) {
            let living = awaited.iter().filter(|node| !self.dead.contains(node));
            assert!(self.now - began < limit, "{leader} lacks {:?}", living.collect::<Vec<_>>());
            if self.now >= next {
                next = self.now + 30 * STEP + self.delay;
                self.send(leader, &awaited, proposal.clone());
            }
            for (to, from, message) in self.step() {
                if message == proposal {
                    self.send(to, &[from], vote.clone());
                } else if message == vote {
                    awaited.retain(|&node| node != from);
                }
            }
        }
        self.now - began
    }

    fn carry(&mut self, from: u16, to: u16, datagram: Vec<u8>) {
        assert!(datagram.len() <= DATAGRAM_BYTES && to != from);
        self.datagrams_sent += 1;
        let busy_until = &mut self.busy_until[usize::from(from)];
        if *busy_until - self.now > self.queue {
            return self.dropped_by_queues += 1;
        }
        let bytes = with_headers(datagram.len()) as u32;
        let sending = self.bytes_a_second.map(|rate| SECOND * bytes / rate);
        *busy_until = self.now.max(*busy_until) + sending.unwrap_or_default();
        let is_dropped = self.droppers.contains(&to)
            && datagram[KIND.0] == KIND.1
            && datagram.len() > self.dropped_above;
        let is_lost = self.dead.contains(&to) || self.rng.random_bool(self.loss);
        let congestion = (self.congestion)(from, to);
        let is_lost = is_lost || congestion.is_some_and(|(_, loss)| self.rng.random_bool(loss));
        let is_lost =
            is_lost || (datagram.len() + 28 > self.narrow_mtu && (self.is_narrow)(from, to));
        let mut arrival = *busy_until + self.delay + congestion.unwrap_or_default().0;
        if let Some(Bottleneck { datagrams_a_second, queue, busy_until }) = &mut self.bottleneck {
            if *busy_until - self.now > *queue {
                return self.dropped_by_queues += 1;
            }
            *busy_until = self.now.max(*busy_until) + SECOND / *datagrams_a_second;
            arrival += *busy_until - self.now;
        }
        if !self.jitter.is_zero() {
            arrival += self.jitter.mul_f64(self.rng.random());
        }
        if (self.reaches)(from, to) && !is_dropped && !is_lost {
            self.in_flight.insert((arrival, self.datagrams_sent), (to, datagram));
        }
    }
}
