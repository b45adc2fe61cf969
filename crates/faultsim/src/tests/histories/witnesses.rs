//! Three validators go back to snapshots. The fourth knows better, but is late, has moved, or has
//! lost a handover or its key. The checks fail a run in which any node is ready without its verdicts.

use super::{ALL, FOURTH, Story, THREE};
use crate::{
    Outcome, Summary,
    plan::{
        Aftermath::{
            BegunAgain, EmptyFolder, Kill, LostRecord, Reset, RestoredFolder, RestoredMachine,
        },
        Fault, KeyFiles,
        Reform::{self, Move, Reseat, Rotate},
    },
};
use lattice_store::DataFile;

/// All are stopped. Machine 2 was down after the era's end, so the last certificates have the votes
/// of the rest.
pub(super) fn after_an_era(end: Reform) -> Story {
    Story::new().pass(30).back_up(&THREE).change(&[end]).stop(&[2]).pass(20).stop(&ALL).pass(1)
}

impl Story {
    fn go_back(self) -> Self {
        self.restart(&THREE, RestoredMachine, 1)
    }

    fn lose_handovers(self) -> Self {
        self.then(Fault::Truncate(FOURTH, DataFile::Handovers))
    }

    /// They wait for a minute beside the witness, then without it, and then beside it again.
    #[track_caller]
    fn assert_they_wait(self, handovers: u64) {
        let summary = self.pass(60).heal(&THREE);
        assert_eq!((summary.outcome, summary.handovers), (Outcome::WaitsForEver, handovers));
    }
}

#[track_caller]
fn assert_nothing_is_lost(summary: Summary) {
    assert!(
        summary.outcome != Outcome::WaitsForEver && summary.verdicts_given_up == 0,
        "{summary:?}"
    );
}

#[test]
fn a_node_that_has_lost_its_folder_proves_a_later_era_by_its_record() {
    for trusted in [&[][..], &THREE] {
        let story = after_an_era(Move(0)).back_up(&[FOURTH]).restart(&[FOURTH], EmptyFolder, 0);
        let story = story.restart(&THREE, RestoredMachine, 2).pass(1).each(trusted, Fault::Trust);
        let story = story.pass(60).stop(&[FOURTH]).pass(40).restart(&[FOURTH], RestoredFolder, 0);
        assert_nothing_is_lost(
            story.pass(30).then(Fault::GiveUp(ALL.into())).pass(60).heal(&THREE),
        );
    }
}

#[test]
fn so_does_one_that_has_lost_either_copy_of_its_handovers() {
    let story = after_an_era(Move(0));
    story.clone().lose_handovers().restart(&[FOURTH], Kill, 0).go_back().assert_they_wait(1);
    story.restart(&[FOURTH], LostRecord, 0).go_back().assert_they_wait(1);
}

#[test]
fn so_does_one_whose_own_key_only_the_lost_handover_names() {
    let story = after_an_era(Rotate(3, 0)).then(Fault::Keys(FOURTH, KeyFiles::OnlyRotated));
    story.clone().restart(&[FOURTH], EmptyFolder, 0).go_back().assert_they_wait(1);
    story.lose_handovers().restart(&[FOURTH], Kill, 0).go_back().assert_they_wait(1);
}

#[test]
fn so_it_does_if_it_starts_with_its_retired_key() {
    after_an_era(Rotate(3, 0)).restart(&[FOURTH], EmptyFolder, 0).go_back().assert_they_wait(1);
}

#[test]
fn a_witness_that_has_lost_both_copies_of_its_handovers_keeps_its_verdicts() {
    let story = after_an_era(Move(0)).lose_handovers().restart(&[FOURTH], LostRecord, 0);
    story.go_back().assert_they_wait(1);
}

#[test]
fn so_it_does_if_only_those_named_its_own_key() {
    for files in [KeyFiles::OnlyRotated, KeyFiles::All] {
        let story = after_an_era(Rotate(3, 0)).then(Fault::Keys(FOURTH, files));
        story.lose_handovers().restart(&[FOURTH], LostRecord, 0).go_back().assert_they_wait(1);
    }
}

