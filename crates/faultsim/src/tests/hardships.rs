//! Conditions that never get better, and under which a quorum is still up and connected.

use super::{crash, plan};
use crate::{
    Millis, Outcome, Plan,
    network::{LineFault, Weather},
    plan::{Aftermath, FOR_GOOD, Fault, Reform, Style, Traffic},
    run,
};
use lattice_store::DataFile;

const HEAL_AT: Millis = 10_000;

fn lasting(validators: u16, faults: impl IntoIterator<Item = Fault>) -> Plan {
    plan(validators, HEAL_AT, faults.into_iter().map(|fault| (HEAL_AT, fault)).collect())
}

#[track_caller]
fn assert_recovers(plan: &Plan) {
    assert_eq!(run(plan).unwrap().outcome, Outcome::Recovered);
}

#[test]
fn twenty_leaders_die_in_a_row() {
    let hunt = Fault::Hunt { leaders: 20, freezes: false, lasts: FOR_GOOD };
    assert_recovers(&Plan { style: Style::Hunt, healed: (0..61).collect(), ..lasting(61, [hunt]) });
}

#[test]
fn every_sync_takes_two_seconds() {
    let slow = |machine| Fault::SlowSyncs { machine, each: 2000, lasts: FOR_GOOD };
    assert_recovers(&lasting(4, (0..4).map(slow)));
}

#[test]
fn a_slow_disk_that_was_not_needed_for_a_minute_is_then_needed() {
    for (each, needed_at) in [(600, 65_000), (1000, 50_000), (1000, 65_000), (1600, 80_000)] {
        let slow = Fault::SlowSyncs { machine: 0, each, lasts: FOR_GOOD };
        let plan = plan(4, needed_at, vec![(5000, slow.clone()), (needed_at, slow)]);
        // It must not first vote on all the views that have passed it by.
        let still_ms = run(&plan).unwrap().longest_standstill_ms;
        assert!(still_ms < 5000 + 12 * each, "{still_ms} ms with syncs of {each} ms");
    }
}

#[test]
fn every_datagram_takes_a_second_and_a_half() {
    assert_recovers(&lasting(4, [Fault::Weather(Weather { delay: 1500, ..Weather::default() })]));
}

#[test]
fn three_datagrams_in_ten_are_lost() {
    let weather = Weather { loss: 0.3, delay: 20, jitter: 20, ..Weather::default() };
    // Each vote of exactly a quorum is needed, so it gets harder with size.
    for (seed, validators) in (0..).zip([4, 6, 9, 16, 16, 31, 46]) {
        assert_recovers(&Plan { seed, ..lasting(validators, [Fault::Weather(weather)]) });
    }
}

#[test]
fn two_sides_reach_each_other_only_through_one_machine() {
    let pairs = (0..3).flat_map(|left| (4..7).map(move |right| (left, right)));
    let cut = pairs.flat_map(|(left, right)| [(left, right), (right, left)]).collect();
    assert_recovers(&lasting(10, [Fault::Partition { cut, lasts: FOR_GOOD }]));
}

#[test]
fn an_empty_node_catches_up_over_a_bad_line() {
    for line in [
        LineFault::Narrow { mtu: 1280 },
        LineFault::Thin { kbit_s: 128, queue: 200 },
        LineFault::Replayed { per_ms: 20 },
    ] {
        let faults = vec![
            (10_000, crash(0, Aftermath::EmptyFolder, FOR_GOOD)),
            (100_000, Fault::Line { machine: 0, line, lasts: FOR_GOOD }),
        ];
        assert_recovers(&plan(4, 100_000, faults));
    }
}

#[test]
fn a_node_whose_files_rot_goes_on_voting_and_serves_every_verdict_again() {
    for file in [DataFile::Verdicts, DataFile::Tree, DataFile::Index] {
        let faults = (0..5).map(|flip| (90_000 + 100 * flip, Fault::Rot(0, file))).collect();
        assert_recovers(&plan(4, 100_000, faults));
    }
}

