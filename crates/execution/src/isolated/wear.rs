//! Whether an executor's errors may be its worker's fault, as when it has leaked its memory or files.
//! They look like those of missing data, for which a new worker would only cost its start and its caches.

use lattice_protocol::BlockRef;
use std::{collections::VecDeque, time::Duration};

/// Far more blocks than a lane has open.
const REMEMBERED: usize = 1024;
/// Runs that hold under this part of the memory limit are not why another fails.
const NEGLIGIBLE_PART: u64 = 64;
/// A worker that still runs other blocks is kept for this long, and for so many times its start.
const LEAST_AGE: (Duration, u32) = (Duration::from_secs(10), 10);

pub struct Wear {
    first_bytes: u64,
    memory_limit: u64,
    least_age: Duration,
    /// Runs that have come to their result.
    results: u64,
    /// The blocks on which it has failed, with the `results` before the first failure.
    failures: VecDeque<(BlockRef, u64)>,
}

impl Wear {
    pub fn new(first_bytes: u64, memory_limit: u64, start: Duration) -> Self {
        let least_age = LEAST_AGE.0.max(LEAST_AGE.1 * start);
        Self { first_bytes, memory_limit, least_age, results: 0, failures: VecDeque::new() }
    }

    pub fn note_result(&mut self) {
        self.results += 1;
    }

    pub fn note_failure(&mut self, block: BlockRef) {
        if self.failures.iter().all(|&(other, _)| other != block) {
            self.failures.truncate(REMEMBERED - 1);
            self.failures.push_front((block, self.results));
        }
    }

    pub fn has_grown(&self, bytes: u64) -> bool {
        bytes > self.first_bytes + self.memory_limit / NEGLIGIBLE_PART
    }

    /// Whether half of the room that it began with is gone.
    pub fn is_filling_up(&self, bytes: u64) -> bool {
        bytes > self.first_bytes.midpoint(self.memory_limit)
    }

    pub fn may_explain(&self, block: BlockRef, age: Duration) -> bool {
        let has_stopped_working =
            self.results > 0 && self.failures.contains(&(block, self.results));
        has_stopped_working || age >= self.least_age
    }
}

#[test]
fn a_young_worker_is_doubted_only_if_it_has_stopped_running_anything() {
    let [missing, good] = [0, 1].map(|slot| BlockRef { shard: 0, slot, digest: <_>::default() });
    let (mut wear, seconds) = (Wear::new(0, 1 << 30, Duration::from_secs(20)), Duration::from_secs);
    wear.note_failure(missing);
    assert!(!wear.may_explain(missing, seconds(199)));
    wear.note_result();
    [missing, good].into_iter().for_each(|block| wear.note_failure(block));
    assert_eq!([missing, good].map(|it| wear.may_explain(it, seconds(199))), [false, true]);
    assert!(wear.may_explain(missing, seconds(200)));
}
