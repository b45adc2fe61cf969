//! Data folders that are emptied or restored, with nobody lying.

use super::{crash, plan};
use crate::{
    Millis, Outcome, Plan,
    network::Weather,
    plan::{
        Aftermath::{self, EmptyFolder, Kill, RestoredFolder},
        Crash, FOR_GOOD, Fault, Moment, Style,
    },
    run,
};

/// A third lags, a third loses its folders, and the third that remembers goes down. The first two
/// thirds are a quorum.
pub fn amnesia(validators: u16, loss: Aftermath) -> Plan {
    let third = usize::from(validators) / 3;
    let fate = |machine| match machine / third {
        0 => (10_000, crash(machine, Kill, 16_000)),
        1 => (25_000, crash(machine, loss, 1000)),
        _ => (25_000, crash(machine, Kill, FOR_GOOD)),
    };
    let backups = (0..3 * third).map(|machine| (9000, Fault::Backup(machine)));
    plan(validators, 50_000, backups.chain((0..3 * third).map(fate)).collect())
}

#[test]
fn a_quorum_of_laggards_and_lost_folders_waits_for_a_node_that_holds_the_history() {
    for (validators, loss) in [(6, EmptyFolder), (6, RestoredFolder), (9, EmptyFolder)] {
        assert_eq!(run(&amnesia(validators, loss)).unwrap().outcome, Outcome::Waited);
    }
}

#[test]
fn a_network_that_has_lost_every_copy_waits_for_ever() {
    for loss in [EmptyFolder, RestoredFolder] {
        let backups = (0..4).map(|machine| (9000, Fault::Backup(machine)));
        let losses = (0..4).map(|machine| (20_000, crash(machine, loss, 0)));
        let summary = run(&plan(4, 30_000, backups.chain(losses).collect())).unwrap();
        assert_eq!(summary.outcome, Outcome::WaitsForEver);
    }
}

/// Round trips take 500 ms. The leader dies, and as the next begins, one of the rest loses its
/// folder.
pub fn brink(heal_at: Millis, victim: usize, aftermath: Aftermath) -> Plan {
    let wipe = Crash { moment: Moment::NewLeader, aftermath, down_for: 0 };
    let faults = vec![
        (0, Fault::Weather(Weather { delay: 250, jitter: 10, ..Weather::default() })),
        (heal_at, Fault::Hunt { leaders: 1, freezes: true, lasts: FOR_GOOD }),
        (heal_at + 100, Fault::Crash(victim, wipe)),
    ];
    Plan { style: Style::Brink, healed: (0..4).collect(), ..plan(4, heal_at, faults) }
}

#[test]
fn the_last_of_a_quorum_goes_on_after_it_loses_its_folder_as_a_term_begins() {
    for (heal_at, victim) in (0..12).map(|trial| (10_000 + 730 * trial, trial as usize % 4)) {
        assert_eq!(run(&brink(heal_at, victim, EmptyFolder)).unwrap().outcome, Outcome::Recovered);
    }
}

#[test]
fn an_empty_folder_catches_up_from_a_snapshot_and_is_then_needed() {
    let summary = run(&plan(4, 110_000, vec![(10_000, crash(0, EmptyFolder, FOR_GOOD))])).unwrap();
    assert_eq!(summary.snapshots_installed, 1);
}
