use crate::harness::*;
use lattice_ledger::{AlarmKind, Awaited, Band, BenchCause, Class, INITIAL_STAKE};
use lattice_protocol::*;
use std::ops::Range;

#[test]
fn lying_backers_lose_their_whole_stake() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed(Class::Bad);
    let verdict = net.report_all(&net.unreported(block), block, timeout()).verdicts.remove(0);
    assert_eq!((verdict.decision, &verdict.slashed), (Decision::Reject, &backers));
    let count = |role| verdict.reports.iter().filter(|report| report.role == role).count();
    assert_eq!([Role::Backer, Role::Checker, Role::Escalation].map(count), [3, 5, 22]);
    let backer = net.ledger.validators()[usize::from(backers[0])];
    assert_eq!((backer.stake, net.benched(backers[0])), (0, Some(BenchCause::Backer)));
    let penalty = |&validator| Penalty { validator, side: Side::TooLow, lost: INITIAL_STAKE };
    assert_eq!(verdict.penalties, Some(backers.iter().map(penalty).collect()));
}

#[test]
fn a_false_objector_loses_a_tenth() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed(Class::Short);
    let verdict = net.report_all(&net.unreported(block), block, valid(450)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
    assert_eq!(net.ledger.validators()[usize::from(objector)].stake, INITIAL_STAKE / 10 * 9);
    let penalty = Penalty { validator: objector, side: Side::TooHigh, lost: INITIAL_STAKE / 10 };
    assert_eq!(verdict.penalties, Some(vec![penalty]));
}

#[test]
fn a_short_window_rejects_and_raises_an_alarm() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed(Class::Short);
    net.report_all(&net.unreported(block)[..15], block, valid(400));
    assert_eq!(net.wait(34).verdicts, []);
    let effects = net.wait(1);
    let verdict = &effects.verdicts[0];
    assert_eq!((verdict.decision, verdict.alarm), (Decision::Reject, Some(Alarm::NoQuorum)));
    assert!(verdict.slashed.is_empty());
    assert_eq!(net.ledger.alarms(), effects.alarms);
    assert_eq!(
        (effects.alarms[0].kind, effects.alarms[0].block),
        (AlarmKind::NoQuorum, Some(block))
    );
}

#[test]
fn liars_in_the_first_quorum_do_not_close_the_dispute() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed(Class::Bad);
    let rest = net.unreported(block);
    net.report_all(&rest[..5], block, valid(400));
    net.report_all(&rest[5..23], block, timeout());
    assert_eq!((net.wait(2).verdicts, net.wait(2).verdicts), (vec![], vec![]));

    let mut verdicts = net.report_all(&rest[23..24], block, timeout()).verdicts;
    verdicts.extend(net.wait(2).verdicts);
    assert_eq!(verdicts[0].slashed.len(), 8);
    assert!(backers.iter().all(|backer| verdicts[0].slashed.contains(backer)));
}

#[test]
fn a_bare_quorum_slashes_no_one_but_benches_the_liar() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed(Class::Short);
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let verdict = net.wait(35).verdicts.remove(0);
    assert_eq!((verdict.alarm, verdict.slashed), (Some(Alarm::Inconclusive), vec![]));
    let benched = (0..30).filter(|&v| net.ledger.validators()[usize::from(v)].benched.is_some());
    assert!(benched.eq([objector]));
}

#[test]
fn an_overlong_block_is_rejected_with_exactly_a_quorum_up() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, objector) = net.disputed(Class::Bad);
    net.report_all(&net.unreported(block)[..16], block, valid(4000));
    let verdict = net.wait(35).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Reject, vec![]));
    assert_eq!((net.benched(backers[0]), net.benched(objector)), (Some(BenchCause::Backer), None));
}

#[test]
fn validators_that_seem_gone_are_waited_for_while_they_could_save_the_block() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.disputed(Class::Short);
    let rest = net.unreported(block);
    net.report_all(&rest[..16], block, valid(400));
    assert!((0..23).all(|_| net.wait(1).verdicts.is_empty()));
    let verdict = net.report_all(&rest[16..17], block, valid(400)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
}

