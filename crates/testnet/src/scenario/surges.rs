//! Surges of traffic. Producers keep their slots, on a clock that runs faster while one is on.

use super::{Event, Kind, Scenario};
use std::time::Duration;

impl Scenario {
    /// Each with the part of the usual rate that it adds.
    fn surges(&self) -> impl Iterator<Item = (&Event, f64)> {
        self.events.iter().filter_map(|event| match event.kind {
            Kind::Surge { factor } => Some((event, factor - 1.0)),
            _ => None,
        })
    }

    /// What the producers' clock shows at this time of the run.
    pub fn producers_time(&self, time: Duration) -> Duration {
        let gain = |(surge, more): (&Event, f64)| {
            time.min(surge.until.unwrap_or(time)).saturating_sub(surge.at).mul_f64(more)
        };
        time + self.surges().map(gain).sum::<Duration>()
    }

    /// The inverse of [`Self::producers_time`].
    pub fn real_time(&self, shown: Duration) -> Duration {
        let changes =
            self.surges().flat_map(|(surge, _)| surge.until.into_iter().chain([surge.at]));
        let Some(since) = changes.filter(|&at| self.producers_time(at) <= shown).max() else {
            return shown;
        };
        let more: f64 =
            self.surges().filter(|(it, _)| it.covers(since)).map(|(_, more)| more).sum();
        since + (shown - self.producers_time(since)).div_f64(1.0 + more)
    }
}
