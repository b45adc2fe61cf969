//! A figure that one machine usually gives, as a natural logarithm.

/// So many deviations from what is expected show a change, and no longer noise.
const SURPRISE: f64 = 3.0;
/// No step under 1.25× counts as a change.
const LEAST_STEP: f64 = 0.223;
/// The mean and the variance follow about this many readings.
const MEMORY: f64 = 8.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Level {
    pub usual: f64,
    variance: f64,
}

impl Level {
    pub fn new(usual: f64) -> Self {
        Self { usual, variance: 0.0 }
    }

    /// A reading that shows a change becomes the usual one.
    pub fn follow(&mut self, reading: f64) {
        let gap = reading - self.usual;
        let step = LEAST_STEP.max(SURPRISE * self.variance.sqrt());
        let is_change = gap.abs() > step;
        self.variance += (gap.abs().min(step).powi(2) - self.variance) / MEMORY;
        self.usual += if is_change { gap } else { gap / MEMORY };
    }
}
