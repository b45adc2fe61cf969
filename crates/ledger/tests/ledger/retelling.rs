//! A verdict alone shows whom it benched.

use crate::harness::*;
use lattice_ledger::benchings;
use lattice_protocol::*;

/// Of eleven, three vouch and one objects. Of the rest, each number reads the block as good or as
/// bad, and each number lacks its data.
#[test]
fn a_dispute_without_a_quorum_is_retold_as_the_ledger_judged_it() {
    let mut notes = Vec::new();
    for (readers, lacking) in (0..=7).flat_map(|it| (0..=7 - it).map(move |rest| (it, rest))) {
        for read in [valid(400), overrun()] {
            let mut net = Net::new(11, 2, 3);
            let block = net.submit();
            let order = net.order(block);
            net.report_all(&order[..3], block, valid(400));
            net.report_all(&order[3..4], block, timeout());
            net.read_all(&order[4..4 + readers], block, read);
            let passes = Vec::from_iter(order[11 - lacking..].iter().map(|&by| unable(by, block)));
            let verdict = net.log(&passes).verdicts.pop();
            let verdict = verdict.unwrap_or_else(|| net.verdict_within(400));
            let retold = benchings(net.ledger.rules(), &verdict);
            assert_eq!(
                Vec::from_iter(retold.iter().map(|it| it.validator)),
                Vec::from_iter((0..11).filter(|&id| net.benched(id).is_some())),
                "{readers} read {read:?}, and {lacking} lack the data"
            );
            notes.push(verdict.extension);
        }
    }
    assert!([Note::Short, Note::Bad].iter().all(|&note| notes.iter().any(|it| it.has(note))));
}

/// No lane has a part in it, so nothing shows its protocol.
#[test]
fn so_is_one_with_a_quorum_of_plain_reports() {
    for (reporters, truth_ms) in (4..=7).flat_map(|it| (8..30).map(move |ms| (it, 100 * ms))) {
        for read in [valid(900), overrun()] {
            let mut net = Net::new(11, 2, 3);
            let block = net.submit();
            let order = net.order(block);
            net.report_all(&order[..3], block, valid(900));
            net.report_all(&order[3..4], block, timeout());
            net.read_all(&order[4..], block, read);
            let verdict =
                net.report_all(&order[4..][..reporters], block, valid(truth_ms)).verdicts.pop();
            let verdict = verdict.unwrap_or_else(|| net.verdict_within(60));
            assert_eq!(
                Vec::from_iter(
                    benchings(net.ledger.rules(), &verdict).iter().map(|it| it.validator)
                ),
                Vec::from_iter((0..11).filter(|&id| net.ledger.validator(id).benchings > 0)),
                "{reporters} read {read:?}, and report {truth_ms} ms"
            );
        }
    }
}
