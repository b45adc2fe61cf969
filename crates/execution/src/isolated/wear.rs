//! Whether an executor's errors may be its worker's fault, as when it has leaked its memory or files.
//! They look like those of missing data, for which a new worker would only cost its start and its caches.

use crate::{job::ERRORS_DUE_US, trouble::Trouble};
use lattice_protocol::BlockRef;
use std::{collections::BTreeSet, time::Duration};

/// Runs that hold under this part of the memory limit are not why another fails.
const NEGLIGIBLE_PART: u64 = 64;
/// A worker that shows no sign of wear is kept for this long, and for so many times its start.
const LEAST_AGE: (Duration, u32) = (Duration::from_secs(10), 10);
/// If its start takes longer, it is kept for good. Late data would stop all validators at once.
const LONGEST_HARMLESS_START: Duration = Duration::from_secs(10);
/// Failing on so many blocks in a row is such a sign, once it has lasted longer than data may take.
const MANY_BLOCKS: usize = 5;

/// Whether an error has the standard library's words for a lack of memory or files. After a leak, only
/// a new process mends that.
fn tells_of_a_shortage(error: &str) -> bool {
    Trouble::in_words(error) == Trouble::OutOfMemory
        || error.to_lowercase().contains("too many open files")
}

pub struct Wear {
    first_bytes: u64,
    memory_limit: u64,
    least_age: Option<Duration>,
    /// A new worker would do no better than one that has never come to a result.
    has_worked: bool,
    failures: Option<Failures>,
}

/// Those since the latest result.
#[derive(Default)]
struct Failures {
    first_age: Duration,
    blocks: BTreeSet<BlockRef>,
    tell_of_a_shortage: bool,
}

impl Wear {
    pub fn new(first_bytes: u64, memory_limit: u64, start: Duration) -> Self {
        let least_age =
            (start <= LONGEST_HARMLESS_START).then(|| LEAST_AGE.0.max(LEAST_AGE.1 * start));
        Self { first_bytes, memory_limit, least_age, has_worked: false, failures: None }
    }

    pub fn memory_limit(&self) -> u64 {
        self.memory_limit
    }

    pub fn note_result(&mut self) {
        (self.has_worked, self.failures) = (true, None);
    }

    pub fn note_failure(&mut self, block: BlockRef, error: &str, age: Duration) {
        let failures = self.failures.get_or_insert(Failures { first_age: age, ..<_>::default() });
        failures.tell_of_a_shortage |= tells_of_a_shortage(error);
        if failures.blocks.len() < MANY_BLOCKS {
            failures.blocks.insert(block);
        }
    }

    pub fn has_grown(&self, bytes: u64) -> bool {
        bytes > self.first_bytes + self.memory_limit / NEGLIGIBLE_PART
    }

    /// Whether half of the room that it began with is gone.
    pub fn is_filling_up(&self, bytes: u64) -> bool {
        bytes > self.first_bytes.midpoint(self.memory_limit)
    }

    pub fn may_explain_errors(&self, age: Duration) -> bool {
        let is_sign = |it: &Failures| {
            let have_lasted = age >= it.first_age + Duration::from_micros(ERRORS_DUE_US);
            it.tell_of_a_shortage || (it.blocks.len() >= MANY_BLOCKS && have_lasted)
        };
        (self.has_worked && self.failures.as_ref().is_some_and(is_sign))
            || self.least_age.is_some_and(|least| age >= least)
    }
}

#[test]
fn a_worker_that_starts_slowly_is_doubted_only_on_a_sign_of_wear() {
    let no_files = std::io::Error::from(rustix::io::Errno::MFILE).to_string();
    let no_memory = Vec::<u8>::new().try_reserve(1 << 60).unwrap_err().to_string();
    for (start_s, blocks, error, for_s, is_doubted) in [
        (5, 1, "no such file", 49, false),
        (5, 1, "no such file", 50, true),
        (70, 4, "no such file", 9999, false),
        (70, 40, "no such file", 29, false),
        (70, 5, "no such file", 30, true),
        (70, 1, &no_files, 0, true),
        (70, 1, &no_memory, 0, true),
    ] {
        let mut wear = Wear::new(0, 1 << 30, Duration::from_secs(start_s));
        wear.note_result();
        for slot in 0..blocks {
            let block = BlockRef { shard: 0, slot, digest: <_>::default() };
            wear.note_failure(block, error, Duration::ZERO);
        }
        let case = format!("{start_s} s, {blocks} × {error}, {for_s} s");
        assert_eq!(wear.may_explain_errors(Duration::from_secs(for_s)), is_doubted, "{case}");
    }
}
