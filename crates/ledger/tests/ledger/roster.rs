use crate::harness::*;
use lattice_ledger::{AlarmKind, BenchCause, Class, Phase, Refusal};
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
    let (block, backers, _) = net.objected();
    let alarms = net.report_all(&net.unreported(block), block, timeout()).alarms;
    (backers[0], alarms.iter().map(|alarm| alarm.kind).collect())
}

#[test]
fn an_opener_starts_no_second_dispute_on_a_short_block_until_a_verdict_clears_it() {
    let mut net = Net::new(12, 1, 3);
    let [first, second, third] = [(); 3].map(|()| net.backed_without(0));
    net.log(&[first, second, third].map(|block| report(0, block, timeout())));
    assert_eq!(net.read_until_band(first, overrun()).opened, [first]);
    let effects = net.read_until_band(second, valid(400));
    assert_eq!((effects.opened, effects.accepted.len()), (vec![], 1));
    net.report_all(&net.unreported(first), first, timeout().guarded());
    assert_eq!(net.read_until_band(third, valid(400)).opened, [third]);
}

#[test]
fn the_benched_keep_their_places_without_a_slash_and_neither_vouch_nor_open() {
    let mut net = Net::new(12, 1, 3);
    let (block, _, opener) = net.disputed(Class::Short);
    assert_eq!(net.verdict_within(35).block(), block);
    let (block, backers, _) = net.disputed(Class::Bad);
    net.report_all(&net.unreported(block)[..6], block, timeout());
    assert!(net.verdict_within(35).slashed.is_empty());

    let blocks: Vec<_> = (0..80).map(|_| net.submit()).collect();
    for (benched, cause) in [(opener, BenchCause::Objector), (backers[0], BenchCause::Backer)] {
        assert_eq!(net.benched(benched), Some(cause));
        let other = net.backed_without(benched);
        assert_eq!(net.log_one(report(benched, other, timeout())), Refusal::MayNotOpen.into());
        assert_eq!(net.read_until_band(other, valid(400)).opened, []);
        let led = *blocks.iter().find(|&&block| net.order(block)[0] == benched).unwrap();
        net.log_one(report(benched, led, valid(400)));
        assert_eq!(net.open(led).phase, Phase::Backing);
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
    assert_eq!((0..4).filter(|&it| net.benched(it) == Some(BenchCause::Unconfirmed)).count(), 2);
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

/// Slashing it would take a dispute, which is what the bench denies it.
#[test]
#[should_panic(expected = "the second lie cost nothing")]
fn known_issue_k32_a_false_objection_from_the_bench_is_slashed() {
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
fn a_lying_backer_forces_no_rejection() {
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
    let ends = verdicts.map(|it| (it.decision, it.slashed.contains(&liar)));
    assert_eq!(Vec::from_iter(ends), [(Decision::Accept, true); 2]);
}

#[test]
fn a_smaller_set_raises_the_alarm_and_keeps_those_without_stake_on_the_bench() {
    let mut net = Net::new(6, 1, 2);
    let liars = [(); 2].map(|()| back_falsely(&mut net).0);
    let leaver = (0..6).find(|id| !liars.contains(id)).unwrap();
    net.agree(leaver, &[crate::seats::vacate(leaver)]);
    net.call_roll(48);
    [63, 64].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
    assert_eq!(
        Vec::from_iter(net.log(&[]).alarms.iter().map(|it| it.kind)),
        [AlarmKind::BenchFull]
    );
    assert_eq!(liars.map(|liar| net.benched(liar)), [Some(BenchCause::Backer); 2]);
}

/// How many are slashed if the backers claim 1 s, and all others answer so.
fn slashed_after(answer: impl Fn(ValidatorId, BlockRef) -> [Entry; 2]) -> usize {
    let mut net = Net::new(30, 3, 8);
    let block = net.submit();
    net.report_all(&net.backers(block), block, valid(1000));
    let answers = Vec::from_iter(net.silent(block).into_iter().map(|by| answer(by, block)));
    let mut verdicts = net.log(&Vec::from_iter(answers.iter().map(|it| it[0]))).verdicts;
    verdicts.extend(net.log(&Vec::from_iter(answers.iter().map(|it| it[1]))).verdicts);
    let verdict = verdicts.pop().unwrap_or_else(|| net.verdict_within(60));
    assert_eq!(verdict.decision, Decision::Reject);
    verdict.slashed.len()
}

/// No lane overruns, so none objects. Up to 2 s, P1 forbids the slash anyway.
#[test]
#[should_panic(expected = "they kept their stakes")]
fn known_issue_k34_the_backers_of_a_block_of_about_two_seconds_are_slashed() {
    let slashed = |read, ms| {
        let report = reading(Finding::Unfinished, ms);
        slashed_after(|by, block| [self::read(by, block, read), guarded(by, block, report)])
    };
    assert_eq!(slashed(overrun(), 3000), 3);
    assert_eq!(slashed(valid(2001), 2001), 3, "they kept their stakes");
}

/// Lanes pass as they would without the data, which honest backers may have had.
#[test]
#[should_panic(expected = "they kept their stakes")]
fn known_issue_k34_so_are_those_of_a_block_that_hangs_the_executor() {
    assert_eq!(slashed_after(|by, block| [unable(by, block); 2]), 3, "they kept their stakes");
}
