//! Faults that once stopped a connected quorum for minutes, or for good.

use super::{crash, plan};
use crate::{
    Outcome, Plan,
    network::{LineFault, Weather},
    plan::{Aftermath, FOR_GOOD, Fault, Reform, Style, Traffic},
    run,
};

#[test]
fn one_stalled_sync_does_not_make_a_quorum_wait_long_for_a_dead_leader() {
    let stall = |machine| (5000, Fault::SlowSyncs { machine, each: 50_000, lasts: 50_000 });
    let hunt = Fault::Hunt { leaders: 1, freezes: false, lasts: FOR_GOOD };
    // The backup only marks when the disks are back, and verdicts are owed.
    let faults = (0..4).map(stall).chain([(20_000, hunt), (56_000, Fault::Backup(0))]).collect();
    let plan = Plan { style: Style::Hunt, healed: (0..4).collect(), ..plan(4, 5000, faults) };
    let summary = run(&plan).unwrap();
    assert!(summary.longest_standstill_ms < 10_000, "{summary:?}");
}

/// A quorum in groups, of which each reaches only the next. The `missing` were down while a key changed.
fn one_way_ring_after_a_missed_handover(validators: u16, groups: usize, missing: &[usize]) {
    const HEAL_AT: u64 = 70_000;
    let all = 0..usize::from(validators);
    let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
    let is_cut = |&(from, to): &(usize, usize)| (to + groups - from % groups) % groups > 1;
    let cut = Fault::Partition { cut: pairs.filter(is_cut).collect(), lasts: FOR_GOOD };
    let down = missing.iter().map(|&machine| (1000, crash(machine, Aftermath::Kill, FOR_GOOD)));
    let plan = Plan {
        style: Style::Chaos,
        reforms: vec![(2000, Reform::Rotate(0, 0))],
        ..plan(validators, HEAL_AT, down.chain([(HEAL_AT, cut)]).collect())
    };
    let summary = run(&plan).unwrap();
    assert_eq!((summary.outcome, summary.handovers), (Outcome::Recovered, 1));
}

#[test]
fn a_node_without_a_two_way_neighbour_learns_the_handover_that_it_missed() {
    one_way_ring_after_a_missed_handover(4, 3, &[2]);
}

#[test]
fn a_handover_goes_round_a_ring_in_which_several_in_a_row_have_missed_it() {
    one_way_ring_after_a_missed_handover(7, 5, &[2, 3]);
}

/// A queue holds three datagrams, and a line needs several round trips for a proposal's burst.
fn forty_on_thin_lines() -> Plan {
    let line = LineFault::Thin { kbit_s: 1000, queue: 25 };
    let weather = Weather { loss: 0.03, delay: 60, jitter: 40, ..Weather::default() };
    let lines = (0..40).map(|machine| Fault::Line { machine, line, lasts: FOR_GOOD });
    let faults = lines.chain([Fault::Weather(weather)]).map(|fault| (10_000, fault)).collect();
    let scenario = "traffic = { work = '20ms', hot_shards = 2, hot_slot = '1500ms' }".into();
    let traffic = Traffic { scenario, liars: Vec::new(), lasts: 60_000 };
    Plan { traffic, healed: (0..40).collect(), ..plan(40, 10_000, faults) }
}

#[test]
fn forty_validators_on_thin_lines_with_short_queues_carry_a_steady_load() {
    let summary = run(&forty_on_thin_lines()).unwrap();
    assert_eq!(summary.outcome, Outcome::Recovered);
    assert!(summary.longest_standstill_ms < 10_000, "{summary:?}");
}

/// The blocks nearly fill the log.
#[test]
fn tiny_blocks_on_thin_lines_keep_their_minute_on_any_seed() {
    for seed in 1..=4 {
        run(&Plan { seed, ..forty_on_thin_lines() }).unwrap();
    }
}
