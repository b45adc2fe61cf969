//! A lying third that also leads and produces, and so chooses orders, data and moments.

use crate::harness::*;
use lattice_ledger::{Class, Phase};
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
fn a_producer_that_starves_an_openers_fellows_costs_it_nothing() {
    for is_shed in [false, true] {
        let mut net = Net::new(900, 3, 30);
        let (block, liars, honest) = cast(&mut net);
        net.report_all(&liars[3..13], block, valid(1450));
        net.log(&[report(honest[0], block, overrun())]);
        let (sample, rest) = honest.split_at(22);
        net.log(&all_unable(&sample[1..], block));
        // Neither the fed nor the starved are more than a third.
        let (fed, starved) = rest.split_at(299);
        assert_eq!(net.read_all(&fed[..40], block, overrun()).opened, [block]);
        if !is_shed {
            net.log(&all_unable(starved, block));
            net.report_all(fed, block, overrun());
        }
        assert_eq!(net.verdict_within(35).decision, Decision::Reject);
        assert_eq!(benched(&net, &honest), 0, "shed: {is_shed}");
    }
}

#[test]
fn a_false_opener_is_benched_though_its_fellows_fill_the_sample_and_the_honest_are_slow() {
    for fellows_pass in [false, true] {
        let mut net = Net::new(900, 3, 30);
        let (block, ..) = net.objected();
        let fellows = &net.silent(block)[..25];
        if fellows_pass {
            net.log(&all_unable(fellows, block));
        } else {
            net.report_all(fellows, block, timeout());
        }
        assert_eq!(net.wait(60).verdicts, [], "they alone reject nothing");
        net.read_until_band(block, valid(400));
        let opener = net.open(block).dispute().unwrap().opener.unwrap();
        assert_eq!(net.verdict_within(35).reason, Some(Reason::Disputed));
        assert!((0..900).filter(|&id| net.benched(id).is_some()).eq([opener]));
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
    net.read_until_band(block, valid(400));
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
    assert_eq!(net.open(block).phase, Phase::Backing);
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

/// Whether its objection to a short block opened a dispute, which then ran out.
fn open_in_vain(net: &mut Net, opener: ValidatorId) -> bool {
    let block = net.backed_without(opener);
    net.log(&[report(opener, block, timeout())]);
    let opens = net.read_until_band(block, valid(400)).opened == [block];
    opens && net.verdict_within(35).alarm == Some(Alarm::NoQuorum)
}

#[test]
fn openers_of_bad_blocks_disputes_take_no_liars_place_on_the_bench() {
    let mut net = Net::new(30, 1, 7);
    assert!((0..9).all(|liar| open_in_vain(&mut net, liar)));
    let (_, backers, opener) = net.disputed(Class::Bad);
    assert_eq!(net.verdict_within(35).alarm, Some(Alarm::NoQuorum));
    assert!(net.benched(opener).is_none() && net.benched(backers[0]).is_some());
    assert!(!(0..9).any(|liar| open_in_vain(&mut net, liar)));
}

#[test]
fn the_benched_open_a_bad_blocks_dispute_too() {
    let mut net = Net::new(30, 3, 5);
    assert!(open_in_vain(&mut net, 0));
    let block = net.backed_without(0);
    assert_eq!(net.log(&[report(0, block, timeout())]).opened, []);
    assert_eq!(net.read_until_band(block, overrun()).opened, [block]);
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
