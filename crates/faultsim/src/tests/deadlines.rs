//! P5's minute, for every kind of block, while a hardship sets in and lasts.

mod outages;
mod sums;

use super::plan;
use crate::{
    Millis, Outcome, Plan, Summary,
    keys::quorum_of,
    load::Kind,
    network::{LineFault, Weather},
    plan::{FOR_GOOD, Fault, Traffic},
    run,
};
use rayon::prelude::*;

const ONSET: Millis = 10_000;

/// Just as the faults strike, all but a quorum die. Blocks come then, and 9 and 18 s later.
fn struck(validators: u16, seed: u64, faults: Vec<Fault>) -> Plan {
    let mild = weather(0.01, 20, 20);
    let faults = [mild].into_iter().chain(faults).map(|fault| (ONSET, fault)).collect();
    let block = |nth: u64| (nth / 4 * 9000 + nth % 4 * 700, Kind::ALL[(nth + seed) as usize % 4]);
    Plan { seed, last_blocks: (0..12).map(block).collect(), ..plan(validators, ONSET, faults) }
}

fn weather(loss: f64, delay: Millis, jitter: Millis) -> Fault {
    Fault::Weather(Weather { loss, delay, jitter, ..Weather::default() })
}

fn slow_syncs(validators: u16, each: Millis) -> Vec<Fault> {
    let slow = |machine| Fault::SlowSyncs { machine, each, lasts: FOR_GOOD };
    (0..validators.into()).map(slow).collect()
}

fn bridged(validators: u16) -> Fault {
    let bridge = quorum_of(validators) / 2;
    let rights = bridge + 1..validators.into();
    let pairs = (0..bridge).flat_map(|left| rights.clone().map(move |right| (left, right)));
    let cut = pairs.flat_map(|(left, right)| [(left, right), (right, left)]).collect();
    Fault::Partition { cut, lasts: FOR_GOOD }
}

fn recover(plan: &Plan) -> Summary {
    let summary = run(plan).unwrap_or_else(|error| panic!("{plan}\n{error:#}"));
    assert_eq!(summary.outcome, Outcome::Recovered);
    summary
}

fn assert_in_time(faults: impl Fn(u16) -> Vec<Fault> + Sync) {
    let sizes = [4, 7, 16, 31].into_par_iter();
    sizes.for_each(|size| _ = recover(&struck(size, size.into(), faults(size))));
}

#[test]
fn with_slow_syncs_on_every_node() {
    assert_in_time(|validators| slow_syncs(validators, 1600));
    assert_in_time(|validators| slow_syncs(validators, 2000));
}

/// A quarter of the nodes have no client that waits, as when theirs only polls.
#[test]
fn slow_syncs_keep_no_node_from_showing_what_is_final() {
    let lag_ms = |seed| recover(&struck(4, seed, slow_syncs(4, 200))).longest_lag_ms;
    let lags_ms: Vec<_> = (0..8).into_par_iter().map(lag_ms).collect();
    assert!(lags_ms.iter().all(|&it| it < 1500), "{lags_ms:?}");
}

#[test]
fn with_long_delays() {
    assert_in_time(|_| vec![weather(0.01, 1200, 100)]);
}

#[test]
fn with_heavy_loss() {
    assert_in_time(|_| vec![weather(0.3, 20, 20)]);
}

#[test]
fn with_bridged_sides_on_narrow_lines() {
    let narrow =
        |machine| Fault::Line { machine, line: LineFault::Narrow { mtu: 1280 }, lasts: FOR_GOOD };
    assert_in_time(|size| (0..size.into()).map(narrow).chain([bridged(size)]).collect());
}

/// The schedule of `python -m lab.hardship`. Each of two shards is as hot as its one.
fn disks_and_links(seed: u64, kbit_s: u64) -> Plan {
    let thin = LineFault::Thin { kbit_s, queue: 5000 };
    let lossy =
        Weather { loss: 0.03, duplication: 0.05, delay: 250, jitter: 100, ..<_>::default() };
    let mut faults = vec![
        (147_000, weather(0.0, 1200, 0)),
        (270_000, Fault::Weather(lossy)),
        (380_000, weather(0.0, 1, 1)),
    ];
    for machine in 0..20 {
        faults.push((25_000, Fault::SlowSyncs { machine, each: 600, lasts: 120_000 }));
        faults.push((270_000, Fault::Line { machine, line: thin, lasts: 110_000 }));
    }
    faults.sort_by_key(|&(at, _)| at);
    let scenario = "traffic = { work = '350ms', hot_shards = 2, hot_slot = '1500ms' }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 3, group = 'liars' },
            { at = '0s', kind = 'slow-blocks', per_minute = 3, work = '7500ms', group = 'liars' },
            { at = '0s', kind = 'false-timeouts', per_minute = 0.5, group = 'liars' },
        ]";
    let traffic = Traffic { scenario: scenario.into(), liars: vec![3, 5, 8, 11], lasts: 0 };
    Plan { seed, traffic, healed: (0..20).collect(), ..plan(20, 450_000, faults) }
}

#[test]
fn with_hot_shards_on_slow_disks_then_long_delays_then_thin_lines() {
    let summary = recover(&disks_and_links(0, 1000));
    assert!(summary.verdicts > 500, "{summary:?}");
}

#[test]
fn with_lines_of_half_that_rate() {
    assert_not_late(&disks_and_links(0, 500), "lines of 500 kbit/s");
}

/// Names the `cause` only for a late verdict, so that no other failure passes for a known issue.
pub(super) fn assert_not_late(plan: &Plan, cause: &str) {
    let failure =
        crate::world::run_patiently(plan).err().map(|error| error.root_cause().to_string());
    let is_late = |it: &String| it.starts_with("late:");
    assert!(!failure.as_ref().is_some_and(is_late), "{cause} made verdicts late");
    assert_eq!(failure, None);
}

fn hunted(validators: u16) -> Summary {
    let leaders = usize::from(validators) / 3;
    let hunt = Fault::Hunt { leaders, freezes: false, lasts: FOR_GOOD };
    let healed = (0..validators.into()).collect();
    let summary = recover(&Plan { healed, ..struck(validators, 0, vec![hunt]) });
    // The dead among its backers are not waited for.
    assert!(summary.longest_waits_ms[Kind::Bad as usize] < 30_000, "{summary:?}");
    summary
}

#[track_caller]
fn assert_each_leader_costs_under_a_second(validators: u16) {
    let (still_ms, leaders) = (hunted(validators).longest_standstill_ms, validators / 3);
    assert!(
        still_ms < 1000 * Millis::from(leaders),
        "over a second for each leader: {still_ms} ms"
    );
}

#[test]
fn with_a_third_hunted_down_as_leaders() {
    assert_each_leader_costs_under_a_second(61);
}

#[test]
fn with_a_third_of_fewer_hunted_down_as_leaders() {
    assert_each_leader_costs_under_a_second(46);
}

/// Only luck puts faulty leaders in a row. The hunt stands in for it.
#[test]
#[should_panic(expected = "dead leaders in a row made verdicts late")]
fn known_issue_k16_ten_dead_leaders_in_a_row_on_slow_links() {
    let hunt = Fault::Hunt { leaders: 10, freezes: false, lasts: FOR_GOOD };
    let faults = vec![weather(0.01, 600, 20), hunt];
    let plan = Plan { healed: (0..31).collect(), ..struck(31, 0, faults) };
    assert_not_late(&plan, "dead leaders in a row");
}