#[test]
fn a_cut_that_follows_long_round_trips_is_soon_detoured() {
    let storm = Weather { delay: 2500, jitter: 2000, stragglers: 0.05, ..Weather::default() };
    let faults = vec![
        (10_000, Fault::Weather(storm)),
        (25_000, Fault::Weather(Weather { delay: 20, ..Weather::default() })),
        (25_000, Fault::Partition { cut: [(1, 2), (2, 1)].into(), lasts: FOR_GOOD }),
    ];
    for seed in 0..8 {
        assert_recovers(&Plan { seed, ..plan(4, 25_000, faults.clone()) });
    }
}

#[test]
fn slow_disks_that_are_all_needed_lose_one_sync_to_a_snapshot() {
    let slow = (0..16).map(|machine| Fault::SlowSyncs { machine, each: 1600, lasts: FOR_GOOD });
    // The first snapshot, at height 64, comes about 28 s in. The backup only makes the run last.
    let faults = slow.map(|fault| (26_000, fault)).chain([(170_000, Fault::Backup(0))]).collect();
    let summary = run(&Plan { last_blocks: Vec::new(), ..plan(16, 26_000, faults) }).unwrap();
    assert!(summary.heights >= 100, "{summary:?}");
}

#[test]
fn a_newcomer_on_a_slow_disk_is_the_last_of_a_quorum() {
    let slow = (0..4).map(|machine| Fault::SlowSyncs { machine, each: 2000, lasts: FOR_GOOD });
    // The era ends a few slow heights later, while the last blocks are open.
    let faults = slow.map(|fault| (44_000, fault)).collect();
    let reforms = vec![(2000, Reform::Reseat(1)), (6000, Reform::Reseat(2))];
    let summary = run(&Plan { reforms, may_be_late: true, ..plan(4, 44_000, faults) }).unwrap();
    assert!(summary.folders_lost > 0 && summary.longest_standstill_ms < 45_000, "{summary:?}");
}

/// A queue holds five datagrams or three, which is less than a proposal for one relay.
#[test]
fn thin_lines_with_short_queues_carry_a_steady_load() {
    for queue in [50, 25] {
        let line = LineFault::Thin { kbit_s: 1000, queue };
        let weather = Weather { loss: 0.03, delay: 250, jitter: 100, ..Weather::default() };
        let lines = (0..20).map(|machine| Fault::Line { machine, line, lasts: FOR_GOOD });
        let scenario = "traffic = { work = '20ms', hot_shards = 2, hot_slot = '1500ms' }".into();
        let traffic = Traffic { scenario, liars: Vec::new(), lasts: 60_000 };
        let plan = lasting(20, lines.chain([Fault::Weather(weather)]));
        assert_recovers(&Plan { traffic, healed: (0..20).collect(), ..plan });
    }
}

#[test]
fn repairs_on_a_slow_disk_that_is_needed_hold_up_no_vote() {
    let heights = |flips: Millis| {
        let slow = (90_000, Fault::SlowSyncs { machine: 0, each: 2000, lasts: FOR_GOOD });
        let rot = (0..flips).map(|flip| (95_000 + 1000 * flip, Fault::Rot(0, DataFile::Verdicts)));
        // The backup only makes the run last.
        let faults = [slow].into_iter().chain(rot).chain([(290_000, Fault::Backup(0))]).collect();
        run(&Plan { last_blocks: Vec::new(), ..plan(4, 90_000, faults) }).unwrap().heights
    };
    let (sound, rotting) = (heights(0), heights(190));
    assert!(rotting + 5 >= sound, "{rotting} heights, and {sound} without damage");
}

/// The others are a quorum, so each term is over before it has heard of it and answered.
#[test]
fn blocks_that_are_sent_to_a_validator_on_a_long_line_keep_their_minute() {
    let far = Fault::Line { machine: 45, line: LineFault::Long { delay: 1200 }, lasts: FOR_GOOD };
    let traffic = Traffic { lasts: 60_000, ..Traffic::default() };
    let plan = Plan { healed: (0..46).collect(), traffic, ..lasting(46, [far]) };
    let waited_ms = run(&plan).unwrap().longest_wait_ms;
    assert!(waited_ms < 30_000, "{waited_ms} ms");
}
