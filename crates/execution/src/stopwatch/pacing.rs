//! How many units a run's next call gets. Each run finds that for itself.

use crate::CHUNKS;
use std::time::Duration;

/// How fast calls may grow, so that one false reading cannot make the next one endless.
const GROWTH: f64 = 8.0;
/// A call may take so many times as long as one of a single unit. Where that is mostly the call's own
/// cost, fewer units would only mean more calls, each slice's smaller than the last.
const CALLS_COSTS: u32 = 8;
/// But no longer than this for that reason, since the single unit may have been a dear one.
const LONGEST_FOR_ITS_COST: Duration = Duration::from_millis(100);
/// Where units are so cheap that an ordinary call is shorter, calls are lengthened to this. Their
/// own cost would otherwise pass for the block's.
const SHORTEST_CALL: Duration = Duration::from_micros(250);
/// Calls shorten to this toward the end of a slice.
const LAST_CALL: Duration = Duration::from_micros(50);

#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    /// Of the latest slice, without its first call.
    units: u64,
    time: Duration,
    /// The calls of one unit with which the latest two slices began.
    singles: [Duration; 2],
}

impl Pacing {
    pub const UNKNOWN: Self = Self { units: 1, time: Duration::ZERO, singles: [Duration::ZERO; 2] };

    pub fn note_single(&mut self, time: Duration) {
        self.singles = [time, self.singles[0]];
    }

    pub fn note_slice(&mut self, units: u64, time: Duration) {
        (self.units, self.time) = (units, time);
    }

    /// As it will be if the next slice's single unit is the slower one.
    pub fn at_its_dearest(self) -> Self {
        Self { singles: [self.singles[0]; 2], ..self }
    }

    /// The shortest call whose own cost matters little. An interrupt may have hit one of the singles.
    fn worth_its_cost(&self) -> Duration {
        (self.singles[0].min(self.singles[1]) * CALLS_COSTS).min(LONGEST_FOR_ITS_COST)
    }

    /// The time to aim for with so much of a slice `left`. A long last call would more often end in
    /// a quick spell than in a slow one, and the probe after it would meet that.
    pub fn aim(&self, budget: Duration, left: Duration) -> Duration {
        (budget / CHUNKS as u32).min((left / 6).max(LAST_CALL)).max(self.worth_its_cost())
    }

    pub fn units_in(&self, time: Duration) -> u64 {
        ((self.units as f64 * time.div_duration_f64(self.time).min(GROWTH)) as u64).max(1)
    }

    /// The units that take the time `aim`. They are over `most` only where so many make too short a call.
    pub fn units(&self, aim: Duration, most: u64) -> u64 {
        self.units_in(aim).min(most.max(self.units_in(self.shortest_call())))
    }

    /// Whether a call has been so quick that the next ones must be sized anew.
    pub fn falls_short(&self, aim: Duration, taken: Duration) -> bool {
        taken.mul_f64(GROWTH / 2.0) < aim.min(self.shortest_call())
    }

    fn shortest_call(&self) -> Duration {
        self.worth_its_cost().max(SHORTEST_CALL)
    }
}
