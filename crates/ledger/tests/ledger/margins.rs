//! From the logging to an undisputed verdict.

use crate::harness::*;
use lattice_ledger::{AlarmKind, Class, MAX_LEDGER_BYTES, Phase};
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
        assert_eq!(net.read_all(&needed[1..], block, valid(400)).verdicts, []);
        let verdict = net.read_all(&needed[..1], block, valid(400)).verdicts.remove(0);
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
    assert_eq!(net.open(block).backers, order[4..7]);
}

#[test]
fn a_margin_of_passes_reject_a_block_with_their_cause() {
    let causes: [(fn(_, _) -> _, _); 2] = [(pass, Reason::Refused), (unable, Reason::Unavailable)];
    for (pass, reason) in causes {
        let mut net = Net::new(900, 3, 30);
        let block = net.submit();
        let order = net.order(block);
        assert_eq!(net.log(&passes(&order[..34], block, pass)).verdicts, []);
        let verdict = net.log(&passes(&order[34..35], block, pass)).verdicts.remove(0);
        assert_eq!((verdict.reason, verdict.disputed, verdict.alarm), (Some(reason), false, None));
    }
}

#[test]
fn withheld_data_rejects_a_backed_or_disputed_block_and_costs_no_validator() {
    for class in [None, Some(Class::Short), Some(Class::Bad)] {
        let mut net = Net::new(900, 3, 30);
        let block = if let Some(class) = class { net.disputed(class).0 } else { net.backed().0 };
        let verdict = net.log(&passes(&net.silent(block)[..80], block, unable)).verdicts.remove(0);
        assert_eq!(
            (verdict.reason, verdict.disputed),
            (Some(Reason::Unavailable), class.is_some())
        );
        assert_eq!(verdict.alarm, class.map(|_| Alarm::NoQuorum));
        assert!((0..900).all(|validator| net.benched(validator).is_none()));
    }
}

#[test]
fn only_more_passes_than_liars_can_send_spare_the_opener() {
    for (passers, reason) in [(301, Reason::Unavailable), (300, Reason::Disputed)] {
        let mut net = Net::new(900, 3, 30);
        let (block, _, opener) = net.disputed(Class::Short);
        let mut verdicts =
            net.log(&passes(&net.order(block)[900 - passers..], block, unable)).verdicts;
        let verdict = verdicts.pop().unwrap_or_else(|| net.verdict_within(35));
        assert_eq!((verdict.reason, net.benched(opener).is_none()), (Some(reason), passers > 300));
    }
}

/// A backed block on which a third is silent and a quarter lacks the data: too many for a margin,
/// and too few to be more than can lie. The rest find this time. Returns the silent.
fn stranded(net: &mut Net, time_ms: u64) -> (BlockRef, Vec<ValidatorId>) {
    let (block, _) = net.backed();
    let answer = |by| match by % 12 {
        0..4 => None,
        4..7 => Some(unable(by, block)),
        _ => Some(read(by, block, valid(time_ms))),
    };
    let answers = Vec::from_iter(net.unreported(block).into_iter().filter_map(answer));
    let silent = net.unreported(block).into_iter().filter(|by| by % 12 < 4).collect();
    assert_eq!(net.log(&answers).verdicts, []);
    (block, silent)
}