#[test]
fn no_length_of_block_gives_a_free_dispute() {
    for time_ms in (500..5000).step_by(50) {
        let mut net = Net::new(30, 1, 5);
        let block = net.submit();
        let backer = net.backers(block)[0];
        net.log_one(report(backer, block, valid(1000)));
        let accuser = net.checkers(block)[0];
        net.log_one(report(accuser, block, overrun()));
        let others = &net.silent(block)[..18];
        assert_eq!(net.read_all(others, block, valid(time_ms)).opened, [block]);
        // With exactly a quorum no one can be slashed.
        net.report_all(others, block, valid(time_ms));
        assert_eq!(net.wait(35).verdicts[0].slashed, [0; 0]);
        let benched = (net.benched(accuser).is_some(), net.benched(backer).is_some());
        assert_eq!(benched, (time_ms <= 2000, time_ms > 2000), "{time_ms} ms");
    }
}

#[test]
fn the_backer_of_a_good_block_is_not_benched_for_noise() {
    let mut net = Net::new(30, 3, 5);
    let (block, backers, _) = net.disputed(Class::Short);
    net.report_all(&net.unreported(block), block, valid(790));
    assert_eq!(net.benched(backers[0]), None);
}

#[test]
fn without_a_quorum_the_class_says_who_is_benched() {
    for class in [Class::Short, Class::Bad] {
        let mut net = Net::new(30, 3, 5);
        let (block, backers, opener) = net.disputed(class);
        net.report_all(&net.silent(block)[..9], block, overrun());
        assert_eq!(net.wait(35).verdicts[0].alarm, Some(Alarm::NoQuorum));
        let benched = Vec::from_iter((0..30).filter(|&id| net.benched(id).is_some()));
        assert_eq!(benched, if class == Class::Short { vec![opener] } else { backers });
    }
}

#[test]
fn a_window_ends_by_an_age_of_55_s_unless_the_block_is_older_or_may_be_good() {
    let (bad, short) = (overrun(), valid(400));
    for (reading, opened_s, closed_s) in [
        (bad, 10, 45),
        (bad, 40, 55),
        (bad, 70, 105),
        (short, 10, 45),
        (short, 40, 75),
        (short, 70, 105),
    ] {
        let mut net = Net::new(30, 3, 5);
        let (block, ..) = net.objected();
        net.wait(opened_s);
        net.read_until_band(block, reading);
        net.wait(14);
        net.greet(0..30);
        let verdict = net.verdict_within(36);
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
        assert_eq!(verdict.reason, Some(Reason::Disputed));
    }
}

/// Of 30, ten are down and one objects, so no quorum can approve.
#[test]
fn so_does_that_of_a_short_block_which_the_living_cannot_accept() {
    for (living, closed_s) in [(20, 55), (21, 75)] {
        let mut net = Net::new(30, 3, 5);
        let (block, ..) = net.objected();
        net.wait(40);
        let silent = net.silent(block);
        net.read_all(&silent[..living - 4], block, valid(400));
        net.wait(14);
        net.greet(silent[..living - 4].to_vec());
        let verdict = net.verdict_within(22);
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
    }
}

#[test]
fn a_dispute_with_a_quorum_is_prolonged_only_by_lanes_that_save_an_older_one_and_still_owe_it() {
    for (savers, is_renewed) in [(21, false), (22, true)] {
        let mut net = Net::new(30, 3, 5);
        let [older, younger] = [(); 2].map(|()| net.submit());
        for (liar, block) in [(0, older), (1, younger)] {
            net.log(&[report(liar, block, timeout())]);
            assert_eq!(net.read_until_band(block, valid(400)).opened, [block]);
        }
        net.wait(20);
        // With its objector these are a quorum, and too few to slash that.
        net.report_all(&Vec::from_iter(2..21), younger, valid(400).guarded());
        net.report_all(&Vec::from_iter(1..savers), older, valid(400).guarded());
        let dispute = net.open(younger).dispute().unwrap();
        assert_eq!(dispute.deadline_us > dispute.opened_us + 35 * SECOND, is_renewed);
    }
}