/// As when its record is mounted as a lone file, and its folder is lost.
#[test]
fn so_it_does_with_nothing_but_its_lock_even_if_it_comes_late_and_goes_again() {
    let ends = [(Move(0), KeyFiles::All), (Rotate(3, 0), KeyFiles::OnlyRotated)];
    for (end, files) in ends {
        let story = after_an_era(end).then(Fault::Keys(FOURTH, files));
        let story = story.then(Fault::EmptyBesideRecord(FOURTH));
        let story = story.restart(&[FOURTH], EmptyFolder, 26).go_back().pass(30);
        story.restart(&[FOURTH], Reset, 0).restart(&THREE, Kill, 0).assert_they_wait(1);
    }
}

/// To those who lack one signer's key its lock is a random point, but they can check how their era ended.
#[test]
fn a_witness_without_handovers_is_heeded_though_no_one_can_check_its_lock() {
    let story = after_an_era(Rotate(1, 0)).lose_handovers().restart(&[FOURTH], LostRecord, 0);
    story.go_back().assert_they_wait(1);
}

#[test]
fn so_is_one_that_has_only_its_record_and_is_two_eras_ahead() {
    let story =
        Story::new().pass(30).back_up(&THREE).change(&[Rotate(1, 0)]).change(&[Rotate(0, 0)]);
    let story = story.stop(&ALL).pass(1).then(Fault::EmptyBesideRecord(FOURTH));
    story.restart(&[FOURTH], EmptyFolder, 20).go_back().assert_they_wait(2);
}

#[test]
fn a_lock_under_a_key_that_all_have_forgotten_keeps_its_verdicts() {
    after_an_era(Rotate(1, 0)).restart(&[FOURTH], EmptyFolder, 0).go_back().assert_they_wait(1);
}

#[test]
fn a_node_that_has_lost_its_key_proves_a_later_batch_of_their_own_era() {
    let story = Story::new().pass(10).change(&[Rotate(3, 0)]).back_up(&THREE).pass(20);
    let story = story.then(Fault::Keys(FOURTH, KeyFiles::OnlyFirst)).restart(&[FOURTH], Kill, 0);
    assert_nothing_is_lost(story.go_back().pass(60).heal(&THREE));
}

#[test]
fn their_own_votes_keep_them_in_doubt_once_the_witness_is_gone() {
    let story = after_an_era(Move(0)).restart(&[FOURTH], EmptyFolder, 0).go_back().pass(11);
    story.clone().restart(&[FOURTH], Reset, 0).assert_they_wait(1);
    story.stop(&[FOURTH]).restart(&THREE, Kill, 0).assert_they_wait(1);
}

#[test]
fn a_laggard_that_has_kept_running_passes_the_proof_on() {
    let story = Story::new().pass(30).cut(2, &[0, 1, 3], 120).back_up(&[0, 1]);
    let story = story.change(&[Move(0)]).pass(65).cut(FOURTH, &[0, 1], 1000);
    let story = story.restart(&[FOURTH], EmptyFolder, 0).restart(&[0, 1], RestoredMachine, 0);
    story.assert_they_wait(1);
}

/// The witness's folder knew where the movers are, and for 5 s none of the three gets through.
fn beside_a_far_witness(movers: u16) -> Story {
    let moves = |story: Story, seat| story.change(&[Move(seat)]);
    let story = (0..movers).fold(Story::new().pass(10), moves).with_sites();
    let story = story.pass(10).back_up(&THREE).pass(20).cut(FOURTH, &THREE, 6);
    story.restart(&[FOURTH], EmptyFolder, 0).go_back()
}

#[test]
fn a_quorum_that_has_moved_waits_for_a_far_witness_that_has_lost_its_folder() {
    beside_a_far_witness(3).assert_they_wait(3);
}

#[test]
fn so_do_two_movers_if_it_is_cut_off_from_the_third() {
    beside_a_far_witness(2).cut(FOURTH, &[2], 1000).assert_they_wait(2);
}

