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
    assert_eq!((backer.stake, backer.benched), (0, Some(BenchCause::Backer)));
}

#[test]
fn a_false_objector_loses_a_tenth() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed();
    let verdict = net.report_all(&net.unreported(block), block, valid(450)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
    assert_eq!(net.ledger.validators()[usize::from(objector)].stake, INITIAL_STAKE / 10 * 9);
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
