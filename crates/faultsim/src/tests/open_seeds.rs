//! Seeds that failed in release 0.5.0. A change of timing can hide a cause without mending it
//! (`journal/last-sweep-0.5.0.md`).

use crate::{Plan, run};

#[track_caller]
fn assert_passes(seed: u64) {
    run(&Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
}

#[test]
fn seed_40020641_keeps_log_time() {
    assert_passes(40_020_641);
}

/// Only a change of timing made it pass: a voter's refusal still costs a view's timeout.
#[test]
fn seed_40021034_gives_its_verdicts() {
    assert_passes(40_021_034);
}
