//! Signing records that are lost or copied, with nobody lying.

use super::{
    crash,
    lost_folders::{amnesia, brink},
    plan,
};
use crate::{
    Outcome, Plan,
    plan::{
        Aftermath::{CopiedMachine, EmptyMachine, Kill, LostRecord, MovedMachine},
        FOR_GOOD, Fault,
    },
    run,
};

#[test]
fn a_quorum_of_laggards_and_lost_records_waits_for_a_node_that_is_intact() {
    for (validators, loss) in [(6, EmptyMachine), (6, CopiedMachine), (9, EmptyMachine)] {
        assert_eq!(run(&amnesia(validators, loss)).unwrap().outcome, Outcome::Waited);
    }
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
fn a_restored_quorum_waits_for_the_rest_and_then_goes_on() {
    for (validators, restored) in [(4, 3), (7, 5), (7, 6)] {
        assert_eq!(run(&restore(validators, restored)).unwrap().outcome, Outcome::Waited);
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
