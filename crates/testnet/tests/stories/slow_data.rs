//! Validators that wait for a block's data are not taken for slow machines.

use lattice_protocol::Decision;
use lattice_testnet::{
    plan::{Plan, Truth},
    records::BlockRecord,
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

/// The longest wait of the good blocks, all of which must be accepted.
#[track_caller]
fn longest_wait_s(text: &str) -> f64 {
    let records = simulate(Plan::new(Scenario::parse(text).unwrap()), Timing::default());
    let is_counted = |it: &&BlockRecord| it.truth == Truth::Good;
    let wait_s = |it: &BlockRecord| {
        let verdict = records.verdicts.iter().find(|v| (v.shard, v.slot) == (it.shard, it.slot));
        assert_eq!(verdict.map(|it| it.decision), Some(Decision::Accept), "{it:?} in {text}");
        it.final_s.unwrap() - it.submitted_s
    };
    records.blocks.iter().filter(is_counted).map(wait_s).fold(0.0, f64::max)
}

/// One shard sends so many tiny blocks within a second.
fn burst(count: u32, network: &str, traffic: &str) -> String {
    let slot_us = 1_000_000_u32.div_ceil(count);
    format!(
        "duration = '1s'\nnetwork = {{ shards = 1, slot = '{slot_us}us', {network} }}\n\
        traffic = {{ work = '2ms', {traffic} }}\n"
    )
}

const FOUR: &str = "validators = 4, backers = 1, checkers = 3";

fn each_takes(seconds: u32) -> String {
    format!("fetch = '{seconds}s', even_fetch = true")
}

#[test]
fn a_burst_whose_data_is_distant_keeps_its_minute() {
    for (each_s, count) in (1..=29).flat_map(|it| [5, 12, 24].map(|count| (it, count))) {
        let wait_s = longest_wait_s(&burst(count, FOUR, &each_takes(each_s)));
        assert!(wait_s < 55.0, "{count} blocks of {each_s} s: {wait_s} s");
    }
}

#[test]
fn so_it_does_among_a_hundred_with_a_third_down() {
    for (each_s, dead) in [(20, 33), (29, 0)] {
        let text = burst(12, "validators = 100, backers = 3, checkers = 30", &each_takes(each_s))
            + &format!("groups.dead.count = {dead}\n")
            + "event = [{ kind = 'crash', group = 'dead', at = '0s' }]";
        let wait_s = longest_wait_s(&text);
        assert!(wait_s < 60.0, "{each_s} s each, with {dead} down: {wait_s} s");
    }
}

/// A shard's places cap it at about 32 blocks for each fetch's time.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_k65_distant_data_keeps_up_with_a_shard_of_four_blocks_a_second() {
    let wait_s = longest_wait_s(&format!(
        "duration = '150s'\nnetwork = {{ shards = 1, slot = '250ms', {FOUR} }}\n\
        traffic = {{ work = '2ms', {} }}",
        each_takes(25)
    ));
    assert!(wait_s < 250.0, "it has grown worse: {wait_s} s");
    assert!(wait_s < 25.0 + 60.0, "a block is late: {wait_s} s");
}

/// At 10 Mbit/s, a megabyte and its spare shares take a second.
#[test]
fn a_narrow_line_delays_a_burst_and_loses_none_of_it() {
    for (each_s, count) in [1, 4, 8].into_iter().flat_map(|it| [4, 8, 20].map(|count| (it, count)))
    {
        let text =
            burst(count, FOUR, &format!("bytes = {each_s}000000")) + "lines.uplink_mbit = 10";
        let (wait_s, work_s) = (longest_wait_s(&text), f64::from(count * each_s));
        assert!((work_s / 2.0..=2.0 * work_s + 2.0).contains(&wait_s), "{text}: {wait_s} s");
    }
}

fn among_forty_shards_s(duration_s: u32, traffic: &str, rest: &str) -> f64 {
    longest_wait_s(&format!(
        "duration = '{duration_s}s'\nnetwork = {{ shards = 40, {FOUR} }}\n\
        traffic = {{ work = '2ms', {traffic} }}\n{rest}"
    ))
}

/// The planner must not take their waits for long runs, and shut the door on idle lanes.
#[test]
fn forty_shards_keep_their_pace_on_slow_data() {
    for each_s in [13, 18, 22, 28] {
        let wait_s = among_forty_shards_s(180, &each_takes(each_s), "");
        assert!(wait_s < 55.0, "{each_s} s: {wait_s} s");
    }
}

