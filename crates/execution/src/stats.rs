//! What a lane has done, readable from other threads.

use serde::{Deserialize, Serialize};
use std::sync::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneFigures {
    /// Blocks on which the lane began work.
    pub executions: u64,
    /// Executions begun again because the measurement was in doubt.
    pub repeated: u64,
    /// Blocks on which the lane gave up and stayed silent.
    pub withheld: u64,
    /// The lane thread's CPU time, probes included.
    pub cpu_ns: u64,
    /// Duties that still need the lane.
    pub queue_depth: u64,
    /// The ratio in the latest reading; 0 before the first.
    pub ratio_ppm: u64,
    /// The machine's current time for the probe.
    pub probe_ns: u64,
}

/// The figures as of the lane's latest turn.
#[derive(Debug, Default)]
pub struct LaneStats(Mutex<LaneFigures>);

impl LaneStats {
    pub fn snapshot(&self) -> LaneFigures {
        *self.0.lock().expect("copying cannot panic")
    }

    pub(crate) fn publish(&self, figures: LaneFigures) {
        *self.0.lock().expect("copying cannot panic") = figures;
    }
}
