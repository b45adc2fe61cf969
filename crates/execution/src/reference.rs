//! A machine's probe time, measured for long enough to pin a network's reference by.

use crate::Meter;
use serde::Serialize;
use std::time::{Duration, Instant};

/// The median of so many probes is one reading, so that a stray one counts for nothing.
const PROBES_IN_A_READING: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Reference {
    /// The geometric mean of the readings. On a host that flips between two speeds, a median would
    /// be one or the other by luck.
    pub probe_ns: u32,
    /// The standard deviation of the readings' logarithms: 0.05 is about 5%.
    pub scatter: f64,
    /// The readings that 5% and 95% of all are under.
    pub low_ns: u32,
    pub high_ns: u32,
}

impl Reference {
    /// Probes without a break for `time`.
    pub fn measure(meter: &mut impl Meter, time: Duration) -> Self {
        let (start, mut readings) = (Instant::now(), Vec::new());
        while readings.is_empty() || start.elapsed() < time {
            let mut probes: [u32; PROBES_IN_A_READING] = std::array::from_fn(|_| meter.probe());
            readings.push(*probes.select_nth_unstable(PROBES_IN_A_READING / 2).1);
        }
        Self::of(readings)
    }

    fn of(mut readings: Vec<u32>) -> Self {
        readings.sort_unstable();
        let count = readings.len();
        let logs = || readings.iter().map(|&ns| f64::from(ns.max(1)).ln());
        let mean = logs().sum::<f64>() / count as f64;
        let variance = logs().map(|log| (log - mean).powi(2)).sum::<f64>() / count as f64;
        Self {
            probe_ns: mean.exp().round() as u32,
            scatter: variance.sqrt(),
            low_ns: readings[count / 20],
            high_ns: readings[count - 1 - count / 20],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_two_speeds_gets_nearly_one_figure_whichever_it_has_more_of() {
        let flipping = |slow| (0..100).map(move |i| if i < slow { 1_100_000 } else { 620_000 });
        let [few, many] = [45, 55].map(|slow| Reference::of(flipping(slow).collect()));
        assert_eq!((few.probe_ns / 1000, many.probe_ns / 1000), (802, 849));
        assert_eq!((few.low_ns, few.high_ns), (620_000, 1_100_000));
        assert!((0.28..0.29).contains(&few.scatter), "{few:?}");
    }
}
