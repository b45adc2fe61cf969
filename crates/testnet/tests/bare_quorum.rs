//! Four validators, of which one is down and another's lane is of no use.

use lattice_protocol::Decision;
use lattice_testnet::{
    plan::Plan,
    records::{BlockRecord, Records},
    scenario::Scenario,
    sim::{Timing, simulate},
};

/// The lane has this fault from 20 s to 150 s. Its node votes throughout.
fn with_one_down_and(fault: &str) -> Records {
    let text = format!(
        "duration = '3m'
        network = {{ validators = 4, shards = 1, backers = 1, checkers = 2 }}
        traffic.work = '300ms'
        groups.down = {{ count = 1 }}
        groups.faulty = {{ count = 1 }}
        event = [
            {{ at = '10s', kind = 'crash', group = 'down' }},
            {{ at = '20s', until = '150s', kind = '{fault}', group = 'faulty' }},
        ]"
    );
    simulate(Plan::new(Scenario::parse(&text).unwrap()), Timing::default())
}

#[track_caller]
fn assert_all_accepted_in_time(records: &Records) {
    let wait_s = |block: &BlockRecord| {
        block.final_s.map_or(f64::INFINITY, |final_s| final_s - block.submitted_s)
    };
    assert!(records.blocks.iter().all(|it| wait_s(it) <= 60.0), "blocks missed their minute");
    assert!(records.verdicts.iter().all(|verdict| verdict.decision == Decision::Accept));
}

#[test]
fn a_lane_that_cannot_run_blocks_costs_no_good_one() {
    assert_all_accepted_in_time(&with_one_down_and("wrong-executor"));
}

/// Each of the other two hears one voice, which may be a liar's copy of its own.
#[test]
#[should_panic(expected = "blocks missed their minute")]
fn known_issue_nor_does_a_stuck_lane_delay_one() {
    assert_all_accepted_in_time(&with_one_down_and("withhold"));
}
