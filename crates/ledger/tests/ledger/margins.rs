//! From the logging to an undisputed verdict.

use crate::harness::*;
use lattice_ledger::{AlarmKind, Answer, Phase};
use lattice_protocol::*;

fn passes(by: &[ValidatorId], block: BlockRef, pass: fn(u16, BlockRef) -> Entry) -> Vec<Entry> {
    by.iter().map(|&validator| pass(validator, block)).collect()
}

#[test]
fn a_block_is_accepted_at_its_margin_and_each_silence_costs_an_approval() {
    for silent in [0, 1, 7] {
        let mut net = Net::new(900, 3, 30);
        let (block, _) = net.backed();
        let order = net.order(block);
        let needed = &order[3 + silent..35 + 2 * silent];
        assert_eq!(net.report_all(&needed[1..], block, valid(400)).verdicts, []);
        let verdict = net.report_all(&needed[..1], block, valid(400)).verdicts.remove(0);
        assert_eq!((verdict.decision, verdict.reason), (Decision::Accept, None));
    }
}

#[test]
fn one_height_can_back_and_accept_but_approvals_alone_do_neither() {
    let mut net = Net::new(900, 3, 30);
    let [good, long] = [net.submit(), net.submit()];
    let verdicts = net.report_all(&net.checkers(good), good, valid(1000)).verdicts;
    assert_eq!(verdicts[0].decision, Decision::Accept);
    let verdicts = net.report_all(&net.checkers(long), long, valid(1001)).verdicts;
    assert_eq!(verdicts[0].reason, Some(Reason::Refused));
}

#[test]
fn the_backers_are_the_vouchers_in_the_prefix_that_has_the_margin() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    let order = net.order(block);
    net.report_all(&order[..3], block, valid(1395));
    net.report_all(&order[20..24], block, valid(400));
    assert_eq!(net.open(block).phase, Phase::Backing);
    net.report_all(&order[4..8], block, valid(400));
    let backers = net.open(block).reports_as(Role::Backer).map(|report| report.validator);
    assert!(backers.eq(order[4..7].iter().copied()));
}

#[test]
fn a_margin_of_passes_reject_a_block_with_their_cause() {
    let causes: [(fn(_, _) -> _, _); 2] = [(pass, Reason::Refused), (unable, Reason::Unavailable)];
    for (pass, reason) in causes {
        let mut net = Net::new(900, 3, 30);
        let block = net.submit();
        let order = net.order(block);
        assert_eq!(net.log(&passes(&order[..32], block, pass)).verdicts, []);
        let verdict = net.log(&passes(&order[32..33], block, pass)).verdicts.remove(0);
        assert_eq!((verdict.reason, verdict.disputed, verdict.alarm), (Some(reason), false, None));
    }
}

#[test]
fn withheld_data_rejects_a_backed_or_disputed_block_and_costs_no_validator() {
    for is_disputed in [false, true] {
        let mut net = Net::new(900, 3, 30);
        let block = if is_disputed { net.disputed().0 } else { net.backed().0 };
        let rest = &net.order(block)[4..];
        assert_eq!(net.log(&passes(&rest[..80], block, pass)).verdicts, []);
        let verdict = net.log(&passes(&rest[..37], block, unable)).verdicts.remove(0);
        assert_eq!((verdict.reason, verdict.disputed), (Some(Reason::Unavailable), is_disputed));
        assert_eq!(verdict.alarm, is_disputed.then_some(Alarm::NoQuorum));
        assert!((0..900).all(|validator| net.benched(validator).is_none()));
    }
}

