//! Datagrams between machines.

use crate::{Millis, Rng};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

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

const STRAGGLER_DELAY: Millis = 20_000;

/// Directed pairs of machines.
pub type Cut = BTreeSet<(usize, usize)>;

pub struct Network {
    pub weather: Weather,
    /// Each with the time at which it heals.
    pub cuts: Vec<(Millis, Cut)>,
    /// An extra delay on what each machine is sent.
    pub lags: Vec<Millis>,
    rng: Rng,
    /// By arrival and then by order of sending.
    in_flight: BTreeMap<(Millis, u64), (usize, Vec<u8>)>,
    sent: u64,
    trace: DefaultHasher,
}

impl Network {
    pub fn new(machines: usize, rng: Rng) -> Self {
        let (weather, cuts, in_flight, trace) = <_>::default();
        Self { weather, cuts, lags: vec![0; machines], rng, in_flight, sent: 0, trace }
    }

    /// A hash of every datagram sent so far, with its time and its ends.
    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub fn send(&mut self, from: usize, to: usize, datagram: &[u8], now: Millis) {
        (from, to, datagram, now).hash(&mut self.trace);
        let Weather { loss, duplication, damage, delay, jitter, stragglers } = self.weather;
        let is_cut = self.cuts.iter().any(|(until, cut)| now < *until && cut.contains(&(from, to)));
        if is_cut || self.rng.random_bool(loss) {
            return;
        }
        for _ in 0..=u8::from(self.rng.random_bool(duplication)) {
            let spread = if self.rng.random_bool(stragglers) { STRAGGLER_DELAY } else { jitter };
            let arrival = now + delay + self.lags[to] + self.rng.random_range(0..=spread);
            let mut datagram = datagram.to_vec();
            if self.rng.random_bool(damage) {
                let index = self.rng.random_range(0..datagram.len());
                datagram[index] = self.rng.random();
            }
            self.sent += 1;
            self.in_flight.insert((arrival, self.sent), (to, datagram));
        }
    }

    pub fn next_arrival(&mut self, now: Millis) -> Option<(usize, Vec<u8>)> {
        let first = self.in_flight.first_entry()?;
        (first.key().0 <= now).then(|| first.remove())
    }
}