#[test]
fn nodes_that_go_back_to_before_a_move_hear_the_mover_however_soon_they_start() {
    for down_for in [0, 2, 12] {
        let story = Story::new().pass(60).back_up(&THREE).change(&[Move(3)]).with_sites().pass(70);
        let summary =
            story.restart(&THREE, RestoredMachine, down_for).pass(40 + down_for).heal(&ALL);
        assert_nothing_is_lost(summary);
    }
}

/// As on a spare machine, or after a move that had yet to come into force.
#[test]
fn a_witness_of_their_own_era_is_heard_from_an_address_that_no_one_knows() {
    let story = Story::new().with_sites().pass(30).back_up(&THREE).pass(20);
    let story = story.then(Fault::Relocate(FOURTH));
    assert_nothing_is_lost(story.clone().go_back().pass(60).heal(&THREE));
    for down_for in [0, 14] {
        let started = |fate| story.clone().restart(&[FOURTH], fate, down_for).go_back();
        assert_nothing_is_lost(started(Kill).pass(60).heal(&THREE));
        started(EmptyFolder).assert_they_wait(0);
    }
}

#[test]
fn restored_nodes_wait_for_a_running_witness_that_cannot_hear_them_at_first() {
    let deaf = Fault::Partition { cut: THREE.map(|it| (it, FOURTH)).into(), lasts: 12_000 };
    let story = Story::new().pass(60).back_up(&THREE).pass(70).then(deaf).go_back();
    assert_nothing_is_lost(story.pass(40).heal(&ALL));
}

#[test]
fn a_witness_that_starts_25_s_late_saves_the_verdicts() {
    let story = Story::new().pass(30).back_up(&THREE);
    for story in [story.clone().pass(20), story.change(&[Rotate(1, 0)])] {
        let late =
            |fate| story.clone().restart(&[FOURTH], fate, 26).go_back().pass(60).heal(&THREE);
        assert_nothing_is_lost(late(Kill));
        assert_eq!(late(EmptyFolder).outcome, Outcome::WaitsForEver);
    }
}

/// For 35 s, from just after their start or from within the hold. The witness comes 8 s after that.
#[test]
fn an_outage_or_a_pause_of_all_three_does_not_use_up_their_hold() {
    let pause = |machine| Fault::Pause { machine, lasts: 35_000, clock_runs: true };
    for second in [2, 5, 12] {
        let story = Story::new().pass(10).back_up(&THREE).pass(10);
        let story = story.cut(FOURTH, &THREE, second + 43).go_back().pass(second);
        for story in [story.clone().cut(0, &ALL, 35).cut(1, &ALL, 35), story.each(&THREE, pause)] {
            assert_nothing_is_lost(story.pass(60).heal(&ALL));
        }
    }
}

/// Every seat answers at once.
#[test]
fn all_that_go_back_to_before_a_handover_hear_its_newcomer() {
    const LEAVER: usize = 4;
    let story = Story::new().pass(60).back_up(&ALL).change(&[Reseat(3)]).with_sites().pass(70);
    let summary = story.restart(&[LEAVER], RestoredMachine, 1).go_back().pass(40).heal(&ALL);
    assert_eq!(summary.handovers, 1);
    assert_nothing_is_lost(summary);
}

/// They go back to machine images from between `lattice init` and their first vote.
fn begin_again_beside_a_witness_after(seconds: u64) -> Summary {
    let story = Story::new().pass(30).restart(&[FOURTH], Kill, 1 + seconds);
    story.restart(&THREE, BegunAgain, 1).pass(60).heal(&THREE)
}

#[test]
fn a_first_start_listens_for_a_witness() {
    assert_nothing_is_lost(begin_again_beside_a_witness_after(2));
}

/// To the three this is a launch with one validator down.
#[test]
fn a_first_start_waits_for_a_witness_that_comes_late() {
    for seconds in [10, 29] {
        assert_nothing_is_lost(begin_again_beside_a_witness_after(seconds));
    }
}

