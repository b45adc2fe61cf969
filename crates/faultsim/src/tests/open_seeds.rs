//! Seeds that still fail. A change of timing can hide a cause without mending it
//! (`journal/last-sweep-0.5.0.md`).

use crate::{Plan, run};

#[track_caller]
fn assert_passes(seed: u64) {
    run(&Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
}

#[test]
#[should_panic(expected = "fork:")]
fn known_issue_seed_20252189_replaces_nothing_final() {
    assert_passes(20_252_189);
}

#[test]
#[should_panic(expected = "log time:")]
fn known_issue_seed_40020641_keeps_log_time() {
    assert_passes(40_020_641);
}

#[test]
#[should_panic(expected = "no progress:")]
fn known_issue_seed_40021034_gives_its_verdicts() {
    assert_passes(40_021_034);
}