/// Forty shards send 1,120 blocks in 168 s, and each line takes in `rate` of them a second. A block needs three
/// of the four lines, so the last waits at least 840 ÷ `rate` − 168 s.
fn on_overloaded_lines_s(rate: u32) -> f64 {
    let lines = format!("lines.uplink_mbit = {rate}0");
    let wait_s = among_forty_shards_s(168, "bytes = 1000000", &lines);
    let [least_s, if_all_fetch_s] = [840.0, 1120.0].map(|blocks| blocks / f64::from(rate) - 168.0);
    assert!(wait_s >= least_s, "the lines are no limit at {rate} a second: {wait_s} s");
    assert!(wait_s < 1.15 * if_all_fetch_s, "it has grown worse at {rate} a second: {wait_s} s");
    wait_s
}

#[test]
fn forty_shards_that_overload_the_lines_lose_no_block() {
    for rate in [5, 4] {
        let wait_s = on_overloaded_lines_s(rate);
        assert!(wait_s < 80.0, "{rate} a second: {wait_s} s");
    }
}

/// Seats go by the lanes' queues, so the quickest processors get nearly every block, however far behind their
/// lines are (`journal/forty-shards-on-thin-lines.md`).
#[test]
#[should_panic(expected = "a line stands idle")]
fn known_issue_k115_forty_shards_that_overload_the_lines_use_all_of_them() {
    let waits_s =
        [(3, 170.0), (2, 360.0)].map(|(rate, most_s)| (on_overloaded_lines_s(rate), most_s));
    assert!(
        waits_s.iter().all(|(wait_s, most_s)| wait_s < most_s),
        "a line stands idle: {waits_s:?}"
    );
}

#[test]
fn data_that_needs_minutes_gets_them() {
    for each_s in [31, 55, 100] {
        let wait_s = longest_wait_s(&format!(
            "duration = '300s'\nnetwork = {{ shards = 1, slot = '300s', {FOUR} }}\n\
            traffic = {{ work = '2ms', {} }}",
            each_takes(each_s)
        ));
        assert!((f64::from(each_s)..f64::from(3 * each_s)).contains(&wait_s), "{wait_s} s");
    }
}

#[test]
fn a_shard_whose_data_never_comes_delays_no_other() {
    let others_wait_s = |traffic: &str| {
        let text = format!(
            "duration = '180s'\nnetwork = {{ shards = 40, {FOUR} }}\n\
            traffic = {{ work = '2ms', {traffic} }}"
        );
        let records = simulate(Plan::new(Scenario::parse(&text).unwrap()), Timing::default());
        let others = records.blocks.iter().filter(|block| block.shard > 0);
        others.map(|block| block.final_s.unwrap() - block.submitted_s).fold(0.0, f64::max)
    };
    let hanging = format!("{}, fetched_shards = 1", each_takes(1000));
    let [beside_s, alone_s] = [hanging.as_str(), ""].map(others_wait_s);
    assert!(beside_s <= alone_s + 2.0, "{beside_s} s against {alone_s} s");
}

/// Past 300 s the blocks lapse, and are sent again.
#[test]
fn bytes_that_are_withheld_for_minutes_cost_no_block() {
    for until_s in [20, 45, 120, 280, 400] {
        let text = format!(
            "duration = '{}s'\nnetwork = {{ shards = 1, {FOUR} }}\n\
            traffic = {{ work = '2ms', bytes = 1000 }}\n\
            event = [{{ kind = 'withhold-data', at = '0s', until = '{until_s}s' }}]",
            until_s.max(60)
        );
        let (wait_s, until_s) = (longest_wait_s(&text), f64::from(until_s));
        assert!((until_s..=until_s + 70.0).contains(&wait_s), "until {until_s} s: {wait_s} s");
    }
}

/// Their producer sends a block each second, and only those from the 24th on have data.
#[test]
fn good_blocks_keep_their_minute_behind_many_whose_data_is_lost() {
    let text = format!(
        "duration = '60s'\nnetwork = {{ shards = 1, slot = '1s', {FOUR} }}\n\
        traffic.work = '2ms'\ngroups.none.count = 0\n[[event]]\nkind = 'invalid-blocks'\n\
        at = '0s'\nuntil = '24s'\nper_minute = 60\ngroup = 'none'\ndata_for = 'none'"
    );
    let wait_s = longest_wait_s(&text);
    assert!(wait_s < 60.0, "{wait_s} s");
}
