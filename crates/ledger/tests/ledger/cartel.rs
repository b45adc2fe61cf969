//! A lying third that also leads and produces, and so chooses orders, data and moments.

use crate::harness::*;
use lattice_ledger::Answer;
use lattice_protocol::*;

/// A backed block, and the liars and the honest in its order. The liars are its backers and every
/// third of the rest, which makes ten more in its sample.
fn cast(net: &mut Net) -> (BlockRef, Vec<ValidatorId>, Vec<ValidatorId>) {
    let (block, _) = net.backed();
    let mut honest = net.order(block);
    let drawn = honest[5..].iter().step_by(3);
    let liars = Vec::from_iter(honest[..3].iter().chain(drawn).copied().take(300));
    honest.retain(|validator| !liars.contains(validator));
    (block, liars, honest)
}

fn all_unable(by: &[ValidatorId], block: BlockRef) -> Vec<Entry> {
    by.iter().map(|&validator| unable(validator, block)).collect()
}

fn benched(net: &Net, among: &[ValidatorId]) -> usize {
    among.iter().filter(|&&validator| net.benched(validator).is_some()).count()
}

#[test]
fn late_passes_do_not_free_backers_whom_a_majority_has_refuted() {
    let mut net = Net::new(900, 3, 30);
    let (block, liars, honest) = cast(&mut net);
    let (fed, starved) = honest.split_at(596);
    net.report_all(fed, block, overrun());
    let verdicts = net.log(&all_unable(&[&liars[3..], starved].concat(), block)).verdicts;
    assert_eq!(verdicts[0].decision, Decision::Reject);
    assert_eq!((benched(&net, &liars), benched(&net, &honest)), (3, 0));
}

#[test]
fn a_producer_that_starves_an_openers_fellows_costs_it_only_its_right_to_open() {
    for is_shed in [false, true] {
        let mut net = Net::new(900, 3, 30);
        let (block, liars, honest) = cast(&mut net);
        net.report_all(&liars[3..13], block, valid(1450));
        net.log(&[report(honest[0], block, overrun())]);
        let (sample, rest) = honest.split_at(22);
        net.log(&all_unable(&sample[1..], block));
        if !is_shed {
            // Neither the fed nor the starved are more than a third.
            let (fed, starved) = rest.split_at(299);
            net.log(&all_unable(starved, block));
            net.report_all(fed, block, overrun());
        }
        assert_eq!(net.verdict_within(35).decision, Decision::Reject);
        assert_eq!(benched(&net, &honest[1..]), 0, "shed: {is_shed}");
        net.assert_only_unconfirmed(honest[0]);
    }
}

#[test]
fn a_false_opener_is_benched_though_its_fellows_fill_the_sample_and_the_honest_are_slow() {
    for fellows_pass in [false, true] {
        let mut net = Net::new(900, 3, 30);
        let (block, _, opener) = net.disputed();
        let fellows = &net.checkers(block)[..25];
        if fellows_pass {
            net.log(&all_unable(fellows, block));
        } else {
            net.report_all(fellows, block, timeout());
        }
        assert_eq!(net.verdict_within(35).reason, Some(Reason::Disputed));
        assert!(net.benched(opener).is_some());
    }
}

#[test]
fn an_objection_just_before_the_deadline_is_not_free() {
    let mut net = Net::new(900, 3, 30);
    let (block, liars, honest) = cast(&mut net);
    net.report_all(&honest[..10], block, valid(400));
    net.wait(54);
    net.report_all(&liars[3..13], block, valid(1510));
    net.log(&[report(liars[13], block, timeout())]);
    let verdict = net.verdict_within(35);
    assert!(verdict.decision == Decision::Accept || benched(&net, &liars) > 0);
}

#[test]
fn the_drawn_cannot_let_others_vouch_in_their_place() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    let order = net.order(block);
    net.report_all(&order[..6], block, valid(1395));
    net.report_all(&order[100..103], block, valid(999));
    assert_eq!(net.open(block).count_answers(|answer| answer == Answer::Vouch), 0);
}

