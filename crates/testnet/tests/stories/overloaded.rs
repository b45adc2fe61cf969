//! What lanes that cannot carry their work cost, beyond time for all.

use lattice_protocol::{Alarm, Decision};
use lattice_testnet::{
    plan::{Plan, Truth},
    scenario::Scenario,
    sim::{Timing, simulate, simulate_with},
    summary::Summary,
};
use std::time::Duration;

/// Half of the shards send nothing but runaway blocks, which no one backs.
#[test]
#[should_panic(expected = "the flood's own blocks were late")]
fn known_issue_k24_a_flood_keeps_the_minute_on_its_own_shards() {
    const FLOODING: u16 = 6;
    let text = "duration = '90s'\nnetwork = { validators = 90, shards = 12, checkers = 8 }\n\
        traffic = { hot_shards = 6, hot_slot = '2s' }";
    let mut plan = Plan::new(Scenario::parse(text).unwrap());
    for block in plan.blocks.iter_mut().filter(|block| block.shard < FLOODING) {
        (block.truth, block.work) = (Truth::Slow, Duration::from_secs(30));
    }
    let records = simulate(plan, Timing::default());
    let is_in_time = |floods: bool| {
        let mut blocks = records.blocks.iter().filter(|it| (it.shard < FLOODING) == floods);
        blocks.all(|it| it.final_s.is_some_and(|final_s| final_s <= it.submitted_s + 60.0))
    };
    assert!(is_in_time(false));
    let (summary, all) = (Summary::of(&records), records.blocks.len());
    assert_eq!(summary.whole.verdicts, all);
    assert!(summary.whole.undisputed_wait_s.unwrap().max < 130.0, "{summary}");
    assert!(is_in_time(true), "the flood's own blocks were late");
}

/// The simulator's lanes never lack CPU. Answers that take longer than a window stand in for that.
///
/// No rule with a finite window can close this. Until it ends, the starved write the same log as
/// validators who will never report, and for that log P3 demands the rejection.
#[test]
#[should_panic(expected = "a good block ran out of its window")]
fn known_issue_k48_starved_lanes_lose_no_good_block_to_a_false_objection() {
    let text = "duration = '40s'
        network = { validators = 40, shards = 2, checkers = 8 }
        groups = { liar = { count = 1 }, starved = { count = 16 } }
        event = [
            { at = '5s', kind = 'lag', group = 'starved', delay = '40s' },
            { at = '5s', kind = 'false-timeouts', group = 'liar', per_minute = 10 },
        ]";
    // On some seeds the liar gets no seat in time to object.
    let scenario = Scenario::parse(text).unwrap();
    for seed in (scenario.seed..).take(4) {
        let records = simulate(Plan::new(Scenario { seed, ..scenario.clone() }), Timing::default());
        let summary = Summary::of(&records);
        assert_eq!(summary.honest_slashed, 0, "{summary}");
        let has_run_out = records.verdicts.iter().any(|it| it.alarm == Some(Alarm::NoQuorum));
        assert!(!has_run_out, "a good block ran out of its window\n{summary}");
    }
}

/// Each shard sends two blocks, which take the lanes nine minutes in all.
#[test]
fn a_burst_from_hundreds_of_shards_waits_at_the_door_and_none_of_it_lapses() {
    let text = "duration = '12s'
        network = { validators = 4, shards = 512, backers = 1, checkers = 2 }
        traffic.work = '660ms'";
    let (plan, mut lapsed) = (Plan::new(Scenario::parse(text).unwrap()), 0);
    let records =
        simulate_with(plan, Timing::default(), |_, _| {}, |_, it| lapsed += it.lapsed.len());
    let accepted = records.verdicts.iter().filter(|it| it.decision == Decision::Accept);
    assert_eq!((accepted.count(), lapsed), (1024, 0));
}
