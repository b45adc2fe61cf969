//! Past the limit: three validators forget unseen and go on, and the fourth comes back too late.

use super::{ALL, FOURTH, Story, THREE, witnesses::after_an_era};
use crate::{
    Outcome,
    plan::{
        Aftermath::{BegunAgain, EmptyFolder, Kill, Reset, RestoredMachine},
        Fault,
        Reform::Move,
    },
};

/// To the three this is a power cut, after which they must go on.
#[test]
fn a_quorum_that_goes_back_to_one_moment_goes_on_if_no_witness_comes() {
    let mut story = Story::new().pass(9).back_up(&THREE).pass(21).stop(&[FOURTH]);
    story.plan.liars_stay = false;
    let summary = story.restart(&THREE, RestoredMachine, 1).pass(10).heal(&THREE);
    assert!(summary.outcome == Outcome::Recovered && summary.verdicts_given_up > 0, "{summary:?}");
}

/// The lengths of the two histories are in seconds. The fourth must name the conflict in each of
/// three runs, of which the last is alone, and keep what it has served.
fn meet(old: u64, new: u64) {
    let mut story = Story::new().pass(old).stop(&[FOURTH]).restart(&THREE, BegunAgain, 1).pass(new);
    story.plan.liars_stay = false;
    let story = story.restart(&[FOURTH], Kill, 0).pass(30).restart(&[FOURTH], Kill, 0).pass(30);
    let summary = story.stop(&THREE).restart(&[FOURTH], Kill, 0).pass(1).heal(&THREE);
    assert_eq!((summary.outcome, summary.strays_outrun), (Outcome::Recovered, 3));
    assert!(summary.longest_pause_beside_strays_ms < 10_000, "{summary:?}");
}

#[test]
fn a_rival_of_about_the_same_length_replaces_nothing() {
    meet(60, 70);
}

#[test]
fn a_rival_that_is_snapshots_ahead_is_not_installed() {
    meet(60, 300);
}

#[test]
fn a_rival_that_is_snapshots_behind_is_noticed_and_not_harmed() {
    meet(300, 60);
}

/// The fourth has lost its folder, and has a record of the era that the three have forgotten.
fn gone_on_for(seconds: u64) -> Story {
    after_an_era(Move(0)).restart(&THREE, RestoredMachine, 1).pass(seconds)
}

#[test]
fn a_lock_that_their_own_log_has_passed_holds_up_no_restart() {
    let story = gone_on_for(200).restart(&[FOURTH], EmptyFolder, 0).restart(&THREE, Kill, 0);
    assert_eq!(story.pass(10).heal(&THREE).outcome, Outcome::Recovered);
}

/// Machine 0 hears of it while its log stands still.
#[test]
fn nor_does_it_once_its_owner_is_gone() {
    let story = gone_on_for(200).restart(&[FOURTH], EmptyFolder, 0).restart(&[1, 2], Kill, 8);
    let story = story.pass(8).restart(&[FOURTH], Reset, 1000);
    assert_eq!(story.pass(10).heal(&THREE).outcome, Outcome::Recovered);
}

/// Their files are those of three that have just gone back, so they may wait.
#[test]
fn continuing_ends_the_wait_for_one_that_it_has_not_passed_and_loses_nothing_more() {
    let story =
        Story::new().pass(30).back_up(&THREE).pass(200).change(&[Move(0)]).stop(&ALL).pass(1);
    let story = story.restart(&THREE, RestoredMachine, 1).pass(60);
    let lost = story.clone().stop(&[FOURTH]).then(Fault::GiveUp(THREE.into())).heal(&THREE);
    let story = story.restart(&[FOURTH], EmptyFolder, 0).restart(&THREE, Kill, 0).pass(60);
    let summary = story.then(Fault::GiveUp(ALL.into())).pass(60).heal(&ALL);
    assert_eq!(
        (summary.outcome, summary.verdicts_given_up),
        (Outcome::Recovered, lost.verdicts_given_up)
    );
}

/// Without its handovers it has only a lock of the next era, as it would if the three had just gone back.
fn restart_beside_a_bare_lock() -> Story {
    let story = gone_on_for(200).then(Fault::EmptyBesideRecord(FOURTH));
    story.restart(&[FOURTH], EmptyFolder, 0).restart(&THREE, Kill, 0).pass(10)
}

#[test]
#[should_panic(expected = "no progress")]
fn known_issue_k60_a_rivals_lock_without_its_handover_holds_up_no_restart() {
    restart_beside_a_bare_lock().heal(&THREE);
}

#[test]
fn continuing_ends_that_wait_too() {
    let story = restart_beside_a_bare_lock().then(Fault::GiveUp(THREE.into())).pass(60);
    assert_eq!(story.restart(&THREE, Kill, 0).pass(10).heal(&THREE).outcome, Outcome::Recovered);
}
