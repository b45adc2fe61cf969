//! Delays that each fit into the minute, and together do not.

use super::{assert_not_late, slow_syncs, weather};
use crate::{
    Millis, Plan,
    load::Kind,
    plan::{Aftermath, Crash, FOR_GOOD, Fault, Moment, Reform, Style, Traffic},
    run,
    tests::{crash, plan},
    witness::Fuse,
};
use lattice_protocol::VoteKind;

/// Nothing is logged for the 33 s of the hold. The dispute then waits 20 s for the fourth validator,
/// whose report could save the block. Paths of 300 to 400 ms take the rest.
#[test]
#[should_panic(expected = "the hold at the era's end made verdicts late")]
fn known_issue_k12_a_slandered_block_keeps_its_minute_if_the_power_goes_as_an_era_ends() {
    for delay in [300, 350, 400] {
        let [before, after] = [VoteKind::Notarize, VoteKind::Finalize]
            .map(|vote| power_cut_as_an_era_ends(vote, delay));
        run(&before).expect("it is in time if the power goes one vote sooner");
        assert_not_late(&after, "the hold at the era's end");
    }
}

/// Nodes listen to each other before their hold, so the wait for the dead must leave room for both.
#[test]
fn on_short_paths_such_a_block_keeps_its_minute() {
    for delay in [20, 100, 200] {
        assert_not_late(&power_cut_as_an_era_ends(VoteKind::Finalize, delay), "the hold");
    }
}

fn power_cut_as_an_era_ends(vote: VoteKind, delay: Millis) -> Plan {
    let moment = Moment::Send(Fuse::Vote(vote));
    let cut = Crash { moment, aftermath: Aftermath::PowerCut, down_for: FOR_GOOD };
    let faults = vec![(0, Fault::CrashesAsEraEnds(cut)), (25_000, weather(0.0, delay, 20))];
    Plan { reforms: vec![(2000, Reform::Rules)], style: Style::Chaos, ..plan(4, 25_000, faults) }
}

/// All four are up from `heal_at` on, and each sync then takes this long.
fn on_slow_disks(each: Millis, heal_at: Millis, mut faults: Vec<(Millis, Fault)>) -> Plan {
    faults.extend(slow_syncs(4, each).into_iter().map(|fault| (heal_at, fault)));
    Plan { healed: (0..4).collect(), style: Style::SlowLog, ..plan(4, heal_at, faults) }
}

/// The liar's silence on a block delays its dispute. Its answers on others keep it among the living, so
/// the dispute waits for it until two heights are left. A handover can take two more.
#[test]
fn a_slandered_block_keeps_its_minute_on_slow_disks_beside_a_silent_liar() {
    let scenario = "traffic.work = '2s'
        event = [
            { at = '0s', kind = 'false-invalid', per_minute = 20, group = 'liars', unstaked = true, silent = true },
            { at = '0s', kind = 'cover-up', group = 'liars', unstaked = true },
        ]";
    let plan = |seed, heal_at| Plan {
        seed,
        version: lattice_protocol::PROTOCOL_VERSION,
        traffic: Traffic { scenario: scenario.into(), liars: vec![0], lasts: 60_000 },
        last_blocks: vec![(0, Kind::Slandered)],
        reforms: vec![(2000, Reform::Rules)],
        ..on_slow_disks(1700, heal_at, Vec::new())
    };
    for seed in 0..4 {
        for heal_at in [14_000, 14_750] {
            assert_not_late(&plan(seed, heal_at), "the wait for a rescue");
        }
    }
}

/// The slowest lane has 50 s of work, and the restart takes 13 s before any of it is logged.
#[test]
#[should_panic(expected = "slow disks made verdicts late")]
fn known_issue_k13_a_heavy_backlog_keeps_its_minute_after_a_restart_on_slow_disks() {
    let [quick, slow] = [0, 1900].map(|each_sync| {
        let stops = (0..2).map(|machine| (10_000, crash(machine, Aftermath::Kill, FOR_GOOD)));
        let scenario = "traffic = { work = '2s', hot_shards = 2, hot_slot = '2500ms' }".into();
        let traffic = Traffic { scenario, liars: Vec::new(), lasts: 0 };
        Plan { traffic, ..on_slow_disks(each_sync, 70_000, stops.collect()) }
    });
    run(&quick).expect("it is in time on quick disks");
    assert_not_late(&slow, "slow disks");
}
