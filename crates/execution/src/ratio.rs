//! Turns the rules' median-checker time into this machine's, and back.

use lattice_rules::{Log2, calibration::ratio_ppm};

const ONE: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub(crate) struct Ratio {
    pub ppm: u32,
}

impl Ratio {
    /// `None` if the ledger would refuse it.
    pub fn of(log: Log2) -> Option<Self> {
        ratio_ppm(log).map(|ppm| Self { ppm })
    }

    pub fn between(slower_ns: u32, faster_ns: u32) -> Self {
        let ppm = u64::from(slower_ns.max(1)) * ONE / u64::from(faster_ns.max(1));
        Self { ppm: ppm.clamp(1, u32::MAX.into()) as u32 }
    }

    pub fn factor(self) -> f64 {
        f64::from(self.ppm) / ONE as f64
    }

    pub fn log(self) -> Log2 {
        Log2::of_fraction(self.ppm.into(), ONE)
    }

    /// The least time whose estimate is `estimate_us`.
    pub fn time_us(self, estimate_us: u64) -> u64 {
        (estimate_us * u64::from(self.ppm)).div_ceil(ONE)
    }

    pub fn estimate_us(self, time_us: u64) -> u64 {
        time_us * ONE / u64::from(self.ppm)
    }
}
