//! Sets of seats that grow, shrink and have vacancies.

use super::*;
use crate::{
    Outcome,
    network::Weather,
    plan::{Course, FOR_GOOD, Reform},
    witness::Fuse,
};
use lattice_protocol::{ValidatorId, VoteKind};

/// Operators ask for each set as soon as the one before has passed. All machines are healed.
fn through(sets: &[&[ValidatorId]], heal_at: Millis, faults: Vec<(Millis, Fault)>) -> Plan {
    let validators = sets.concat().into_iter().max().expect("there are seats") + 1;
    let course = Course(sets.iter().map(|set| set.iter().copied().collect()).collect());
    let reforms = (1..sets.len()).map(|step| (0, Reform::Resize(step))).collect();
    let healed = (0..validators.into()).collect();
    Plan { course, reforms, healed, ..plan(validators, heal_at, faults) }.with_sites()
}

#[test]
fn seeds_that_resize_keep_every_promise() {
    for seed in 40_000_004..40_000_007 {
        let plan = Plan { must_resize: true, ..Plan::new(seed) };
        let summary = run(&plan).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert!(summary.resizings > 0, "seed {seed}: {summary:?}");
    }
}

fn elected(mut plan: Plan) -> Plan {
    plan.reforms = (1..plan.course.0.len()).map(|step| (0, Reform::Elect(step))).collect();
    plan
}

