use super::*;
use crate::{
    audit::is_lie,
    plan::Truth,
    scenario::{BuiltIn, Scenario},
    summary::Summary,
};
use lattice_protocol::{BlockReading, Decision, Finding, Role};

const NETWORK: &str = "
    duration = '90s'
    [network]
    validators = 60
    shards = 4
    checkers = 10
    [groups]
    few = { count = 10 }
    many = { count = 21 }
    [[event]]
    at = '10s'
    kind = 'invalid-blocks'
    per_minute = 3
";

/// Two cases have their exact counts only with this factor. Which liars a block draws depends on the
/// timing, and with those who are silent they can be over a third.
const NARROW_FACTOR: &str = "[rules]\nslash_factor = 2";

fn records_of(scenario: Scenario) -> Records {
    simulate(Plan::new(scenario), Timing::default())
}

fn with_event(keys: &str) -> Records {
    records_of(Scenario::parse(&format!("{NETWORK}[[event]]\nat = '10s'\n{keys}")).unwrap())
}

#[test]
fn the_small_scenario_punishes_every_liar_and_repeats_exactly() {
    let small = || records_of(BuiltIn::find("small").unwrap().scenario());
    let summary = Summary::of(&small());
    assert!(summary.promises_held, "{summary}");
    assert_eq!((summary.whole.bad_blocks, summary.whole.bad_punished), (2, 2));
    assert_eq!((summary.false_objections, summary.false_objections_slashed), (1, 1));
    assert_eq!(summary.whole.good_rejected, 0);
    assert_eq!(small().verdicts, small().verdicts);
}

#[test]
fn a_sixth_that_fails_or_lies_changes_no_outcome() {
    for keys in [
        "kind = 'crash'\ndisk = 'empty'\nuntil = '50s'",
        "kind = 'pause'\nuntil = '50s'",
        "kind = 'partition'\nuntil = '50s'",
        "kind = 'lag'\ndelay = '2s'\nloss = 0.3",
        "kind = 'withhold'",
        "kind = 'censor'",
        "kind = 'equivocate'",
        "kind = 'cover-up'",
    ] {
        for rules in ["", NARROW_FACTOR] {
            let summary = Summary::of(&with_event(&format!("group = 'few'\n{keys}\n{rules}")));
            let (whole, case) = (&summary.whole, format!("{keys}\n{rules}\n{summary}"));
            assert!(summary.promises_held && whole.good_rejected == 0, "{case}");
            if (keys, rules) != ("kind = 'withhold'", "") {
                // Honest checkers may refuse a block before its lying backers are heard.
                let stopped = whole.bad_punished + whole.bad_unbacked;
                assert!(stopped == 4 && whole.bad_punished >= 3, "{case}");
            }
        }
    }
}

#[test]
fn honest_validators_stake_only_guarded_reports_and_liars_only_plain_ones() {
    let records = records_of(BuiltIn::find("small").unwrap().scenario());
    for (block, verdict) in records.planned_verdicts() {
        for report in &verdict.reports {
            assert_ne!(report.reading().is_guarded(), is_lie(&records.plan, block, report));
        }
    }
}

#[test]
fn an_unstaked_lie_is_told_in_readings_and_costs_no_stake() {
    for keys in [
        "kind = 'slow-blocks'\nper_minute = 9\nwork = '9s'",
        "kind = 'invalid-blocks'\nper_minute = 9",
        "kind = 'false-timeouts'\ngroup = 'few'\nper_minute = 3",
        "kind = 'false-invalid'\ngroup = 'few'\nper_minute = 3",
        "kind = 'rubber-stamp'\ngroup = 'few'",
        "kind = 'misreport'\ngroup = 'few'\nfactor = 5",
        "kind = 'equivocate'\ngroup = 'few'",
    ] {
        let calm = NETWORK.split("[[event]]").next().unwrap();
        let [staked, unstaked] = [false, true].map(|unstaked| {
            let text = format!("{calm}[[event]]\nat = '10s'\nunstaked = {unstaked}\n{keys}");
            let (plan, mut lies, mut reports) = (Plan::new(Scenario::parse(&text).unwrap()), 0, 0);
            let watch = |_: &Ledger, effects: &Effects| {
                let is_false = |read: &&BlockReading| {
                    let block = plan.block(read.block.shard, read.block.slot).unwrap();
                    let off = read.reading.estimate_us() as f64 / block.work.as_micros() as f64;
                    match (block.truth, read.reading.finding) {
                        (Truth::Good, Finding::Valid) => !(0.4..2.5).contains(&off),
                        (Truth::Good, _) | (_, Finding::Valid) => true,
                        _ => false,
                    }
                };
                lies += effects.read.iter().filter(is_false).count();
                reports += effects.counted.len();
            };
            let records = simulate_with(plan.clone(), Timing::default(), |_, _| {}, watch);
            let summary = Summary::of(&records);
            assert!(summary.promises_held && lies >= 4, "{text}\n{lies} lies\n{summary}");
            (reports, summary.slashes)
        });
        assert!(staked.0 > 0 && unstaked == (0, 0), "{keys}: {staked:?} {unstaked:?}");
    }
}

