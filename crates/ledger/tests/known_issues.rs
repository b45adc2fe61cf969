//! What these rules get wrong, and only a new protocol can mend.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "ledger/harness.rs"]
mod harness;

use harness::*;
use lattice_ledger::INITIAL_STAKE;

/// A third is silent, and a quarter lacks the data: too many for a margin, and too few for B6.
#[test]
#[should_panic(expected = "no verdict within the minute")]
fn known_issue_a_valid_block_whose_data_some_lack_has_its_verdict_within_the_minute() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    let answer = |by| match by % 12 {
        0..4 => None,
        4..7 => Some(unable(by, block)),
        _ => Some(report(by, block, valid(400))),
    };
    let mut effects =
        vec![net.log(&Vec::from_iter(net.unreported(block).into_iter().filter_map(answer)))];
    effects.extend((0..60).map(|_| net.wait(1)));
    assert!(effects.iter().any(|it| !it.verdicts.is_empty()), "no verdict within the minute");
}

#[test]
#[should_panic(expected = "the false objector kept its stake")]
fn known_issue_a_false_objection_that_comes_before_the_backing_is_slashed() {
    let mut net = Net::new(90, 3, 12);
    let block = net.submit();
    let mut order = net.order(block);
    let liar = order.remove(10);
    net.log_one(report(liar, block, timeout()));
    let mut effects = vec![net.report_all(&order, block, valid(400))];
    effects.extend((0..60).map(|_| net.wait(1)));
    assert!(effects.iter().any(|it| !it.verdicts.is_empty()));
    assert!(net.ledger.validator(liar).stake < INITIAL_STAKE, "the false objector kept its stake");
}
