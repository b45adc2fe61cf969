//! Lanes that are all slower than their ratios say get no more work for it.

use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

/// A margin takes 35 runs.
#[track_caller]
fn assert_few_runs(settings: &str) {
    let text = format!(
        "duration = '2m'\nnetwork = {{ validators = 300, shards = 13, checkers = 30 }}\n\
        hardware.jitter = 0.12\n{settings}"
    );
    let plan = Plan::new(Scenario::parse(&text).unwrap());
    let timing = Timing { height_interval: Some(Duration::from_millis(400)), ..Timing::default() };
    let summary = Summary::of(&simulate(plan, timing));
    assert!(summary.promises_held && summary.executions_per_block < Some(45.0), "{summary}");
}

#[test]
fn lanes_that_get_a_third_of_a_core_draw_few_more_runs() {
    assert_few_runs("hardware.core_share = 0.33");
}

#[test]
fn nor_do_answers_that_all_take_a_second_to_reach_the_log() {
    assert_few_runs("event = [{ at = '0s', kind = 'lag', group = 'all', delay = '1s' }]");
}
