//! The simulator's heights follow from the scenario's lines.

use lattice_testnet::{
    plan::Plan,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

const NETWORK: &str = "duration = '30s'
    network = { validators = 100, shards = 60, checkers = 20 }
    traffic.work = '20ms'\n";

#[track_caller]
fn kept(scenario: Scenario, timing: Timing) -> Summary {
    let summary = Summary::of(&simulate(Plan::new(scenario), timing));
    assert!(summary.promises_held, "{summary}");
    summary
}

#[track_caller]
fn with(keys: &str) -> Summary {
    kept(Scenario::parse(&format!("{NETWORK}{keys}")).unwrap(), Timing::default())
}

fn median_s(summary: &Summary) -> f64 {
    summary.whole.undisputed_wait_s.unwrap().p50
}

#[test]
fn distance_a_narrow_uplink_and_loss_each_lengthen_the_wait() {
    let near = median_s(&with("lines = { round_trip = '100ms' }"));
    for worse in ["'400ms'", "'100ms', uplink_mbit = 1", "'100ms', loss = 0.3"] {
        let summary = with(&format!("lines = {{ round_trip = {worse} }}"));
        assert!(median_s(&summary) > 2.0 * near, "{worse}: {near} s became\n{summary}");
    }
}

#[test]
fn a_far_site_sets_the_pace_only_while_the_quorum_needs_it() {
    let sites = "sites.near = { weight = 4 }\nsites.far = { round_trips = { near = '800ms' } }\n";
    let crash = "groups.down.count = 30\nevent = [{ at = '0s', kind = 'crash', group = 'down' }]";
    let [spare, needed] = [with(sites), with(&format!("{sites}{crash}"))].map(|it| it.height_s);
    assert!(spare < Some(0.6) && needed > Some(0.8), "{spare:?} and {needed:?}");
}

#[test]
fn a_leader_that_has_fallen_behind_costs_only_its_timeout() {
    let summary = with(
        "lines = { round_trip = '100ms' }
        groups.mute.count = 20
        event = [{ at = '0s', kind = 'lag', group = 'mute', loss = 0.99 }]",
    );
    assert!(summary.longest_wait_s < Some(30.0), "{summary}");
}

#[test]
fn the_designed_network_waits_little_longer_on_ordinary_uplinks_than_on_unlimited_ones() {
    let ordinary = BuiltIn::find("wan-900").unwrap().scenario();
    let mut unlimited = ordinary.clone();
    unlimited.lines.as_mut().unwrap().uplink_mbit = None;
    let [ordinary, unlimited] = [ordinary, unlimited].map(|it| kept(it, Timing::default()));
    assert!(median_s(&ordinary) <= 1.5 * median_s(&unlimited), "{ordinary}\n{unlimited}");
    let sent = ordinary.peak_sent_mbit.unwrap();
    assert!(sent.voter < sent.relay && sent.relay < sent.leader && sent.leader < 100.0, "{sent}");
}

#[test]
fn lines_repeat_exactly_and_a_fixed_round_sets_them_aside() {
    let lines = "lines = { uplink_mbit = 20, round_trip = '200ms', loss = 0.1 }";
    assert_eq!(with(lines), with(lines));
    let fixed = Timing { vote_round: Some(Duration::from_millis(150)), ..Timing::default() };
    assert_eq!(kept(Scenario::parse(&format!("{NETWORK}{lines}")).unwrap(), fixed), with(""));
}

#[test]
fn the_summary_tells_the_shards_that_flood_from_the_others() {
    assert_eq!(with("").floods, None);
    let summary = with("event = [{ at = '0s', kind = 'invalid-blocks', per_minute = 40 }]");
    let floods = summary.floods.as_ref().unwrap();
    assert!(floods.flooding.bad_blocks >= 3 * floods.shards.len());
    assert_eq!(floods.flooding.blocks, 5 * floods.shards.len());
    assert_eq!(floods.flooding.blocks + floods.others.blocks, summary.whole.blocks);
    assert_eq!((summary.whole.offered_per_s, summary.whole.delivered_per_s.round()), (10.0, 10.0));
}

#[test]
fn nodes_that_share_a_core_vote_later_though_it_is_mostly_idle() {
    let scenario = Scenario::parse(&format!("{NETWORK}lines.round_trip = '100ms'")).unwrap();
    let [own, shared] = [None, 6.try_into().ok()]
        .map(|cores| kept(scenario.clone(), Timing { cores, ..Timing::default() }));
    assert!(100.0 * shared.node_cpu_ms_per_s.unwrap().median < 6000.0 / 2.0, "{shared}");
    let [own_ms, shared_ms] = [own, shared].map(|it| it.height_parts.unwrap().vote_ms);
    assert!(shared_ms > 4.0 * own_ms, "{own_ms} ms became {shared_ms}");
}
