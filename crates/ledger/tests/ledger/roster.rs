use crate::harness::*;
use lattice_ledger::{AlarmKind, BenchCause, Phase, Refusal};
use lattice_protocol::*;

const HOUR: u64 = 3600;

/// Has `liar` object to a good block, and everyone else refute it.
fn object_falsely(net: &mut Net, liar: ValidatorId) {
    let block = net.backed_without(liar);
    net.log_one(report(liar, block, timeout()));
    assert_eq!(
        net.report_all(&net.unreported(block), block, valid(400)).verdicts[0].slashed,
        [liar]
    );
}

/// Has a backer lose its whole stake.
fn back_falsely(net: &mut Net) -> (ValidatorId, Vec<AlarmKind>) {
    let (block, backers, _) = net.disputed();
    let alarms = net.report_all(&net.unreported(block), block, timeout()).alarms;
    (backers[0], alarms.iter().map(|alarm| alarm.kind).collect())
}

#[test]
fn an_opener_starts_no_second_dispute_until_a_verdict_clears_it() {
    let mut net = Net::new(12, 1, 3);
    let (first, second) = (net.backed_without(0), net.backed_without(0));
    assert_eq!(net.log(&[report(0, first, timeout())]).opened, [first]);
    assert_eq!(net.log_one(report(0, second, timeout())), Refusal::MayNotOpen.into());
    assert!(net.open(second).dispute().is_none() && !net.open(second).has_reported(0));
    net.report_all(&net.unreported(first), first, timeout());
    assert_eq!(net.log(&[report(0, second, timeout())]).opened, [second]);
}

#[test]
fn the_benched_keep_their_places_without_a_slash_and_only_the_unconfirmed_vouch() {
    let mut net = Net::new(12, 1, 3);
    let (block, _, opener) = net.disputed();
    assert_eq!(net.verdict_within(35).block(), block);
    let (block, backers, _) = net.disputed();
    net.report_all(&net.unreported(block)[..6], block, timeout());
    assert!(net.verdict_within(35).slashed.is_empty());

    let blocks: Vec<_> = (0..80).map(|_| net.submit()).collect();
    for (benched, cause, phase) in [
        (opener, BenchCause::Unconfirmed, Phase::Checking),
        (backers[0], BenchCause::Backer, Phase::Backing),
    ] {
        assert_eq!(net.benched(benched), Some(cause));
        let other = net.backed_without(benched);
        assert_eq!(net.log_one(report(benched, other, timeout())), Refusal::MayNotOpen.into());
        let led = *blocks.iter().find(|&&block| net.order(block)[0] == benched).unwrap();
        net.log_one(report(benched, led, valid(400)));
        assert_eq!(net.open(led).phase, phase);
    }
}

#[test]
fn those_with_stake_leave_the_bench_after_a_time_that_doubles() {
    let mut net = Net::new(12, 1, 3);
    let (stakeless, _) = back_falsely(&mut net);
    let liar = (stakeless + 1) % 12;
    for hours in [1, 2, 4] {
        object_falsely(&mut net, liar);
        let until_us = net.ledger.now_us() + hours * HOUR * SECOND;
        assert_eq!(net.ledger.validator(liar).benched_until_us(), Some(until_us));
        net.wait(hours * HOUR - 1);
        assert_eq!(net.benched(liar), Some(BenchCause::Objector));
        net.wait(1);
        assert_eq!(net.benched(liar), None);
    }
    assert_eq!(net.benched(stakeless), Some(BenchCause::Backer));
}

#[test]
fn a_full_bench_raises_an_alarm_and_releases_the_stakeless_last() {
    let mut net = Net::new(9, 1, 3);
    let (oldest, _) = back_falsely(&mut net);
    let objector = (oldest + 1) % 9;
    object_falsely(&mut net, objector);
    assert_eq!(back_falsely(&mut net).1, []);
    assert_eq!(back_falsely(&mut net).1, [AlarmKind::BenchFull]);
    assert_eq!((net.benched(objector), net.benched(oldest)), (None, Some(BenchCause::Backer)));

    assert_eq!(back_falsely(&mut net).1, []);
    assert_eq!((net.benched(oldest), (0..9).filter_map(|v| net.benched(v)).count()), (None, 3));
    net.wait(300);
    assert_eq!(back_falsely(&mut net).1, [AlarmKind::BenchFull]);
}

/// A network that began under an earlier protocol can have such rules.
#[test]
fn liars_whom_the_bench_must_let_vouch_open_no_more_disputes() {
    let mut net = Net::new(12, 6, 3);
    (0..4).for_each(|liar| object_falsely(&mut net, liar));
    let states = || (0..4).map(|liar| net.ledger.validator(liar));
    assert_eq!(states().filter(|liar| liar.may_vouch()).count(), 2);
    assert!(!(0..4).any(|liar| net.ledger.may_open(liar)));
}

#[test]
fn a_validator_is_absent_while_it_is_unheard_and_most_leaders_name_it() {
    let mut net = Net::cold(rules(12, 1, 3));
    net.greet(0..11);
    net.skip([0, 1]);
    net.wait(12);
    net.greet([1]);
    assert!((0..12).filter(|&validator| net.ledger.is_absent(validator)).eq([0, 11]));
}

#[test]
fn the_unconfirmed_return_once_as_many_are_slashed_as_can_lie() {
    let mut net = Net::new(9, 1, 3);
    let (_, _, opener) = net.disputed();
    net.verdict_within(35);
    for (slashed, liar) in (1..).zip((0..9).filter(|&it| it != opener).take(3)) {
        object_falsely(&mut net, liar);
        assert_eq!(net.benched(opener).is_none(), slashed == 3);
    }
}

/// Slashing it would take a dispute, which is what the bench denies it.
#[test]
#[should_panic(expected = "the second lie cost nothing")]
fn known_issue_a_false_objection_from_the_bench_is_slashed() {
    let mut net = Net::new(12, 1, 3);
    object_falsely(&mut net, 0);
    let block = net.backed_without(0);
    net.log_one(report(0, block, timeout()));
    net.report_all(&net.unreported(block)[1..], block, valid(400));
    net.wait(35);
    assert_eq!(net.ledger.validator(0).slashes, 2, "the second lie cost nothing");
}

/// A backer is benched only by a verdict, and may back any number of blocks before the first.
#[test]
#[should_panic(expected = "one lying backer got two good blocks rejected")]
fn known_issue_a_lying_backer_forces_at_most_one_rejection() {
    let mut net = Net::new(10, 1, 2);
    let blocks: Vec<_> = (0..11).map(|_| net.submit()).collect();
    let led_by =
        |liar| Vec::from_iter(blocks.iter().copied().filter(|&it| net.order(it)[0] == liar));
    let (liar, led) = (0..10).map(|it| (it, led_by(it))).find(|it| it.1.len() > 1).unwrap();
    for (&block, fellow) in led[..2].iter().zip(1..) {
        net.log(&[report(liar, block, valid(100))]);
        net.log(&[report((liar + fellow) % 10, block, timeout())]);
    }
    let verdicts = led[..2]
        .iter()
        .flat_map(|&block| net.report_all(&net.unreported(block), block, valid(500)).verdicts);
    let rejected = verdicts.filter(|it| it.decision == Decision::Reject).count();
    assert!(rejected <= 1, "one lying backer got two good blocks rejected");
}
