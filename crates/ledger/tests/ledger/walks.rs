//! Suspects, and the two walks (S5).

use crate::harness::*;
use lattice_ledger::{OpenBlock, Seat};
use lattice_protocol::*;
use lattice_rules::sampling::{APPROVAL_WEIGHT, silence_weight};

fn is_skipped(seat: &&Seat) -> bool {
    seat.unsuspected_weight.is_none()
}

/// Has everyone below `late` answer only after their seats have been held against them.
fn with_latecomers(late: ValidatorId) -> Net {
    let mut net = Net::new(90, 1, 10);
    for _ in 0..60 {
        let (block, _) = net.backed();
        let (slow, quick): (Vec<_>, Vec<_>) = net.checkers(block).iter().partition(|&&v| v < late);
        net.report_all(&quick, block, valid(400));
        net.wait(5);
        net.report_all(&slow, block, valid(400));
        while net.ledger.open_blocks().any(|open| open.reference == block) {
            net.report_all(&net.checkers(block), block, valid(400));
        }
    }
    pass_heights(&mut net, 48);
    net
}

fn pass_heights(net: &mut Net, count: usize) {
    (0..count).for_each(|_| _ = net.after(1, &[]));
}

#[test]
fn a_block_is_accepted_in_one_round_without_those_who_are_often_late() {
    let mut net = with_latecomers(30);
    assert!(net.ledger.validators().iter().all(|validator| validator.absent.is_none()));
    for _ in 0..10 {
        let (block, _) = net.backed();
        let seats = net.open(block).checkers.clone();
        assert!(seats.iter().all(|seat| is_skipped(&seat) == (seat.validator < 30)));
        let others: Vec<_> = net.checkers(block).into_iter().filter(|&v| v >= 30).collect();
        assert_eq!(others.len(), 10);
        let verdicts = net.report_all(&others, block, valid(400)).verdicts;
        assert_eq!(verdicts[0].decision, Decision::Accept);
    }
}

#[test]
fn at_most_a_third_are_skipped_and_they_weigh_only_in_their_own_walk() {
    let mut net = with_latecomers(60);
    let weight = silence_weight(net.ledger.rules(), 30);
    let mut skipped = std::collections::BTreeSet::new();
    // Within 48 heights, answers do not change who is skipped.
    for _ in 0..15 {
        let (block, _) = net.backed();
        let seats = &net.open(block).checkers;
        assert!(seats.iter().all(|seat| seat.silence_weight == APPROVAL_WEIGHT));
        assert!(seats.iter().filter_map(|seat| seat.unsuspected_weight).all(|w| w == weight));
        skipped.extend(seats.iter().filter(is_skipped).map(|seat| seat.validator));
        net.report_all(&net.checkers(block), block, valid(400));
    }
    assert!((25..=30).contains(&skipped.len()) && skipped.iter().all(|&v| v < 60), "{skipped:?}");
}

#[test]
fn suspecting_the_honest_does_not_let_a_silent_third_reject_a_block() {
    let mut net = with_latecomers(30);
    for _ in 0..5 {
        let verdict = net.run_block(|v| (v < 60).then_some(valid(400)));
        assert_eq!(verdict.decision, Decision::Accept);
    }
}

#[test]
fn a_draw_goes_by_the_suspects_of_48_heights_before() {
    let mut net = Net::new(12, 1, 11);
    let (block, _) = net.backed();
    let late = net.checkers(block)[0];
    net.report_all(&net.checkers(block)[1..], block, valid(400));
    net.wait(4);
    net.log_one(report(late, block, valid(400)));
    // With one backer and 11 checkers, every block seats everyone. It takes two heights.
    let skipped = |net: &mut Net| -> Vec<ValidatorId> {
        let (block, _) = net.backed();
        let seats = net.open(block).backers.iter().chain(&net.open(block).checkers);
        seats.filter(is_skipped).map(|seat| seat.validator).collect()
    };
    pass_heights(&mut net, 44);
    assert!(skipped(&mut net).is_empty());
    assert_eq!(skipped(&mut net), [late]);
}

#[test]
fn prompt_answers_clear_a_suspect() {
    let mut net = with_latecomers(30);
    for _ in 0..8 * 1200 {
        let (block, _) = net.backed();
        net.report_all(&net.checkers(block), block, valid(400));
    }
    let (block, _) = net.backed();
    assert_eq!(net.open(block).checkers.iter().filter(is_skipped).count(), 0);
}

#[test]
fn censors_who_let_only_a_third_be_heard_make_no_suspects() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    net.report_all(&net.checkers(block)[..11], block, valid(400));
    (0..15).for_each(|_| _ = net.wait(1));
    assert!(net.open(block).checkers.iter().all(|seat| !seat.is_late));
}

#[test]
fn a_first_draw_stays_bounded_when_no_walk_is_expected_to_gain() {
    let mut net = Net::new(900, 3, 30);
    let quiet = |net: &Net| net.ledger.validators().iter().filter(|v| v.is_quiet).count();
    // Censors let the even be heard, and they are just enough to tell against the odd.
    while quiet(&net) < 400 {
        let (block, _) = net.backed();
        assert!(net.checkers(block).len() <= 4 * 34 + 30);
        let heard: Vec<_> = net.checkers(block).into_iter().filter(|v| v % 2 == 0).collect();
        net.report_all(&heard, block, valid(400));
        net.wait(1);
        let is_young = |open: &&OpenBlock| net.ledger.now_us() < open.logged_us + 3 * SECOND;
        assert!(net.ledger.open_blocks().filter(is_young).all(|open| open.checkers.len() <= 166));
        assert!(net.ledger.now_us() < 600 * SECOND, "only {} became quiet", quiet(&net));
    }
}
