use crate::harness::*;
use lattice_ledger::{AlarmKind, BenchCause, INITIAL_STAKE};
use lattice_planner::{DutyKind, Priority};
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
fn everyone_who_has_not_reported_is_asked_to() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed();
    let is_asked = |&v: &ValidatorId| {
        let duties = net.agenda(v).duties;
        duties.iter().any(|duty| duty.kind == DutyKind::Dispute && duty.priority <= Priority::Spare)
    };
    assert_eq!((0..30).filter(is_asked).collect::<Vec<_>>(), net.unreported(block));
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
    assert!((0..33).all(|_| net.wait(1).verdicts.is_empty()));
    net.log_one(report(rest[16], block, valid(400)));
    let verdict = net.wait(1).verdicts.remove(0);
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
fn without_a_quorum_only_fellow_checkers_clear_the_opener() {
    for (approvals, objections, benched) in
        [(0, 0, true), (3, 1, true), (2, 2, false), (0, 1, false)]
    {
        let mut net = Net::new(30, 3, 5);
        let (block, _, opener) = net.disputed();
        let fellows = net.checkers(block);
        net.report_all(&fellows[..approvals], block, valid(1001));
        net.report_all(&fellows[approvals..][..objections], block, overrun());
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
fn a_late_dispute_waits_for_the_dead_only_until_its_block_is_40_s_old() {
    let mut net = Net::new(30, 3, 5);
    let (block, _) = net.backed();
    let logged_us = net.open(block).logged_us;
    net.wait(15);
    net.log_one(report(net.checkers(block)[0], block, timeout()));
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let verdict = (0..35).find_map(|_| net.wait(1).verdicts.pop()).unwrap();
    // The stragglers' second comes on top.
    assert_eq!((verdict.closed_us - logged_us) / SECOND, 41);
}

#[test]
fn liars_who_look_alive_hold_a_settled_dispute_only_until_its_block_is_40_s_old() {
    let mut net = Net::new(30, 3, 5);
    let (block, _) = net.backed();
    (0..15).for_each(|_| _ = net.wait(1));
    let objector = net.checkers(block)[0];
    net.log_one(report(objector, block, timeout()));
    // Two more like these would slash the backers.
    net.report_all(&net.unreported(block)[..18], block, valid(900));
    let mute = net.unreported(block);
    (0..10).for_each(|_| _ = net.wait(1));
    let (other, ..) = net.disputed();
    net.report_all(&mute, other, valid(400));
    let verdict = (0..25).find_map(|_| net.wait(1).verdicts.pop()).unwrap();
    assert_eq!((verdict.decision, &verdict.slashed), (Decision::Accept, &vec![objector]));
    assert!((40..=41).contains(&((verdict.closed_us - verdict.logged_us) / SECOND)));
}

#[test]
fn slow_heights_leave_room_for_the_way_to_the_log_and_to_the_client() {
    for (height_s, reports) in (1..=6).flat_map(|height_s| [(height_s, 15), (height_s, 16)]) {
        let mut net = Net::new(30, 3, 5);
        (0..10).for_each(|_| _ = net.wait(height_s));
        let block = block(0, 0);
        net.after(height_s * SECOND, &[Entry::Block(signed(block))]);
        let block = block.reference();
        let mut step = |by: &dyn Fn(&Net) -> Vec<ValidatorId>, reading| {
            let entries: Vec<_> = by(&net).into_iter().map(|v| report(v, block, reading)).collect();
            net.after(height_s * SECOND, &entries);
        };
        step(&|net| net.backers(block)[..3].to_vec(), valid(400));
        step(&|net| net.checkers(block)[..1].to_vec(), timeout());
        step(&|net| net.unreported(block)[..reports].to_vec(), valid(400));
        let verdict = (0..50).find_map(|_| net.wait(height_s).verdicts.pop()).unwrap();
        let age_us = verdict.closed_us - verdict.logged_us;
        assert!(age_us + 4 * height_s * SECOND <= 60 * SECOND, "{height_s} s: {age_us}");
        assert!(age_us >= 24 * SECOND, "{height_s} s: {age_us}");
    }
}

#[test]
fn the_dead_are_given_up_at_28_s_unless_they_are_seen_to_return() {
    for returns in [false, true] {
        let mut net = Net::cold(rules(30, 3, 5));
        net.greet(0..20);
        (0..30).for_each(|_| _ = net.wait(1));
        let block = net.submit();
        let is_up = |validator: &ValidatorId| *validator < 20;
        let backers = net.backers(block);
        net.report_all(&backers, block, valid(400));
        net.log_one(report(net.checkers(block).into_iter().find(is_up).unwrap(), block, timeout()));
        let rest: Vec<_> = net.unreported(block).into_iter().filter(is_up).collect();
        net.report_all(&rest, block, timeout());
        assert!((0..26).all(|_| net.wait(1).verdicts.is_empty()));
        let verdict = if returns {
            net.greet(20..30);
            assert!((0..6).all(|_| net.wait(1).verdicts.is_empty()));
            net.report_all(&[20, 21, 22, 23, 24], block, timeout()).verdicts.remove(0)
        } else {
            (0..3).find_map(|_| net.wait(1).verdicts.pop()).unwrap()
        };
        assert_eq!(verdict.slashed.len(), if returns { backers.len() } else { 0 });
    }
}
