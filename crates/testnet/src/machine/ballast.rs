//! The extra steps that make a test machine as slow as its scenario says.
//!
//! A lane with a whole core counts them, so its host's speed and noise show as on a real node. A lane
//! with a share takes them until its CPU clock shows their price. It wakes on cold caches for each
//! short slice, where counted steps would cost a block more than they cost a probe
//! (`journal/cold-slices.md`). A scenario's `host_noise` has them counted all the same. That tests
//! calibration against real noise, and is off by default because it falsifies the waits.

use super::{Load, MEDIAN_STEPS};
use lattice_execution::{CHUNKS, CpuShare, LocalError, probe_ns, thread_cpu_time};
use std::{cell::Cell, time::Duration};

/// The median machine's probe, where steps go by the clock.
const PROBE: Duration = Duration::from_micros(600);
/// Cold steps may take this many times their price. So the clock is read again after such a part of
/// what is left.
const DEAREST: u32 = 8;
/// But after no less than this, which is about the cost of reading it.
const FINEST: Duration = Duration::from_nanos(250);
/// A call that begins this soon after the last should have ended pays for the time between, which
/// went into reading clocks. At a small share that would be a fifth of a block.
const LONGEST_GAP: Duration = Duration::from_micros(10);

thread_local! {
    /// What this lane's probes have been said to take, where steps go by the clock.
    static PROBED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The CPU time at which this lane's latest call was due to end.
    static DUE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Without the gap that the next call will pay for. If that showed, the next call would seem quicker
/// than its price, and the filter of noise would take it for the machine's speed (`journal/a-test-machine-that-read-short.md`).
fn paid_cpu_time() -> Duration {
    let (now, due) = (thread_cpu_time(), DUE.get());
    if now.abs_diff(due) < LONGEST_GAP { due } else { now }
}

/// The clock that a test machine is timed by. No share scales a probe down, so burning one would cost
/// several times as much as a short block does.
pub(super) fn cpu_time_with_probes() -> Duration {
    paid_cpu_time() + PROBED.get()
}

fn is_counted(share: CpuShare, host_noise: bool) -> bool {
    host_noise || share == CpuShare::FULL
}

pub(super) fn timed_steps<L: Load>(cpu_time: Duration) -> u64 {
    (cpu_time.as_nanos() as f64 / L::STEP_NS) as u64
}

/// How the median test machine runs on this host.
#[derive(Clone, Copy)]
pub struct Sizing {
    /// The steps of a block that takes it a second.
    pub steps_per_s: u64,
    pub probe_ns: u32,
}

impl Sizing {
    pub(super) fn of<L: Load>(share: CpuShare, host_noise: bool) -> Self {
        let time = share.cpu_time(Duration::from_secs(1)) / MEDIAN_STEPS;
        if !is_counted(share, host_noise) {
            return Self { steps_per_s: timed_steps::<L>(time), probe_ns: PROBE.subsec_nanos() };
        }
        // One measurement gives both. Two could differ, and every estimate would be off by as much.
        let probe_ns = probe_ns(L::default(), share);
        let steps = time.as_nanos() as u64 * CHUNKS as u64 * L::PROBE_STEPS / u64::from(probe_ns);
        Self { steps_per_s: steps, probe_ns }
    }
}

pub(super) struct Ballast<L: Load> {
    run: L::Run,
    is_counted: bool,
}

impl<L: Load> Ballast<L> {
    pub fn new(share: CpuShare, host_noise: bool) -> Self {
        Self { run: L::Run::default(), is_counted: is_counted(share, host_noise) }
    }

    /// Does `work`, which returns its steps, and goes on until they have cost `times` as much.
    pub fn multiply(
        &mut self,
        times: f64,
        work: impl FnOnce() -> Result<u64, LocalError>,
    ) -> Result<(), LocalError> {
        let start = (!self.is_counted).then(paid_cpu_time);
        let steps = work()? as f64;
        match start {
            None => L::take_steps(&mut self.run, (steps * (times - 1.0)) as u64),
            Some(start) => {
                self.burn_until(start + Duration::from_nanos((steps * times * L::STEP_NS) as u64));
            }
        }
        Ok(())
    }

    /// One call of a probe.
    pub fn probe(&mut self, slowness: f64) {
        // The next call must not pay for this one's gap.
        DUE.set(Duration::ZERO);
        match self.is_counted {
            true => L::take_steps(&mut self.run, (L::PROBE_STEPS as f64 * slowness) as u64),
            false => PROBED.set(PROBED.get() + PROBE.mul_f64(slowness) / CHUNKS as u32),
        }
    }

    fn burn_until(&mut self, end: Duration) {
        DUE.set(end);
        while let Some(left) = end.checked_sub(thread_cpu_time()) {
            L::take_steps(&mut self.run, timed_steps::<L>(FINEST.max(left / DEAREST)));
        }
    }
}