#[test]
fn a_valid_block_whose_data_some_lack_has_its_verdict_within_the_minute() {
    for time_ms in [400, 1001, 1400] {
        let mut net = Net::new(900, 3, 30);
        stranded(&mut net, time_ms);
        let verdict = (0..60).find_map(|_| net.wait(1).verdicts.pop());
        assert_eq!(verdict.expect("no verdict within the minute").reason, None);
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

/// Those who wait for its data are silent, for as long as the store is given.
#[test]
fn the_vouches_of_a_third_accept_no_block_that_the_rest_may_lack() {
    for (validators, faulty) in [(4, 1), (10, 3), (31, 10)] {
        for wait_s in [15, 30, 60, 100] {
            let mut net = Net::new(validators, 1, validators - 1);
            let block = net.submit();
            let order = net.order(block);
            let (rest, served) = order.split_at(order.len() - faulty - 1);
            net.read_all(served, block, valid(400));
            assert!((0..wait_s).all(|_| net.wait(1).accepted.is_empty()), "of {validators}");
            let verdict = net.log(&passes(rest, block, unable)).verdicts.remove(0);
            assert_eq!(verdict.reason, Some(Reason::Unavailable));
        }
    }
}

/// Of six, two are for it and two read over 2 s. Those may lie, unless a third reads 1.5 s or more.
#[test]
fn a_block_that_splits_a_quorum_near_twice_the_limit_waits_for_the_rest_only_if_it_may_be_good() {
    for time_ms in [400, 1401, 1499, 1500, 1750, 2000] {
        let mut net = Net::new(6, 1, 3);
        let block = net.submit();
        net.log(&[read(0, block, valid(1300)), read(1, block, valid(time_ms))]);
        net.read_all(&[2, 3], block, valid(2100));
        for _ in 0..50 {
            net.greet([4, 5]);
            net.wait(1);
        }
        assert_eq!(net.ledger.verdict_count(), u64::from(time_ms >= 1500), "{time_ms} ms");
    }
}

/// Of six, two lie and two are cut off for a minute.
#[test]
#[should_panic(expected = "a good block is rejected")]
fn known_issue_k124_a_third_of_liars_beside_an_unheard_third_rejects_no_good_block() {
    let mut net = Net::new(6, 1, 3);
    let block = net.submit();
    net.read_all(&[0, 1], block, valid(400));
    net.read_all(&[2, 3], block, reading(Finding::Invalid, 400));
    let mut verdicts = Vec::from_iter((0..60).flat_map(|_| net.wait(1).verdicts));
    verdicts.extend(net.read_all(&[4, 5], block, valid(400)).verdicts);
    assert_eq!(verdicts[0].decision, Decision::Accept, "a good block is rejected");
}

/// A backed block that a third approves and a third cannot run. Any of the thirds may be the liars,
/// so it may be good, or invalid. Returns the silent third.
fn deadlocked(net: &mut Net) -> (BlockRef, Vec<ValidatorId>) {
    let (block, _) = net.backed();
    let rest = net.silent(block);
    let third = |nth| Vec::from_iter(rest.iter().copied().skip(nth).step_by(3));
    let (lacking, approving) = (third(0), third(2));
    net.log(&passes(&[&lacking[..], &approving[..1]].concat(), block, unable));
    net.read_all(&approving[2..], block, valid(400));
    (block, net.silent(block))
}

#[test]
#[should_panic(expected = "no verdict within the minute")]
fn known_issue_k49_so_it_has_if_those_who_vouch_could_all_be_lying() {
    let mut net = Net::new(900, 3, 30);
    let (block, silent) = deadlocked(&mut net);
    decision_while_they_answer_others(&mut net, block, &silent);
}

/// Here those who claim to lack the data lie, and the silent are honest lanes with a backlog.
#[test]
fn a_third_against_a_third_waits_for_the_rest_only_while_those_are_heard() {
    let mut net = Net::new(900, 3, 30);
    let (block, silent) = deadlocked(&mut net);
    for _ in 0..10 {
        assert_eq!(net.wait(25).verdicts, []);
        net.greet([silent[0]]);
    }
    assert_eq!(net.read_all(&silent[..1], block, valid(400)).accepted.len(), 1);

    net.greet(0..900);
    deadlocked(&mut net);
    assert_eq!(net.wait(27).verdicts, []);
    // Its plain backers then wait 12 s for an objection.
    assert_eq!(net.verdict_within(13).reason, Some(Reason::Unavailable));
}

/// Too few are left for a margin or a tie, and the backers are still held to account.
#[test]
fn a_block_that_more_than_can_lie_are_against_is_bad_once_the_rest_are_gone() {
    let mut net = Net::new(10, 2, 3);
    let (block, ..) = net.objected();
    net.read_all(&net.silent(block)[..3], block, overrun());
    for (seconds, class) in [(12, None), (15, None), (1, Some(Class::Bad))] {
        net.wait(seconds);
        assert_eq!(net.open(block).class, class);
    }
    assert_eq!(net.verdict_within(27).alarm, Some(Alarm::NoQuorum));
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
fn a_tie_takes_a_quorum_and_an_honest_vote_for_the_class_that_wins() {
    let (accepted, refused) = (Some(None), Some(Some(Reason::Refused)));
    for ([ayes, long, against], end) in [
        ([11, 0, 9], accepted),
        ([11, 0, 8], None),
        ([10, 0, 10], None),
        ([11, 0, 11], refused),
        ([12, 0, 11], accepted),
        ([11, 5, 10], accepted),
        ([10, 11, 0], refused),
    ] {
        let mut net = Net::new(30, 3, 5);
        let block = net.submit();
        let order = net.order(block);
        net.log(&passes(&order[3..][..against], block, pass));
        net.read_all(&order[3 + against..][..long], block, valid(2001));
        net.read_all(&[&order[..3], &order[33 - ayes..]].concat(), block, valid(1000));
        assert_eq!(net.wait(11).verdicts, []);
        assert_eq!(net.wait(1).verdicts.pop().map(|it| it.reason), end, "{ayes} {long} {against}");
    }
}

#[test]
fn a_block_whose_data_came_too_late_for_some_has_its_verdict_within_the_minute() {
    let mut net = Net::new(4, 1, 2);
    let (block, _) = net.backed();
    let order = net.order(block);
    let answers = [unable(order[1], block), report(order[3], block, valid(1200))];
    assert_eq!(net.after(34 * SECOND, &answers).accepted.len(), 1);
}

#[test]
fn a_tie_on_an_old_block_waits_for_the_living_and_for_runs_that_go_on_but_not_for_the_dead() {
    for (is_one_heard, has_one_refused, waits) in
        [(false, false, false), (true, false, true), (false, true, true)]
    {
        let mut net = Net::new(9, 2, 3);
        net.wait(16);
        let block = net.submit();
        let order = net.order(block);
        net.greet(is_one_heard.then_some(order[8]));
        net.wait(12);
        let mut votes = Vec::from_iter(
            order[..5]
                .iter()
                .zip([400, 400, 3100, 3100, 3100])
                .map(|(&by, ms)| read(by, block, valid(ms))),
        );
        votes.push(if has_one_refused {
            pass(order[5], block)
        } else {
            read(order[5], block, overrun())
        });
        assert_eq!(net.log(&votes).verdicts.is_empty(), waits);
    }
}

#[test]
fn a_tie_needs_no_backing_and_its_first_vouchers_are_the_backers() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let order = net.order(block);
    net.log(&passes(&order[..9], block, pass));
    net.read_all(&order[19..], block, valid(900));
    assert_eq!(net.open(block).phase, Phase::Backing);
    assert_eq!(net.wait(12).accepted[0].open.backers, order[19..22]);
}

#[test]
fn a_few_that_read_just_over_the_limit_leave_a_small_network_its_last_word() {
    for last_ms in [900, 1010, 1500] {
        let mut net = Net::new(4, 1, 2);
        let block = net.submit();
        let order = net.order(block);
        let early = order.iter().zip([1200, 1100, 1300]).map(|(&v, ms)| read(v, block, valid(ms)));
        assert_eq!(net.log(&early.collect::<Vec<_>>()).verdicts, []);
        assert_eq!(net.read_all(&order[3..], block, valid(last_ms)).accepted.len(), 1);
    }
}

#[test]
fn a_liar_and_one_quick_processor_accept_no_overlong_block() {
    for (validators, checkers) in [(4, 1), (7, 2)] {
        let mut net = Net::new(validators, 1, checkers);
        let block = net.submit();
        let order = net.order(block);
        let (wrong, right) = order.split_at(net.ledger.rules().faulty() + 1);
        assert_eq!(net.read_all(wrong, block, valid(900)).verdicts, []);
        assert_eq!(net.read_all(right, block, overrun()).verdicts[0].reason, Some(Reason::Refused));
    }
}

#[test]
fn a_list_of_the_dead_spares_the_living_on_a_bad_block_too() {
    let mut net = Net::new(900, 3, 30);
    net.skip(0..300);
    let block = net.submit();
    let alive = Vec::from_iter(net.order(block).into_iter().filter(|&validator| validator >= 300));
    assert_eq!(net.log(&passes(&alive[..41], block, pass)).verdicts.len(), 1);
}

#[test]
fn a_plain_vouch_anywhere_backs_a_bad_block_on_which_a_quorum_has_voted() {
    for (is_plain, slashed) in [(true, 1), (false, 0)] {
        let mut net = Net::new(4, 1, 1);
        let block = net.submit();
        let [honest @ .., liar] = <[_; 4]>::try_from(net.order(block)).unwrap();
        net.log(&[if is_plain { report } else { read }(liar, block, valid(100))]);
        net.read_all(&honest, block, overrun());
        net.report_all(&honest, block, overrun().guarded());
        assert_eq!((net.ledger.verdict_count(), net.ledger.validator(liar).slashes), (1, slashed));
    }
}

#[test]
fn an_old_bad_block_is_disputed_only_if_plain_vouches_backed_it_and_someone_objects() {
    // A young one's dispute takes fewer vouches, and is otherwise the same.
    let young = [(0, 3, false), (0, 3, true)];
    let old = [(12, 2, true), (12, 3, false), (12, 3, true)];
    for (age_s, plain, is_objected_to) in old.into_iter().chain(young) {
        let mut net = Net::new(900, 3, 30);
        let block = net.submit();
        let order = net.order(block);
        net.wait(age_s);
        net.read_all(&order[plain..3], block, valid(900));
        net.report_all(&[&order[..plain], &order[9..12]].concat(), block, valid(900));
        let verdicts = net.read_until_band(block, overrun()).verdicts;
        assert_eq!(verdicts.is_empty(), plain == 3);
        if plain == 3 && is_objected_to {
            assert_eq!(net.log(&[guarded(order[3], block, overrun())]).opened, [block]);
            let backers = net.open(block).reports_as(Role::Backer).map(|it| it.validator);
            assert!(backers.eq(order[..3].iter().copied()));
        } else if plain == 3 {
            assert_eq!(net.wait(11).verdicts, []);
            assert_eq!(net.verdict_within(1).reason, Some(Reason::Refused));
        }
    }
}

#[test]
fn no_clock_rejects_a_block_and_one_that_no_one_answers_lapses_without_blame() {
    let mut net = Net::new(30, 3, 5);
    let [moving, abandoned] = [net.submit(), net.submit()];
    let (mut verdicts, mut lapsed) = (Vec::new(), Vec::new());
    for validator in net.checkers(moving) {
        let effects = net.after(299 * SECOND, &[report(validator, moving, valid(400))]);
        verdicts.extend(effects.verdicts);
        lapsed.extend(effects.lapsed);
    }
    let ends = verdicts.iter().map(|verdict| (verdict.block(), verdict.reason, verdict.alarm));
    assert_eq!((Vec::from_iter(ends), lapsed), (vec![(moving, None, None)], vec![abandoned]));
    let is_raised = |kind| net.ledger.alarms().iter().any(|alarm| alarm.kind == kind);
    assert!(is_raised(AlarmKind::Unchecked) && is_raised(AlarmKind::Overloaded));
    assert!(!is_raised(AlarmKind::BadProducer));

    net.log(&[Entry::Block(signed(block(abandoned.shard, abandoned.slot)))]);
    assert_eq!(net.open(abandoned).backing_margin, 3, "its shard is in doubt");
    let verdicts = net.read_all(&net.order(abandoned), abandoned, valid(400)).verdicts;
    assert_eq!((verdicts[0].block(), verdicts[0].reason), (abandoned, None));
}

#[test]
fn a_three_way_split_lapses_and_is_accepted_when_it_is_sent_again() {
    let mut net = Net::new(900, 3, 30);
    let (split, silent) = deadlocked(&mut net);
    let lapse = (0..13).map(|_| {
        net.greet([silent[0]]);
        net.wait(25)
    });
    let effects = Vec::from_iter(lapse);
    assert!(effects.iter().all(|it| it.verdicts.is_empty()));
    assert!(effects.iter().any(|it| it.lapsed == [split]));
    net.log(&[Entry::Block(signed(block(split.shard, split.slot)))]);
    assert_eq!(net.read_all(&net.order(split), split, valid(400)).accepted.len(), 1);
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
fn no_accepted_rules_let_a_third_fill_a_sample() {
    for validators in [20, 21, 40, 100, 900, 2000] {
        let checkers = (1..).find(|&it| rules(validators, 1, it).validate().is_ok()).unwrap();
        let mut net = Net::new(validators, 1, checkers);
        let liars = Vec::from_iter(0..validators / 3);
        for _ in 0..300 {
            let block = net.submit();
            assert!(
                net.read_all(&liars, block, valid(400)).accepted.is_empty(),
                "among {validators}"
            );
            net.read_all(&net.silent(block), block, valid(400));
        }
        let fewer = Change::Rules(rules(validators, 1, checkers - 1));
        assert!(crate::changes::propose(&mut net, 0, &[fewer]).is_err());
    }
}

#[test]
#[should_panic(expected = "no snapshot can hold the ledger")]
fn known_issue_k132_a_thirds_plain_reports_leave_the_ledger_fit_for_a_snapshot() {
    let mut net = Net::cold(Rules { shards: 320, ..rules(900, 3, 30) });
    net.greet(0..900);
    let blocks = (0..2560).map(|nth| Entry::Block(signed(block(nth % 320, nth.into()))));
    let liars = Vec::from_iter(0..299);
    for some in net.log(&Vec::from_iter(blocks)).logged.chunks(256) {
        let lies = |&block| liars.iter().map(move |&by| report(by, block, valid(400)));
        net.log(&Vec::from_iter(some.iter().flat_map(lies)));
    }
    let bytes = postcard::to_stdvec(&net.ledger).unwrap().len();
    assert!(bytes <= MAX_LEDGER_BYTES, "no snapshot can hold the ledger: {bytes} bytes");
}
