use crate::harness::*;
use lattice_ledger::{AlarmKind, BenchCause, Phase, Refusal};
use lattice_protocol::*;
use lattice_rules::judge;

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

/// Two disputed blocks that one liar has vouched for at 100 ms, each with an objector of its own.
fn backed_by_one_liar(net: &mut Net) -> (ValidatorId, [BlockRef; 2]) {
    let blocks: Vec<_> = (0..11).map(|_| net.submit()).collect();
    let led_by =
        |liar| Vec::from_iter(blocks.iter().copied().filter(|&it| net.order(it)[0] == liar));
    let (liar, led) = (0..10).map(|it| (it, led_by(it))).find(|it| it.1.len() > 1).unwrap();
    for (&block, fellow) in led[..2].iter().zip(1..) {
        net.log(&[report(liar, block, valid(100))]);
        net.log(&[report((liar + fellow) % 10, block, timeout())]);
    }
    (liar, [led[0], led[1]])
}

fn backers_of(verdict: &Verdict) -> Vec<ValidatorId> {
    let backers = verdict.reports.iter().filter(|report| report.role == Role::Backer);
    backers.map(|report| report.validator).collect()
}

/// A backer is benched only by a verdict, and may back any number of blocks before the first.
#[test]
fn a_lying_backer_forces_at_most_one_rejection() {
    for end_together in [false, true] {
        let mut net = Net::new(10, 1, 2);
        let (liar, blocks) = backed_by_one_liar(&mut net);
        let honest = |it| net.unreported(it).into_iter().map(move |by| report(by, it, valid(500)));
        let reports = blocks.map(|block| Vec::from_iter(honest(block)));
        let heights = if end_together { vec![reports.concat()] } else { reports.into() };
        let verdicts = Vec::from_iter(heights.iter().flat_map(|it| net.log(it).verdicts));
        let rejected = verdicts.iter().filter(|it| it.decision == Decision::Reject).count();
        assert_eq!(rejected, 1, "one lying backer got two good blocks rejected");

        let (second, backers) = (&verdicts[1], backers_of(&verdicts[1]));
        assert!(second.slashed.contains(&liar));
        assert!(backers.len() == 1 && !second.slashed.contains(&backers[0]));
        assert_eq!(judge(net.ledger.rules(), &second.reports).decision, Decision::Accept);
    }
}

#[test]
fn a_bad_block_keeps_a_benched_backer_though_another_liar_would_stand_in() {
    let mut net = Net::new(10, 1, 2);
    let (liar, [first, second]) = backed_by_one_liar(&mut net);
    net.report_all(&net.unreported(first), first, valid(500));
    net.log_one(report((liar + 3) % 10, second, valid(1000)));
    let verdict = net.report_all(&net.unreported(second), second, valid(1900)).verdicts.remove(0);
    assert_eq!((verdict.decision, backers_of(&verdict)), (Decision::Reject, vec![liar]));
}

/// Its fellows' objections get the backer slashed before there are reports enough against them.
#[test]
fn a_block_whose_backer_is_benched_waits_for_the_reports_that_save_it() {
    let mut net = Net::new(10, 1, 2);
    let (liar, [first, second]) = backed_by_one_liar(&mut net);
    net.report_all(&net.unreported(first), first, valid(500));
    net.log_one(report((liar + 1) % 10, second, timeout()));
    let honest = net.unreported(second);
    assert_eq!(net.report_all(&honest[2..], second, valid(500)).verdicts, []);
    assert_eq!(net.wait(20).verdicts, []);
    assert_eq!(net.report_all(&honest[..2], second, valid(500)).accepted.len(), 1);
}
