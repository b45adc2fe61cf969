//! The counts of work, and the late readings that tell the slow from the idle (N8, N9).

use crate::{
    changes::{pass_motion, seat},
    harness::*,
};
use lattice_ledger::Admissibility;
use lattice_protocol::*;

const SLOW: ValidatorId = 0;
const IDLE: ValidatorId = 1;

fn run_without_them(net: &mut Net) {
    net.run_block(|by| (by > IDLE).then(|| valid(400)));
}

#[test]
fn each_answer_counts_once_when_its_block_closes() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.objected();
    let [silent, passer, reader, ..] = net.silent(block)[..] else { unreachable!() };
    net.log(&[pass(passer, block), pass(reader, block)]);
    net.read_all(&[reader, reader], block, valid(400));
    net.read_all(&net.silent(block)[1..], block, valid(400));
    assert_eq!(net.ledger.work(reader), Work::default());

    let mut witnesses = net.unreported(block);
    witnesses.retain(|id| ![silent, passer].contains(id));
    if net.report_all(&witnesses, block, valid(400).guarded()).verdicts.is_empty() {
        net.verdict_within(60);
    }
    let worked = Work { readings: 1, reports: 1, ..Work::default() };
    assert_eq!([backers[0], reader].map(|id| net.ledger.work(id)), [worked; 2]);
    assert_eq!(net.ledger.work(silent), Work { silent: 1, ..Work::default() });
    let Work { readings, passes, outvoted, .. } = net.ledger.work(passer);
    assert_eq!((readings, passes, outvoted), (0, 1, 1));
}

/// Neither ever votes in time. One runs only what is urgent, and takes 40 s for it.
#[test]
fn a_machine_that_misses_every_sample_is_idle_only_if_it_gives_no_late_reading() {
    let mut net = Net::new(7, 1, 2);
    for _ in 0..200 {
        run_without_them(&mut net);
        let now_us = net.ledger.now_us();
        let owed = net.ledger.arrears(SLOW).copied();
        if let Some(owed) = owed.filter(|it| it.is_urgent && now_us >= it.logged_us + 39 * SECOND) {
            let late = read(SLOW, owed.reference, valid(400));
            assert_eq!(
                net.log(&[late, late]).admissions,
                [Admissibility::Admissible, Admissibility::Late]
            );
        }
        assert_eq!(net.ledger.work(SLOW).flags().next(), None);
    }
    let [slow, idle] = [SLOW, IDLE].map(|id| net.ledger.work(id));
    assert!(slow.late_readings >= 3 && slow.silent > 80 && slow.readings == 0, "{slow:?}");
    assert!(idle.flags().eq(["idle"]) && idle.silent > 80, "{idle:?}");

    let block = net.submit();
    net.read_all(&net.silent(block), block, valid(400));
    assert!(!net.ledger.work(IDLE).idle);
}

#[test]
fn a_reading_is_owed_from_before_its_blocks_data_may_go_and_not_of_a_rejected_block() {
    let mut net = Net::new(7, 1, 6);
    (0..8).for_each(|_| run_without_them(&mut net));
    for _ in 0..3 {
        assert_eq!(net.ledger.arrears(SLOW), None);
        let block = net.submit();
        net.wait(50);
        run_without_them(&mut net);
        assert_eq!(net.ledger.arrears(SLOW).map(|owed| owed.reference), Some(block));
        net.log(&Vec::from_iter((2..7).map(|by| unable(by, block))));
    }
    assert!(!net.ledger.work(SLOW).idle);
}

#[test]
fn passing_on_every_block_is_idle_and_missing_the_data_of_rejected_ones_is_not() {
    let mut net = Net::new(7, 1, 2);
    for is_served in [false, true] {
        for _ in 0..100 {
            let block = net.submit();
            let vote = |by| match is_served && by != IDLE {
                true => read(by, block, valid(400)),
                false => unable(by, block),
            };
            net.after(2 * SECOND, &Vec::from_iter((0..7).map(vote)));
        }
        assert_eq!(net.ledger.work(IDLE).idle, is_served);
    }
    assert_eq!(net.ledger.work(IDLE).passes, 200);
}

#[test]
fn a_new_operator_inherits_no_count_flag_or_open_block() {
    let mut net = Net::new(7, 1, 6);
    (0..100).for_each(|_| run_without_them(&mut net));
    let open = net.submit();
    assert!(net.ledger.work(IDLE).idle && net.checkers(open).contains(&IDLE));
    pass_motion(&mut net, &[seat(IDLE, 0)]);
    net.ledger.govern(64, &[]);
    let since_us = net.ledger.now_us();
    assert_eq!(net.read_all(&[2, 3, 4, 5, 6], open, valid(400)).verdicts.len(), 1);
    assert_eq!(net.ledger.work(IDLE), Work { since_us, ..Work::default() });
}

#[test]
fn the_snapshot_of_a_handover_proves_the_last_work_of_a_replaced_operator() {
    let mut net = Net::new(4, 1, 3);
    net.run_block(|_| Some(valid(400)));
    net.agree(0, &[crate::changes::seat(3, 0)]);
    let proved = [64, 65].map(|height| {
        net.ledger.govern(height, &[]);
        net.ledger.all_work().nth(3).unwrap().readings
    });
    assert_eq!(proved, [1, 0]);
}