#[test]
fn misfits_are_honest_and_a_routine_block_costs_about_its_margin() {
    let text = format!("hardware.misfits = 0.1\n{NETWORK}");
    let records = records_of(Scenario::parse(&text).unwrap());
    let times_off = records.plan.machines.iter().map(|it| it.misfit.max(1.0 / it.misfit));
    assert_eq!(times_off.filter(|times| (3.0..=10.0).contains(times)).count(), 6);
    let summary = Summary::of(&records);
    assert!(summary.promises_held && summary.whole.bad_punished > 0, "{summary}");
    for cost in [summary.entries_per_block, summary.executions_per_block] {
        assert!((13.0..26.0).contains(&cost.unwrap()), "{summary}");
    }
}

#[test]
fn nothing_is_final_without_a_quorum() {
    for keys in ["kind = 'crash'", "kind = 'lag'\ndelay = '1s'\nloss = 1.0"] {
        let records = with_event(&format!("group = 'many'\nuntil = '70s'\n{keys}"));
        let mut finals = records.blocks.iter().map(|block| block.final_s.unwrap());
        assert!(finals.all(|at_s| !(11.0..70.0).contains(&at_s)), "{keys}");
        assert!(Summary::of(&records).promises_held, "{keys}");
    }
}

#[test]
fn false_objections_keep_to_their_rate() {
    let summary =
        Summary::of(&with_event("group = 'many'\nkind = 'false-invalid'\nper_minute = 3"));
    assert_eq!((summary.false_objections, summary.false_objections_slashed), (4, 4));
}

#[test]
fn only_a_group_vouches_for_its_bad_blocks_and_it_claims_what_it_is_told() {
    // A third backs one block in seven, or every other with one backer, but few of a shard that has
    // had one refused.
    let text = "duration = '3m'
        network = { validators = 60, shards = 40, SEATS }
        traffic.work = '20ms'
        groups.many = { count = 20 }
        event = [{ at = '10s', kind = 'slow-blocks', group = 'many', per_minute = 15, work = '9s', claim = '400ms' }]";
    for (seats, seeds) in [("backers = 1, checkers = 12", 1..2), ("checkers = 10", 1..9)] {
        let mut vouches = 0;
        for seed in seeds {
            let scenario = Scenario::parse(&text.replace("SEATS", seats)).unwrap();
            let records = records_of(Scenario { seed, ..scenario });
            assert!(Summary::of(&records).promises_held);
            let slow = records.planned_verdicts().filter(|(block, _)| block.truth == Truth::Slow);
            let reports = slow.flat_map(|(_, verdict)| &verdict.reports);
            for vouch in reports.filter(|report| report.role == Role::Backer) {
                assert!(records.plan.groups["many"].contains(&vouch.validator));
                assert!((390_000..=400_000).contains(&vouch.estimate_us), "{vouch:?}");
                vouches += 1;
            }
        }
        assert!(vouches > 0, "{seats}");
    }
}

#[test]
fn silent_objectors_report_nothing_but_their_objections() {
    let reports_by_few = |silent| {
        let keys =
            format!("group = 'few'\nkind = 'false-invalid'\nper_minute = 3\nsilent = {silent}");
        let records = with_event(&keys);
        let reports = records.verdicts.iter().flat_map(|verdict| &verdict.reports);
        let own = reports.filter(|report| records.plan.groups["few"].contains(&report.validator));
        (own.count(), Summary::of(&records).false_objections)
    };
    assert_eq!(reports_by_few(true), (4, 4));
    assert!(reports_by_few(false).0 > 4);
}

#[test]
fn a_cut_between_two_groups_stops_nothing_while_others_reach_both() {
    let records = with_event("group = 'many'\nkind = 'partition'\nfrom = 'few'");
    let summary = Summary::of(&records);
    assert!(summary.promises_held && summary.outage_s == 0.0, "{summary}");
    assert_eq!(summary.whole.verdicts, summary.whole.blocks);
}

#[test]
fn a_second_lie_about_a_bad_block_takes_nothing() {
    let summary = Summary::of(&with_event("group = 'few'\nkind = 'cover-up'"));
    let losers = summary.slashes - summary.slashes_without_stake;
    assert!(summary.slashes_without_stake >= 20 && (10..=30).contains(&losers), "{summary}");
}

