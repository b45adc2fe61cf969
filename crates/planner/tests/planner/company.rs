//! What lanes are told of accepted blocks and of each other's reports.

use crate::{harness::*, planned::Planned};
use lattice_planner::{DutyKind, Priority};
use lattice_protocol::*;
use lattice_rules::Log2;

fn net() -> Planned {
    Planned::new(90, 3, 30)
}

fn is_liar(validator: ValidatorId) -> bool {
    validator.is_multiple_of(3)
}

/// Has a block of 600 ms accepted, of which the liars claim this much. Returns what it teaches.
fn accept(net: &mut Planned, claim_ms: u64) -> Option<u64> {
    let effects = net.net.run_block(|id| Some(valid(if is_liar(id) { claim_ms } else { 600 })));
    net.planner.follow(&net.net.ledger, &effects);
    let (accepted, next) = (&effects.accepted[0].open, net.act(Net::submit));
    let lengths = net.planner.agenda(&net.net.ledger, net.net.order(next)[0]).lengths.unwrap();
    let length: Option<Log2> = lengths.of(&accepted.reference).unwrap();
    net.act(|net| net.report_all(&net.order(next), next, valid(600)));
    Some(((length? + accepted.reference_probe?).scale(1) + 500) / 1000)
}

#[test]
fn an_accepted_block_teaches_its_length_and_liars_teach_no_other() {
    assert_eq!(accept(&mut net(), 600), Some(600));
    for claim_ms in [100, 420, 850] {
        let mut net = net();
        for taught_ms in (0..10).filter_map(|_| accept(&mut net, claim_ms)) {
            assert!(taught_ms.abs_diff(600) <= 30, "{taught_ms} under claims of {claim_ms}");
        }
    }
}

/// Liars report first in a dispute, so they are half of its quorum though few of its sample.
#[test]
fn a_dispute_whose_reports_fall_into_camps_teaches_nothing() {
    for (claim_ms, teaches) in [(600, true), (420, false)] {
        let mut net = Planned::new(120, 3, 30);
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        net.report(&order[..20], block, valid(600));
        net.report(&order[119..], block, timeout());
        net.report(&order[80..119], block, valid(claim_ms));
        net.report(&order[20..42], block, valid(600));
        (0..80).for_each(|_| net.report(&[], block, valid(600)));
        let next = net.act(Net::submit);
        let lengths = net.planner.agenda(&net.net.ledger, net.net.order(next)[0]).lengths.unwrap();
        assert_eq!(lengths.of(&block).map(|length| length.is_some()), Some(teaches));
    }
}

/// The company that the last of the order has, if it finds about this time.
fn company(net: &Planned, block: BlockRef, time_ms: u64) -> i32 {
    let duty = net.net.order(block).into_iter().rev().find_map(|id| net.duty(id, block)).unwrap();
    duty.peers.front.company(duty.position, [time_ms * 800, time_ms * 1250])
}

#[test]
fn company_is_a_margin_of_hints_and_reports_however_many_others_come_first() {
    let mut net = net();
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    let liars: Vec<_> = order.iter().copied().skip(2).step_by(3).collect();
    net.report(&liars, block, valid(200));
    assert_eq!(company(&net, block, 200), 0);

    let cause = PassCause::Unsure { estimate_us: 400_000 };
    let honest = order[..15].iter().filter(|id| !liars.contains(id));
    let hints = honest.map(|&validator| Entry::Pass(signed(Pass { validator, block, cause })));
    net.act(|net| net.log(&hints.collect::<Vec<_>>()));
    assert_eq!([400, 200].map(|time_ms| company(&net, block, time_ms)), [6, -6]);
}

fn hint(net: &mut Planned, by: &[ValidatorId], block: BlockRef, time_ms: u32) {
    let cause = PassCause::Unsure { estimate_us: time_ms * 1000 };
    let hints = by.iter().map(|&validator| Entry::Pass(signed(Pass { validator, block, cause })));
    net.act(|net| net.log(&hints.collect::<Vec<_>>()));
}

