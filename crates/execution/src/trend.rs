//! Follows the machine's speed on the probe, and notices when the hardware changes.

use crate::Meter;
use lattice_rules::Log2;

/// A probe this far from the last ones means other hardware: the first on a quiet machine, and up
/// to the second on one whose probes scatter. It would never finish a block otherwise.
const STEP: (Log2, Log2) = (Log2::of_fraction(5, 4), Log2::of(2));
/// Between those, the step is this many times the usual gap between probes.
const USUAL_GAPS: i32 = 3;
/// The usual gaps from which a machine is noisy, and too noisy for any check to make it safe.
const NOISY: Log2 = Log2::of_fraction(108, 100);
const UNSTEADY: Log2 = Log2::of_fraction(130, 100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Trend {
    probe_ns: u32,
    /// A running mean of each reading's distance from `probe_ns`.
    usual_gap: Log2,
    /// Counts hardware changes. A run that spans one cannot be compared with any probe.
    epoch: u64,
}

pub(crate) fn median_probe<const COUNT: usize>(meter: &mut impl Meter) -> u32 {
    let mut probes: [u32; COUNT] = std::array::from_fn(|_| meter.probe());
    *probes.select_nth_unstable(COUNT / 2).1
}

impl Trend {
    pub fn new(meter: &mut impl Meter) -> Self {
        Self { probe_ns: median_probe::<5>(meter), usual_gap: Log2(0), epoch: 0 }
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

    /// Goes to the present speed, which is known to be another on the same hardware.
    pub fn jump(&mut self, meter: &mut impl Meter) {
        self.probe_ns = median_probe::<3>(meter);
    }

    /// Company makes no lane faster, so a `crowded` one that is has other hardware.
    pub fn follow_if_faster(&mut self, crowded: &Self) {
        let step = self.step().max(crowded.step());
        if crowded.probe_ns < self.probe_ns && self.gap(crowded.probe_ns) > step {
            (self.probe_ns, self.epoch) = (crowded.probe_ns, self.epoch + 1);
        }
    }

    /// One odd reading is taken for noise unless the median of five more bears it out.
    pub fn probe(&mut self, meter: &mut impl Meter) {
        let first_ns = meter.probe();
        let gap = self.gap(first_ns).within(self.step());
        let reading_ns = Some(first_ns).filter(|&ns| self.agrees_with(ns));
        let reading_ns = reading_ns.unwrap_or_else(|| median_probe::<5>(meter));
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