#[test]
fn a_block_that_was_old_and_had_a_quorums_votes_gives_the_long_unheard_no_time_to_report() {
    for (opened_s, waits) in [(11, true), (12, false)] {
        let mut net = Net::new(30, 3, 5);
        net.wait(60);
        let (block, ..) = net.objected();
        net.wait(opened_s);
        let up = &net.silent(block)[..16];
        net.read_all(up, block, overrun());
        assert_eq!(net.report_all(up, block, overrun().guarded()).verdicts.is_empty(), waits);
    }
}

/// Disputes about good blocks, each with an opener from among the first ten of 30 validators.
fn queue(net: &mut Net, length: ValidatorId) -> Vec<BlockRef> {
    let open = |liar| {
        let block = net.backed_without(liar);
        net.log(&[report(liar, block, timeout())]);
        assert_eq!(net.read_until_band(block, valid(400)).opened, [block]);
        block
    };
    (0..length).map(open).collect()
}

fn unreported_among(net: &Net, block: BlockRef, ids: Range<ValidatorId>) -> Vec<ValidatorId> {
    ids.filter(|&id| !net.open(block).has_reported(id)).collect()
}

#[test]
fn a_dispute_keeps_its_window_while_it_waits_for_lanes_that_finish_older_ones() {
    for do_liars_make_up_quorums in [false, true] {
        let mut net = Net::new(30, 3, 5);
        let blocks = queue(&mut net, 6);
        for &block in blocks.iter().filter(|_| do_liars_make_up_quorums) {
            net.report_all(&unreported_among(&net, block, 0..10), block, timeout());
            net.report_all(&unreported_among(&net, block, 10..20), block, valid(400));
        }
        for block in blocks {
            assert_eq!(net.wait(25).verdicts, []);
            net.greet(10..30);
            let honest = unreported_among(&net, block, 10..30);
            let verdict = net.report_all(&honest, block, valid(400)).verdicts.pop();
            let verdict = verdict.unwrap_or_else(|| net.verdict_within(2));
            assert_eq!((verdict.block(), verdict.decision), (block, Decision::Accept));
        }
    }
}

#[test]
fn neither_fewer_than_a_quorum_nor_younger_disputes_prolong_a_window() {
    for (finished, reporters) in [(0, 19), (2, 30)] {
        let mut net = Net::new(30, 3, 5);
        let blocks = queue(&mut net, 3);
        net.wait(20);
        // With its backers and its opener.
        let others = net.unreported(blocks[finished]);
        net.report_all(&others[..reporters - 4], blocks[finished], valid(400));
        let verdicts = net.wait(15).verdicts;
        let starved = verdicts.iter().find(|verdict| verdict.block() == blocks[1]).unwrap();
        assert_eq!(starved.alarm, Some(Alarm::NoQuorum));
    }
}

/// A third can vote against a good block for free, and an honest processor can be far off.
#[test]
fn a_short_block_keeps_the_time_that_the_queue_gave_it_while_a_quorum_may_report() {
    let mut net = Net::new(900, 3, 30);
    let [(older, ..), (block, ..)] = [Class::Short; 2].map(|class| net.disputed(class));
    net.wait(30);
    net.report_all(&net.unreported(older), older, valid(400));
    assert_eq!(net.wait(10).verdicts, []);
    assert_eq!(net.read_all(&net.silent(block)[..400], block, overrun()).verdicts, []);
    assert_eq!(net.wait(24).verdicts, []);
}

