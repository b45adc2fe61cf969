//! Vouches that are too few to back a bad block, or lie far from the front of its order (N3).

use crate::harness::*;
use lattice_ledger::Class;
use lattice_protocol::*;
use std::ops::Range;

/// Liars in these places of its order vouch for a block, and after a delay the first forty read it.
fn verdict_on(net: &mut Net, liars: Range<usize>, delay_s: u64, truth: Reading) -> Verdict {
    let block = net.submit();
    let liars = net.order(block)[liars].to_vec();
    net.report_all(&liars, block, valid(400));
    net.wait(delay_s);
    let mut verdicts = net.read_all(&net.silent(block)[..40], block, truth).verdicts;
    let honest = Vec::from_iter((0..150).filter(|it| !liars.contains(it)));
    verdicts.extend(net.report_all(&honest, block, truth.guarded()).verdicts);
    verdicts.into_iter().find(|it| it.block() == block).unwrap()
}

/// A block whose batch is lost with a dying leader gets a new order, with its backers anywhere in it.
#[test]
fn any_who_vouch_for_a_bad_block_are_slashed_while_the_network_is_calm() {
    for liars in [0..1, 0..2, 20..21, 149..150, 147..150] {
        for delay_s in 0..12 {
            let verdict = verdict_on(&mut Net::new(150, 3, 30), liars.clone(), delay_s, timeout());
            assert_eq!(verdict.slashed.len(), liars.len(), "{liars:?} after {delay_s} s");
        }
    }
}

#[test]
fn a_block_that_is_old_or_near_the_limit_is_refused_at_once() {
    for (delay_s, truth) in [(12, timeout()), (0, valid(1100))] {
        let verdict = verdict_on(&mut Net::new(150, 3, 30), 0..1, delay_s, truth);
        assert_eq!(verdict.reason, Some(Reason::Refused));
    }
}

#[test]
fn lone_liars_make_everyone_run_only_one_block_at_a_time() {
    let mut net = Net::new(150, 3, 30);
    let mut entries = Vec::new();
    for liar in 0..20 {
        let block = net.submit();
        net.report_all(&[liar], block, valid(400));
        entries.extend(net.silent(block)[..40].iter().map(|&by| read(by, block, timeout())));
    }
    assert_eq!((net.log(&entries).verdicts.len(), net.ledger.open_blocks().count()), (19, 1));
}

/// Their dispute would take lanes from the other. Leaders may still ask a quorum to vote on it (W8).
#[test]
#[should_panic(expected = "its backers went free")]
fn known_issue_k35_backers_who_are_far_down_are_slashed_beside_another_dispute() {
    let mut net = Net::new(150, 3, 30);
    net.disputed(Class::Short);
    let verdict = verdict_on(&mut net, 147..150, 0, timeout());
    assert_eq!(verdict.slashed.len(), 3, "its backers went free");
}

#[test]
fn they_are_once_a_quorum_has_voted() {
    let mut net = Net::new(150, 3, 30);
    net.disputed(Class::Short);
    let block = net.submit();
    let order = net.order(block);
    net.report_all(&order[147..], block, valid(400));
    net.read_all(&order[..100], block, timeout());
    let verdicts = net.report_all(&order[..147], block, timeout().guarded()).verdicts;
    assert_eq!(verdicts[0].slashed.len(), 3);
}
