//! Three validators give up their history, and the fourth brings it back.

use super::{ALL, FOURTH, Story, THREE, witnesses::after_an_era};
use crate::{
    Outcome, Summary,
    plan::{
        Aftermath::{
            CopiedMachine, DamagedJournal, EmptyFolder, EmptyMachine, Kill, Reset, RestoredMachine,
        },
        FOR_GOOD, Fault,
        Reform::{self, Move},
    },
};

const UNTIL_TOLD: u64 = FOR_GOOD / 1000;

impl Story {
    fn give_up(self) -> Self {
        self.then(Fault::GiveUp(THREE.into()))
    }

    fn go_on_from_backups(self) -> Self {
        self.stop(&[FOURTH]).restart(&THREE, CopiedMachine, UNTIL_TOLD).pass(1).give_up()
    }

    /// The three give every block its verdict with no further help, while the fourth runs.
    #[track_caller]
    fn assert_they_go_on(self) -> Summary {
        let summary = self.pass(30).heal(&THREE);
        assert_eq!(summary.outcome, Outcome::Recovered);
        summary
    }
}

/// Three run, and have made verdicts since their backups. The fourth is down, an era ahead of them
/// for each of these.
fn left_out(lost: &[Reform]) -> Story {
    let story = Story::new().pass(10).back_up(&ALL).pass(200);
    let story = lost.iter().fold(story, |story, &reform| story.change(&[reform]));
    story.pass(100).go_on_from_backups().pass(60)
}

/// Machine 0 has a backup of the first seconds. The other two have nothing, and the fourth is down.
fn all_but_reset(story: Story) -> Story {
    let story = story.stop(&[FOURTH]).restart(&[0], CopiedMachine, UNTIL_TOLD);
    story.restart(&[1, 2], Reset, UNTIL_TOLD).pass(1).give_up()
}

#[test]
fn a_handover_from_before_resets_halts_nothing() {
    let story = all_but_reset(Story::new().pass(3).back_up(&[0]).pass(200).change(&[Move(0)]));
    assert_eq!(story.pass(60).restart(&[FOURTH], Kill, 0).assert_they_go_on().handovers, 0);
}

#[test]
fn a_record_that_was_left_out_of_resets_halts_no_one() {
    let story = all_but_reset(Story::new().pass(3).back_up(&[0]).pass(120));
    let story = story.pass(10).restart(&[FOURTH], EmptyFolder, 0).pass(50);
    story.clone().assert_they_go_on();
    assert_eq!(story.then(Fault::Adopt(FOURTH)).pass(30).heal(&ALL).outcome, Outcome::Recovered);
}

#[test]
fn a_handover_that_was_given_up_halts_nothing() {
    let summary = left_out(&[Move(0)]).restart(&[FOURTH], Kill, 0).assert_they_go_on();
    assert!(summary.handovers == 0 && summary.verdicts_given_up > 0, "{summary:?}");
}

#[test]
fn nor_does_it_if_it_comes_while_the_three_are_stopped() {
    for lost in [&[][..], &[Move(0)]] {
        let start = |story: Story, machine| story.restart(&[machine], Kill, 0).pass(20);
        let story = left_out(lost).stop(&THREE).pass(1);
        [3, 0, 1, 2].into_iter().fold(story, start).assert_they_go_on();
    }
}

/// Both histories then have a second era, under the same keys.
#[test]
fn nor_does_the_lost_history_once_the_new_one_has_a_handover_of_its_own() {
    for (lost, fate) in [(&[Move(0)][..], DamagedJournal), (&[Move(0), Move(1)], Kill)] {
        let story = left_out(lost).change(&[Move(2)]).restart(&[FOURTH], fate, 0);
        assert_eq!(story.assert_they_go_on().handovers, 1);
    }
}

#[test]
fn a_node_that_has_only_the_new_handover_takes_no_lost_one_after_it() {
    let story = left_out(&[Move(0), Move(1)]).change(&[Move(2)]).stop(&[0, 1]);
    let story = story.restart(&[2], DamagedJournal, 0).restart(&[FOURTH], Kill, 0).pass(30);
    assert_eq!(story.restart(&[0, 1], Kill, 0).assert_they_go_on().handovers, 1);
}