/// No margin is for it, so those who overran must abstain.
#[test]
fn a_split_block_that_can_get_no_quorum_ends_by_an_age_of_55_s() {
    for (overrunning, closed_s) in [(10, 75), (11, 55)] {
        let mut net = Net::new(30, 3, 5);
        let (block, ..) = net.objected();
        net.wait(40);
        let silent = net.silent(block);
        let reading = |(place, &by)| {
            read(
                by,
                block,
                if place < overrunning {
                    overrun()
                } else {
                    valid(if place < 14 { 2500 } else { 1400 })
                },
            )
        };
        net.log(&Vec::from_iter(silent.iter().enumerate().map(reading)));
        net.wait(14);
        net.greet(0..30);
        let verdict = net.verdict_within(36);
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
    }
}

#[test]
fn a_few_censors_in_a_row_do_not_end_the_wait_for_a_report_that_would_save_the_block() {
    // The later dispute outlasts every wait for a slash.
    for opened_s in [0, 15] {
        let mut net = Net::new(30, 3, 5);
        let (block, _) = net.backed();
        net.wait(opened_s);
        net.greet(0..30);
        net.log_one(report(net.checkers(block)[0], block, timeout()));
        let rest = net.unreported(block);
        net.report_all(&rest[..16], block, valid(400));
        net.wait(15);
        net.greet([rest[16]]);
        assert!((0..18).all(|_| net.wait(1).verdicts.is_empty()));
        let verdict = net.report_all(&rest[16..17], block, valid(400)).verdicts.pop();
        assert_eq!(verdict.unwrap_or_else(|| net.verdict_within(2)).decision, Decision::Accept);
    }
}

/// A dispute with exactly a quorum, all but the backers against the block, and those who are missing.
fn short_of_a_slash(net: &mut Net) -> (BlockRef, Vec<ValidatorId>) {
    net.wait(60);
    let (block, ..) = net.objected();
    net.report_all(&net.unreported(block)[..16], block, timeout());
    assert_eq!(net.ledger.awaited(net.open(block)), Some(Awaited::Sanction));
    (block, net.unreported(block))
}

#[test]
fn the_unheard_are_given_up_once_a_slow_machine_could_have_reported() {
    let mut net = Net::new(30, 3, 5);
    short_of_a_slash(&mut net);
    assert!((0..7).all(|_| net.wait(1).verdicts.is_empty()));
    assert_eq!(net.verdict_within(1).alarm, Some(Alarm::Inconclusive));
    assert_eq!((0..30).filter_map(|validator| net.benched(validator)).count(), 3);
}

#[test]
fn those_who_look_alive_are_awaited_for_a_further_slash_until_12_s_after_the_quorum() {
    for do_report in [false, true] {
        let mut net = Net::new(30, 3, 5);
        net.wait(60);
        let block = net.submit();
        let vouches = net.backers(block).into_iter().zip([100, 400, 400]);
        net.log(&Vec::from_iter(vouches.map(|(by, ms)| report(by, block, valid(ms)))));
        net.report_all(&net.unreported(block)[..18], block, timeout());
        let missing = net.unreported(block);
        net.wait(5);
        net.greet(missing.clone());
        assert!((0..6).all(|_| net.wait(1).verdicts.is_empty()));
        if do_report {
            assert_eq!(
                net.report_all(&missing[..3], block, timeout()).verdicts[0].slashed.len(),
                3
            );
        } else {
            assert_eq!(net.verdict_within(1).slashed.len(), 1);
        }
    }
}

#[test]
fn a_lane_that_is_busy_or_restarting_for_20_s_still_gets_lying_backers_slashed() {
    let mut net = Net::new(30, 3, 5);
    let (block, missing) = short_of_a_slash(&mut net);
    net.greet(missing.clone());
    assert!((0..20).all(|_| net.wait(1).verdicts.is_empty()), "it closed with no one slashed");
    assert_eq!(net.report_all(&missing[..3], block, timeout()).verdicts[0].slashed.len(), 3);
}