#[test]
fn seeds_with_elections_keep_every_promise() {
    for seed in 45_000_001..45_000_004 {
        let summary = run(&Plan::new(seed)).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert!(summary.resizings > 0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn two_elections_each_replace_every_operator_with_an_ambush_at_each_handover() {
    let all = Vec::from_iter(0..13);
    let plan = elected(through(&[&all[..4], &all[4..9], &all[9..]], 240_000, vec![]));
    let summary = run(&Plan { style: Style::Chaos, ..plan }).unwrap();
    assert_eq!((summary.seats, summary.departures), (4, 9), "{summary:?}");
}

#[test]
fn bytes_outlast_two_elections_that_each_replace_every_operator() {
    let all = Vec::from_iter(0..12);
    let plan = elected(through(&[&all[..4], &all[4..8], &all[8..]], 240_000, vec![]));
    let summary = run(&plan.with_data()).unwrap();
    let accepted = summary.verdicts - summary.rejections;
    assert_eq!((summary.resizings, summary.departures), (2, 0), "{summary:?}");
    assert!(summary.kept_copies_fetched >= accepted, "{summary:?}");
}

#[test]
fn four_grow_to_ten_and_shrink_to_five_with_an_ambush_at_each_handover() {
    let all = Vec::from_iter(0..10);
    let sets = [&all[..4], &all[..6], &all[..9], &all, &[0, 1, 5, 6, 7, 8, 9], &[0, 5, 6, 7, 9]];
    let summary = run(&Plan { style: Style::Chaos, ..through(&sets, 360_000, vec![]) }).unwrap();
    assert_eq!((summary.seats, summary.departures), (5, 5), "{summary:?}");
}

#[test]
fn a_newcomer_is_found_when_every_node_of_its_genesis_file_has_left() {
    let all = Vec::from_iter(0..9);
    let sets = [&all[..4], &all[..6], &all[..8], &all[2..8], &all[4..8], &[0, 4, 5, 6, 7]];
    let mut plan = through(&sets, 280_000, Vec::new());
    plan.reforms[4].0 = 220_000;
    let summary = run(&plan).unwrap();
    assert_eq!((summary.seats, summary.departures), (5, 4), "{summary:?}");
}

/// Only two of the first four are left, and both newcomers are needed at once.
#[test]
fn newcomers_that_make_up_a_bare_quorum_do_not_hold_finality_back() {
    let all = Vec::from_iter(0..6);
    let kill = Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for: FOR_GOOD };
    let faults = vec![(5000, Fault::CrashAfterHandover(2, kill))];
    let mut plan = through(&[&all[..4], &all], 5000, faults);
    plan.healed = vec![0, 1, 2, 4, 5];
    plan.traffic.lasts = 60_000;
    let summary = run(&plan).unwrap();
    assert!(summary.seats == 6 && summary.longest_standstill_ms < 10_000, "{summary:?}");
}

/// The new era has no quorum without a newcomer. From `heal_at` on, paths take 0.8 s each way.
fn two_of_four_replaced(seed: u64, heal_at: Millis, mut faults: Vec<(Millis, Fault)>) -> Plan {
    let far = Weather { delay: 732, jitter: 100, loss: 0.01, ..Weather::default() };
    faults.push((heal_at, Fault::Weather(far)));
    let mut plan = elected(through(&[&[0, 1, 2, 3], &[0, 1, 4, 5]], heal_at, faults));
    plan.traffic.scenario =
        "traffic = { work = '100ms', hot_shards = 1, hot_slot = '2500ms' }".into();
    Plan { seed, style: Style::Chaos, ..plan }
}

/// The story of seed 45000023. `journal/a-newcomers-first-term.md` has its figures.
#[test]
#[should_panic(expected = "the hold at the era's end made verdicts late")]
fn known_issue_k12_blocks_keep_their_minute_if_the_power_goes_as_an_election_ends() {
    let moment = Moment::Send(Fuse::Vote(VoteKind::Finalize));
    let cut = Crash { moment, aftermath: Aftermath::PowerCut, down_for: FOR_GOOD };
    for seed in 0..4 {
        let plan = two_of_four_replaced(seed, 70_000, vec![(0, Fault::CrashesAsEraEnds(cut))]);
        deadlines::assert_not_late(&plan, "the hold at the era's end");
    }
}

/// Seed 15000037. One of four is dead, and one loses its record as a newcomer takes a third's seat.
#[test]
fn a_newcomer_that_has_run_since_its_greeting_vouches_for_a_node_in_doubt() {
    let wipe = Crash { moment: Moment::Now, aftermath: Aftermath::EmptyMachine, down_for: 500 };
    let faults =
        vec![(10_000, Fault::RestartSuccessor(2)), (10_000, Fault::CrashAfterHandover(1, wipe))];
    let mut plan = Plan { reforms: vec![(0, Reform::Reseat(2))], ..plan(4, 10_000, faults) };
    plan.traffic.lasts = 60_000;
    let summary = run(&plan.with_sites()).unwrap();
    assert_eq!((summary.folders_lost, summary.outcome), (2, Outcome::Recovered));
}

/// The founders are all of the genesis file's validators, and all answer one another at once.
#[test]
fn added_seats_are_the_witnesses_when_all_founders_go_back_to_before_them() {
    let all = Vec::from_iter(0..6);
    let backups = (0..4).map(|machine| (8000, Fault::Backup(machine)));
    let restores = (0..4).map(|it| (70_000, crash(it, Aftermath::RestoredMachine, 1000)));
    let plan = through(&[&all[..4], &all], 120_000, backups.chain(restores).collect());
    let summary = run(&Plan { style: Style::Disaster, ..plan }).unwrap();
    assert_eq!((summary.seats, summary.verdicts_given_up), (6, 0), "{summary:?}");
    assert_ne!(summary.outcome, Outcome::WaitsForEver);
}

#[test]
fn double_signers_whose_seats_are_vacated_no_longer_count() {
    let all = Vec::from_iter(0..7);
    let plan = through(&[&all, &[0, 3, 4, 5, 6]], 90_000, Vec::new());
    assert_eq!(run(&with_two_liars(plan, Trick::DoubleSign)).unwrap().seats, 5);
}

/// Four falsely backed blocks a second, across the first height at which the seats could be vacated.
#[test]
#[should_panic(expected = "the flood made verdicts late")]
fn known_issue_k24_a_flood_across_a_vacating_keeps_the_minute() {
    let mut plan = through(&[&Vec::from_iter(0..7), &[0, 3, 4, 5, 6]], 1000, Vec::new());
    plan.traffic.scenario = "traffic = { work = '700ms', hot_shards = 2, hot_slot = '500ms' }
        event = [{ at = '0s', kind = 'invalid-blocks', per_minute = 240 }]"
        .into();
    plan.traffic.lasts = 60_000;
    let summary = run(&Plan { may_be_late: true, ..plan }).unwrap();
    assert!(summary.seats == 5 && summary.disputes > 100, "{summary:?}");
    assert!(!summary.was_late, "the flood made verdicts late");
}
