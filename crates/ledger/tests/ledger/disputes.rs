use crate::harness::*;
use lattice_ledger::{AlarmKind, Awaited, BenchCause, INITIAL_STAKE};
use lattice_protocol::*;

#[test]
fn lying_backers_lose_their_whole_stake() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed();
    let verdict = net.report_all(&net.unreported(block), block, timeout()).verdicts.remove(0);
    assert_eq!((verdict.decision, &verdict.slashed), (Decision::Reject, &backers));
    let count = |role| verdict.reports.iter().filter(|report| report.role == role).count();
    assert_eq!([Role::Backer, Role::Checker, Role::Escalation].map(count), [3, 5, 22]);
    let backer = net.ledger.validators()[usize::from(backers[0])];
    assert_eq!((backer.stake, net.benched(backers[0])), (0, Some(BenchCause::Backer)));
    let penalty = |&validator| Penalty { validator, side: Side::TooLow, lost: INITIAL_STAKE };
    assert_eq!(verdict.penalties, Some(backers.iter().map(penalty).collect()));
}

#[test]
fn a_false_objector_loses_a_tenth() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed();
    let verdict = net.report_all(&net.unreported(block), block, valid(450)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
    assert_eq!(net.ledger.validators()[usize::from(objector)].stake, INITIAL_STAKE / 10 * 9);
    let penalty = Penalty { validator: objector, side: Side::TooHigh, lost: INITIAL_STAKE / 10 };
    assert_eq!(verdict.penalties, Some(vec![penalty]));
}

#[test]
fn a_short_window_rejects_and_raises_an_alarm() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed();
    net.report_all(&net.unreported(block)[..15], block, valid(400));
    assert_eq!(net.wait(34).verdicts, []);
    let effects = net.wait(1);
    let verdict = &effects.verdicts[0];
    assert_eq!((verdict.decision, verdict.alarm), (Decision::Reject, Some(Alarm::NoQuorum)));
    assert!(verdict.slashed.is_empty());
    assert_eq!(net.ledger.alarms(), effects.alarms);
    assert_eq!(
        (effects.alarms[0].kind, effects.alarms[0].block),
        (AlarmKind::NoQuorum, Some(block))
    );
}

#[test]
fn liars_in_the_first_quorum_do_not_close_the_dispute() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed();
    let rest = net.unreported(block);
    net.report_all(&rest[..5], block, valid(400));
    net.report_all(&rest[5..23], block, timeout());
    assert_eq!((net.wait(2).verdicts, net.wait(2).verdicts), (vec![], vec![]));

    let mut verdicts = net.report_all(&rest[23..24], block, timeout()).verdicts;
    verdicts.extend(net.wait(2).verdicts);
    assert_eq!(verdicts[0].slashed.len(), 8);
    assert!(backers.iter().all(|backer| verdicts[0].slashed.contains(backer)));
}

#[test]
fn a_bare_quorum_slashes_no_one_but_benches_the_liar() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed();
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let verdict = net.wait(35).verdicts.remove(0);
    assert_eq!((verdict.alarm, verdict.slashed), (Some(Alarm::Inconclusive), vec![]));
    let benched = (0..30).filter(|&v| net.ledger.validators()[usize::from(v)].benched.is_some());
    assert!(benched.eq([objector]));
}

#[test]
fn an_overlong_block_is_rejected_with_exactly_a_quorum_up() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, objector) = net.disputed();
    net.report_all(&net.unreported(block)[..16], block, valid(4000));
    let verdict = net.wait(35).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Reject, vec![]));
    assert_eq!(
        (net.benched(backers[0]), net.benched(objector)),
        (Some(BenchCause::Backer), Some(BenchCause::Objector))
    );
}

#[test]
fn validators_that_seem_gone_are_waited_for_while_they_could_save_the_block() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed();
    let rest = net.unreported(block);
    net.report_all(&rest[..16], block, valid(400));
    assert!((0..27).all(|_| net.wait(1).verdicts.is_empty()));
    let verdict = net.report_all(&rest[16..17], block, valid(400)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
}

#[test]
fn no_length_of_block_gives_a_free_dispute() {
    for time_ms in (500..5000).step_by(50) {
        let mut net = Net::new(30, 1, 5);
        let block = net.submit();
        let backer = net.backers(block)[0];
        net.log_one(report(backer, block, valid(1000)));
        let accuser = net.checkers(block)[0];
        net.log_one(report(accuser, block, overrun()));
        // With exactly a quorum no one can be slashed.
        net.report_all(&net.unreported(block)[..18], block, valid(time_ms));
        assert_eq!(net.wait(35).verdicts[0].slashed, [0; 0]);
        let benched = (net.benched(accuser).is_some(), net.benched(backer).is_some());
        assert_eq!(benched, (time_ms < 2000, time_ms > 1500), "{time_ms} ms");
    }
}

#[test]
fn the_backer_of_a_good_block_is_not_benched_for_noise() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed();
    net.report_all(&net.unreported(block), block, valid(790));
    assert_eq!(net.benched(backers[0]), None);
}