#[test]
fn a_first_slash_is_awaited_until_the_missing_are_unheard_for_28_s_or_the_block_is_40_s_old() {
    for (opened_s, stay_alive, closed_s) in [(0, false, 28), (20, true, 40), (35, true, 47)] {
        let mut net = Net::new(30, 3, 5);
        let (block, _) = net.backed();
        net.wait(opened_s);
        let others = net.unreported(block);
        net.greet(others.iter().copied().filter(|_| stay_alive));
        net.report_all(&others[..17], block, timeout());
        let verdict = (0..).find_map(|second| {
            if stay_alive && second % 8 == 1 {
                let other = net.submit();
                net.log(&Vec::from_iter(others[17..].iter().map(|&by| pass(by, other))));
            }
            net.wait(1).verdicts.pop()
        });
        let verdict = verdict.unwrap();
        assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, closed_s);
    }
}

#[test]
fn on_slow_heights_a_wait_for_a_slash_leaves_the_block_six_of_them() {
    let mut net = Net::new(30, 3, 5);
    let (block, _) = net.backed();
    (0..5).for_each(|_| _ = net.wait(5));
    let others = net.unreported(block);
    net.after(
        5 * SECOND,
        &Vec::from_iter(others[..17].iter().map(|&by| report(by, block, timeout()))),
    );
    assert!(net.ledger.open_block(block.shard, block.slot).is_none());
}

#[test]
fn and_a_wait_for_a_rescue_ends_two_of_them_before_its_window() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    (0..4).for_each(|_| _ = net.wait(4));
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let classed_us = net.open(block).classed_us.unwrap();
    let verdict = (0..).find_map(|_| {
        let hellos = Vec::from_iter((0..30).map(|by| net.hello(by, PROBE_NS)));
        net.after(4 * SECOND, &hellos).verdicts.pop()
    });
    assert_eq!(verdict.map(|it| (it.closed_us - classed_us) / SECOND), Some(28));
}

#[test]
fn only_a_block_that_may_be_good_and_is_rejected_counts_as_given_up() {
    for (class, approvals, is_given_up) in
        [(Class::Short, 0, true), (Class::Short, 22, false), (Class::Bad, 0, false)]
    {
        let mut net = Net::new(30, 3, 5);
        let (block, ..) = net.disputed(class);
        net.report_all(&net.unreported(block)[..approvals], block, valid(400));
        let effects = (0..60).map(|_| net.wait(1)).find(|it| !it.verdicts.is_empty()).unwrap();
        assert_eq!(effects.given_up().count(), usize::from(is_given_up), "{class:?}, {approvals}");
    }
}

#[test]
fn an_answer_is_left_out_only_if_no_version_of_it_is_logged() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed(Class::Short);
    let author = net.silent(block)[0];
    let [first, second] = [400, 401].map(|ms| guarded(author, block, valid(ms)));
    let [reading, rereading] = [400, 401].map(|ms| read(author, block, valid(ms)));
    assert!(net.ledger.is_left_out(&reading, &[]) && net.ledger.is_left_out(&first, &[reading]));
    for (answer, logged) in [(second, first), (rereading, reading), (reading, first)] {
        assert!(!net.ledger.is_left_out(&answer, &[logged]), "{answer:?}");
    }
    net.log(&[first]);
    assert!(!net.ledger.is_left_out(&second, &[]));
}

/// Voters make a censor log the readings at the last moment, and the reports can only follow them.
#[test]
fn a_band_that_is_fixed_as_the_window_ends_leaves_time_for_the_reports() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let honest = &net.silent(block)[..22];
    let scattered = |(nth, &by)| read(by, block, valid(if nth < 2 { 60 } else { 400 }));
    net.log(&Vec::from_iter(honest[..6].iter().enumerate().map(scattered)));
    assert!(net.open(block).dispute().is_some() && net.open(block).band.is_none());
    let readings = Vec::from_iter(honest[6..15].iter().map(|&by| read(by, block, valid(400))));
    net.after(net.ledger.rules().window_us, &readings);
    net.wait(11);
    let reports = Vec::from_iter(honest.iter().map(|&by| guarded(by, block, valid(400))));
    let verdict = net.log(&reports).verdicts.pop().unwrap_or_else(|| net.verdict_within(2));
    assert_eq!(verdict.decision, Decision::Accept);
}

