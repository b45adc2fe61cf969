//! Speed ratios by the origin's moving average.

use std::ops::RangeInclusive;

/// A report with a ratio outside 0.1 to 10 is refused.
pub const RATIO_RANGE_PPM: RangeInclusive<u32> = 100_000..=10_000_000;

/// What a validator needs from the ledger to work out its ratio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calibration {
    pub average_ppm: u32,
}

impl Calibration {
    /// The ratio to report beside this probe reading, or `None` if the ledger would refuse it.
    pub fn ratio_ppm(&self, _probe_ns: u32) -> Option<u32> {
        Some(self.average_ppm).filter(|ratio| RATIO_RANGE_PPM.contains(ratio))
    }
}

/// `0.95 × ratio + 0.05 × time ÷ median`.
pub fn moving_average(ratio_ppm: u32, time_us: u64, median_us: u64) -> u32 {
    let seen_ppm = u128::from(time_us) * 1_000_000 / u128::from(median_us.max(1));
    let seen_ppm = seen_ppm.min((*RATIO_RANGE_PPM.end()).into());
    ((19 * u128::from(ratio_ppm) + seen_ppm) / 20) as u32
}

pub fn median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    let upper = *values.get(values.len() / 2)?;
    Some(upper.midpoint(values[(values.len() - 1) / 2]))
}
