//! Disputes around a change of keys: the stories of fault seeds 736 and 5000032
//! (`journal/retired-keys-kept-their-say.md`).

use crate::{
    changes::{keys, propose},
    harness::*,
};
use lattice_protocol::*;

/// For how long a bad block's dispute stays open if only the dead could get its backer slashed. They
/// died a minute before an era ended, which was `seconds` before the block.
fn wait_for_the_dead_us(have_rotated: bool, seconds: u64) -> u64 {
    let (mut net, dead, living) = (Net::new(7, 1, 4), 5..7, 0..5);
    for seat in dead.filter(|_| have_rotated) {
        propose(&mut net, seat, &[keys(seat, seat)]).unwrap();
    }
    let live_on = |net: &mut Net| {
        let hellos = Vec::from_iter(living.clone().map(|seat| net.hello(seat, PROBE_NS)));
        net.after(SECOND, &hellos).verdicts.pop()
    };
    (0..60).for_each(|_| _ = live_on(&mut net));
    [63, 64].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
    assert_eq!(net.ledger.handover().is_some(), have_rotated);
    net.ledger.govern(65, &[]);
    (0..seconds).for_each(|_| _ = live_on(&mut net));

    let block = net.submit();
    let order = Vec::from_iter(net.order(block).into_iter().filter(|it| living.contains(it)));
    net.log(&[report(order[0], block, valid(400))]);
    let at_once = net.report_all(&order[1..], block, timeout()).verdicts.pop();
    let verdict = at_once.or_else(|| (0..300).find_map(|_| live_on(&mut net))).unwrap();
    assert_eq!((verdict.decision, verdict.reports.len()), (Decision::Reject, 5));
    verdict.closed_us - verdict.disputed_us.unwrap()
}

#[test]
fn a_dispute_waits_no_longer_for_the_dead_because_their_rotations_have_come() {
    for seconds in 0..40 {
        let [with, without] = [true, false].map(|it| wait_for_the_dead_us(it, seconds));
        assert!(with <= without, "{seconds} s after the handover: {with} µs for {without}");
    }
}

/// Exactly a quorum is up. Two of it have reports on an earlier block, which put their rotations off.
#[test]
fn rotations_that_are_put_off_cost_no_open_block_its_quorum() {
    for (validators, tenths) in (6..=8).flat_map(|n| (1..60).map(move |tenths| (n, tenths))) {
        let mut net = Net::new(validators, 1, 4);
        let (living, earlier) = (0..net.ledger.rules().quorum() as u16, net.submit());
        for seat in 0..2 {
            net.log(&[report(seat, earlier, valid(400))]);
            propose(&mut net, seat, &[keys(seat, seat)]).unwrap();
        }
        let block = net.submit();
        (0..tenths).for_each(|_| _ = net.log(&[]));
        [63, 64].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
        assert!(net.ledger.handover().is_none(), "it was not put off");

        net.log(&[report(2, block, valid(400))]);
        let objectors = Vec::from_iter(living.filter(|&seat| seat != 2));
        let mut verdicts = net.report_all(&objectors, block, timeout()).verdicts;
        (0..60).for_each(|_| verdicts.extend(net.wait(1).verdicts));
        let counted = verdicts.iter().find(|it| it.block() == block).map(|it| it.reports.len());
        assert_eq!(counted, Some(objectors.len() + 1), "{validators}, after {tenths} heights");
    }
}
