//! Seeds that once failed, written out, since a seed's plan changes with the way that plans are drawn.
//! All are held to the minute, though their heights are slower than the envelope's.

use super::{deadlines::assert_not_late, plan};
use crate::{
    Millis, Plan,
    liar::{Lies, Trick::*},
    network::{LineFault::Thin, Weather},
    plan::{Aftermath::*, Crash, FOR_GOOD, Fault, Moment, Reform::*, Style, Traffic},
    run,
};

fn weather(loss: f64, delay: Millis, jitter: Millis) -> Fault {
    Fault::Weather(Weather { loss, delay, jitter, ..Weather::default() })
}

fn slow_syncs(machine: usize, each: Millis) -> Fault {
    Fault::SlowSyncs { machine, each, lasts: FOR_GOOD }
}

fn with_clocks(mut plan: Plan, permilles: &[u64]) -> Plan {
    plan.hosts.iter_mut().zip(permilles).for_each(|(host, &clock)| host.clock_permille = clock);
    plan
}

#[track_caller]
fn assert_in_time(plan: &Plan) {
    run(plan).unwrap_or_else(|error| panic!("{error:#}"));
}

#[test]
fn a_lying_leader_beside_long_delays_and_a_bare_quorum() {
    let faults = vec![
        (0, weather(0.0, 2, 10)),
        (12110, weather(0.01, 1200, 100)),
        (21331, weather(0.01, 20, 20)),
        (21331, weather(0.01, 1200, 100)),
    ];
    let scenario = "traffic = { work = '550ms', workload = 'memory' }
        hardware = { jitter = 0.12 }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.8608039092655304, group = 'liars' },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '8s', group = 'liars', declares = '300ms' },
            { at = '0s', kind = 'false-timeouts', per_minute = 2, group = 'liars', silent = true },
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.5661678051419112, group = 'liars', data_for = 'liars' },
        ]";
    let mut plan = Plan {
        seed: 43661,
        style: Style::Hardship,
        healed: vec![0, 2, 1],
        liars_stay: true,
        traffic: Traffic { scenario: scenario.into(), liars: vec![3], lasts: 15000 },
        ..plan(4, 21331, faults)
    };
    plan.hosts[3].lies = Some(Lies { tricks: vec![Backslide, Withhold], gang: vec![3] });
    plan.hosts[3].may_forget = true;
    assert_in_time(&with_clocks(plan, &[1004, 1010, 1010, 995]));
}

#[test]
fn three_lying_backers_beside_long_delays_and_a_bare_quorum() {
    let faults = vec![
        (0, weather(0.0, 21, 10)),
        (1826, weather(0.01, 1200, 100)),
        (13964, weather(0.01, 20, 20)),
        (13964, weather(0.01, 1200, 100)),
    ];
    let scenario = "traffic = { work = '300ms', hot_shards = 1, hot_slot = '2500ms' }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.8244993951376589 },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '30s', declares = '300ms' },
        ]";
    let plan = Plan {
        seed: 900613,
        style: Style::Hardship,
        healed: vec![13, 9, 4, 8, 14, 5, 12, 11, 1, 3, 10],
        liars_stay: true,
        traffic: Traffic { scenario: scenario.into(), liars: vec![0, 2, 6, 7, 15], lasts: 15000 },
        ..plan(16, 13964, faults)
    };
    assert_in_time(&with_clocks(
        plan,
        &[995, 1003, 1003, 997, 990, 995, 1002, 1001, 1007, 1010, 1004, 1003, 994, 1007, 991, 1002],
    ));
}

#[test]
fn a_silent_third_and_lying_backers_on_slow_heights() {
    let faults = vec![
        (0, weather(0.0, 11, 10)),
        (24948, weather(0.01, 20, 20)),
        (24948, weather(0.01, 972, 100)),
    ];
    let scenario = "traffic = { work = '550ms', workload = 'memory' }
        hardware = { jitter = 0.12 }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 2.1855296788713012, group = 'liars' },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '8s', group = 'liars' },
            { at = '0s', kind = 'false-timeouts', per_minute = 2, group = 'liars', silent = true },
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.7423869991247092, group = 'liars', data_for = 'liars' },
        ]";
    let plan = Plan {
        seed: 60583,
        style: Style::SlowLog,
        healed: vec![14, 10, 5, 15, 9, 4, 8, 1, 6, 13, 7, 2, 11, 3, 12, 0],
        liars_stay: false,
        traffic: Traffic { scenario: scenario.into(), liars: vec![0, 1, 2, 3, 4], lasts: 90000 },
        ..plan(16, 24948, faults)
    };
    assert_in_time(&with_clocks(
        plan,
        &[1005, 991, 993, 1000, 1003, 1006, 992, 995, 1000, 993, 1003, 1003, 998, 991, 994, 1005],
    ));
}

