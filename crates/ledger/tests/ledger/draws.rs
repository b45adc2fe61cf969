use crate::harness::*;
use lattice_ledger::{Refusal, Standing};
use lattice_protocol::*;

#[test]
fn the_slowest_backers_and_checkers_are_not_waited_for() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    assert_eq!(net.backers(block).len(), 2);
    let checkers = net.checkers(block);
    assert_eq!(net.report_all(&checkers[3..], block, valid(400)).verdicts, []);
    let verdicts = net.report_all(&checkers[2..3], block, valid(400)).verdicts;
    assert_eq!((checkers.len(), verdicts[0].decision), (34, Decision::Accept));
}

#[test]
fn a_late_vouch_makes_a_backer_who_is_slashed_with_the_rest() {
    let mut net = Net::new(60, 3, 5);
    let (block, mut backers, _) = net.disputed();
    let late = net.backers(block)[0];
    assert_eq!(net.log(&[report(late, block, valid(400))]).counted[0].1.role, Role::Backer);
    backers.push(late);
    backers.sort();
    let verdict = net.report_all(&net.unreported(block), block, timeout()).verdicts.remove(0);
    assert_eq!(verdict.slashed, backers);
}

#[test]
fn a_checker_that_is_busy_elsewhere_is_replaced_later_than_a_silent_one() {
    for (is_busy, seconds) in [(false, 3), (true, 9)] {
        let mut net = Net::new(60, 1, 10);
        let (elsewhere, ..) = net.disputed();
        let (block, _) = net.backed();
        let mut checkers = net.checkers(block);
        let index = checkers.iter().position(|&v| !net.open(elsewhere).has_reported(v)).unwrap();
        let slow = checkers.remove(index);
        net.report_all(&checkers, block, valid(400));
        if is_busy {
            net.log_one(report(slow, elsewhere, valid(400)));
        }
        net.wait(seconds - 1);
        assert_eq!(net.checkers(block), [slow]);
        net.wait(1);
        assert!(net.checkers(block).len() > 1);
    }
}

#[test]
fn full_lanes_hold_back_a_backlog_but_no_shard_s_first_block() {
    let mut net = Net::new(9, 1, 2);
    let entry = |shard, slot| Entry::Block(signed(block(shard, slot)));
    net.log(&(0..12).map(|slot| entry(slot as u16 % 4, slot)).collect::<Vec<_>>());
    assert_eq!(net.log_one(entry(0, 12)), Refusal::ShardBusy.into());
    assert_eq!(net.log_one(entry(4, 0)), Standing::Admissible);
}

#[test]
fn blocks_that_age_together_are_not_all_disputed_at_once() {
    let mut net = Net::new(900, 3, 30);
    for _ in 0..10 {
        net.backed();
    }
    assert_eq!(net.wait(20).opened.len(), 4);
    assert_eq!(net.wait(15).opened.len(), 6);
}

#[test]
fn a_stalled_log_does_not_use_up_the_backer_draws() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    net.wait(8);
    assert_eq!(net.backers(block).len(), 5);
    net.wait(1);
    assert_eq!(net.backers(block).len(), 13);
}