#[test]
fn only_more_passes_than_liars_can_send_spare_the_opener_and_none_spare_contradicted_backers() {
    for (reports, passers, reason) in
        [(550, 301, Reason::Unavailable), (296, 300, Reason::Disputed)]
    {
        let mut net = Net::new(900, 3, 30);
        let (block, backers, opener) = net.disputed();
        let rest = net.unreported(block);
        net.report_all(&rest[40..][..reports], block, timeout());
        let mut verdicts = net.log(&passes(&rest[rest.len() - passers..], block, unable)).verdicts;
        let verdict = verdicts.pop().unwrap_or_else(|| net.verdict_within(35));
        assert_eq!((verdict.reason, net.benched(opener).is_none()), (Some(reason), passers > 300));
        assert!(backers.iter().all(|&backer| net.benched(backer).is_some() == (reports > 450)));
    }
}

/// A backed block on which a third is silent and a quarter lacks the data: too many for a margin,
/// and too few to be more than can lie. The rest find this time. Returns the silent.
fn stranded(net: &mut Net, time_ms: u64) -> (BlockRef, Vec<ValidatorId>) {
    let (block, _) = net.backed();
    let answer = |by| match by % 12 {
        0..4 => None,
        4..7 => Some(unable(by, block)),
        _ => Some(report(by, block, valid(time_ms))),
    };
    let answers = Vec::from_iter(net.unreported(block).into_iter().filter_map(answer));
    assert_eq!(net.log(&answers).verdicts, []);
    (block, net.unreported(block).into_iter().filter(|by| by % 12 < 4).collect())
}

#[test]
fn a_valid_block_whose_data_some_lack_has_its_verdict_within_the_minute() {
    for (time_ms, reason) in [(400, None), (1001, Some(Reason::Unavailable))] {
        let mut net = Net::new(900, 3, 30);
        stranded(&mut net, time_ms);
        let verdict = (0..60).find_map(|_| net.wait(1).verdicts.pop());
        assert_eq!(verdict.expect("no verdict within the minute").reason, reason);
    }
}

fn decision_while_they_answer_others(
    net: &mut Net,
    block: BlockRef,
    silent: &[ValidatorId],
) -> Decision {
    let mut verdicts = Vec::new();
    for _ in 0..3 {
        verdicts.extend(net.wait(19).verdicts);
        let other = net.submit();
        verdicts.extend(net.log(&passes(silent, other, pass)).verdicts);
    }
    let verdict = verdicts.iter().find(|verdict| verdict.block() == block);
    verdict.expect("no verdict within the minute").decision
}

#[test]
fn so_it_has_if_the_silent_answer_other_blocks() {
    let mut net = Net::new(900, 3, 30);
    let (block, silent) = stranded(&mut net, 400);
    assert_eq!(decision_while_they_answer_others(&mut net, block, &silent), Decision::Accept);
}

/// Any of the three thirds may be the liars, so the block may be good, or invalid.
#[test]
#[should_panic(expected = "no verdict within the minute")]
fn known_issue_so_it_has_if_those_who_vouch_could_all_be_lying() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    let rest = net.unreported(block);
    let third = |nth| Vec::from_iter(rest.iter().copied().skip(nth).step_by(3));
    let (lacking, silent, approving) = (third(0), third(1), third(2));
    net.log(&passes(&[&lacking[..], &approving[..1]].concat(), block, unable));
    net.report_all(&approving[2..], block, valid(400));
    decision_while_they_answer_others(&mut net, block, &silent);
}

/// Here those who claim to lack the data lie, and the silent are honest lanes with a backlog.
#[test]
fn a_block_waits_for_silent_validators_that_are_heard_or_have_hinted() {
    let mut net = Net::new(900, 3, 30);
    let (block, silent) = stranded(&mut net, 1001);
    for _ in 0..10 {
        assert_eq!(net.wait(25).verdicts, []);
        net.greet(silent.clone());
    }
    assert_eq!(net.report_all(&silent, block, valid(400)).accepted.len(), 1);

    for (time_ms, decisions) in [(1001, &[][..]), (400, &[Decision::Accept])] {
        let mut net = Net::new(4, 1, 2);
        let (block, _) = net.backed();
        let (order, cause) = (net.order(block), PassCause::Unsure { estimate_us: 400_000 });
        let hint = Entry::Pass(signed(Pass { validator: order[2], block, cause }));
        net.log(&[unable(order[1], block), hint, report(order[3], block, valid(time_ms))]);
        assert_eq!(Vec::from_iter(net.wait(200).verdicts.iter().map(|it| it.decision)), decisions);
    }
}

