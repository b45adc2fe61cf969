//! For how long those who are asked to run a block wait for its data (W2).
//!
//! The log does not show a fetch. It shows that the answers on one block come later than their runs
//! explain, while the same lanes answer others in time. That wait holds no lane, and is no one's fault.

/// Lesser waits are within the forecast's error, and the grace that lateness has.
const LEAST_US: u64 = 600_000;
/// The dead must still be found out while their stand-ins have time to fetch the data.
pub(crate) const MOST_US: u64 = 20_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct DataWait {
    /// What its shard's blocks had lately waited when it was logged.
    pub expected_us: u64,
    /// How late each seat's answer came, sorted.
    seen_us: Vec<u64>,
}

/// Those of a shard's last two accepted blocks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentWaits([u64; 2]);

impl RecentWaits {
    pub fn note(&mut self, wait: &DataWait) {
        self.0 = [self.0[1], wait.median_us()];
    }

    /// One slow block is more often the log's doing.
    pub fn next(self) -> DataWait {
        DataWait { expected_us: self.0[0].min(self.0[1]), seen_us: Vec::new() }
    }
}

impl DataWait {
    /// The log times an answer only to a height, which takes `step_us`.
    pub fn note_answer(&mut self, late_us: u64, step_us: u64) {
        let late_us = if late_us < LEAST_US + step_us / 2 { 0 } else { late_us };
        self.seen_us.insert(self.seen_us.partition_point(|&us| us < late_us), late_us);
    }

    /// Fetches that share a producer's uplink end one after another, the last at twice the median.
    /// Answers that a censor has held back come all at once, and excuse no later one.
    pub fn longest_us(&self) -> u64 {
        let so_far_us = self.seen_us.last().map_or(0, |&last_us| last_us.min(2 * self.median_us()));
        so_far_us.max(2 * self.expected_us).min(MOST_US)
    }

    fn median_us(&self) -> u64 {
        let median_us = self.seen_us.get(self.seen_us.len().saturating_sub(1) / 2);
        median_us.copied().unwrap_or(0)
    }
}
