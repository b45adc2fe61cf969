//! Four validators, of which one is down and another's lane is of no use.

use lattice_protocol::Decision;
use lattice_testnet::{
    audit::Promise,
    plan::Plan,
    records::{BlockRecord, Records},
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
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
    assert!(records.verdicts.iter().all(|verdict| verdict.decision == Decision::Accept));
    assert!(records.blocks.iter().all(|it| wait_s(it) <= 60.0), "blocks missed their minute");
}

#[test]
fn a_lane_that_cannot_run_blocks_costs_no_good_one() {
    assert_all_accepted_in_time(&with_one_down_and("wrong-executor"));
}

/// Each of the other two hears one voice, which may be a liar's copy of its own.
#[test]
#[should_panic(expected = "blocks missed their minute")]
fn known_issue_k18_nor_does_a_stuck_lane_delay_one() {
    let records = with_one_down_and("withhold");
    let is_in_time = |it: &BlockRecord| it.final_s.is_some_and(|s| s <= it.submitted_s + 60.0);
    let mut later = records.blocks.iter().filter(|it| it.submitted_s >= 150.0);
    assert!(later.all(is_in_time), "new blocks wait after the lane is back");
    assert_all_accepted_in_time(&records);
}

/// Whoever is asked backs a bad block here, so a third that covers for it is one liar too many.
#[test]
fn only_more_liars_than_may_be_faulty_get_a_bad_block_accepted_and_the_audit_counts_them() {
    for (conduct, is_any_accepted) in [("withhold", false), ("cover-up", true)] {
        let text = format!(
            "duration = '5m'
            network = {{ validators = 4, shards = 2, backers = 1, checkers = 2 }}
            groups.down = {{ count = 1 }}
            groups.faulty = {{ count = 1 }}
            event = [
                {{ at = '10s', kind = 'crash', group = 'down' }},
                {{ at = '20s', kind = 'invalid-blocks', per_minute = 4 }},
                {{ at = '20s', kind = '{conduct}', group = 'faulty' }},
            ]"
        );
        let records = simulate(Plan::new(Scenario::parse(&text).unwrap()), Timing::default());
        let summary = Summary::of(&records);
        assert_eq!(summary.whole.bad_accepted > 0, is_any_accepted, "{summary}");
        assert!(!summary.promises.broken().contains(&Promise::P7), "{summary}");
    }
}
