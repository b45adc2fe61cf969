//! The rate of a line that cuts bursts off. It starts low, and follows the echoes of long bursts.

use super::{DATAGRAM_BYTES, pacer::LEAST_RATE};
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// In bytes a second. A sounding finds only queues of under 20 kB, which fast lines seldom have.
const FIRST_RATE: f64 = 100_000.0;
/// Up to here a queue hides that a burst is too fast.
const HIDDEN_BYTES: usize = 6 * DATAGRAM_BYTES;
/// Past that, one datagram in so many asks for an echo.
const SAMPLED_EVERY: u32 = 3;
/// A rate is judged by so many of them.
const TRIAL_SAMPLES: u32 = 16;
/// It rises if this share of the usual echoes came, and falls if less than the other did.
const RAISED_FROM: f64 = 0.95;
const LOWERED_BELOW: f64 = 0.85;
/// Each good trial in a row raises it by this much more than the last.
const RAISE: f64 = 0.05;
/// A line that carries this is not thin.
const MOST_RATE: f64 = 1e9;

struct Sample {
    /// When it counts as lost.
    due: Instant,
    has_arrived: bool,
    trial: u64,
}

pub struct Gauge {
    rate: f64,
    usual_share: f64,
    unsampled: u32,
    /// By peer and serial.
    samples: BTreeMap<(ValidatorId, u64), Sample>,
    trial: u64,
    judged: u32,
    arrived: u32,
    good_trials: u32,
}

impl Gauge {
    /// `usual_share` of echoes come when the line has room.
    pub fn new(usual_share: f64) -> Self {
        let (unsampled, samples, trial, judged, arrived, good_trials) = <_>::default();
        let rate = FIRST_RATE;
        Self { rate, usual_share, unsampled, samples, trial, judged, arrived, good_trials }
    }

    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Whether a datagram should ask for an echo, when `ahead` bytes of its burst go before it.
    pub fn wants_sample(&mut self, ahead: usize) -> bool {
        if ahead < HIDDEN_BYTES {
            return false;
        }
        self.unsampled = (self.unsampled + 1) % SAMPLED_EVERY;
        self.unsampled == 0
    }

    pub fn sent(&mut self, peer: ValidatorId, serial: u64, due: Instant) {
        self.samples.insert((peer, serial), Sample { due, has_arrived: false, trial: self.trial });
    }

    /// Returns whether the echo is for one of its samples.
    pub fn echoed(&mut self, peer: ValidatorId, serial: u64) -> bool {
        self.samples.get_mut(&(peer, serial)).map(|sample| sample.has_arrived = true).is_some()
    }

    pub fn tick(&mut self, now: Instant) {
        // Those that arrived wait as long as the lost, or a trial would end on them alone.
        let due = self.samples.extract_if(.., |_, sample| now >= sample.due);
        for (_, sample) in due.filter(|(_, sample)| sample.trial == self.trial) {
            self.judged += 1;
            self.arrived += u32::from(sample.has_arrived);
        }
        if self.judged >= TRIAL_SAMPLES {
            self.end_trial();
        }
    }

    fn end_trial(&mut self) {
        let share = f64::from(self.arrived) / (f64::from(self.judged) * self.usual_share);
        (self.trial, self.judged, self.arrived) = (self.trial + 1, 0, 0);
        self.good_trials = if share >= RAISED_FROM { self.good_trials + 1 } else { 0 };
        let factor = match share < LOWERED_BELOW {
            true => share.max(0.5),
            false => 1.0 + RAISE * f64::from(self.good_trials),
        };
        self.rate = (self.rate * factor).clamp(LEAST_RATE, MOST_RATE);
    }
}

#[test]
fn the_rate_settles_near_what_the_line_carries() {
    for line in [70_000.0, 125_000.0, 2_000_000.0] {
        let (mut gauge, now) = (Gauge::new(1.0), Instant::now());
        for trial in 0..60 {
            let arrive = f64::from(TRIAL_SAMPLES) * line / gauge.rate();
            for serial in 0..TRIAL_SAMPLES {
                gauge.sent(1, serial.into(), now);
                if f64::from(serial + 1) <= arrive {
                    gauge.echoed(1, serial.into());
                }
            }
            gauge.tick(now);
            let share = gauge.rate() / line;
            assert!(trial < 20 || (0.8..1.2).contains(&share), "{line} {share}");
        }
    }
}