#[test]
#[should_panic(expected = "slow disks made verdicts late")]
fn known_issue_k13_a_silent_third_and_a_newcomer_on_slow_disks() {
    let faults = vec![
        (0, weather(0.0, 2, 10)),
        (35506, weather(0.01, 20, 20)),
        (35506, slow_syncs(1, 1831)),
        (35506, slow_syncs(4, 1831)),
        (35506, slow_syncs(3, 1831)),
        (35506, slow_syncs(2, 1831)),
        (35506, slow_syncs(0, 1831)),
        (35506, slow_syncs(5, 1831)),
    ];
    let scenario = "traffic = { work = '300ms' }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.634195218128039, group = 'liars' },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '4500ms', group = 'liars', declares = '300ms' },
            { at = '0s', kind = 'false-invalid', per_minute = 2, group = 'liars', silent = true },
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.8008269198173406, group = 'liars', data_for = 'liars' },
        ]";
    let plan = Plan {
        seed: 43991,
        style: Style::SlowLog,
        healed: vec![1, 4, 3, 2, 0, 5],
        liars_stay: false,
        traffic: Traffic { scenario: scenario.into(), liars: vec![0, 1], lasts: 90000 },
        reforms: vec![
            (5672, Reseat(2)),
            (61, Reseat(0)),
            (9894, Rotate(3, 0)),
            (5617, Rotate(3, 1)),
            (3607, Move(3)),
            (10398, Rotate(4, 0)),
            (3963, Rotate(4, 1)),
            (4664, Move(4)),
            (9843, Rotate(1, 0)),
            (9019, Rotate(1, 1)),
            (7859, Move(1)),
            (2616, Rotate(5, 0)),
            (7076, Rotate(5, 1)),
            (11356, Move(5)),
            (3213, Producer(1)),
            (3573, Rules),
        ],
        ..plan(6, 35506, faults)
    };
    // Any one seed may be in time by luck.
    let plan = with_clocks(plan, &[996, 993, 999, 995, 1000, 1002]);
    for seed in plan.seed..plan.seed + 8 {
        assert_not_late(&Plan { seed, ..plan.clone() }, "slow disks");
    }
}

#[test]
fn a_newcomer_and_a_liar_among_four_slow_disks() {
    let faults = vec![
        (0, weather(0.0, 14, 10)),
        (32256, weather(0.01, 20, 20)),
        (32256, slow_syncs(2, 1914)),
        (32256, slow_syncs(1, 1914)),
        (32256, slow_syncs(3, 1914)),
        (32256, slow_syncs(0, 1914)),
    ];
    let scenario = "traffic = { work = '2s' }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 2.2925481239712586 },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '8s', declares = '300ms' },
        ]";
    let plan = Plan {
        seed: 913751,
        style: Style::SlowLog,
        healed: vec![2, 1, 3, 0],
        liars_stay: true,
        traffic: Traffic { scenario: scenario.into(), liars: vec![0], lasts: 90000 },
        reforms: vec![
            (6299, Reseat(0)),
            (10875, Rotate(1, 0)),
            (8130, Rotate(1, 1)),
            (2919, Move(1)),
            (10584, Rotate(2, 0)),
            (4613, Rotate(2, 1)),
            (4158, Move(2)),
            (1401, Rotate(3, 0)),
            (9638, Rotate(3, 1)),
            (13709, Move(3)),
            (1283, Producer(0)),
        ],
        ..plan(4, 32256, faults)
    };
    assert_in_time(&with_clocks(plan, &[991, 1008, 992, 1008]));
}

#[test]
fn a_leader_that_lies_about_log_time() {
    let thin = |machine| {
        (11876, Fault::Line { machine, line: Thin { kbit_s: 2000, queue: 200 }, lasts: 3709 })
    };
    let faults = vec![
        (0, weather(0.0, 2, 10)),
        (0, Fault::Backup(2)),
        (
            3850,
            Fault::Crash(
                2,
                Crash { moment: Moment::Write(1), aftermath: EmptyMachine, down_for: 128 },
            ),
        ),
        thin(0),
        thin(1),
        thin(2),
        thin(3),
        thin(4),
        thin(5),
        thin(6),
        thin(7),
        thin(8),
        (23342, Fault::Rot(2, lattice_store::DataFile::Index)),
        (23675, Fault::Pause { machine: 8, lasts: 53759, clock_runs: true }),
        (
            76568,
            Fault::Crash(
                1,
                Crash {
                    moment: Moment::Send(crate::witness::Fuse::Vote(
                        lattice_protocol::VoteKind::Nullify,
                    )),
                    aftermath: PowerCut,
                    down_for: 132,
                },
            ),
        ),
        (
            81536,
            Fault::Weather(Weather {
                loss: 0.3,
                duplication: 0.2,
                damage: 0.0,
                delay: 2500,
                jitter: 300,
                stragglers: 0.0,
            }),
        ),
        (81783, weather(0.01, 20, 20)),
    ];
    let scenario = "traffic = { work = '100ms', hot_shards = 1, hot_slot = '2500ms' }
        event = [
            { at = '0s', kind = 'invalid-blocks', per_minute = 1.960519555445303, group = 'liars' },
            { at = '0s', kind = 'slow-blocks', per_minute = 1, work = '30s', group = 'liars' },
            { at = '0s', kind = 'false-timeouts', per_minute = 2, group = 'liars', silent = true },
            { at = '0s', kind = 'invalid-blocks', per_minute = 0.9563311081420507, group = 'liars', data_for = 'liars' },
        ]";
    let mut plan = Plan {
        seed: 60464,
        style: Style::Chaos,
        healed: vec![4, 2, 8, 6, 1, 0],
        liars_stay: true,
        traffic: Traffic { scenario: scenario.into(), liars: vec![3, 5, 7], lasts: 15000 },
        ..plan(9, 81783, faults)
    };
    plan.hosts[2].may_forget = true;
    plan.hosts[3].lies = Some(Lies { tricks: vec![Mispropose, Censor], gang: vec![3] });
    plan.hosts[3].may_forget = true;
    assert_in_time(&with_clocks(plan, &[1004, 993, 1007, 994, 1002, 999, 997, 1000, 996]));
}
