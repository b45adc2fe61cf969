//! Plans that once failed, written out so that no change to the generator can soften them.

use super::plan;
use crate::{
    Millis, Outcome, Plan,
    liar::{Lies, Trick},
    network::Weather,
    plan::{
        Aftermath::{EmptyFolder, PowerCut, RestoredFolder},
        Crash, FOR_GOOD, Fault, Moment,
        Reform::{Move, Producer, Reseat, Rotate, Rules},
        Style,
    },
    run,
    witness::Fuse,
};
use lattice_protocol::VoteKind;

fn weather(loss: f64, delay: Millis, jitter: Millis) -> Fault {
    Fault::Weather(Weather { loss, delay, jitter, ..Weather::default() })
}

fn slow_disks(machines: usize, at: Millis, each: Millis) -> impl Iterator<Item = (Millis, Fault)> {
    (0..machines).map(move |machine| (at, Fault::SlowSyncs { machine, each, lasts: FOR_GOOD }))
}

#[track_caller]
fn assert_recovers(clocks_permille: &[u64], mut plan: Plan) {
    plan.hosts.iter_mut().zip(clocks_permille).for_each(|(host, &rate)| host.clock_permille = rate);
    assert_eq!(run(&Plan { style: Style::Hardship, ..plan }).unwrap().outcome, Outcome::Recovered);
}

#[test]
fn a_signer_that_loses_its_seat_serves_the_eras_last_verdicts() {
    let cut = [(2, 5), (2, 6), (3, 5), (3, 6), (5, 7), (6, 7)]
        .into_iter()
        .flat_map(|(a, b)| [(a, b), (b, a)])
        .collect();
    let faults = vec![
        (0, weather(0.0, 16, 10)),
        (31802, weather(0.01, 20, 20)),
        (31802, Fault::Partition { cut, lasts: FOR_GOOD }),
    ];
    #[rustfmt::skip]
    let reforms = vec![
        (8610, Reseat(2)), (10458, Reseat(5)), (4715, Rotate(6, 0)), (13833, Rotate(7, 0)),
        (4489, Move(7)), (10108, Rotate(1, 0)), (2407, Rotate(0, 1)), (6547, Move(0)),
    ];
    let (seed, healed) = (300245, vec![2, 4, 7, 3, 6, 5]);
    let plan = Plan { seed, healed, reforms, ..plan(8, 31802, faults) };
    assert_recovers(&[1010, 990, 1001, 1006, 1009, 996, 994, 995], plan);
}

#[test]
fn so_does_one_behind_long_round_trips() {
    let faults = vec![
        (0, weather(0.0, 137, 10)),
        (0, Fault::Backup(0)),
        (43449, weather(0.01, 20, 20)),
        (43449, weather(0.01, 137, 20)),
        (
            47607,
            Fault::Crash(
                0,
                Crash { moment: Moment::Write(2), aftermath: EmptyFolder, down_for: 0 },
            ),
        ),
    ];
    #[rustfmt::skip]
    let reforms = vec![
        (17542, Reseat(7)), (19510, Reseat(4)), (9214, Move(2)), (9044, Rotate(1, 0)),
        (12048, Rotate(1, 1)), (10563, Rotate(0, 0)), (15243, Rotate(0, 1)), (20665, Move(0)),
        (15467, Rotate(6, 0)), (12927, Rotate(5, 0)), (3636, Rotate(5, 1)), (59, Rotate(3, 0)),
        (9346, Rotate(3, 1)), (3343, Rotate(8, 0)), (17715, Move(8)),
    ];
    let (seed, healed) = (305492, vec![6, 2, 0, 7, 4, 1]);
    let plan = Plan { seed, healed, reforms, ..plan(9, 43449, faults) };
    assert_recovers(&[1009, 1000, 997, 1002, 997, 990, 998, 1000, 1007], plan);
}

#[test]
fn eight_slow_disks_that_are_all_needed_restart_their_journals() {
    let faults = [(0, weather(0.0, 1, 10)), (30981, weather(0.01, 20, 20))];
    let faults = faults.into_iter().chain(slow_disks(12, 30981, 1600)).collect();
    #[rustfmt::skip]
    let reforms = vec![
        (4901, Rotate(3, 0)), (65, Move(11)), (335, Rotate(7, 0)), (12077, Move(7)),
        (8361, Rotate(2, 0)), (832, Move(1)), (9215, Rotate(4, 1)), (13905, Rotate(9, 0)),
        (6608, Rotate(9, 1)), (11419, Move(6)), (5546, Move(5)), (5145, Move(8)), (9820, Rules),
    ];
    let (seed, healed) = (303613, vec![3, 10, 1, 5, 9, 0, 4, 6]);
    let plan = Plan { seed, healed, reforms, ..plan(12, 30981, faults) };
    assert_recovers(&[995, 1010, 1003, 1010, 1009, 1008, 995, 1007, 999, 997, 990, 994], plan);
}

#[test]
fn the_only_node_with_a_handover_has_lost_its_seat() {
    let faults = vec![
        (0, weather(0.0, 1, 10)),
        (24541, Fault::Backup(2)),
        (27718, weather(0.01, 20, 20)),
        (27718, weather(0.3, 20, 20)),
        (29501, Fault::Crash(2, Crash { moment: Moment::Now, aftermath: PowerCut, down_for: 0 })),
    ];
    #[rustfmt::skip]
    let reforms = vec![
        (5333, Reseat(3)), (4690, Rotate(1, 0)), (11490, Rotate(0, 0)), (11670, Rotate(0, 1)),
        (2323, Move(2)), (11460, Rules),
    ];
    let (seed, healed) = (304709, vec![1, 0, 3, 2]);
    let plan = Plan { seed, healed, reforms, ..plan(5, 27718, faults) };
    assert_recovers(&[1005, 1005, 998, 1001, 994], plan);
}