#[test]
fn stragglers_get_a_second_only_in_a_lone_dispute_that_most_have_finished() {
    for (reading, others, waits) in
        [(valid(400), 0, true), (valid(400), 1, false), (timeout(), 0, false)]
    {
        let mut net = Net::new(30, 3, 5);
        (0..others).for_each(|_| _ = net.disputed(Class::Short));
        let class = if reading == timeout() { Class::Bad } else { Class::Short };
        let (block, ..) = net.disputed(class);
        let verdicts = net.report_all(&net.unreported(block)[..22], block, reading).verdicts;
        assert_eq!((verdicts.is_empty(), !net.wait(1).verdicts.is_empty()), (waits, waits));
    }
}

#[test]
fn a_quick_blocks_stragglers_get_only_as_long_as_a_slow_machine_takes_to_run_it() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed(Class::Short);
    let Some(Band::Short { high_us, .. }) = net.open(block).band else { panic!("it has no band") };
    let wait_us = high_us * 3 / 2;
    assert!(wait_us < SECOND);
    assert!(net.report_all(&net.unreported(block)[..22], block, valid(400)).verdicts.is_empty());
    assert!(net.after(wait_us - 1, &[]).verdicts.is_empty());
    assert_eq!(net.after(1, &[]).verdicts.len(), 1);
}

/// Waiting for it would hold lanes that the other dispute needs.
#[test]
#[should_panic(expected = "the witness kept its stake")]
fn known_issue_k33_a_late_witness_that_lies_is_slashed_beside_other_disputes_too() {
    let slashes_beside = |others| {
        let mut net = Net::new(30, 3, 5);
        (0..others).for_each(|_| _ = net.disputed(Class::Short));
        let (block, ..) = net.disputed(Class::Short);
        let witnesses = net.unreported(block);
        net.report_all(&witnesses[..22], block, valid(400));
        net.log(&[report(witnesses[22], block, valid(2000))]);
        net.wait(1);
        net.ledger.validator(witnesses[22]).slashes
    };
    assert_eq!(slashes_beside(0), 1);
    assert_eq!(slashes_beside(1), 1, "the witness kept its stake");
}

#[test]
fn a_late_dispute_waits_for_the_dead_only_until_its_block_is_20_s_old() {
    let mut net = Net::new(30, 3, 5);
    net.wait(60);
    let (block, _) = net.backed();
    net.wait(15);
    net.log_one(report(net.checkers(block)[0], block, timeout()));
    net.report_all(&net.unreported(block)[..16], block, valid(400));
    let verdict = net.verdict_within(35);
    assert_eq!((verdict.closed_us - verdict.logged_us) / SECOND, 20);
}

#[test]
fn a_false_objection_that_comes_before_the_backing_is_slashed() {
    for takes_it_back in [false, true] {
        let mut net = Net::new(90, 3, 12);
        let block = net.submit();
        let mut order = net.order(block);
        let liar = order.remove(10);
        net.log_one(report(liar, block, timeout()));
        order.extend(takes_it_back.then_some(liar));
        let mut effects = vec![net.report_all(&order, block, valid(400))];
        effects.extend((0..60).map(|_| net.wait(1)));
        assert!(effects.iter().any(|it| !it.verdicts.is_empty()));
        let stake = net.ledger.validator(liar).stake;
        assert!(stake < INITIAL_STAKE, "the false objector kept its stake");
    }
}

#[test]
fn early_objections_open_one_dispute_for_each_objector() {
    let mut net = Net::new(90, 3, 12);
    let blocks = [net.submit(), net.submit()];
    let liar = (0..90).find(|it| blocks.iter().all(|&b| !net.backers(b).contains(it))).unwrap();
    net.log(&blocks.map(|block| report(liar, block, timeout())));
    let opened = blocks.map(|block| net.read_until_band(block, valid(400)).opened);
    assert_eq!(opened, [vec![blocks[0]], vec![]]);
}