#[test]
fn a_sample_with_camps_keeps_showing_what_its_lanes_hinted_before_they_leaned() {
    for (others_ms, shown_ms) in [(200, 400), (400, 310)] {
        let mut net = Planned::new(120, 3, 30);
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        hint(&mut net, &order[..8], block, 400);
        net.report(&order[..8], block, valid(310));
        hint(&mut net, &order[8..12], block, others_ms);
        assert_eq!(company(&net, block, shown_ms), 8);
    }
}

#[test]
fn lanes_are_told_who_has_done_more_than_hint() {
    let mut net = Planned::new(120, 3, 30);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    hint(&mut net, &order[..5], block, 400);
    net.report(&order[1..2], block, valid(400));
    net.act(|net| net.log(&[pass(order[3], block), pass(order[110], block)]));
    let peers = net.duty(order[0], block).unwrap().peers;
    assert_eq!((peers.answered, peers.refusals), (0b1010, 2));
}

#[test]
fn a_small_network_seats_more_others_than_can_lie_and_as_many_again_once_they_disagree() {
    for (validators, seats) in [(4, [3, 4]), (7, [4, 6])] {
        let mut net = Planned::new(validators, 1, validators / 3);
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        assert_eq!(net.called(block, Priority::Seated), order[..seats[0]]);
        hint(&mut net, &order[..1], block, 133);
        hint(&mut net, &order[1..2], block, 434);
        assert_eq!(net.called(block, Priority::Seated), order[..seats[1]]);
    }
}

/// Two liars hint low and one honest machine reads high, so the other three need the last one's voice.
#[test]
fn a_small_network_that_stays_split_seats_everyone() {
    let mut net = Planned::new(7, 1, 2);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    for (validator, time_ms) in order.iter().zip([758, 1430, 781, 791, 320, 320]) {
        hint(&mut net, &[*validator], block, time_ms);
    }
    net.wait(8);
    assert!(net.called(block, Priority::Seated).contains(&order[6]));
}

#[test]
fn lanes_among_few_are_told_of_an_approval_that_liars_lured_and_not_of_a_liars_own() {
    for (copied_ms, is_told) in [(130, true), (240, true), (600, false)] {
        let mut net = Planned::new(4, 1, 1);
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        hint(&mut net, &order[1..2], block, copied_ms);
        hint(&mut net, &order[2..3], block, 600);
        net.report(&order[..1], block, valid(130));
        net.report(&order[1..2], block, timeout());
        let stakes = net.duty(order[3], block).unwrap().peers.stakes;
        assert_eq!(stakes, is_told.then_some(130_000).into_iter().collect());
    }
}

#[test]
fn an_objector_with_another_dispute_open_is_told_that_it_would_only_pass_until_it_hints() {
    let mut net = Planned::new(4, 1, 2);
    let [disputed, other] = [(); 2].map(|()| net.act(Net::submit));
    let [order, others] = [disputed, other].map(|block| net.net.order(block));
    let opener = *others[1..3].iter().find(|&&id| id != order[0]).unwrap();
    net.report(&order[..1], disputed, valid(600));
    net.report(&others[..1], other, valid(600));
    let is_told = |net: &Planned| net.duty(opener, other).unwrap().peers.would_hear_only_a_pass;
    assert!(!is_told(&net));
    net.report(&[opener], disputed, timeout());
    assert!(is_told(&net));
    hint(&mut net, &[opener], other, 12_000);
    assert!(!is_told(&net));
}

#[test]
fn an_objectors_hint_has_no_upper_end() {
    let mut net = Planned::new(4, 1, 1);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    hint(&mut net, &order[..1], block, 12_000);
    let front = net.duty(order[1], block).unwrap().peers.front;
    assert_eq!(Vec::from_iter(front.spans(1).map(|span| span.upper_us)), [None]);
}

#[test]
fn a_silent_seat_is_replaced_soon_once_most_others_have_hinted() {
    let seats_after = |hinters: usize| {
        let mut net = net();
        let block = net.act(Net::submit);
        let seated = net.called(block, Priority::Seated);
        hint(&mut net, &seated[..hinters], block, 300);
        net.wait(5);
        net.called(block, Priority::Seated).len() - seated.len()
    };
    assert_eq!(seats_after(10), 0);
    assert!(seats_after(30) >= 5);
}

