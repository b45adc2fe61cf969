//! Validators that wait for a block's data are not taken for slow machines.

use lattice_testnet::{
    plan::Plan,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate, simulate_against, since_start},
    summary::Summary,
};

/// Returns the longest wait on shards 2 and up.
#[track_caller]
fn assert_no_one_is_blamed(traffic: &str) -> f64 {
    let text = format!(
        "duration = '90s'\nnetwork = {{ validators = 300, shards = 13, checkers = 30 }}\n\
        hardware.jitter = 0.12\ntraffic = {{ {traffic} }}"
    );
    let (plan, mut most_named) = (Plan::new(Scenario::parse(&text).unwrap()), 0);
    let records = simulate_against(
        plan,
        Timing::default(),
        |_, _| {},
        |ledger, planner, _| {
            if since_start(ledger.now_us()).as_secs() >= 45 {
                most_named = planner.skipped().len().max(most_named);
            }
            Vec::new()
        },
    );
    let summary = Summary::of(&records);
    // A margin takes 35 runs.
    assert!(summary.promises_held && summary.executions_per_block < Some(42.0), "{summary}");
    assert!(most_named < 10, "{most_named} were named");
    let others = records.blocks.iter().filter(|block| block.shard >= 2);
    others.map(|block| block.final_s.unwrap() - block.submitted_s).fold(0.0, f64::max)
}

#[test]
fn the_slow_data_of_two_shards_delays_no_other() {
    let waits_s = ["", "fetch = '8s', fetched_shards = 2"].map(assert_no_one_is_blamed);
    assert!(waits_s[1] < waits_s[0] + 1.0, "{waits_s:?}");
}

#[test]
fn data_that_is_slow_on_every_shard_draws_few_more_runs() {
    assert_no_one_is_blamed("fetch = '4s'");
}

/// No block of those shards is ever accepted, so the planner cannot learn that they are short.
#[test]
fn many_shards_without_data_make_no_other_late_among_four_validators() {
    let text = "duration = '200s'
        network = { validators = 4, shards = 40, backers = 1, checkers = 2 }
        traffic = { work = '2ms', fetch = '300s', fetched_shards = 30 }";
    let records = simulate(Plan::new(Scenario::parse(text).unwrap()), Timing::default());
    let others = records.blocks.iter().filter(|block| block.shard >= 30);
    let wait_s = others.map(|block| block.final_s.unwrap() - block.submitted_s).fold(0.0, f64::max);
    assert!(wait_s <= 60.0, "other shards waited {wait_s} s");
}

fn summary_of(name: &str) -> Summary {
    let plan = Plan::new(BuiltIn::find(name).unwrap().scenario());
    Summary::of(&simulate(plan, Timing::default()))
}

#[test]
fn the_backlog_of_a_store_that_was_dead_for_two_minutes_keeps_its_minute() {
    let summary = summary_of("dead-store");
    assert!(summary.promises_held, "{summary}");
}

#[test]
fn false_claims_of_missing_data_park_nothing_and_delay_no_dispute() {
    let summary = summary_of("false-no-data");
    assert!(summary.promises_held, "{summary}");
}

#[test]
fn withheld_blocks_wait_and_hold_up_no_others() {
    let summary = summary_of("withheld-data");
    assert!(summary.promises_held, "{summary}");
}