#[test]
fn a_wiped_node_that_meets_a_lost_handover_first_joins_the_new_history() {
    let story = left_out(&[Move(0)]).stop(&THREE).restart(&[FOURTH], Kill, 0).pass(20);
    let story = story.restart(&[2], Reset, 0).pass(20).restart(&[1], Kill, 0).pass(20);
    let summary = story.restart(&[0], Kill, 0).pass(20).heal(&THREE);
    // Two that were stopped do not count without it, so it takes their operators' word.
    assert_eq!((summary.outcome, summary.handovers), (Outcome::Trusted, 0));
}

#[test]
fn a_validator_that_was_only_down_meanwhile_makes_up_the_quorum() {
    let story = Story::new().pass(10).stop(&[FOURTH]).pass(30).back_up(&THREE).go_on_from_backups();
    let summary = story.pass(60).stop(&[2]).then(Fault::Adopt(FOURTH)).heal(&[0, 1, FOURTH]);
    assert_eq!((summary.outcome, summary.verdicts_given_up), (Outcome::Recovered, 0));
}

#[test]
fn a_kill_of_all_as_the_new_history_begins_halts_nothing() {
    for after in [0, 20, 50, 300, 3100, 33_200] {
        let mut story = Story::new().pass(10).back_up(&THREE).go_on_from_backups();
        story.now += after;
        story.restart(&ALL, Kill, 0).assert_they_go_on();
    }
}

#[test]
fn resets_and_wipes_begin_no_new_history_under_the_old_genesis() {
    for (resets, wipes) in [(2, 1), (3, 0), (4, 0), (1, 3), (2, 2), (0, 4)] {
        let story =
            Story::new().pass(30).stop(&ALL[resets + wipes..]).restart(&ALL[..resets], Reset, 0);
        let summary = story.restart(&ALL[resets..][..wipes], EmptyMachine, 0).pass(60).heal(&THREE);
        let expected = if resets + wipes < 4 { Outcome::Continued } else { Outcome::WaitsForEver };
        assert_eq!((summary.outcome, summary.verdicts_given_up), (expected, 0));
    }
}

#[test]
fn the_same_backups_can_be_continued_a_second_time() {
    let story = Story::new().pass(10).back_up(&ALL).go_on_from_backups().then(Fault::Adopt(FOURTH));
    let story = story.pass(200).change(&[Move(0)]).go_on_from_backups().pass(60);
    let summary = story.restart(&[FOURTH], Kill, 0).assert_they_go_on();
    assert_eq!((summary.histories_given_up, summary.handovers), (2, 0));
}

#[test]
fn so_can_backups_of_an_eras_last_batch() {
    let story = Story::new().pass(10).then(Fault::BackupsAsEraEnds).change(&[Move(0)]).pass(200);
    let story = story.change(&[Move(1)]).go_on_from_backups().pass(60);
    assert_eq!(story.restart(&[FOURTH], Kill, 0).assert_they_go_on().handovers, 1);
}

/// The fourth's lock is for a later height than any folder holds.
#[test]
fn giving_up_ends_the_wait_beside_a_record_whose_folder_is_lost() {
    let story = Story::new().pass(10).back_up(&THREE).pass(30);
    for story in [story, after_an_era(Move(0))] {
        let story = story.restart(&[FOURTH], EmptyFolder, 0).restart(&THREE, RestoredMachine, 1);
        let story = story.pass(30).give_up();
        story.clone().assert_they_go_on();
        assert_eq!(
            story.then(Fault::Adopt(FOURTH)).pass(60).heal(&ALL).outcome,
            Outcome::Recovered
        );
    }
}

#[test]
fn a_lock_of_a_history_that_was_given_up_holds_up_no_restart() {
    let story = after_an_era(Move(0)).go_on_from_backups().pass(60);
    story.restart(&[FOURTH], EmptyFolder, 0).restart(&THREE, Kill, 0).assert_they_go_on();
}

/// Their folders reach an era's last height by a snapshot, which only the handover proves.
#[test]
fn seeds_that_continue_from_a_fetched_handover_lose_nothing_of_it() {
    for seed in [20_001_468, 20_001_500] {
        crate::run(&crate::Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    }
}

/// Its first start was held, and after a power cut it took its predecessor's vote for a forgotten one.
#[test]
fn a_newcomer_that_was_held_at_its_first_start_is_not_in_doubt() {
    crate::run(&crate::Plan::new(20_002_455)).unwrap_or_else(|error| panic!("{error:#}"));
}