#[test]
fn those_of_a_sample_who_cannot_run_a_block_do_not_count_against_a_margin() {
    let mut net = Planned::new(120, 3, 30);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    let (unable, able): (Vec<_>, Vec<_>) = order[..30].iter().partition(|&&id| is_liar(id));
    let cause = PassCause::Unavailable;
    let passes =
        unable.iter().map(|&validator| Entry::Pass(signed(Pass { validator, block, cause })));
    net.act(|net| net.log(&passes.collect::<Vec<_>>()));
    hint(&mut net, &able, block, 400);
    assert_eq!(company(&net, block, 400), able.len() as i32);
}

#[test]
fn the_absent_count_against_a_margin_while_most_validators_go_unheard() {
    let company_with = |heard: fn(ValidatorId) -> bool| {
        let mut net = Planned::new(120, 3, 30);
        let is_skipped = |id: &ValidatorId| id % 3 == 1;
        net.act(|net| net.wait(13));
        net.act(|net| net.skip((0..120).filter(is_skipped)));
        net.act(|net| net.greet((0..120).filter(|&id| heard(id))));
        let block = net.act(Net::submit);
        let speakers: Vec<_> = (0..120).filter(|id| !is_skipped(id)).collect();
        hint(&mut net, &speakers, block, 400);
        company(&net, block, 400)
    };
    assert!(company_with(|id| id % 3 != 1) >= 55);
    assert!(company_with(is_liar) < 48);
}

fn refuse(net: &mut Planned, by: &[ValidatorId], block: BlockRef) {
    net.act(|net| net.log(&by.iter().map(|&id| pass(id, block)).collect::<Vec<_>>()));
}

#[test]
fn in_a_tie_among_few_everyone_is_asked_and_those_who_refused_run_on() {
    let mut net = Planned::new(7, 1, 2);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    refuse(&mut net, &order[..3], block);
    assert_eq!(net.duty(order[0], block), None);
    hint(&mut net, &order[3..4], block, 600);
    assert_eq!(net.called(block, Priority::Seated), order);
    assert_eq!(net.duty(order[0], block).unwrap().kind, DutyKind::Check);
}

#[test]
fn an_objectors_hint_has_the_next_checkers_run_the_block_first_beside_a_dispute() {
    let mut net = net();
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    net.report(&order[..3], block, valid(600));
    let other = net.act(Net::submit);
    let others = net.net.order(other);
    net.report(&others[..3], other, valid(600));
    net.report(&others[3..4], other, timeout());
    hint(&mut net, &order[4..5], block, 12_000);
    assert_eq!(net.called(block, Priority::Urgent), [order[3], order[5], order[6]]);
    assert_eq!(net.duty(order[3], block).unwrap().peers.seconding_margin, 3);
}

#[test]
fn the_last_of_a_bare_quorum_is_spared_a_refused_block_only_if_the_fourth_reports_on_nothing() {
    for is_fourth_at_work in [false, true] {
        let mut net = Planned::new(4, 1, 2);
        let [block, older] = [(); 2].map(|()| net.act(Net::submit));
        net.wait(11);
        net.report(if is_fourth_at_work { &[2, 3] } else { &[2] }, older, valid(600));
        refuse(&mut net, &[0, 1], block);
        assert_eq!(net.duty(2, block).unwrap().peers.have_all_refused, !is_fourth_at_work);
    }
}

/// Both halves have corrected their ratios, so the approvals look like one camp.
#[test]
fn a_block_on_which_the_hints_of_few_fall_into_camps_teaches_nothing() {
    for (others_ms, teaches) in [(950, true), (300, false)] {
        let mut net = Planned::new(4, 1, 2);
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        hint(&mut net, &order[2..], block, others_ms);
        let approve = |id| report(id, block, valid(950));
        let effects = net.net.log(&order[..3].iter().copied().map(approve).collect::<Vec<_>>());
        net.planner.follow(&net.net.ledger, &effects);
        let next = net.act(Net::submit);
        let lengths = net.planner.agenda(&net.net.ledger, net.net.order(next)[0]).lengths.unwrap();
        assert_eq!(lengths.of(&block).map(|length| length.is_some()), Some(teaches));
    }
}
