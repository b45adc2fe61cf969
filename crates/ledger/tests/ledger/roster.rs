use crate::harness::*;
use lattice_ledger::{AlarmKind, Answer, BenchCause, Refusal, Seat, Standing};
use lattice_protocol::*;
use lattice_rules::sampling::silence_weight;
use std::collections::BTreeSet;

const HOUR: u64 = 3600;

/// Has `liar` object to a good block, and everyone else refute it.
fn object_falsely(net: &mut Net, liar: ValidatorId) {
    let block = net.seat(liar);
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

/// Everyone who is drawn for the next 40 blocks.
fn drawn(net: &mut Net) -> BTreeSet<ValidatorId> {
    let seated = |_| {
        let (block, backers) = net.backed();
        let checkers = net.checkers(block);
        net.report_all(&checkers, block, valid(400));
        [backers, checkers].concat()
    };
    (0..40).flat_map(seated).collect()
}

#[test]
fn an_opener_starts_no_second_dispute_until_a_verdict_clears_it() {
    let mut net = Net::new(12, 1, 3);
    let (first, second) = (net.seat(0), net.seat(0));
    assert_eq!(net.log(&[report(0, first, timeout())]).opened, [first]);
    assert_eq!(net.log_one(report(0, second, timeout())), Refusal::Lapsed.into());
    assert!(net.open(second).dispute().is_none() && !net.open(second).has_reported(0));
    assert!(net.agenda(0).duties.is_empty() && !drawn(&mut net).contains(&0));

    net.log_one(report(net.checkers(second)[0], second, timeout()));
    assert_eq!(net.log(&[report(0, second, timeout())]).counted[0].1.role, Role::Escalation);
    net.report_all(&net.unreported(first), first, timeout());
    assert!(drawn(&mut net).contains(&0));
}

#[test]
fn a_benched_checker_neither_starts_a_dispute_nor_stands_against_acceptance() {
    let mut net = Net::new(12, 1, 5);
    let (lied_about, ..) = net.disputed();
    let liar = net.unreported(lied_about)[0];
    let other = net.seat(liar);
    net.log_one(report(liar, lied_about, valid(9000)));
    net.report_all(&net.unreported(lied_about), lied_about, valid(400));

    assert_eq!(net.log_one(report(liar, other, timeout())), Refusal::Lapsed.into());
    assert!(net.open(other).dispute().is_none() && !net.open(other).has_reported(liar));
    assert!(!drawn(&mut net).contains(&liar));
}

#[test]
fn openers_are_limited_like_the_absent_and_weigh_once_they_are_passed_over() {
    let mut net = Net::new(30, 1, 3);
    (0..14).for_each(|_| _ = net.disputed());
    let first_ten = net.ledger.disputes().filter(|(_, dispute)| dispute.number < 10);
    let left_out: BTreeSet<_> = first_ten.filter_map(|(_, dispute)| dispute.opener).collect();
    let seats = |net: &mut Net| {
        let (block, _) = net.backed();
        net.open(block).checkers.clone()
    };
    let lapsed = |seats: &[Seat]| seats.iter().filter(|seat| seat.answer == Answer::Lapsed).count();
    let at_first: Vec<Seat> = (0..3).flat_map(|_| seats(&mut net)).collect();
    assert!(lapsed(&at_first) > 0 && at_first.len() == 3 * 3 + 2 * lapsed(&at_first));

    assert!(drawn(&mut net).into_iter().eq((0..30).filter(|v| !left_out.contains(v))));
    let later = seats(&mut net);
    assert_eq!(
        (lapsed(&later), later[0].silence_weight),
        (0, silence_weight(net.ledger.rules(), 10))
    );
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
    let mut net = Net::new(9, 1, 2);
    let (oldest, _) = back_falsely(&mut net);
    let objector = (oldest + 1) % 9;
    object_falsely(&mut net, objector);
    assert_eq!(back_falsely(&mut net).1, []);
    assert_eq!(back_falsely(&mut net).1, [AlarmKind::BenchFull]);
    assert_eq!((net.benched(objector), net.benched(oldest)), (None, Some(BenchCause::Backer)));

    assert_eq!(back_falsely(&mut net).1, []);
    assert_eq!((net.benched(oldest), (0..9).filter_map(|v| net.benched(v)).count()), (None, 3));
    net.wait(60);
    assert_eq!(back_falsely(&mut net).1, [AlarmKind::BenchFull]);
}

fn silence_until_absent(net: &mut Net, silent: ValidatorId) {
    for _ in 0..100 {
        net.run_block(|v| (v != silent).then_some(valid(400)));
        if net.ledger.validators()[usize::from(silent)].absent.is_some() {
            return;
        }
    }
    panic!("validator {silent} never became absent");
}

#[test]
fn the_absent_return_by_a_fresh_hello_and_repeaters_wait() {
    let mut net = Net::new(12, 1, 4);
    let stale = net.hello(0, PROBE_NS);
    net.wait(600);
    silence_until_absent(&mut net, 0);
    assert_eq!(net.log_one(stale), Standing::Late);
    assert!(net.agenda(0).hello_due);
    assert_eq!(net.greet([0, 0]).standings, [Standing::Admissible, Standing::Repeat]);

    silence_until_absent(&mut net, 0);
    assert!(!net.agenda(0).hello_due);
    assert_eq!(net.greet([0]).standings, [Standing::Late]);
    net.wait(5);
    assert_eq!(net.greet([0]).standings, [Standing::Admissible]);
}

#[test]
fn only_one_that_answers_nothing_after_its_return_waits_for_minutes() {
    for (answers, longest_s) in [(true, 5), (false, 160)] {
        let mut net = Net::new(12, 1, 4);
        let mut wait_us = 0;
        for _ in 0..7 {
            net.after(wait_us, &[]);
            net.greet([0]);
            if answers {
                let block = net.seat(0);
                net.report_all(&net.checkers(block), block, valid(400));
            }
            silence_until_absent(&mut net, 0);
            let absence = net.ledger.validator(0).absent.unwrap();
            wait_us = absence.return_from_us - absence.since_us;
        }
        assert_eq!(wait_us, longest_s * SECOND);
    }
}

#[test]
fn at_most_a_third_are_absent() {
    let mut net = Net::new(12, 1, 2);
    for silent in 0..4 {
        silence_until_absent(&mut net, silent);
    }
    for _ in 0..50 {
        net.run_block(|v| (v != 4).then_some(valid(400)));
    }
    assert_eq!(net.ledger.validators().iter().filter(|v| v.absent.is_some()).count(), 4);
}
