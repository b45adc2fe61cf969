//! Liars who choose their slots, claims and moments.

use crate::harness::*;
use lattice_ledger::Class;
use lattice_protocol::*;

/// Validators below this number lie.
const LIARS: ValidatorId = 300;

#[test]
fn a_third_that_answers_first_cannot_make_a_dispute_free() {
    for length_ms in [1500, 1900, 2100, 2400, 2700] {
        let mut net = Net::new(900, 3, 30);
        let block = net.submit();
        let backers = net.backers(block);
        net.report_all(&backers, block, valid(1000));
        let opener = net.checkers(block)[0];
        net.log(&[report(opener, block, overrun())]);
        let others = net.unreported(block);
        let (liars, honest) = others.split_at(300 - backers.len() - 1);
        net.report_all(liars, block, valid(1500));
        let scattered = |&v: &ValidatorId| valid(length_ms * (75 + u64::from(v) % 51) / 100);
        let verdict = honest.chunks(100).find_map(|some| {
            let reports: Vec<_> = some.iter().map(|v| report(*v, block, scattered(v))).collect();
            net.after(SECOND, &reports).verdicts.pop()
        });
        let verdict = verdict.unwrap_or_else(|| net.wait(35).verdicts.remove(0));
        let pays = |&party: &ValidatorId| net.benched(party).is_some();
        assert!(
            pays(&opener) || backers.iter().all(pays),
            "{length_ms} ms, closed with {} reports",
            verdict.reports.len()
        );
    }
}

/// Liars lead every height, name the honest to be skipped, and are all who are heard.
#[test]
fn liars_alone_get_no_block_accepted_refused_or_found_unavailable() {
    let lies: [fn(_, _) -> _; 5] = [
        |liar, block| report(liar, block, valid(100)),
        |liar, block| read(liar, block, valid(100)),
        |liar, block| read(liar, block, overrun()),
        pass,
        unable,
    ];
    let mut net = Net::new(900, 3, 30);
    net.skip(LIARS..2 * LIARS);
    for round in 0..240 {
        let block = net.submit();
        let entries: Vec<_> = (0..LIARS).map(|liar| lies[round % 5](liar, block)).collect();
        assert_eq!(net.after(SECOND, &entries).verdicts, []);
    }
}

/// They are half of a walk, and their leader logs no more of the honest than the block needs.
#[test]
fn liars_cannot_forge_a_length() {
    let mut net = Net::new(900, 3, 30);
    net.skip(LIARS..2 * LIARS);
    for _ in 0..300 {
        let block = net.submit();
        let mut accepted = net.report_all(&Vec::from_iter(0..LIARS), block, valid(150)).accepted;
        for honest in net.order(block).into_iter().filter(|&validator| validator >= 2 * LIARS) {
            if accepted.is_empty() {
                accepted = net.report_all(&[honest], block, valid(500)).accepted;
            }
        }
        assert!(accepted[0].length.is_none_or(|length| length.scale(1) > 490_000));
    }
}

#[test]
fn liars_who_approve_from_outside_the_sample_do_not_set_a_length() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    net.report_all(&net.order(block)[603..], block, valid(150));
    let effects = net.report_all(&net.checkers(block), block, valid(400));
    assert_eq!(effects.accepted[0].length.map(|it| (it.scale(1) + 500) / 1000), Some(400));
}

#[test]
fn liars_who_approve_from_outside_the_sample_cost_an_honest_opener_nothing() {
    let mut net = Net::new(900, 3, 30);
    let (block, backers) = net.backed();
    let order = net.order(block);
    net.report_all(&order[603..], block, valid(150));
    net.report_all(&order[3..41], block, overrun());
    assert_eq!(net.open(block).class, Some(Class::Bad));
    assert_eq!(net.verdict_within(35).alarm, Some(Alarm::NoQuorum));
    assert!((0..900).filter(|&id| net.benched(id).is_some()).eq(backers));
}
