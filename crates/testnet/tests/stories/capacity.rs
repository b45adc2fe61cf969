//! Past its capacity a network goes on at that capacity, and recovers by itself.

use lattice_ledger::max_signatures;
use lattice_testnet::{
    audit::Promise,
    plan::Plan,
    records::Records,
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
};
use std::{num::NonZeroU16, time::Duration};

const OVERLOAD: Duration = Duration::from_secs(80);

fn heights_of(height_ms: u64, round_ms: u64) -> Timing {
    let [height_interval, vote_round] = [height_ms, round_ms].map(Duration::from_millis).map(Some);
    Timing { height_interval, vote_round, ..Timing::default() }
}

fn summary(text: &str, timing: Timing) -> Summary {
    Summary::of(&simulate(Plan::new(Scenario::parse(text).unwrap()), timing))
}

/// After the overload, each shard sends only every eighth block.
fn overloaded(text: &str, timing: Timing) -> Records {
    let mut plan = Plan::new(Scenario::parse(&format!("duration = '260s'\n{text}")).unwrap());
    plan.blocks.retain(|it| it.due < OVERLOAD || (it.slot + u32::from(it.shard)) % 8 == 0);
    simulate(plan, timing)
}

#[track_caller]
fn assert_carries(records: &Records, blocks_per_s: f64, calm_wait_s: f64) {
    let summary = Summary::of(records);
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert_eq!(summary.whole.verdicts, summary.whole.blocks, "{summary}");
    let finals_s = records.blocks.iter().filter_map(|block| block.final_s);
    let delivered = finals_s.filter(|final_s| (40.0..100.0).contains(final_s)).count();
    assert!(delivered as f64 / 60.0 >= 0.9 * blocks_per_s, "{delivered} in a minute\n{summary}");
    let at_the_door = records.blocks.iter().filter(|it| it.taken_s > Some(it.submitted_s + 20.0));
    assert!(at_the_door.count() > delivered / 2, "the backlog did not wait at the door");
    let last = records.blocks.iter().filter(|block| block.submitted_s > 240.0);
    let longest_s = last.map(|it| it.final_s.unwrap() - it.submitted_s).fold(0.0, f64::max);
    assert!(longest_s <= calm_wait_s, "blocks still wait {longest_s} s");
}

#[test]
fn lanes_that_are_offered_twice_what_they_carry_deliver_nine_tenths_of_it() {
    let network = |slot_ms| {
        format!(
            "network = {{ validators = 150, shards = 40, slot = '{slot_ms}ms', checkers = 30 }}
            hardware.jitter = 0.12"
        )
    };
    let at_capacity = summary(&format!("duration = '2m'\n{}", network(4000)), Timing::default());
    assert!(at_capacity.longest_wait_s < Some(15.0), "{at_capacity}");
    assert_carries(&overloaded(&network(2000), Timing::default()), 10.0, 5.0);
}

#[test]
fn so_does_a_log() {
    let text = "network = { validators = 150, shards = 40, slot = '1500ms', checkers = 30 }
        traffic.work = '50ms'";
    // After slow heights a leader fills three-fifths of a batch, and a block takes 35 readings.
    let entries = max_signatures(&Scenario::parse(text).unwrap().rules) * 3 / 5;
    let records = overloaded(text, heights_of(2500, 1000));
    assert_carries(&records, entries as f64 / 36.0 / 2.5, 12.0);
    let runs = Summary::of(&records).executions_per_block.unwrap();
    assert!(runs <= 45.0, "answers that waited for the log drew more runs: {runs} a block");
}

/// The longest time without a verdict, and the verdicts a second, while `network` gets `factor` times its traffic.
fn in_a_surge(network: &str, factor: f64, timing: Timing) -> (f64, f64) {
    let surge = format!("[[event]]\nkind = 'surge'\nat = '12s'\nuntil = '32s'\nfactor = {factor}");
    let scenario = Scenario::parse(&format!("duration = '32s'\n{network}\n{surge}")).unwrap();
    let blocks = simulate(Plan::new(scenario), timing).blocks;
    let finals_s = blocks.iter().filter_map(|it| it.final_s).filter(|it| (12.0..32.0).contains(it));
    let mut finals_s = Vec::from_iter(finals_s.chain([12.0, 32.0]));
    finals_s.sort_by(f64::total_cmp);
    let longest_s = finals_s.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
    (longest_s, finals_s.len() as f64 / 20.0)
}