#[test]
fn without_a_quorum_only_more_objections_than_there_can_be_liars_clear_the_opener() {
    for (further_objections, benched) in [(0, true), (9, true), (10, false)] {
        let mut net = Net::new(30, 3, 5);
        let (block, _, opener) = net.disputed();
        let mut others = net.order(block);
        others.retain(|&validator| !net.open(block).has_reported(validator));
        net.report_all(&others[..further_objections], block, overrun());
        assert_eq!(net.wait(35).verdicts[0].alarm, Some(Alarm::NoQuorum));
        assert_eq!(net.benched(opener), benched.then_some(BenchCause::Unconfirmed));
    }
}

#[test]
fn liars_who_answer_first_cannot_close_a_dispute_before_it_costs_a_party() {
    let mut net = Net::new(30, 1, 5);
    let block = net.submit();
    let backer = net.backers(block)[0];
    net.log_one(report(backer, block, valid(1000)));
    let checkers = net.checkers(block);
    net.log_one(report(checkers[0], block, overrun()));
    net.report_all(&checkers[1..], block, valid(2200));
    let rest = net.unreported(block);
    net.report_all(&rest[..10], block, valid(1500));
    net.report_all(&rest[10..14], block, valid(2200));
    net.report_all(&rest[14..19], block, valid(2000));
    assert_eq!((net.wait(2).verdicts, net.wait(2).verdicts), (vec![], vec![]));
    net.report_all(&rest[19..], block, valid(2200));
    assert_eq!(net.benched(backer), Some(BenchCause::Backer));
}

#[test]
fn a_window_ends_by_an_age_of_55_s_unless_the_block_is_older() {
    for (opened_s, closed_s) in [(10, 45), (40, 55), (70, 105)] {
        let mut net = Net::new(30, 3, 5);
        let (block, _) = net.backed();
        net.wait(opened_s);
        net.log_one(report(net.checkers(block)[0], block, timeout()));
        let verdict = net.verdict_within(36);
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
        assert_eq!(verdict.reason, Some(Reason::Disputed));
    }
}

/// A dispute with exactly a quorum, all but the backers against the block, and those who are missing.
fn short_of_a_slash(net: &mut Net) -> (BlockRef, Vec<ValidatorId>) {
    net.wait(60);
    let (block, ..) = net.disputed();
    net.report_all(&net.unreported(block)[..16], block, timeout());
    assert_eq!(net.ledger.awaited(net.open(block)), Some(Awaited::Sanction));
    (block, net.unreported(block))
}

#[test]
fn the_unheard_are_given_up_once_a_slow_machine_could_have_reported() {
    let mut net = Net::new(30, 3, 5);
    short_of_a_slash(&mut net);
    assert!((0..7).all(|_| net.wait(1).verdicts.is_empty()));
    assert_eq!(net.verdict_within(1).alarm, Some(Alarm::Inconclusive));
    assert_eq!((0..30).filter_map(|validator| net.benched(validator)).count(), 3);
}

#[test]
fn those_who_look_alive_are_awaited_for_a_slash_until_12_s_after_the_quorum() {
    for do_report in [false, true] {
        let mut net = Net::new(30, 3, 5);
        let (block, missing) = short_of_a_slash(&mut net);
        net.wait(5);
        net.greet(missing.clone());
        assert!((0..6).all(|_| net.wait(1).verdicts.is_empty()));
        if do_report {
            assert_eq!(
                net.report_all(&missing[..3], block, timeout()).verdicts[0].slashed.len(),
                3
            );
        } else {
            assert_eq!(net.verdict_within(1).slashed, [0; 0]);
        }
    }
}

#[test]
fn a_first_sanction_is_awaited_until_an_age_of_40_s_and_for_12_s_after_the_quorum() {
    // Within the window, stragglers then get their second.
    for (opened_s, closed_s) in [(2, 37), (20, 41), (35, 48)] {
        let mut net = Net::new(30, 3, 5);
        let (block, _) = net.backed();
        net.wait(opened_s);
        let others = net.unreported(block);
        net.report_all(&others[..15], block, timeout());
        net.report_all(&others[15..17], block, valid(400));
        assert_eq!(net.ledger.awaited(net.open(block)), Some(Awaited::Sanction));
        let verdict = (0..).find_map(|second| {
            // The missing stay alive by answering other blocks.
            if second % 8 == 1 {
                let other = net.submit();
                net.log(&Vec::from_iter(others[17..].iter().map(|&by| pass(by, other))));
            }
            net.wait(1).verdicts.pop()
        });
        let verdict = verdict.unwrap();
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
    }
}

#[test]
fn stragglers_get_a_second_only_in_a_lone_dispute_that_most_have_finished() {
    for (reading, others, waits) in
        [(valid(400), 0, true), (valid(400), 1, false), (timeout(), 0, false)]
    {
        let mut net = Net::new(30, 3, 5);
        (0..others).for_each(|_| _ = net.disputed());
        let (block, ..) = net.disputed();
        let verdicts = net.report_all(&net.unreported(block)[..22], block, reading).verdicts;
        assert_eq!((verdicts.is_empty(), !net.wait(1).verdicts.is_empty()), (waits, waits));
    }
}

#[test]
fn a_late_dispute_waits_for_the_dead_only_until_its_block_is_28_s_old() {
    let mut net = Net::new(30, 3, 5);
    let (block, _) = net.backed();
    net.wait(15);
    net.log_one(report(net.checkers(block)[0], block, timeout()));
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let verdict = net.verdict_within(35);
    assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, 28);
}
