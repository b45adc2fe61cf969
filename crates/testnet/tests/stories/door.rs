//! P5 for blocks that wait at the door, or behind other shards' blocks.

use lattice_testnet::{
    audit::Promise,
    plan::{Plan, Truth},
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

fn heights_of(ms: u64) -> Timing {
    Timing { height_interval: Some(Duration::from_millis(ms)), ..Timing::default() }
}

#[test]
fn a_hot_shard_keeps_its_minute_on_slow_heights() {
    let text = "duration = '5m'\nnetwork = { validators = 20, shards = 4, checkers = 6 }\n\
        traffic = { hot_shards = 1, hot_slot = '1500ms', work = '400ms' }";
    for seed in 1..=4 {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let summary = Summary::of(&simulate(Plan::new(scenario), heights_of(4500)));
        assert!(summary.promises_held, "{summary}");
    }
}

/// Half of the producers keep their data from half of the honest, and a third is silent.
#[test]
fn shards_whose_blocks_take_many_runs_do_not_hold_up_the_others() {
    const HOSTILE: u16 = 20;
    let text = "seed = 1\nduration = '90s'\ntraffic = { hot_shards = 20, hot_slot = '5s' }\n\
        groups = { silent = { count = 300 }, fed = { count = 300 } }\n\
        [[event]]\nat = '0s'\nkind = 'slow-blocks'\nper_minute = 0.001\nwork = '30s'\n\
        group = 'silent'\ndata_for = 'fed'\n\
        [[event]]\nat = '0s'\nkind = 'crash'\ngroup = 'silent'";
    let mut plan = Plan::new(Scenario::parse(text).unwrap());
    for block in plan.blocks.iter_mut().filter(|block| block.shard < HOSTILE) {
        (block.truth, block.spoiled_by) = (Truth::Slow, Some(0));
        block.work = Duration::from_millis(950);
    }
    let records = simulate(plan, Timing::default());
    let honest = records.blocks.iter().filter(|block| block.shard >= HOSTILE);
    let longest_s = honest.map(|it| it.final_s.unwrap() - it.submitted_s).fold(0.0, f64::max);
    assert!(longest_s < 60.0, "{longest_s} s");
    assert!(longest_s < 45.0, "the other shards waited over 45 s: {longest_s} s");
}

/// A block holds a place for three heights, so a shard's own eight carry 0.7 blocks a second.
#[test]
fn a_shard_with_more_blocks_than_its_places_carry_keeps_its_minute() {
    let text = "duration = '150s'\nnetwork = { validators = 20, shards = 1, checkers = 6 }\n\
        traffic = { hot_shards = 1, hot_slot = '900ms', work = '10ms' }";
    let summary =
        Summary::of(&simulate(Plan::new(Scenario::parse(text).unwrap()), heights_of(3800)));
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert!(summary.promises_held, "the hot shard's blocks missed their minute");
}
