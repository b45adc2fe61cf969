//! Follows the machine's speed on the probe, and notices when the hardware changes.

use crate::{CpuShare, Executor, Meter, Stopwatch};

/// Lane time after which a running block is probed again, so that a passing throttle shows.
const PROBE_INTERVAL_US: u64 = 1_000_000;

pub(crate) struct Gauge {
    probe_ns: u32,
    /// Counts hardware changes. A run that spans one cannot be compared with any probe.
    epoch: u64,
    /// Lane time since the last probe, or `None` if the lane has been idle since.
    unprobed_us: Option<u64>,
}

fn median_probe(meter: &mut impl Meter) -> u32 {
    let mut probes: [u32; 5] = std::array::from_fn(|_| meter.probe());
    *probes.select_nth_unstable(2).1
}

/// This machine's time for an executor's probe, as a lane measures it when it starts.
pub fn probe_ns(executor: impl Executor) -> u32 {
    median_probe(&mut Stopwatch::new(executor, CpuShare::FULL))
}

impl Gauge {
    pub fn new(meter: &mut impl Meter) -> Self {
        Self { probe_ns: median_probe(meter), epoch: 0, unprobed_us: None }
    }

    /// The mean of the latest reading and the value before it.
    pub fn probe_ns(&self) -> u32 {
        self.probe_ns
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn note_work(&mut self, time_us: u64) {
        self.unprobed_us = self.unprobed_us.map(|unprobed_us| unprobed_us + time_us);
    }

    pub fn note_idle(&mut self) {
        self.unprobed_us = None;
    }

    pub fn probe_if_stale(&mut self, meter: &mut impl Meter) {
        if self.unprobed_us.is_none_or(|unprobed_us| unprobed_us >= PROBE_INTERVAL_US) {
            self.probe(meter);
        }
    }

    /// One odd reading is taken for noise unless the median of five more bears it out.
    pub fn probe(&mut self, meter: &mut impl Meter) {
        self.unprobed_us = Some(0);
        let reading_ns = Some(meter.probe()).filter(|&ns| self.agrees_with(ns));
        let reading_ns = reading_ns.unwrap_or_else(|| median_probe(meter));
        if self.agrees_with(reading_ns) {
            self.probe_ns = self.probe_ns.midpoint(reading_ns);
        } else {
            (self.probe_ns, self.epoch) = (reading_ns, self.epoch + 1);
        }
    }

    fn agrees_with(&self, reading_ns: u32) -> bool {
        let (less, more) = (reading_ns.min(self.probe_ns), reading_ns.max(self.probe_ns));
        more - less <= less / 4
    }
}