#[test]
fn the_same_at_a_second_handover() {
    let faults = vec![
        (0, weather(0.0, 12, 10)),
        (0, Fault::Backup(0)),
        (36614, weather(0.01, 20, 20)),
        (36614, weather(0.3, 20, 20)),
        (
            36724,
            Fault::Crash(
                0,
                Crash {
                    moment: Moment::Send(Fuse::Vote(VoteKind::Notarize)),
                    aftermath: RestoredFolder,
                    down_for: 500,
                },
            ),
        ),
    ];
    #[rustfmt::skip]
    let reforms = vec![
        (17621, Reseat(2)), (604, Reseat(0)), (3861, Rotate(1, 0)), (8444, Rotate(1, 1)),
        (1344, Move(1)), (17545, Rotate(3, 0)), (8922, Rotate(3, 1)), (7843, Move(3)),
    ];
    let (seed, healed) = (305533, vec![3, 2, 0]);
    let plan = Plan { seed, healed, reforms, ..plan(4, 36614, faults) };
    assert_recovers(&[994, 1000, 992, 1002], plan);
}

#[test]
fn eleven_slower_ones_do() {
    let faults = [(0, weather(0.0, 31, 10)), (33842, weather(0.01, 20, 20))];
    let faults = faults.into_iter().chain(slow_disks(16, 33842, 2000)).collect();
    #[rustfmt::skip]
    let reforms = vec![
        (14861, Reseat(15)), (7845, Reseat(10)), (15042, Rotate(2, 0)), (7205, Rotate(2, 1)),
        (1132, Move(2)), (11248, Rotate(0, 0)), (14666, Rotate(0, 1)), (10846, Move(0)),
        (10310, Rotate(9, 0)), (9419, Rotate(9, 1)), (11031, Move(9)), (3423, Rotate(8, 1)),
        (3624, Rotate(11, 0)), (2058, Rotate(11, 1)), (3848, Move(11)), (3774, Rotate(7, 0)),
        (11474, Rotate(7, 1)), (10483, Move(7)), (9188, Rotate(1, 0)), (15210, Rotate(1, 1)),
        (2715, Move(1)), (12314, Rotate(13, 0)), (5683, Rotate(13, 1)), (14004, Move(13)),
        (7231, Rotate(5, 0)), (8299, Rotate(5, 1)), (5736, Move(5)), (7222, Rotate(12, 0)),
        (7272, Rotate(12, 1)), (10065, Move(12)), (10666, Rotate(14, 0)), (6916, Rotate(14, 1)),
        (11822, Move(14)), (8075, Rotate(3, 0)), (5547, Rotate(3, 1)), (14388, Move(3)),
        (2120, Rotate(4, 0)), (1984, Rotate(4, 1)), (9226, Move(4)), (6109, Rotate(6, 0)),
        (6255, Rotate(6, 1)), (4916, Move(6)), (10378, Rules),
    ];
    let (seed, healed) = (307685, vec![10, 11, 2, 14, 7, 9, 15, 12, 13, 8, 5]);
    let plan = Plan { seed, healed, reforms, ..plan(16, 33842, faults) };
    assert_recovers(
        &[990, 1009, 996, 1001, 995, 1005, 993, 1010, 991, 1003, 1009, 991, 1008, 994, 993, 1003],
        plan,
    );
}

#[test]
fn a_dispute_that_waits_for_the_dead_ends_in_time_on_slow_disks() {
    let faults = [(0, weather(0.0, 32, 10)), (20558, weather(0.01, 20, 20))];
    let faults = faults.into_iter().chain(slow_disks(5, 20558, 2000)).collect();
    #[rustfmt::skip]
    let reforms = vec![
        (9506, Reseat(4)), (6854, Rotate(1, 0)), (7135, Rotate(1, 1)), (2622, Move(1)),
        (6318, Rotate(3, 0)), (3957, Move(3)), (6198, Rotate(2, 0)), (3374, Rotate(2, 1)),
        (3102, Move(2)), (9436, Rotate(0, 0)), (9208, Rotate(0, 1)), (1134, Move(0)),
        (3365, Producer(2)), (8133, Rules),
    ];
    let (seed, healed) = (307813, vec![4, 0, 2, 3]);
    let plan = Plan { seed, healed, reforms, ..plan(5, 20558, faults) };
    assert_recovers(&[1008, 1009, 990, 1006, 997], plan);
}

#[test]
fn a_voter_that_slept_through_failed_terms_does_not_slow_the_heights_that_need_it() {
    let sleep = Fault::Pause { machine: 3, lasts: 84771, clock_runs: true };
    let faults = vec![(0, weather(0.0, 25, 10)), (23613, sleep), (108384, weather(0.01, 20, 20))];
    let mut plan = Plan { style: Style::Backslide, liars_stay: false, ..plan(4, 108384, faults) };
    let tricks = vec![Trick::Backslide, Trick::NeverFinalize];
    plan.hosts[1].lies = Some(Lies { tricks, gang: vec![1] });
    for seed in 602047..602051 {
        let summary = run(&Plan { seed, healed: vec![2, 0, 3], ..plan.clone() }).unwrap();
        assert!(summary.longest_term_ms < 6000, "seed {seed}: {summary:?}");
    }
}
