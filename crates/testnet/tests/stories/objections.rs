//! Floods of false objections against good blocks.

use lattice_testnet::{
    audit::Promise,
    plan::Plan,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

fn cut_short(name: &str, seconds: u64) -> Scenario {
    let mut scenario = BuiltIn::find(name).unwrap().scenario();
    scenario.end_at(Duration::from_secs(seconds));
    scenario
}

#[track_caller]
fn assert_none_rejected(scenario: Scenario, timing: Timing) {
    let summary = Summary::of(&simulate(Plan::new(scenario), timing));
    assert!(summary.promises_held && summary.false_objections > 0, "{summary}");
    assert_eq!(summary.whole.good_rejected, 0, "good blocks were rejected\n{summary}");
}

#[test]
fn lanes_that_are_behind_still_report_on_disputes_about_good_blocks() {
    let mut scenario = cut_short("objector-flood", 70);
    scenario.traffic.work = Duration::from_millis(500);
    let height_interval = Some(Duration::from_millis(1200));
    assert_none_rejected(scenario, Timing { height_interval, ..Timing::default() });
}

#[test]
fn a_third_that_objects_and_reports_rejects_no_good_block() {
    let scenario = Scenario { seed: 5000, ..cut_short("objector-third", 100) };
    assert_none_rejected(scenario, Timing::default());
}

/// The cells of the table in `docs/promises.md` that are within the minute.
#[test]
fn silent_objectors_make_no_block_late_while_they_are_few_or_slow() {
    let slow = Timing { height_interval: Some(Duration::from_secs(2)), ..Timing::default() };
    let (usual, longest) = ("300ms", "2s");
    for (count, per_minute, work, timing) in [
        (60, 400, usual, Timing::default()),
        (60, 400, usual, slow),
        (60, 400, longest, Timing::default()),
        (200, 400, usual, Timing::default()),
        (299, 20, usual, slow),
        (299, 60, usual, Timing::default()),
    ] {
        let text = format!(
            "seed = 34
            duration = '5m'
            traffic.work = '{work}'
            groups.objectors.count = {count}
            [[event]]
            at = '10s'
            kind = 'false-invalid'
            group = 'objectors'
            per_minute = {per_minute}
            silent = true"
        );
        assert_none_rejected(Scenario::parse(&text).unwrap(), timing);
    }
}

/// Every machine becomes eight times slower, so verdicts are minutes late. They must still be right.
fn overloaded(seed: u64) -> Summary {
    let text = "duration = '90s'\nnetwork = { validators = 34, shards = 14, checkers = 11 }\n\
        hardware.spread = 1.0\ntraffic.work = '500ms'\ngroups.objectors = { count = 11 }\n\
        [[event]]\nat = '0s'\nuntil = '1s'\nkind = 'hardware-change'\ngroup = 'all'\nfactor = 8.0\n\
        [[event]]\nat = '10s'\nkind = 'false-timeouts'\ngroup = 'objectors'\nper_minute = 8";
    let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
    Summary::of(&simulate(Plan::new(scenario), Timing::default()))
}

#[test]
fn overloaded_lanes_leave_no_good_block_unanswered_until_it_is_rejected() {
    for summary in (12..=18).map(overloaded) {
        assert_eq!(summary.promises.broken(), [Promise::P5], "{summary}");
    }
}

#[test]
fn overloaded_lanes_report_on_a_few_disputes_before_their_windows_end() {
    for summary in (1..=12).map(overloaded) {
        assert!(summary.false_objections > 0 && summary.whole.good_rejected == 0, "{summary}");
    }
}

/// Every verdict is right, every objector is slashed, and no block waits for longer than this.
#[track_caller]
fn right_within(longest_s: f64, scenario: Scenario, timing: Timing) -> Summary {
    let summary = Summary::of(&simulate(Plan::new(scenario), timing));
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert_eq!((summary.whole.good_rejected, summary.whole.verdicts), (0, summary.whole.blocks));
    assert!(summary.false_objections > 0, "{summary}");
    assert_eq!(summary.false_objections_slashed, summary.false_objections, "{summary}");
    assert!(summary.longest_wait_s.unwrap() < longest_s, "{summary}");
    summary
}

/// On this seed an objected block's front has too many of the silent for a margin.
#[test]
fn blocks_that_such_a_third_leaves_alone_do_not_wait_behind_its_disputes() {
    let scenario = Scenario { seed: 424200, ..cut_short("silent-objectors", 65) };
    let summary = right_within(250.0, scenario, Timing::default());
    assert!(summary.whole.undisputed_wait_s.unwrap().max < 10.0, "{summary}");
}

/// Every dispute then needs the slowest lanes, for 0.77 s. These 133 open within 20 s, so no order of
/// work ends the last in much under 82 s (`journal/objecting-third.md`).
#[test]
#[should_panic(expected = "disputed blocks missed their minute")]
fn known_issue_k10_the_blocks_that_a_third_disputes_and_then_ignores_keep_their_minute() {
    let summary = right_within(100.0, cut_short("silent-objectors", 30), Timing::default());
    assert!(summary.whole.undisputed_wait_s.unwrap().max < 60.0, "{summary}");
    assert!(summary.promises_held, "disputed blocks missed their minute");
}

/// Over 290 disputes are 225 s of those lanes, and 485 s on blocks of 0.8 s.
#[test]
#[should_panic(expected = "disputed blocks missed their minute")]
fn known_issue_k10_so_they_do_if_they_are_the_longest_good_ones_or_heights_are_slow() {
    let mut scenario = cut_short("silent-objectors", 60);
    let height_interval = Some(Duration::from_secs(2));
    let slow =
        right_within(250.0, scenario.clone(), Timing { height_interval, ..Timing::default() });
    scenario.traffic.work = Duration::from_secs(2);
    let long = right_within(600.0, scenario, Timing::default());
    assert!(slow.promises_held && long.promises_held, "disputed blocks missed their minute");
}

/// No order of work can mend this. Over 200 disputes open within 35 s, and each takes 600 runs of
/// 0.8 s, which is about 100 s of all lanes' time.
#[test]
#[should_panic(expected = "disputed blocks missed their minute")]
fn known_issue_k10_the_longest_good_blocks_keep_their_minute_if_a_third_objects_and_reports() {
    let mut scenario = cut_short("objector-third", 45);
    scenario.traffic.work = Duration::from_secs(2);
    let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert_eq!((summary.whole.good_rejected, summary.whole.verdicts), (0, summary.whole.blocks));
    assert!(summary.whole.disputed_wait_s.unwrap().max < 120.0, "{summary}");
    assert!(summary.promises_held, "disputed blocks missed their minute");
}

/// A window holds so few terms of such heights that on one seed in 100 the censors lead them all.
#[test]
fn censors_on_slow_heights_get_no_good_block_rejected() {
    let text = "duration = '2m'
        network = { validators = 40, shards = 3, checkers = 13 }
        hardware.jitter = 0.12
        groups.liars = { count = 13, pick = 'fastest' }
        event = [
            { at = '20s', kind = 'censor', group = 'liars' },
            { at = '20s', kind = 'false-timeouts', group = 'liars', per_minute = 10, silent = true },
        ]";
    let timing = Timing { height_interval: Some(Duration::from_secs(4)), ..Timing::default() };
    for seed in 1..=800 {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let summary = Summary::of(&simulate(Plan::new(scenario), timing));
        assert_eq!(summary.honest_slashed, 0, "{summary}");
        assert_eq!(summary.whole.good_rejected, 0, "good blocks were rejected\n{summary}");
    }
}