/// The door waits for a slow height. By then it has logged more than a term can take the answers to. A failed
/// term stops verdicts for over 2 s (`journal/the-first-seconds-of-an-overload.md`).
#[test]
#[should_panic(expected = "no verdict for")]
fn known_issue_k69_a_surge_that_the_cores_cannot_carry_stops_no_verdicts() {
    let timing = Timing { cores: NonZeroU16::new(2), ..Timing::default() };
    for seed in 1..=3 {
        let network = format!(
            "seed = {seed}
            network = {{ validators = 50, shards = 120, slot = '4s', checkers = 30 }}
            traffic = {{ work = '8ms', skew = 1.2, hot_shards = 10, hot_slot = '800ms' }}
            rules.floor = '10ms'
            hardware = {{ lanes = 8, spread = 2.0 }}
            lines = {{}}"
        );
        let (_, capacity) = in_a_surge(&network, 4.0, timing);
        let (longest_s, delivered) = in_a_surge(&network, 9.5, timing);
        assert!(longest_s < 2.0, "seed {seed}: no verdict for {longest_s} s");
        assert!(delivered >= 0.9 * capacity, "seed {seed}: {delivered} of {capacity} a second");
    }
}

#[test]
fn twice_the_shards_and_lanes_keep_the_minute_on_heights_of_two_seconds_with_a_third_down() {
    let text = "duration = '90s'\nnetwork.shards = 80\nhardware.lanes = 2\n\
        groups.down.count = 300\nevent = [{ at = '1s', kind = 'crash', group = 'down' }]";
    let summary = summary(text, heights_of(2000, 1000));
    assert!(summary.promises_held && summary.longest_wait_s < Some(30.0), "{summary}");
    assert!(summary.executions_per_block < Some(85.0), "{summary}");
}

#[test]
fn three_times_as_many_keep_it_on_the_slowest_heights() {
    let text = "duration = '90s'\nnetwork.shards = 120\nhardware.lanes = 3";
    let summary = summary(text, heights_of(4500, 2400));
    assert!(summary.promises_held && summary.longest_wait_s < Some(30.0), "{summary}");
    assert!(summary.executions_per_block < Some(45.0), "{summary}");
}

/// An equal share is more than the slowest survivors can do. Writing them off for their queues took 69
/// runs a block and 38 s, and without their relief it takes 14 s.
#[test]
fn queues_on_slow_survivors_make_no_more_work() {
    let text = "duration = '60s'
        network = { validators = 300, shards = 120, slot = '1400ms' }
        traffic.work = '150ms'
        rules = { back_limit = '500ms', overrun = '1500ms', depth = '1250ms', floor = '50ms' }
        hardware.lanes = 4
        groups.lost = { count = 75, pick = 'fastest' }
        event = [{ at = '5s', kind = 'crash', group = 'lost' }]";
    let summary = summary(text, Timing::default());
    assert!(summary.executions_per_block < Some(50.0), "{summary}");
    assert!(summary.promises_held && summary.longest_wait_s < Some(12.0), "{summary}");
}

/// With only 56 spare places, their blocks queued at the door beside idle lanes.
#[test]
fn hot_shards_keep_their_pace_on_slow_heights() {
    let text = "duration = '30s'
        network = { validators = 300, shards = 40, slot = '6s' }
        traffic = { work = '60ms', hot_shards = 10, hot_slot = '125ms' }
        rules = { back_limit = '500ms', overrun = '1500ms', depth = '1250ms', floor = '50ms' }
        hardware.lanes = 8";
    let summary = summary(text, heights_of(1200, 500));
    assert!(summary.promises_held && summary.longest_wait_s < Some(8.0), "{summary}");
}
