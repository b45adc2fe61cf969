//! P5 and P7 in the simulator, at full size, on the scenarios that protocol 1 got wrong.

use lattice_testnet::{
    audit::Promise,
    availability::time_with_quorum,
    plan::Plan,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

/// Every promise must hold, and no bad block pass.
#[track_caller]
fn run(name: &str, change: impl FnOnce(&mut Scenario)) -> Summary {
    let mut scenario = BuiltIn::find(name).unwrap().scenario();
    change(&mut scenario);
    let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
    assert!(summary.promises_held && summary.whole.bad_accepted == 0, "{summary}");
    summary
}

fn for_seconds(seconds: u64) -> impl FnOnce(&mut Scenario) {
    move |scenario| scenario.end_at(Duration::from_secs(seconds))
}

#[test]
fn an_overlong_block_is_rejected_with_exactly_a_quorum_up() {
    assert_eq!(run("overlong-third-down", |_| {}).whole.disputes, 4);
}

#[test]
fn a_third_cannot_cover_for_an_overlong_block() {
    for seed in 0..20 {
        assert_eq!(run("overlong-covered", |scenario| scenario.seed = seed).whole.bad_punished, 1);
    }
}

#[test]
fn objectors_are_all_slashed_and_reject_nothing() {
    for (name, objectors) in [("objector-flood", 39), ("objector-third", 299)] {
        let summary = run(name, for_seconds(120));
        assert_eq!(summary.whole.good_rejected, 0, "{summary}");
        let objections = (summary.false_objections, summary.false_objections_slashed);
        assert_eq!(objections, (objectors, objectors), "{summary}");
    }
}

#[test]
fn silent_objectors_spend_themselves_and_leave_the_network_calm() {
    let mut scenario = BuiltIn::find("silent-objectors").unwrap().scenario();
    scenario.duration = Duration::from_secs(360);
    let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
    // Their disputes are 250 s of work for the slowest honest lanes, so those blocks are late.
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert!(summary.whole.undisputed_wait_s.unwrap().max < 60.0, "{summary}");
    assert!(summary.longest_wait_s.unwrap() < 260.0, "{summary}");
    assert_eq!((summary.whole.good_rejected, summary.whole.bad_accepted), (0, 0), "{summary}");
    let objections = (summary.false_objections, summary.false_objections_slashed);
    assert_eq!(objections, (299, 299), "{summary}");
    for minute in &summary.minutes[5..] {
        assert_eq!((minute.disputes, minute.good_rejected), (0, 0), "{summary}");
        assert!(minute.undisputed_wait_s.unwrap().p99 < 6.0, "{summary}");
    }
}

#[test]
fn wild_approvals_reject_nothing_even_just_past_the_fault_budget() {
    let summary = run("wild-approvals", for_seconds(180));
    assert_eq!(summary.whole.good_rejected, 0, "{summary}");
}

#[test]
fn silent_censors_reject_nothing_even_if_they_stall() {
    for name in ["silent-censors", "stalling-censors"] {
        let summary = run(name, |_| {});
        assert_eq!(summary.whole.good_rejected, 0, "{summary}");
    }
}

#[test]
fn verdicts_come_in_time_however_many_blocks_run_away() {
    let flood = run("runaway-flood", for_seconds(90));
    let overload = run("overload", |scenario| scenario.resize(200).unwrap());
    for summary in [flood, overload] {
        assert_eq!(summary.whole.good_rejected, 0, "{summary}");
    }
}

#[test]
fn the_backlog_of_an_outage_clears_within_45_s() {
    let summary = run("outage-backlog", |_| {});
    assert_eq!(summary.whole.good_rejected, 0, "{summary}");
    assert!(summary.longest_wait_after_heal_s.unwrap() <= 45.0, "{summary}");
}

/// Such a backlog is over a minute's work for the lanes, but the blocks that come after it are not.
#[test]
fn after_a_long_outage_new_blocks_keep_their_minute_and_no_good_one_is_rejected() {
    for (validators, work_ms, heal_s) in [(900, 800, 200), (90, 450, 980)] {
        let mut scenario = BuiltIn::find("long-outage").unwrap().scenario();
        scenario.traffic.work = Duration::from_millis(work_ms);
        scenario.events[2].until = Some(Duration::from_secs(heal_s));
        scenario.duration = Duration::from_secs(heal_s + 90);
        scenario.resize(validators).unwrap();
        let records = simulate(Plan::new(scenario), Timing::default());
        let summary = Summary::of(&records);
        assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
        let outage_s = heal_s as f64 - records.outages()[0].start;
        if work_ms == 450 {
            assert!(summary.longest_wait_after_heal_s.unwrap() < outage_s, "{summary}");
            for block in &records.blocks {
                let taken = block.taken_s.unwrap()..block.final_s.unwrap();
                assert!(time_with_quorum(&records.outages(), taken) <= 60.0, "{block:?}");
            }
        }
        assert_eq!(
            (summary.whole.verdicts, summary.whole.good_rejected),
            (summary.whole.blocks, 0)
        );
        for block in records.blocks.iter().filter(|block| block.submitted_s >= heal_s as f64) {
            assert!(block.final_s.unwrap() <= block.submitted_s + 60.0, "{block:?}");
        }
    }
}

#[test]
#[should_panic(expected = "the backlog missed its minute")]
fn known_issue_k11_the_backlog_of_a_long_outage_keeps_its_minute() {
    let mut scenario = BuiltIn::find("long-outage").unwrap().scenario();
    scenario.resize(90).unwrap();
    let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert_eq!(summary.whole.verdicts, summary.whole.blocks);
    assert!(summary.longest_wait_after_heal_s.unwrap() < 200.0, "{summary}");
    assert!(summary.promises_held, "the backlog missed its minute");
}

/// The shaders' vouches are over the limit, so their seats stay silent.
#[test]
fn noise_does_not_help_a_third_to_keep_heavy_blocks_from_being_backed() {
    let text = "duration = '12s'\nhardware.jitter = 0.12\ntraffic.work = '1s'\n\
        groups.liars = { count = 299 }\n\
        event = [{ at = '0s', kind = 'misreport', group = 'liars', factor = 1.6 }]";
    for seed in 81_000..81_012 {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
        assert!(summary.promises_held && summary.whole.good_rejected == 0, "{summary}");
    }
}
