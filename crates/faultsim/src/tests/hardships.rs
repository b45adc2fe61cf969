//! Conditions that never get better, and under which a quorum is still up and connected.

use super::{crash, plan};
use crate::{
    Millis, Outcome, Plan,
    network::{Line, Weather},
    plan::{Aftermath, FOR_GOOD, Fault, Style},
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
fn every_datagram_takes_a_second_and_a_half() {
    assert_recovers(&lasting(4, [Fault::Weather(Weather { delay: 1500, ..Weather::default() })]));
}

#[test]
fn three_datagrams_in_ten_are_lost() {
    let weather = Weather { loss: 0.3, delay: 20, ..Weather::default() };
    assert_recovers(&lasting(9, [Fault::Weather(weather)]));
}

#[test]
fn two_sides_reach_each_other_only_through_one_machine() {
    let pairs = (0..3).flat_map(|left| (4..7).map(move |right| (left, right)));
    let cut = pairs.flat_map(|(left, right)| [(left, right), (right, left)]).collect();
    assert_recovers(&lasting(10, [Fault::Partition { cut, lasts: FOR_GOOD }]));
}

#[test]
fn an_empty_node_catches_up_over_a_bad_line() {
    for line in
        [Line::Narrow { mtu: 1280 }, Line::Thin { kbit_s: 128 }, Line::Replayed { per_ms: 20 }]
    {
        let faults = vec![
            (10_000, crash(0, Aftermath::EmptyFolder, FOR_GOOD)),
            (100_000, Fault::Line { machine: 0, line, lasts: FOR_GOOD }),
        ];
        assert_recovers(&plan(4, 100_000, faults));
    }
}

#[test]
fn a_node_whose_files_rot_goes_on_voting_and_serves_every_verdict_again() {
    for file in [DataFile::Verdicts, DataFile::Index] {
        let faults = (0..5).map(|flip| (90_000 + 100 * flip, Fault::Rot(0, file))).collect();
        assert_recovers(&plan(4, 100_000, faults));
    }
}
