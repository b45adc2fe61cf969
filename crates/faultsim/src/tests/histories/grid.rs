//! The witnesses that `plan/rollbacks.rs` lacks, beside one further fault. Exactly a quorum goes back, and
//! no more, so as few as can be are exposed. A run fails if a final header is replaced.

use super::Story;
use crate::{
    Outcome,
    keys::quorum_of,
    plan::{
        Aftermath::{EmptyFolder, Kill, PowerCut, RestoredMachine},
        Fault,
        Reform::Rotate,
    },
};

/// After the disks have gone back. The hold lasts from about 4 s to 34 s.
const HEARD_AFTER: u64 = 18;
const MISHAPS_AFTER: [u64; 3] = [8, 19, 30];

#[derive(Clone, Copy, Debug)]
enum Witness {
    Client,
    Moved,
    OfALaterEra,
    OfDrafts,
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Cut,
    Pause,
    Restart,
    LostFolder,
}

fn play((validators, witness, mishap, after): (u16, Witness, Mishap, u64)) {
    println!("{witness:?} among {validators}, and {mishap:?} after {after} s");
    let all = Vec::from_iter(0..usize::from(validators));
    let (quorum, rest) = all.split_at(quorum_of(validators));
    let start = Story::among(validators).pass(10);
    let lost = match witness {
        // If the rest were down, the plan would know of no witness, and give the client the new history.
        Witness::Client => {
            let apart = rest.iter().fold(start, |story, &it| story.cut(it, quorum, 11));
            apart.pass(2).back_up(quorum).pass(8)
        }
        Witness::Moved => start.with_sites().back_up(quorum).pass(8).each(rest, Fault::Relocate),
        Witness::OfALaterEra => start.back_up(quorum).change(&[Rotate(1, 0)]),
        Witness::OfDrafts => {
            let held = start.stop(&all).pass(1).back_up(quorum).restart(&all, Kill, 0);
            held.pass(12).stop(rest).pass(30)
        }
    };
    let back = lost.restart(quorum, RestoredMachine, 1);
    let mut story = match witness {
        Witness::Client => back.clone().pass(HEARD_AFTER).then(Fault::Testify(1)),
        _ => back.clone().restart(rest, Kill, HEARD_AFTER),
    };
    story = Story { now: back.now, ..story }.pass(after);
    story = match mishap {
        Mishap::Cut => story.cut(0, &all, 20),
        Mishap::Pause => story.then(Fault::Pause { machine: 0, lasts: 20_000, clock_runs: true }),
        Mishap::Restart => story.restart(&[0], PowerCut, 0),
        Mishap::LostFolder => story.restart(&[0], EmptyFolder, 0),
    };
    story.plan.faults.sort_by_key(|&(at, _)| at);
    // If no folder has the verdicts, only operators may give them up, once the network waits.
    let summary = story.pass(60).heal(quorum);
    assert!(
        summary.verdicts_given_up == 0 || summary.outcome == Outcome::WaitsForEver,
        "{summary:?}"
    );
}

fn stories(validators: u16) -> impl Iterator<Item = (u16, Witness, Mishap, u64)> {
    use {Mishap::*, Witness::*};
    let beside = move |witness| {
        [Cut, Pause, Restart, LostFolder]
            .map(|mishap| MISHAPS_AFTER.map(|after| (validators, witness, mishap, after)))
    };
    [Client, Moved, OfALaterEra, OfDrafts].into_iter().flat_map(beside).flatten()
}

#[test]
#[ignore = "takes minutes; `.ci/checks/long-stories` runs it"]
fn every_story_of_a_bare_quorum_that_goes_back_keeps_its_verdicts() {
    std::thread::scope(|threads| {
        for validators in 4..=7 {
            threads.spawn(move || stories(validators).for_each(play));
        }
    });
}
