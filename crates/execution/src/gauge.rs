//! Follows the machine's speed on the probe, and notices when the hardware changes.

use crate::{CpuShare, Executor, Meter, Stopwatch};
use lattice_rules::Log2;

/// Lane time after which a running block is probed again, so that a passing throttle shows.
const PROBE_INTERVAL_US: u64 = 1_000_000;
/// A probe this far from the last ones means other hardware: the first on a quiet machine, and up
/// to the second on one whose probes scatter. It would never finish a block otherwise.
const STEP: (Log2, Log2) = (Log2::of_fraction(5, 4), Log2::of(2));
/// Between those, the step is this many times the usual gap between probes.
const USUAL_GAPS: i32 = 3;
/// The usual gaps from which a machine is noisy, and too noisy for any check to make it safe.
const NOISY: Log2 = Log2::of_fraction(108, 100);
const UNSTEADY: Log2 = Log2::of_fraction(130, 100);

pub(crate) struct Gauge {
    probe_ns: u32,
    /// A running mean of each reading's distance from `probe_ns`.
    usual_gap: Log2,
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
        Self { probe_ns: median_probe(meter), usual_gap: Log2(0), epoch: 0, unprobed_us: None }
    }

    /// The mean of the latest reading and the value before it.
    pub fn probe_ns(&self) -> u32 {
        self.probe_ns
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn is_noisy(&self) -> bool {
        self.usual_gap > NOISY
    }

    pub fn is_unsteady(&self) -> bool {
        self.usual_gap > UNSTEADY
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
        let first_ns = meter.probe();
        let gap = self.gap(first_ns).within(self.step());
        let reading_ns = Some(first_ns).filter(|&ns| self.agrees_with(ns));
        let reading_ns = reading_ns.unwrap_or_else(|| median_probe(meter));
        if self.agrees_with(reading_ns) {
            self.probe_ns = self.probe_ns.midpoint(reading_ns);
        } else {
            (self.probe_ns, self.epoch) = (reading_ns, self.epoch + 1);
        }
        self.usual_gap = self.usual_gap + (gap - self.usual_gap) / 8;
    }

    fn gap(&self, reading_ns: u32) -> Log2 {
        Log2::of(reading_ns.into()).distance(Log2::of(self.probe_ns.into()))
    }

    fn step(&self) -> Log2 {
        Log2(USUAL_GAPS * self.usual_gap.0).clamp(STEP.0, STEP.1)
    }

    fn agrees_with(&self, reading_ns: u32) -> bool {
        self.gap(reading_ns) <= self.step()
    }
}
