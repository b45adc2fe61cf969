//! Measures the machine's speed at one moment, by counting the probe's calls in a window of time.
//!
//! The window opens and closes by the clock, and nothing in it is filtered. So windows meet each speed
//! for as long as the machine has it, however quickly that changes. Timing a number of calls would not:
//! most calls are made in the quick spells (`journal/sampling-the-speed.md`).

use crate::{CHUNKS, Clock, probing::Lots, stopwatch::time_chunks};
use std::time::Duration;

/// The window opens once so many calls would have ended, at their slowest of late. A block may have
/// wiped the caches, and a cold probe would shorten its reading.
const WARMING_CALLS: f64 = 32.0;
/// It opens later by up to this part, lest it keep step with a throttle.
const LATEST: f64 = 0.4;
const WINDOW_CALLS: f64 = 6.0;
/// What a whole probe costs on a steady machine.
pub(crate) const PROBE_CALLS: f64 = WARMING_CALLS * (1.0 + LATEST / 2.0) + WINDOW_CALLS;
/// Calls that have become far quicker than they were need not fill the window.
const MOST_CALLS: f64 = 16.0 * PROBE_CALLS;
/// One interrupt can lengthen the warming by no more than this, and that fades in about so many probes.
const LARGEST_STEP: u32 = 2;
const MEMORY: u32 = 12;

#[derive(Default)]
pub(crate) struct ProbeWindow {
    /// The mean of the warming calls, for a weight of 1.
    slowest_call: Option<Duration>,
    lots: Lots,
}

impl ProbeWindow {
    /// The time of [`CHUNKS`] calls of weight 1, at the speed that `probe` has now.
    pub fn measure(&mut self, clock: Clock, weight: f64, mut probe: impl FnMut()) -> Duration {
        let first_guess = || time_chunks(clock, CHUNKS, &mut probe).div_f64(weight) / CHUNKS as u32;
        let slowest = self.slowest_call.unwrap_or_else(first_guess).max(Duration::from_nanos(1));
        let start = clock.now();
        let opens = start + slowest.mul_f64(WARMING_CALLS * (1.0 + LATEST * self.lots.draw()));
        let closes = opens + slowest.mul_f64(WINDOW_CALLS);
        let (mut now, mut made, mut counted, mut warming) = (start, 0.0, 0.0, Duration::ZERO);
        while now < closes && made < MOST_CALLS {
            probe();
            let before = std::mem::replace(&mut now, clock.now());
            let inside = now.min(closes).saturating_sub(before.max(opens));
            if !inside.is_zero() {
                counted += weight * inside.div_duration_f64(now - before);
            }
            if made < WARMING_CALLS {
                warming = (now - start).div_f64(made + weight);
            }
            made += weight;
        }
        let faded = (slowest * (MEMORY - 1) + warming) / MEMORY;
        self.slowest_call = Some(warming.max(faded).min(slowest * LARGEST_STEP));
        let call = match counted > 0.0 {
            true => (now.min(closes) - opens).div_f64(counted),
            false => (now - start).div_f64(made),
        };
        call * CHUNKS as u32
    }
}
