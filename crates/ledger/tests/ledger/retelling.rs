//! A verdict alone shows whom it benched.

use crate::harness::*;
use crate::upgrade::released;
use lattice_frozen::FrozenLedger;
use lattice_ledger::{Ledger, benchings, may_be_unnoted, uncertain_benchings};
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

/// The same stories, and those in which some of the rest send plain reports.
#[test]
fn a_dispute_of_protocol_5_is_retold_rightly_or_not_for_sure() {
    let (mut mistaken, mut sure, mut doubted) = (0, 0, 0);
    for (readers, others) in (0..=7).flat_map(|it| (0..=7 - it).map(move |rest| (it, rest))) {
        for reading in [valid(400), overrun()] {
            for is_plain in [false, true] {
                let (net, verdict) = dispute_of_protocol_5(|block, rest| {
                    let other = |&by| match is_plain {
                        true => report(by, block, reading),
                        false => unable(by, block),
                    };
                    let readings = rest[..readers].iter().map(|&by| read(by, block, reading));
                    readings.chain(rest[readers..][..others].iter().map(other)).collect()
                });
                let retold = benchings(net.ledger.rules(), &verdict);
                let uncertain = uncertain_benchings(net.ledger.rules(), &verdict);
                for id in 0..11 {
                    let is_right = retold.iter().any(|it| it.validator == id)
                        == (net.ledger.validator(id).benchings > 0);
                    assert!(is_right || uncertain.contains(&id), "{id} in {verdict:?}");
                    mistaken += usize::from(!is_right);
                }
                sure += usize::from(uncertain.is_empty());
                doubted += uncertain.len();
            }
        }
    }
    assert_eq!((sure, mistaken, doubted), (20, 128, 322));
}

/// Four read the block as bad, and the rest stay silent.
#[test]
#[should_panic(expected = "it is not retold for sure")]
fn known_issue_k56_a_dispute_of_protocol_5_is_retold_for_sure() {
    let (net, verdict) = dispute_of_protocol_5(|block, rest| {
        rest[..4].iter().map(|&by| read(by, block, overrun())).collect()
    });
    assert!(verdict.disputed);
    let rules = net.ledger.rules();
    let retold = Vec::from_iter(benchings(rules, &verdict).iter().map(|it| it.validator));
    let benched = Vec::from_iter((0..11).filter(|&id| net.benched(id).is_some()));
    let uncertain = uncertain_benchings(rules, &verdict);
    assert_eq!((retold, uncertain), (benched, Vec::new()), "it is not retold for sure");
}

#[test]
fn only_a_verdict_between_heights_that_allow_protocol_5_can_be_of_it() {
    let genesis = Genesis::for_test(0, rules(11, 2, 3), |_| String::new());
    for (first, by, may_be) in
        [(4, 4, false), (4, 5, true), (4, 6, true), (5, 6, true), (6, 6, false)]
    {
        let genesis = Genesis { version: first, ..genesis.clone() };
        let by = Header { version: by, ..Header::default() };
        assert_eq!(may_be_unnoted(&genesis, None, &by), may_be);
    }
}

/// Of eleven, three vouch and one objects. `answers` gives the entries of the rest.
fn dispute_of_protocol_5(
    answers: impl Fn(BlockRef, &[ValidatorId]) -> Vec<Entry>,
) -> (Net, Verdict) {
    let mut net = Net::cold(rules(11, 2, 3));
    let genesis =
        Genesis { version: 5, ..Genesis::for_test(0, rules(11, 2, 3), |_| String::new()) };
    let (mut frozen, mut height) = (FrozenLedger::genesis(&genesis).unwrap(), 0);
    let mut log = |net: &mut Net, entries: Vec<Entry>| {
        height += 1;
        let header = Header {
            version: 5,
            height,
            view: height,
            time_us: height * SECOND,
            ..Header::default()
        };
        let (beacon, none) = ((header.digest(), Signature::default()), [(); 0].as_slice());
        let body = (beacon, released(entries), none, none, none, Signers::default(), false, false);
        let (next, mut replayed) =
            frozen.replay(&header, &postcard::to_stdvec(&body).unwrap()).unwrap();
        (net.ledger, frozen) = (Ledger::from(next.inheritance()), next);
        replayed.verdicts.pop()
    };
    let hellos = (0..11).map(|by| net.hello(by, PROBE_NS)).collect();
    log(&mut net, hellos);
    log(&mut net, vec![Entry::Block(signed(block(0, 0)))]);
    let block = block(0, 0).reference();
    let order = net.order(block);
    log(&mut net, order[..3].iter().map(|&by| report(by, block, valid(400))).collect());
    log(&mut net, vec![report(order[3], block, timeout())]);
    let at_once = log(&mut net, answers(block, &order[4..]));
    let verdict = at_once.or_else(|| (0..400).find_map(|_| log(&mut net, Vec::new()))).unwrap();
    (net, verdict)
}
