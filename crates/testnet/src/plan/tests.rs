use super::*;
use crate::scenario::BuiltIn;

fn plan(name: &str) -> Plan {
    Plan::new(BuiltIn::find(name).unwrap().scenario())
}

#[test]
fn the_seed_decides_everything() {
    let first = plan("chaos");
    assert_eq!(first, plan("chaos"));
    let other = Plan::new(Scenario { seed: 99, ..first.scenario.clone() });
    assert!(first.groups != other.groups);
    assert!(first.machines != other.machines && first.blocks != other.blocks);
}

#[test]
fn bad_blocks_replace_good_ones_at_the_stated_rate_and_mostly_on_few_shards() {
    let plan = plan("cheap-storm");
    assert_eq!(plan.blocks.len(), 40 * 40);
    let bad: Vec<_> = plan.blocks.iter().filter(|block| block.truth == Truth::Invalid).collect();
    assert_eq!(bad.len(), 220);
    assert!(bad.iter().all(|block| block.due >= Duration::from_secs(20)));
    assert!(bad.iter().filter(|block| block.shard < 10).count() > bad.len() / 2);
    for block in &plan.blocks {
        assert_eq!(plan.block(block.shard, block.slot), Some(block));
        assert_eq!(block.due.as_secs() / 6, u64::from(block.slot));
    }
    assert_eq!(plan.block(40, 0), None);
}

#[test]
fn good_work_has_the_stated_median_and_cap() {
    let mut works: Vec<_> = plan("cheap-storm").blocks.iter().map(|block| block.work).collect();
    works.sort();
    assert!((280..320).contains(&works[works.len() / 2].as_millis()));
    assert_eq!(works.last(), Some(&Duration::from_millis(800)));
}

#[test]
fn more_bad_blocks_than_slots_spoil_them_all_and_are_noted() {
    let text = "[[event]]\nat = \"0s\"\nkind = \"invalid-blocks\"\nper_minute = 9999";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    assert!(plan.blocks.iter().all(|block| block.truth == Truth::Invalid));
    assert!(plan.shortfall().unwrap().starts_with("only 400 of 9999 bad blocks fit"));
    assert_eq!(self::plan("cheap-storm").shortfall(), None);
}

#[test]
fn every_shape_has_the_spread_and_a_median_of_one() {
    for shape in ["log-uniform", "mostly-fast", "mostly-slow", "two-tier"] {
        let plan = Plan::new(Scenario::parse(&format!("hardware.shape = {shape:?}")).unwrap());
        let mut slowness: Vec<_> = plan.machines.iter().map(|machine| machine.slowness).collect();
        slowness.sort_by(f64::total_cmp);
        assert!((slowness[899] / slowness[0] - 5.0).abs() < 1e-9, "{shape}");
        assert!((slowness[450] - 1.0).abs() < 0.01, "{shape}");
    }
}

#[test]
fn groups_are_disjoint_and_picked_by_speed() {
    let plan = plan("upgrade-wave");
    let machines = |name: &str| plan.groups[name].iter().map(|&v| &plan.machines[usize::from(v)]);
    assert!(machines("upgraded").all(|machine| machine.slowness > 1.2));
    assert!(machines("throttled").all(|machine| machine.slowness < 0.6));
    assert!(machines("upgraded").chain(machines("throttled")).all(|m| m.changes.len() == 1));
    assert!(machines("liars").all(|machine| machine.changes.is_empty()));
}

#[test]
fn hot_shards_send_at_their_own_interval() {
    let plan = plan("hot-shards");
    let count = |shard| plan.blocks.iter().filter(|block| block.shard == shard).count();
    assert_eq!([count(0), count(1), count(2), count(13)], [120, 120, 50, 50]);
    assert!(plan.blocks.iter().all(|block| plan.block(block.shard, block.slot) == Some(block)));
    assert_eq!(plan.block(2, 50), None);
}

#[test]
fn a_producer_may_understate_a_block_or_withhold_its_data() {
    let understated = plan("understated");
    for block in &understated.blocks {
        let declared = if block.truth == Truth::Slow { 300 } else { block.work.as_millis() };
        assert_eq!(understated.declared(block).as_millis(), declared);
    }
    let withheld = plan("withheld-data");
    for block in &withheld.blocks {
        let holders = (0..900).filter(|&validator| withheld.has_data(block, validator)).count();
        assert_eq!(holders, if block.truth == Truth::Good { 900 } else { 329 });
    }
}

#[test]
fn idle_shards_make_no_blocks() {
    let plan = Plan::new(Scenario::parse("traffic.idle_shards = 2").unwrap());
    assert_eq!(plan.blocks.iter().map(|block| block.shard).max(), Some(37));
    assert_eq!(plan.blocks.len(), 380);
}

#[test]
fn sites_share_the_validators_by_weight_and_set_their_delays() {
    let text = "lines = { uplink_mbit = 8, most_uplink_mbit = 800, round_trip = '4ms' }
        sites.a = { weight = 2 }
        sites.b = { round_trips = { a = '90ms' } }
        groups.thin = { count = 1, pick = 'first', uplink_mbit = 2 }";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let (a, b) = (&plan.groups["a"], &plan.groups["b"]);
    assert_eq!((a.len(), b.len()), (600, 300));
    let pairs = [(a[0], a[1]), (b[0], b[1]), (a[0], b[0]), (b[0], a[0])];
    assert_eq!(pairs.map(|(from, to)| plan.lines.delay(from, to).as_millis()), [2, 2, 45, 45]);
    let mut rates = Vec::from_iter((0..900).map(|v| plan.lines.uplink(v).unwrap().bytes_per_s));
    assert_eq!(rates[0], 250e3);
    rates.sort_by(f64::total_cmp);
    assert_eq!([rates[1], rates[450], rates[899]].map(|it| it.log10().round()), [6.0, 7.0, 8.0]);
}

#[test]
fn lanes_cover_their_range_and_change_with_a_restart() {
    let text = "hardware = { lanes = 2, most_lanes = 16 }
        event = [{ at = '9s', until = '10s', kind = 'crash', group = 'all', lanes = 20 }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let with = |lanes, at_s| {
        (0..900)
            .filter(|&v| plan.claimed_lanes(v, Duration::from_secs(at_s)).get() == lanes)
            .count()
    };
    assert!((2..=16).all(|lanes| with(lanes, 0) == 60));
    assert_eq!((with(20, 10), plan.most_lanes()), (900, 20));
}

#[test]
fn surges_add_to_the_rate_while_they_are_on() {
    let text = "duration = '40s'\nnetwork = { validators = 40, shards = 10, slot = '1s' }\n\
        event = [{ kind = 'surge', at = '10s', until = '30s', factor = 3 },\n\
        { kind = 'surge', at = '20s', until = '30s', factor = 2 },\n\
        { kind = 'invalid-blocks', at = '30s', per_minute = 60 }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let good = plan.blocks.iter().filter(|block| block.truth == Truth::Good);
    let count = |tens| good.clone().filter(|block| block.due.as_secs() / 10 == tens).count();
    assert_eq!([0, 1, 2, 3].map(count), [100, 300, 400, 90]);
    assert!(Scenario::parse(&text.replace("factor = 2", "factor = 0.5")).is_err());
}
