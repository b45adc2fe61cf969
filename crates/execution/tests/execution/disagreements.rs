//! Honest machines that are far apart on a block, beside liars who make use of that. Every verdict here
//! is checked to come in time, and to slash and bench no one but a liar.

use crate::{
    harness::{reading, timeout, valid},
    network::{
        Network,
        Part::{self, *},
    },
};
use lattice_execution::Runner;
use lattice_protocol::{Decision, Finding, Verdict};

/// Runs of like validators, along the order.
fn network(runs: &[(usize, Part)]) -> Network {
    Network::of(&Vec::from_iter(runs.iter().flat_map(|&(count, part)| vec![part; count])))
}

fn verdict(runs: &[(usize, Part)]) -> Verdict {
    network(runs).verdict()
}

#[track_caller]
fn assert_accepted_in_a_dispute(verdict: Verdict) {
    assert_eq!((verdict.decision, verdict.disputed), (Decision::Accept, true), "{verdict:?}");
    assert!(!verdict.slashed.is_empty(), "the false objection was free");
}

fn objector() -> (usize, Part) {
    (1, Stakes(timeout()))
}

/// However many of them lead the order, even so many that they place the band.
#[test]
fn forgers_who_copy_an_outlier_before_the_rest_are_heard_do_not_get_it_slashed() {
    for leading in [6, 14, 32, 59] {
        let copies = |count| (count, Stakes(valid(170)));
        let (front, rest) = ((1, Takes(170)), (119, Unheard(400)));
        let runs = [front, copies(leading), objector(), rest, copies(59 - leading)];
        assert_accepted_in_a_dispute(verdict(&runs));
    }
}

#[test]
fn nor_do_forgers_who_draw_the_witnesses_away_from_it() {
    let runs = [(1, Unheard(215)), (59, Stakes(valid(850))), objector(), (119, Takes(400))];
    let mut network = network(&runs);
    assert_accepted_in_a_dispute(network.verdict());
    let corrected = network.lanes.iter().map(|bench| bench.lane.figures().corrected);
    assert!(corrected.sum::<u64>() > 100, "the liars did not move the band");
}

#[test]
fn nor_does_a_lure_among_seven() {
    for lure in [Reads(valid(130)), Stakes(valid(130)), Stakes(valid(600))] {
        let runs = [(1, Takes(130)), (1, lure), objector(), (2, Takes(600)), (2, Unheard(600))];
        assert_accepted_in_a_dispute(verdict(&runs));
    }
}

#[test]
fn liars_who_second_a_wrong_executor_lose_their_stakes_and_it_keeps_its_own() {
    let seconders = (14, Stakes(reading(Finding::Invalid, 300)));
    let verdict = verdict(&[(1, Misexecutes(300)), seconders, (165, Unheard(300))]);
    assert_eq!(verdict.slashed.len(), 14);
    assert_accepted_in_a_dispute(verdict);
}

#[test]
fn so_it_is_with_a_processor_that_takes_over_overrun_on_a_good_block() {
    for rest in [13, 175] {
        let runs = [(3, Stakes(valid(900))), (1, Takes(3150)), objector(), (rest, Unheard(900))];
        assert_accepted_in_a_dispute(verdict(&runs));
    }
}

#[test]
fn a_liars_low_approval_beside_a_quick_processor_rejects_no_good_block() {
    for second in [Reads(valid(145)), Stakes(timeout())] {
        let runs = [(1, Stakes(valid(145))), (1, second), (1, Takes(300)), (4, Takes(700))];
        assert_eq!(verdict(&runs).decision, Decision::Accept);
    }
}

#[test]
fn liars_who_hold_most_of_the_first_96_positions_outvote_no_good_block() {
    for lie in [reading(Finding::Unfinished, 1400), valid(2500), valid(100)] {
        let mut runs = [(7, Reads(lie)), (5, Takes(800))].repeat(8);
        runs.extend([(2, Takes(800)), (1, Reads(lie))].repeat(244));
        runs.push((72, Takes(800)));
        assert_eq!(verdict(&runs).decision, Decision::Accept);
    }
}

/// Three of thirteen are down, so all five of the quicker half are needed. Two lie over twice apart.
#[test]
fn an_even_split_is_broken_however_the_quicker_half_differs() {
    let mut parts = Vec::from([750, 644, 575, 662, 330, 2260, 2050, 2280, 2100, 2400].map(Takes));
    parts.extend([Down; 3]);
    for _ in 0..parts.len() {
        assert_eq!(Network::of(&parts).verdict().decision, Decision::Accept);
        parts.rotate_left(1);
    }
}

#[test]
fn a_block_that_all_find_short_is_accepted_however_far_apart_they_are() {
    for quick_ms in [150, 30] {
        let camps = [(2, Takes(quick_ms)), (2, Takes(600))];
        assert_eq!(verdict(&[camps[0], camps[1], (2, Down)]).decision, Decision::Accept);
        assert_accepted_in_a_dispute(verdict(&[camps[0], camps[1], objector(), (1, Down)]));
    }
}

#[test]
fn an_even_split_is_broken_if_the_slower_half_ends_within_overrun_or_is_the_smaller() {
    for (quick, slow, slow_ms) in [(2, 2, 2900), (5, 5, 2900), (4, 3, 9000), (6, 4, 9000)] {
        let [quick, slow] = [(quick, Takes(750)), (slow, Takes(slow_ms))];
        for runs in [[quick, slow], [slow, quick]] {
            assert_eq!(verdict(&runs).decision, Decision::Accept, "{slow_ms} ms");
        }
    }
}

/// No design accepts the one and rejects the other: a liar can say just what a quick processor says.
#[test]
fn a_good_block_that_half_overrun_leaves_the_votes_of_an_overlong_one_with_a_liar() {
    let [good, overlong] = [Takes(750), Reads(valid(750))].map(|second| {
        let mut network = network(&[(1, Takes(750)), (1, second), (2, Takes(4000))]);
        let mut votes = Vec::new();
        loop {
            match network.height() {
                None => votes = network.net.open(network.block).votes.clone(),
                Some(verdict) => break (votes, verdict.decision),
            }
        }
    });
    assert_eq!((good.clone(), good.1), (overlong, Decision::Reject));
}

#[test]
fn the_backers_of_an_overlong_block_are_slashed_however_the_honest_differ_on_it() {
    for honest in [[4400; 4], [2200, 2900, 3100, 30_000]] {
        let mut runs = vec![(3, Stakes(valid(800)))];
        runs.extend(honest.map(|ms| (1, Takes(ms))).repeat(10));
        let verdict = verdict(&runs);
        assert_eq!((verdict.decision, verdict.slashed.len()), (Decision::Reject, 3));
    }
}
