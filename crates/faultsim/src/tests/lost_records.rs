//! Signing records that are lost or copied, with nobody lying.

use super::{
    crash,
    lost_folders::{amnesia, brink},
    plan,
};
use crate::{
    Outcome, Plan,
    plan::{
        Aftermath::{CopiedMachine, EmptyMachine, Kill, LostRecord, MovedMachine, RestoredMachine},
        FOR_GOOD, Fault,
    },
    run,
};

#[test]
fn a_quorum_of_laggards_and_lost_records_waits_for_a_node_that_is_intact() {
    for (validators, loss) in [(6, EmptyMachine), (9, EmptyMachine)] {
        assert_eq!(run(&amnesia(validators, loss)).unwrap().outcome, Outcome::Waited);
    }
    // Beside old records the laggards look restored too, so they then wait for their operators.
    assert_eq!(run(&amnesia(6, CopiedMachine)).unwrap().outcome, Outcome::Trusted);
}

/// The first `restored` come back from backups, and the rest go down.
fn restore(validators: u16, restored: usize) -> Plan {
    let fate = |machine| match machine < restored {
        true => (20_000, crash(machine, CopiedMachine, 1000)),
        false => (20_500, crash(machine, Kill, FOR_GOOD)),
    };
    let machines = 0..usize::from(validators);
    let backups = machines.clone().map(|machine| (9000, Fault::Backup(machine)));
    plan(validators, 30_000, backups.chain(machines.map(fate)).collect())
}

#[test]
fn a_restored_quorum_waits_for_the_rest_and_goes_on_under_a_new_id() {
    for (validators, restored) in [(4, 3), (7, 5), (7, 6)] {
        assert_eq!(run(&restore(validators, restored)).unwrap().outcome, Outcome::Continued);
    }
}

#[test]
fn an_intact_laggard_does_not_speak_for_a_restored_quorum() {
    let mut plan = restore(4, 3);
    plan.faults.pop();
    plan.faults.insert(4, (9000, crash(3, Kill, 12_000)));
    assert_eq!(run(&plan).unwrap().outcome, Outcome::WaitsForEver);
}

#[test]
fn a_wiped_quorum_does_not_begin_the_log_again() {
    let fate = |machine| match machine {
        3 => (20_000, crash(machine, Kill, FOR_GOOD)),
        _ => (20_000, crash(machine, EmptyMachine, 1000)),
    };
    assert_eq!(
        run(&plan(4, 40_000, (0..4).map(fate).collect())).unwrap().outcome,
        Outcome::Continued
    );
}

/// Machine 2 lags. Machines 0 and 1 are moved in turn, and later go back to their old disks while 3
/// is down. Nothing that is up has seen machine 1 vote again.
#[test]
fn moves_that_are_called_off_replace_no_verdict() {
    for change in [MovedMachine, Kill] {
        let faults = vec![
            (6000, crash(2, Kill, 44_000)),
            (8000, Fault::Backup(0)),
            (8000, crash(0, change, 0)),
            (25_000, Fault::Backup(1)),
            (25_000, crash(1, change, 0)),
            (49_000, crash(0, RestoredMachine, 1000)),
            (49_000, crash(1, RestoredMachine, 1000)),
            (49_000, crash(3, Kill, FOR_GOOD)),
        ];
        assert_eq!(run(&plan(4, 70_000, faults)).unwrap().outcome, Outcome::Trusted);
    }
}

/// Machine 2 lags, and 1 goes back to an old disk. Of those that have seen it vote since, 0 loses its
/// record and 3 is down.
#[test]
fn an_old_disk_beside_a_lost_record_and_a_laggard_replaces_no_verdict() {
    for loss in [EmptyMachine, CopiedMachine] {
        let faults = vec![
            (6000, crash(2, Kill, 24_000)),
            (8000, Fault::Backup(0)),
            (8000, Fault::Backup(1)),
            (29_000, crash(0, loss, 1000)),
            (29_000, crash(1, RestoredMachine, 1000)),
            (29_000, crash(3, Kill, FOR_GOOD)),
        ];
        assert_eq!(run(&plan(4, 50_000, faults)).unwrap().outcome, Outcome::Trusted);
    }
}

#[test]
fn the_last_of_a_running_quorum_goes_on_after_it_is_rolled_back() {
    let mut plan = brink(20_000, 0, RestoredMachine);
    plan.faults.insert(1, (8000, Fault::Backup(0)));
    assert_eq!(run(&plan).unwrap().outcome, Outcome::Recovered);
}

#[test]
fn a_network_that_is_wiped_whole_does_not_begin_again() {
    let wipes = (0..4).map(|machine| (20_000, crash(machine, EmptyMachine, 1000)));
    assert_eq!(run(&plan(4, 30_000, wipes.collect())).unwrap().outcome, Outcome::WaitsForEver);
}

#[test]
fn seeds_that_lose_any_number_of_records_keep_every_promise() {
    for seed in [10_000_003, 10_000_006, 10_000_009] {
        run(&Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    }
}

#[test]
fn a_network_of_backups_alone_waits_for_ever() {
    assert_eq!(run(&restore(4, 4)).unwrap().outcome, Outcome::WaitsForEver);
}

#[test]
fn the_last_of_a_quorum_goes_on_after_it_is_wiped_or_moved() {
    for (trial, loss) in [EmptyMachine, MovedMachine, LostRecord].repeat(2).into_iter().enumerate()
    {
        let plan = brink(10_000 + 730 * trial as u64, trial % 4, loss);
        assert_eq!(run(&plan).unwrap().outcome, Outcome::Recovered);
    }
}