#[test]
fn a_lagging_leader_is_slow_but_its_term_ends_on_time() {
    let text = "duration = '2m'
        network = { validators = 60, shards = 4, checkers = 10 }
        groups.slow = { count = 6 }
        event = [{ at = '0s', kind = 'lag', group = 'slow', delay = '1s' }]";
    let mut times_us = Vec::new();
    let watch = |ledger: &Ledger, _: &Effects| times_us.push(ledger.now_us());
    simulate_with(Plan::new(Scenario::parse(text).unwrap()), Timing::default(), |_, _| {}, watch);
    let is_slow: Vec<_> = times_us.windows(2).map(|pair| pair[1] - pair[0] > 2_000_000).collect();
    let runs = is_slow.chunk_by(bool::eq).filter(|run| run[0]).map(<[_]>::len);
    // A second such height does not fit in a term.
    assert_eq!(runs.max(), Some(1));
}

#[test]
fn no_batch_is_larger_than_a_node_may_make() {
    let text = "duration = '12s'\ntraffic.work = '100ms'\n\
        event = [{ at = '0s', kind = 'invalid-blocks', per_minute = 400 }]";
    let timing = Timing { height_interval: Some(Duration::from_millis(1400)), ..Timing::default() };
    let mut largest = 0;
    let watch = |_: &Ledger, effects: &Effects| largest = effects.admissions.len().max(largest);
    simulate_with(Plan::new(Scenario::parse(text).unwrap()), timing, |_, _| {}, watch);
    assert_eq!(largest, lattice_ledger::max_signatures(&Scenario::parse(text).unwrap().rules));
}

#[test]
fn sudden_hardware_changes_slash_no_one_and_silence_no_one() {
    let objections =
        "[[event]]\nat = '10s'\nkind = 'false-timeouts'\ngroup = 'few'\nper_minute = 6";
    for factor in [0.3, 3.0] {
        let change = format!("group = 'many'\nkind = 'hardware-change'\nfactor = {factor:?}");
        let summary = Summary::of(&with_event(&format!("{change}\n{objections}")));
        assert!(summary.promises_held && summary.false_objections > 0, "{summary}");
        assert_eq!(summary.honest_objections, 0, "{summary}");
        // A block may be decided while a machine that has just changed waits for company.
        assert!(100 * summary.executions_withheld < summary.executions, "{summary}");
    }
}

#[test]
fn a_report_beyond_the_factor_is_slashed_and_a_co_scaled_one_moves_nothing() {
    let objections =
        "[[event]]\nat = '10s'\nkind = 'false-timeouts'\ngroup = 'many'\nper_minute = 3";
    let slashed_share = |kind| {
        let records =
            with_event(&format!("group = 'few'\nkind = '{kind}'\nfactor = 4.0\n{objections}"));
        let accepted = records.verdicts.iter().filter(|v| v.decision == Decision::Accept);
        let lies = accepted.flat_map(|verdict| {
            let liars = verdict.reports.iter().filter(|report| {
                report.finding == Finding::Valid
                    && records.plan.groups["few"].contains(&report.validator)
            });
            liars.map(|liar| f64::from(u8::from(verdict.slashed.contains(&liar.validator))))
        });
        let (lies, summary): (Vec<f64>, _) = (lies.collect(), Summary::of(&records));
        assert!(summary.promises_held && summary.estimate_shift.unwrap() < 1.1, "{summary}");
        lies.iter().sum::<f64>() / lies.len() as f64
    };
    assert_eq!((slashed_share("misreport"), slashed_share("co-scale")), (1.0, 0.0));
}

fn summary_of(name: &str, duration_s: u64) -> Summary {
    let mut scenario = BuiltIn::find(name).unwrap().scenario();
    scenario.end_at(Duration::from_secs(duration_s));
    Summary::of(&records_of(scenario))
}

#[test]
fn every_runaway_block_of_a_storm_is_punished() {
    let Summary { promises_held, whole, .. } = summary_of("storm", 140);
    assert!(promises_held);
    assert_eq!((whole.bad_blocks, whole.bad_punished, whole.good_rejected), (50, 50, 0));
}

#[test]
fn the_lanes_recover_from_the_backlog_of_an_outage() {
    let Summary { promises_held, outage_s, longest_wait_s, whole, .. } = summary_of("chaos", 240);
    assert!(promises_held && outage_s >= 80.0);
    // The audit lets a backlog take longer, but this one has no need to.
    assert!(longest_wait_s.unwrap() <= 60.0, "{longest_wait_s:?}");
    assert_eq!((whole.bad_punished, whole.good_rejected), (whole.bad_blocks, 0));
}

#[test]
fn a_lone_runaway_block_is_punished_before_a_median_machine_would_reach_check_limit() {
    let text = "duration = '30s'\n[[event]]\nat = '10s'\nkind = 'slow-blocks'\nper_minute = 3\nwork = '30s'";
    let Summary { whole, .. } = Summary::of(&records_of(Scenario::parse(text).unwrap()));
    assert_eq!((whole.disputes, whole.bad_punished), (1, 1));
    // In virtual time, from its submission.
    assert!(whole.disputed_wait_s.unwrap().max < 10.0);
}