#[test]
fn lying_passes_neither_spare_a_false_opener_nor_blame_the_producer() {
    let mut net = Net::new(900, 3, 30);
    let (block, liars, honest) = cast(&mut net);
    net.log(&[report(liars[3], block, timeout())]);
    net.log(&all_unable(&liars[4..], block));
    net.report_all(&honest[..440], block, valid(400));
    assert_eq!(net.verdict_within(35).reason, Some(Reason::Disputed));
    assert_eq!(benched(&net, &liars), 1);
}

/// Whether its objection opened a dispute, which then ran out.
fn open_in_vain(net: &mut Net, opener: ValidatorId) -> bool {
    let block = net.backed_without(opener);
    let opens = net.log(&[report(opener, block, timeout())]).opened == [block];
    opens && net.verdict_within(35).alarm == Some(Alarm::NoQuorum)
}

#[test]
fn honest_openers_on_the_bench_release_no_liar() {
    let mut net = Net::new(30, 3, 5);
    assert!((0..20).all(|opener| open_in_vain(&mut net, opener)));
    assert!(!(0..10).any(|liar| open_in_vain(&mut net, liar)));
}

#[test]
fn with_a_third_dead_most_of_the_living_open_a_dispute_though_benched() {
    for (are_all_heard, opens) in [(false, true), (true, false)] {
        let mut net = Net::new(6, 1, 2);
        assert!((0..6).all(|opener| open_in_vain(&mut net, opener)));
        if are_all_heard {
            net.greet(0..6);
        }
        let (block, _) = net.backed();
        let objectors = net.unreported(block);
        for _ in 0..2 {
            assert_eq!(net.report_all(&objectors[..2], block, timeout()).opened, []);
        }
        net.report_all(&objectors[2..3], block, timeout());
        net.report_all(&objectors[..3], block, timeout());
        assert_eq!(net.open(block).dispute().is_some(), opens);
    }
}

#[test]
fn with_everyone_benched_a_margin_of_objections_opens_a_dispute_and_a_third_does_not() {
    let mut net = Net::new(30, 3, 5);
    assert!((0..30).all(|opener| open_in_vain(&mut net, opener)));
    let (block, backers) = net.backed();
    let objectors = net.unreported(block);
    for _ in 0..2 {
        assert_eq!(net.report_all(&objectors[..10], block, timeout()).opened, []);
    }
    assert_eq!(net.report_all(&objectors[10..], block, timeout()).opened, [block]);
    assert_eq!(net.report_all(&objectors, block, timeout()).verdicts[0].slashed, backers);
}

#[test]
fn free_hints_neither_fill_the_log_nor_pass_for_signs_of_life() {
    let mut net = Net::new(900, 3, 30);
    let (block, cause) = (net.submit(), PassCause::Unsure { estimate_us: 1 });
    net.wait(12);
    net.log(&Vec::from_iter(
        (0..900).map(|validator| Entry::Pass(signed(Pass { validator, block, cause }))),
    ));
    assert_eq!(net.open(block).hints.len(), lattice_ledger::FRONT);
    assert!(net.ledger.validators().iter().all(|it| !it.is_heard_lately(net.ledger.now_us())));
}

#[test]
fn censors_and_one_high_reading_do_not_let_a_benched_liar_open_a_dispute() {
    for estimate_ms in [1010, 1500] {
        let mut net = Net::new(900, 3, 30);
        assert!(open_in_vain(&mut net, 0));
        let block = net.backed_without(0);
        let mut rest = net.unreported(block);
        rest.retain(|&validator| validator != 0);
        // No one else has been heard for 12 s.
        net.log(&all_unable(&rest[rest.len() - 299..], block));
        net.report_all(&rest[..1], block, valid(estimate_ms));
        for _ in 0..2 {
            assert_eq!(net.report_all(&[0], block, timeout()).opened, []);
        }
    }
}