/// The fourth is down. The pass may be for missing data or a stalled worker, or be a liar's.
#[test]
fn one_pass_in_a_bare_quorum_does_not_cost_a_good_block() {
    for pass in [unable, pass] {
        let mut net = Net::new(4, 1, 2);
        let block = net.submit();
        let order = net.order(block);
        net.log_one(pass(order[1], block));
        net.report_all(&[order[0], order[3]], block, valid(400));
        assert_eq!(net.wait(11).verdicts, [], "who has refused may yet object");
        assert_eq!(net.verdict_within(1).decision, Decision::Accept);
    }
}

#[test]
fn without_a_margin_it_takes_a_quorum_with_an_honest_vouch_and_no_more_against_than_can_lie() {
    let cases = [([11, 0, 9], true), ([10, 1, 9], false), ([11, 0, 8], false)];
    for ([vouches, near, against], is_accepted) in
        cases.into_iter().chain([([11, 0, 10], true), ([11, 0, 11], false)])
    {
        let mut net = Net::new(30, 3, 5);
        let block = net.submit();
        let order = net.order(block);
        net.log(&passes(&order[3..][..against], block, pass));
        net.report_all(&order[15..][..near], block, valid(1001));
        net.report_all(&[&order[..3], &order[33 - vouches..]].concat(), block, valid(1000));
        assert_eq!(net.open(block).phase, Phase::Checking);
        assert_eq!(
            net.wait(12).accepted.len(),
            usize::from(is_accepted),
            "{vouches} {near} {against}"
        );
    }
}

#[test]
fn a_block_whose_data_came_too_late_for_some_is_unavailable_within_the_minute() {
    let mut net = Net::new(4, 1, 2);
    let (block, _) = net.backed();
    let order = net.order(block);
    net.after(34 * SECOND, &[unable(order[1], block), report(order[3], block, valid(1200))]);
    assert_eq!(net.wait(11).verdicts, []);
    assert_eq!(net.verdict_within(1).reason, Some(Reason::Unavailable));
}

#[test]
fn an_early_objection_that_is_the_last_answer_does_not_refuse_a_block_with_its_vouches() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let order = net.order(block);
    net.log(&passes(&order[..14], block, pass));
    net.report_all(&order[15..], block, valid(900));
    assert_eq!(net.log(&[report(order[14], block, timeout())]).verdicts, []);
    net.wait(1);
    assert_eq!(net.open(block).reports_as(Role::Backer).count(), 3);
}

#[test]
fn a_split_quorum_decides_the_backing_once_no_one_else_answers() {
    for vouches in [2, 3] {
        let mut net = Net::new(30, 3, 5);
        let block = net.submit();
        let order = net.order(block);
        net.log(&passes(&order[..15], block, pass));
        net.report_all(&order[15..15 + vouches], block, valid(900));
        net.wait(60);
        assert_eq!(net.open(block).phase, Phase::Backing, "no quorum has answered");
        if vouches == 3 {
            net.greet([order[29]]);
            net.report_all(&order[18..20], block, valid(900));
            net.wait(10);
            net.greet([order[28]]);
            assert_eq!(net.open(block).phase, Phase::Backing, "some who are alive may yet answer");
            net.wait(2);
            assert_eq!(net.open(block).reports_as(Role::Backer).count(), 3);
        } else {
            net.report_all(&order[17..20], block, valid(1200));
            assert_eq!(net.verdict_within(12).reason, Some(Reason::Refused));
        }
    }
}

