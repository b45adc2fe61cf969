//! A run's slices and the probes around them, and the length that they add up to. It serves test
//! machines, which do not [sample](crate::Meter::samples) their speed.
//!
//! Whatever the slices say, the length is at least their time, less the discount for noise, divided
//! by the slowest probe. It is at most their time divided by the fastest.

use crate::{
    CpuShare, Slice,
    noise::{MOST_DISCOUNTED, Stretch, calm_share},
};
use std::time::Duration;

/// Two probes or paces that differ by more show a change of speed.
const CHANGE: f64 = 1.25;
/// The CPU that a burst of interrupts takes. So much may be discounted from any run.
pub(crate) const BURST: Duration = Duration::from_millis(3);
/// A shorter slice's pace is not worth a probe. A run begins with several.
const TELLING_SLICE_US: u64 = 10_000;

fn differ(one: f64, other: f64) -> bool {
    one.max(other) > CHANGE * one.min(other)
}

/// The time of a run's slices without their noise, on a machine that has kept its speed.
pub fn counted_us(slices: &[Slice], share: CpuShare) -> u64 {
    let mut sheet = Timesheet::new(1.0, share);
    slices.iter().for_each(|slice| sheet.add(*slice));
    sheet.length().net.round() as u64
}

/// In microseconds for each nanosecond of the probe.
pub(crate) struct Length {
    pub gross: f64,
    /// Without noise.
    pub net: f64,
}

struct Entry {
    slice: Slice,
    /// Its time for each step, or for each unit if it has no steps.
    pace: Option<f64>,
    /// The probes before and after it. Until the second is taken, the first stands for both.
    probes_ns: [f64; 2],
}

impl Entry {
    fn is_steady(&self) -> bool {
        !differ(self.probes_ns[0], self.probes_ns[1])
    }

    fn probe_ns(&self) -> f64 {
        (self.probes_ns[0] * self.probes_ns[1]).sqrt()
    }

    /// Its pace, if that belongs to a known speed.
    fn known_pace(&self) -> Option<f64> {
        self.pace.filter(|_| self.is_steady() && self.slice.time_us >= TELLING_SLICE_US)
    }

    /// Even units show a slow spell between the probes, which is then left out.
    fn probe_for_each_pace(&self) -> Option<f64> {
        let even = self.slice.steps.filter(|steps| steps.are_even && steps.calm_us > 0);
        let slowed = even.map(|steps| steps.time_us as f64 / steps.calm_us as f64);
        Some(self.probe_ns() / self.known_pace()? * slowed.filter(|&it| it > CHANGE).unwrap_or(1.0))
    }

    /// Its probes bound its speed. If they differ, only its pace can tell when the change came.
    fn length(&self, probe_for_each_pace: Option<f64>) -> f64 {
        let [before, after] = self.probes_ns;
        let probe_ns = match self.pace.zip(probe_for_each_pace).filter(|_| !self.is_steady()) {
            Some((pace, scale)) => (pace * scale).clamp(before.min(after), before.max(after)),
            None => self.probe_ns(),
        };
        self.slice.time_us as f64 / probe_ns
    }
}

pub(crate) struct Timesheet {
    entries: Vec<Entry>,
    /// How many of them have a probe after them.
    closed: usize,
    probe_ns: f64,
    /// The pace that goes with that probe.
    pace: Option<f64>,
    share: CpuShare,
}

impl Timesheet {
    pub fn new(probe_ns: f64, share: CpuShare) -> Self {
        Self { entries: Vec::new(), closed: 0, probe_ns, pace: None, share }
    }

    pub fn add(&mut self, slice: Slice) {
        let units_before = self.entries.last().map_or(0, |last| last.slice.units_done);
        let (time_us, work) = match slice.steps {
            Some(steps) => (steps.time_us, steps.count),
            None => (slice.time_us, slice.units_done.saturating_sub(units_before)),
        };
        let pace = (time_us > 0 && work > 0).then(|| time_us as f64 / work as f64);
        self.entries.push(Entry { slice, pace, probes_ns: [self.probe_ns; 2] });
    }

    /// The time of the slices since the latest probe.
    pub fn unprobed_us(&self) -> u64 {
        self.entries[self.closed..].iter().map(|entry| entry.slice.time_us).sum()
    }

    /// Whether the latest slice may have run at another speed than the latest probe.
    pub fn doubts_its_probe(&self) -> bool {
        self.entries.last().is_some_and(|last| {
            let paces = last.pace.zip(self.pace);
            last.slice.time_us >= TELLING_SLICE_US && paces.is_none_or(|(a, b)| differ(a, b))
        })
    }

    /// Notes a probe that was taken right after the latest slice.
    pub fn close(&mut self, probe_ns: f64) {
        self.entries[self.closed..].iter_mut().for_each(|entry| entry.probes_ns[1] = probe_ns);
        self.pace = self.entries.last().and_then(Entry::known_pace);
        (self.closed, self.probe_ns) = (self.entries.len(), probe_ns);
    }

    /// Notes the probe before the next slice. If it is new, other work or a rest came between, so it
    /// says nothing of the earlier slices.
    pub fn resume(&mut self, probe_ns: f64) {
        if probe_ns != self.probe_ns {
            self.pace = self.pace.filter(|_| !differ(probe_ns, self.probe_ns));
            (self.closed, self.probe_ns) = (self.entries.len(), probe_ns);
        }
    }

    pub fn length(&self) -> Length {
        let mut scale = self.entries[..self.closed].iter().find_map(Entry::probe_for_each_pace);
        let lengths = self.entries.iter().map(|entry| {
            scale = entry.probe_for_each_pace().or(scale);
            entry.length(scale)
        });
        let gross = lengths.sum();
        Length { gross, net: gross - self.noise() }
    }

    /// Only slices at a known speed are compared, or a change of speed would pass for noise.
    fn noise(&self) -> f64 {
        let steady = self.entries.iter().filter(|entry| entry.is_steady());
        let compared = steady.filter_map(|entry| Some((entry.slice.steps?, entry.probe_ns())));
        let slowest_ns = compared.clone().map(|(_, probe_ns)| probe_ns).fold(1.0, f64::max);
        let calm_share_if = |slowed: &dyn Fn(f64) -> f64| {
            calm_share(compared.clone().map(|(steps, probe_ns)| {
                let time = |us| Duration::from_micros(us).mul_f64(slowed(probe_ns));
                (time(steps.time_us), Stretch { steps: steps.count, time: time(steps.calm_us) })
            }))
        };
        // What a probe explains is no noise, and neither is what only the probes' own scatter shows.
        let calm = calm_share_if(&|_| 1.0).max(calm_share_if(&|probe_ns| slowest_ns / probe_ns));
        let length: f64 =
            compared.clone().map(|(steps, probe_ns)| steps.time_us as f64 / probe_ns).sum();
        // Even units that were slow between two fast probes may have met any speed that the run has shown.
        let shown_ns = self.entries.iter().flat_map(|entry| entry.probes_ns).fold(1.0, f64::max);
        let least = compared.map(|(steps, probe_ns)| {
            steps.time_us as f64 / if steps.are_even { shown_ns } else { probe_ns }
        });
        let most = length - least.sum::<f64>() * (1.0 - MOST_DISCOUNTED);
        let burst = self.share.lane_time(BURST).as_micros() as f64 / slowest_ns;
        (length * (1.0 - calm)).min(burst.max(most))
    }
}