/// 90 validators in a storm, of which `third` says more.
fn storm(hardware: &str, third: &str, per_minute: u32) -> Summary {
    seeded_storm(1, hardware, third, per_minute)
}

fn seeded_storm(seed: u64, hardware: &str, third: &str, per_minute: u32) -> Summary {
    storm_under("", seed, hardware, third, per_minute)
}

fn storm_under(rules: &str, seed: u64, hardware: &str, third: &str, per_minute: u32) -> Summary {
    let text = format!(
        "seed = {seed}
        duration = '100s'
        network = {{ validators = 90, shards = 12, checkers = 8 }}
        hardware = {{ {hardware} }}
        groups.third = {{ count = 29, {third} }}
        event = [{{ at = '10s', kind = 'slow-blocks', per_minute = {per_minute}, work = '30s' }}]
        {rules}"
    );
    let summary = Summary::of(&records_of(Scenario::parse(&text).unwrap()));
    assert!(summary.promises_held, "{text}\n{summary}");
    summary
}

#[test]
fn four_lanes_carry_a_storm_that_one_cannot() {
    assert!(storm("lanes = 1", "", 100).whole.bad_punished < 75);
    assert_eq!(storm("lanes = 4", "", 100).whole.bad_punished, 150);
}

#[test]
fn a_third_that_lies_about_its_lanes_lets_no_backer_escape() {
    for third in ["claimed_lanes = 1", "claimed_lanes = 64", "lanes = 1, claimed_lanes = 64"] {
        for rules in ["", NARROW_FACTOR] {
            let whole = storm_under(rules, 1, "lanes = 4", third, 70).whole;
            // Honest checkers may refuse a block before its lying backers are heard.
            assert_eq!(
                (whole.bad_punished + whole.bad_unbacked, whole.good_rejected),
                (105, 0),
                "{third} {rules}"
            );
            if (third, rules) != ("lanes = 1, claimed_lanes = 64", "") {
                assert!(whole.bad_unbacked <= 3, "{third} {rules}: {}", whole.bad_unbacked);
            }
        }
    }
}

#[test]
fn a_third_that_claims_lanes_which_it_lacks_delays_disputes_by_under_half() {
    // One seed says little: its median differs by a factor of 1.0 to 2.4.
    let [truth, lie] = ["lanes = 1", "lanes = 1, claimed_lanes = 64"].map(|third| {
        let waits = |seed| seeded_storm(seed, "lanes = 4", third, 70).whole.dispute_wait_s.unwrap();
        let all: Vec<_> = (1..=9).map(waits).collect();
        [all.iter().map(|it| it.p50).collect(), all.iter().map(|it| it.max).collect()]
            .map(|mut waits_s: Vec<f64>| *waits_s.select_nth_unstable_by(4, f64::total_cmp).1)
    });
    // Until the liars have stalled: twice the forecast, and 3 s.
    assert!(lie[0] < 1.5 * truth[0] && lie[1] < truth[1] + 7.0, "{lie:?} against {truth:?}");
}

#[test]
#[should_panic(expected = "claimed lanes delay later disputes too")]
fn known_issue_k31_a_third_that_claims_lanes_which_it_lacks_delays_only_the_first_disputes() {
    for seed in 1..=9 {
        let [truth, lie] = ["lanes = 1", "lanes = 1, claimed_lanes = 64"]
            .map(|third| seeded_storm(seed, "lanes = 4", third, 70).whole.dispute_wait_s.unwrap());
        let is_brief = lie.max < truth.max + 7.0 && lie.p50 < 1.25 * truth.p50;
        assert!(is_brief, "claimed lanes delay later disputes too: {lie:?} against {truth:?}");
    }
}

#[test]
fn a_first_demonstration_among_ten_never_fills_the_bench() {
    let mut scenario = BuiltIn::find("small").unwrap().scenario();
    scenario.resize(10).unwrap();
    scenario.duration = Duration::from_secs(80);
    let summary = Summary::of(&records_of(scenario));
    assert!(summary.promises_held && summary.whole.bad_punished == 2, "{summary}");
    assert!(summary.slashes <= 3 && summary.alarms.values().all(|&it| it == 0), "{summary}");
}

#[test]
fn a_long_first_demonstration_among_ten_ends_with_stake_in_every_seat() {
    let mut scenario = BuiltIn::find("small").unwrap().scenario();
    scenario.resize(10).unwrap();
    scenario.duration = Duration::from_secs(150);
    let summary = Summary::of(&records_of(scenario));
    assert!(summary.promises_held && summary.slashes > 0);
    assert_eq!((summary.seats_replaced, summary.slashes_without_stake), (summary.slashes, 0));
}
