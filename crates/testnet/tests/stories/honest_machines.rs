//! P6 in the simulator, at full size.

use lattice_testnet::{
    plan::Plan,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate, simulate_with},
    summary::Summary,
};
use std::{collections::BTreeSet, time::Duration};

fn run(name: &str, change: impl FnOnce(&mut Scenario)) -> Summary {
    let mut scenario = BuiltIn::find(name).unwrap().scenario();
    change(&mut scenario);
    Summary::of(&simulate(Plan::new(scenario), Timing::default()))
}

#[track_caller]
fn assert_only_liars_are_slashed(summary: &Summary) {
    assert!(summary.promises_held && summary.honest_objections == 0, "{summary}");
    assert!(summary.false_objections > 0, "{summary}");
    assert_eq!(summary.false_objections_slashed, summary.false_objections, "{summary}");
}

#[test]
fn an_upgrade_that_the_probe_hides_slashes_no_one_and_its_checks_are_cheap() {
    let summary = run("modest-upgrade", |_| {});
    assert_only_liars_are_slashed(&summary);
    assert!(summary.closest_honest_report.unwrap().factor >= 1.25, "{summary}");
    assert!(summary.check_percent <= 5.0, "{summary}");
    assert!(100 * summary.executions_withheld < summary.executions, "{summary}");
}

#[test]
fn noise_slashes_no_one() {
    for jitter in [0.12, 0.2] {
        let summary = run("noisy-upgrade", |scenario| scenario.hardware.jitter = jitter);
        assert_only_liars_are_slashed(&summary);
        assert!(summary.closest_honest_report.unwrap().factor >= 1.1, "{summary}");
    }
}

#[test]
fn any_noise_costs_no_stake_and_no_block() {
    let summary = run("memory-upgrade", |scenario| scenario.hardware.jitter = 0.5);
    assert!(summary.promises_held && summary.false_objections > 0, "{summary}");
    assert_eq!((summary.honest_benched, summary.whole.good_rejected), (Some(0), 0), "{summary}");
}

#[test]
fn uneven_units_and_bad_machines_slash_no_one() {
    assert_only_liars_are_slashed(&run("memory-upgrade", |s| s.hardware.jitter = 0.12));
    assert_only_liars_are_slashed(&run("faulty-machines", |_| {}));
}

#[test]
fn a_third_that_only_claims_to_be_slow_gets_no_block_rejected() {
    let summary = run("cold-start-cartel", |scenario| scenario.duration = Duration::from_secs(180));
    assert!(summary.promises_held && summary.whole.good_rejected == 0, "{summary}");
    assert!(summary.estimate_bias.unwrap() < 1.05, "{summary}");
}

#[test]
fn it_moves_a_free_reference_and_only_blocks_that_are_too_long_by_that_are_rejected() {
    let mut scenario = BuiltIn::find("cold-start-cartel").unwrap().scenario();
    (scenario.pin_reference, scenario.duration) = (false, Duration::from_secs(180));
    let records = simulate(Plan::new(scenario), Timing::default());
    let summary = Summary::of(&records);
    let bias = summary.estimate_bias.unwrap();
    assert!(summary.promises_held && bias > 1.1, "{summary}");
    for (block, verdict) in records.planned_verdicts() {
        let is_too_long = block.work.as_secs_f64() * bias > 1.0;
        assert!(verdict.reason.is_none() || is_too_long, "{block:?} at a bias of {bias}");
    }
}

/// The slowest seven of 21 in two tiers claim to be quick from `onset` on.
fn bias_across_a_gap(onset: &str, duration: &str, change: impl FnOnce(&mut Scenario)) -> f64 {
    let mut scenario = Scenario::parse(&format!(
        "duration = '{duration}'
        network = {{ validators = 21, shards = 2, checkers = 18, pin_reference = false }}
        hardware.shape = 'two-tier'
        groups.liars = {{ count = 7, pick = 'slowest' }}
        event = [{{ at = '{onset}', kind = 'co-scale', group = 'liars', factor = 0.2 }}]"
    ))
    .unwrap();
    change(&mut scenario);
    Summary::of(&simulate(Plan::new(scenario), Timing::default())).estimate_bias.unwrap()
}

#[test]
fn a_third_moves_the_reference_neither_of_a_new_network_nor_of_a_running_unpinned_one() {
    let new = bias_across_a_gap("0s", "1m", |_| {});
    let running = bias_across_a_gap("10s", "100m", |scenario| scenario.pin_reference = false);
    assert!([new, running].iter().all(|bias| (0.75..1.3).contains(bias)), "{new}, {running}");
}

/// No rule can close this. A third that claims to be slow writes the same log as one that is slow, and
/// there the median machine really is a slower one. Only a pinned reference tells them apart.
#[test]
#[should_panic(expected = "a third moved the reference")]
fn known_issue_k51_a_third_cannot_move_a_free_reference() {
    let summary = run("cold-start-cartel", |scenario| {
        (scenario.pin_reference, scenario.duration) = (false, Duration::from_secs(60));
    });
    assert!(summary.estimate_bias.unwrap() < 1.05, "a third moved the reference");
}

#[test]
fn noise_makes_no_honest_validator_a_suspect() {
    assert_no_suspects("duration = '300s'\nhardware.jitter = 0.3");
}

#[test]
fn nor_does_more_noise_for_longer() {
    assert_no_suspects("duration = '900s'\nhardware.jitter = 0.5");
}

#[test]
fn nor_do_shared_cores_slow_data_or_distance() {
    for setting in [
        "hardware.core_share = 0.3",
        "hardware.core_share = 0.4",
        "hardware.core_share = 0.5",
        "traffic = { fetch = '2s', fetched_shards = 1 }",
        "groups.far = { count = 20 }
        event = [{ at = '0s', kind = 'lag', group = 'far', delay = '500ms', loss = 0.1 }]",
    ] {
        assert_no_suspects(&format!("duration = '1h'\n{setting}"));
    }
}

#[test]
fn most_of_a_third_that_steadily_claims_to_be_faster_are_flagged() {
    let suspects = suspects(
        "duration = '1h'
        groups.liars = { count = 19, pick = 'first' }
        event = [{ at = '0s', kind = 'co-scale', group = 'liars', factor = 0.25 }]",
    );
    assert!(suspects.len() >= 13 && suspects.iter().all(|&id| id < 19), "{suspects:?}");
}

fn assert_no_suspects(setting: &str) {
    assert_eq!(suspects(setting), BTreeSet::new(), "{setting}");
}

/// At any height.
fn suspects(setting: &str) -> BTreeSet<u16> {
    let text = &format!("{setting}\nnetwork = {{ validators = 60, shards = 4, checkers = 10 }}");
    let (plan, mut suspects) = (Plan::new(Scenario::parse(text).unwrap()), BTreeSet::new());
    simulate_with(
        plan,
        Timing::default(),
        |_, _| {},
        |ledger, _| suspects.extend((0..60).filter(|&id| ledger.is_suspected_co_scaler(id))),
    );
    suspects
}