#[test]
fn a_few_that_read_just_over_the_limit_leave_a_small_network_its_last_word() {
    for (last_ms, backer) in [(900, 3), (1010, 3), (1500, 1)] {
        let mut net = Net::new(4, 1, 2);
        let block = net.submit();
        let order = net.order(block);
        let early =
            order.iter().zip([1200, 1100, 1300]).map(|(&v, ms)| report(v, block, valid(ms)));
        assert_eq!(net.log(&early.collect::<Vec<_>>()).verdicts, []);
        assert_eq!(net.open(block).phase, Phase::Backing);
        let accepted = net.report_all(&order[3..], block, valid(last_ms)).accepted.remove(0);
        let backers = accepted.open.reports_as(Role::Backer).map(|report| report.validator);
        assert_eq!(backers.collect::<Vec<_>>(), [order[backer]]);
    }
}

#[test]
fn supporters_make_up_for_vouches_only_if_they_cannot_all_be_lying() {
    for supporters in [4, 5] {
        let mut net = Net::new(12, 3, 4);
        let block = net.submit();
        let order = net.order(block);
        net.report_all(&order[11..], block, valid(900));
        net.report_all(&order[12 - supporters..11], block, valid(1400));
        net.log(&passes(&order[4..12 - supporters], block, pass));
        if supporters == 4 {
            assert_eq!(net.verdict_within(12).reason, Some(Reason::Refused));
        } else {
            net.wait(12);
            assert_eq!(net.open(block).reports_as(Role::Backer).count(), 3);
            assert_eq!(net.open(block).answer(order[11]), Answer::Vouch);
        }
    }
}

#[test]
fn no_clock_rejects_a_block_that_makes_progress() {
    let mut net = Net::new(30, 3, 5);
    let [block, abandoned] = [net.submit(), net.submit()];
    let mut verdicts = Vec::new();
    for validator in net.checkers(block) {
        verdicts.extend(net.after(299 * SECOND, &[report(validator, block, valid(400))]).verdicts);
    }
    let ends = verdicts.iter().map(|verdict| (verdict.block(), verdict.reason, verdict.alarm));
    let unchecked = (abandoned, Some(Reason::Unchecked), Some(Alarm::Unchecked));
    assert!(ends.eq([unchecked, (block, None, None)]));
    let is_raised = |kind| net.ledger.alarms().iter().any(|alarm| alarm.kind == kind);
    assert!(is_raised(AlarmKind::Unchecked) && is_raised(AlarmKind::Overloaded));
}

#[test]
fn a_rejection_or_a_long_block_puts_its_shard_in_doubt_for_eight_blocks() {
    for time_ms in [1500, 0] {
        let mut net = Net::new(90, 3, 20);
        let mut margins = Vec::new();
        for slot in 0..10 {
            let block = net.log(&[Entry::Block(signed(block(0, slot)))]).logged[0];
            margins.push(net.open(block).backing_margin);
            if slot == 0 && time_ms == 0 {
                net.log(&passes(&net.order(block), block, pass));
                continue;
            }
            net.report_all(&net.backers(block), block, valid(1000));
            net.report_all(
                &net.unreported(block),
                block,
                valid(if slot == 0 { time_ms } else { 900 }),
            );
        }
        assert_eq!(margins, [3, 6, 6, 6, 6, 6, 6, 6, 6, 3]);
    }
}

#[test]
fn a_block_that_is_logged_before_the_start_gets_the_first_reference() {
    let mut net = Net::cold(rules(9, 1, 2));
    let block = net.submit();
    net.greet(0..9);
    assert!(net.ledger.calibration_for(net.open(block), 0).is_some());
}

#[test]
fn a_split_quorum_does_not_wait_for_the_dead_to_back_a_block() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let order = net.order(block);
    net.log(&passes(&order[..15], block, pass));
    net.wait(12);
    net.report_all(&order[15..20], block, valid(900));
    assert_eq!(net.open(block).reports_as(Role::Backer).count(), 3);
}