/// The fourth went down during a hold, with batches that the three then made final. All are stopped,
/// and the three have snapshots from before that hold.
fn after_a_hold() -> Story {
    let story = Story::new().pass(30).stop(&ALL).pass(1).back_up(&THREE).restart(&ALL, Kill, 0);
    story.pass(12).stop(&[FOURTH]).pass(25).stop(&THREE).pass(1)
}

/// It fetches the new batches of the three, which have later views.
#[test]
fn a_network_that_is_continued_from_a_witness_keeps_the_batches_that_it_had_only_notarized() {
    let given_up = |story: Story| {
        let story = story.pass(60).restart(&THREE, Reset, 1000).pass(1);
        story.then(Fault::GiveUp(ALL.into())).pass(60).heal(&ALL).verdicts_given_up
    };
    let beside_a_rival = after_a_hold().go_back().restart(&[FOURTH], Kill, 25);
    assert_eq!(given_up(beside_a_rival), given_up(after_a_hold()));
}

#[test]
fn such_a_witness_stops_them_by_its_record_alone() {
    after_a_hold().go_back().restart(&[FOURTH], EmptyFolder, 5).assert_they_wait(0);
}

#[test]
fn so_it_does_from_an_address_that_no_one_knows() {
    let story = after_a_hold().with_sites().then(Fault::Relocate(FOURTH));
    story.go_back().restart(&[FOURTH], EmptyFolder, 15).assert_they_wait(0);
}

/// By then their new drafts have reused its views.
#[test]
fn so_it_does_after_they_have_restarted_in_the_hold() {
    for fate in [Kill, EmptyFolder] {
        let story = after_a_hold().go_back().restart(&[FOURTH], EmptyFolder, 30).pass(22);
        story.restart(&[0], Kill, 0).restart(&[1, 2], fate, 0).assert_they_wait(0);
    }
}

#[test]
fn a_witness_at_such_an_address_need_be_up_for_only_a_second() {
    let story =
        Story::new().with_sites().pass(10).back_up(&THREE).pass(10).then(Fault::Relocate(FOURTH));
    let story = story.restart(&[FOURTH], EmptyFolder, 15).go_back().pass(16);
    story.restart(&[FOURTH], Reset, 0).assert_they_wait(0);
}

/// Only its journal has anything that is signed under keys which the three know.
#[test]
fn a_witness_without_handovers_or_record_is_heeded_two_eras_ahead() {
    let story =
        Story::new().pass(10).back_up(&THREE).change(&[Rotate(1, 0)]).change(&[Rotate(0, 0)]);
    let story = story.stop(&ALL).pass(1).lose_handovers().restart(&[FOURTH], LostRecord, 0);
    story.go_back().assert_they_wait(2);
}

/// It has fetched both handovers at once, and so was never in the era between.
#[test]
fn so_is_one_that_was_down_as_those_eras_ended() {
    let story = Story::new().pass(10).back_up(&THREE).stop(&[FOURTH]);
    let story = story.change(&[Move(0)]).change(&[Rotate(1, 0)]).restart(&[FOURTH], Kill, 0);
    let story = story.pass(10).stop(&[2]).pass(20).stop(&ALL).pass(1);
    let story = story.then(Fault::EmptyBesideRecord(FOURTH)).restart(&[FOURTH], EmptyFolder, 0);
    story.go_back().assert_they_wait(2);
}

/// The fourth has followed no log since before the snapshots, and the three hear no client.
#[test]
fn a_node_without_its_key_passes_on_a_clients_proof() {
    let story = Story::new().pass(10).change(&[Rotate(3, 0)]);
    let story = story.then(Fault::Keys(FOURTH, KeyFiles::OnlyFirst)).restart(&[FOURTH], Kill, 0);
    let story = story.pass(5).back_up(&THREE).pass(20).go_back().pass(15);
    story.then(Fault::Testify(FOURTH)).assert_they_wait(1);
}
