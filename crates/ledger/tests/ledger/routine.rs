use crate::harness::*;
use lattice_ledger::{Phase, Refusal, Standing};
use lattice_planner::DutyKind;
use lattice_protocol::*;

#[test]
fn good_blocks_are_accepted_at_every_size_with_a_third_down() {
    for (validators, backers, checkers) in [(4, 1, 2), (4, 2, 2), (40, 3, 8), (2000, 3, 30)] {
        let mut net = Net::new(validators, backers, checkers);
        let up = net.ledger.rules().quorum() as u16;
        assert!(!net.run_block(|_| Some(valid(400))).disputed);
        for _ in 0..40 {
            let verdict = net.run_block(|v| (v < up).then_some(valid(400)));
            assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![]));
            assert!(!verdict.disputed || validators < 2000);
        }
    }
}

#[test]
fn blocks_wait_for_the_start_and_late_starters_join() {
    let mut net = Net::cold(rules(6, 1, 2));
    let block = net.submit();
    net.greet(0..3);
    assert!(net.backers(block).is_empty());
    net.greet([3]);
    let backer = net.backers(block)[0];
    assert_eq!(net.agenda(backer).duties[0].kind, DutyKind::Back);
    assert!(backer < 4 && net.agenda(5).hello_due);

    net.log_one(net.hello(5, 3 * PROBE_NS));
    assert!(net.ledger.validators()[5].can_be_drawn() && !net.agenda(5).hello_due);
    assert!(net.ledger.ratio_ppm(5).unwrap().abs_diff(3_000_000) < 1000);
}

#[test]
fn withheld_hellos_only_delay_the_start() {
    let mut net = Net::cold(rules(6, 1, 2));
    net.greet(0..3);
    assert_eq!(net.ledger.ratio_ppm(0), None);
    net.wait(10);
    assert_eq!(net.ledger.ratio_ppm(0), Some(1_000_000));
}

#[test]
fn a_block_that_everyone_passes_is_rejected_without_a_slash() {
    for (validators, passes_needed) in [(4, 3), (40, 18), (100, 22)] {
        let mut net = Net::new(validators, 2, 2);
        let block = net.submit();
        let mut passes = 0;
        let verdict = loop {
            passes += 1;
            if let Some(verdict) = net.log(&[pass(net.backers(block)[0], block)]).verdicts.pop() {
                break verdict;
            }
        };
        assert_eq!(passes, passes_needed);
        assert_eq!((verdict.decision, verdict.disputed), (Decision::Reject, false));
        assert_eq!((verdict.slashed, verdict.alarm), (vec![], None));
    }
}

#[test]
fn dead_backers_do_not_keep_a_block_that_the_others_pass_until_it_expires() {
    // Liars could be twelve of forty, but not of thirty.
    for (validators, ages_s) in [(40, 34..35), (30, 3..20)] {
        let mut net = Net::new(validators, 2, 2);
        let block = net.submit();
        let logged_us = net.open(block).logged_us;
        let mut left = 12;
        let verdict = loop {
            let living = net.backers(block).into_iter().take(left);
            let passes: Vec<_> = living.map(|backer| pass(backer, block)).collect();
            left -= passes.len();
            if let Some(verdict) = net.after(1_000_000, &passes).verdicts.pop() {
                break verdict;
            }
        };
        assert_eq!((verdict.decision, verdict.alarm), (Decision::Reject, None));
        assert!(ages_s.contains(&((verdict.closed_us - logged_us) / 1_000_000)), "{verdict:?}");
    }
}

#[test]
fn silent_backers_are_replaced_and_may_still_vouch() {
    let mut net = Net::new(100, 1, 5);
    let block = net.submit();
    net.wait(3);
    let drawn = net.backers(block);
    assert_eq!(drawn.len(), 3);
    net.report_all(&drawn[..1], block, valid(400));
    assert_eq!(net.open(block).phase, Phase::Checking);
}

#[test]
fn a_silent_checker_takes_two_more_approvals_to_outweigh() {
    let mut net = Net::new(100, 3, 10);
    let (block, _) = net.backed();
    let first = net.checkers(block);
    assert_eq!(net.report_all(&first[1..], block, valid(400)).verdicts, []);
    net.wait(3);
    let added = net.checkers(block)[1..].to_vec();
    assert_eq!(net.report_all(&added[..1], block, valid(400)).verdicts, []);
    let verdicts = net.report_all(&added[1..2], block, valid(400)).verdicts;
    assert_eq!(verdicts[0].decision, Decision::Accept);
    assert_eq!(net.log_one(report(first[0], block, timeout())), Standing::Late);
}

#[test]
fn colluders_cannot_fill_the_seats_while_the_honest_still_run() {
    let mut net = Net::new(900, 3, 30);
    for _ in 0..20 {
        let verdict = net.run_block(|v| (v % 3 == 0).then_some(valid(400)));
        assert_eq!(verdict.decision, Decision::Reject);
    }
}

#[test]
fn an_objection_outranks_a_margin_reached_at_the_same_height() {
    let mut net = Net::new(100, 3, 4);
    let (block, _) = net.backed();
    net.wait(4);
    let checkers = net.checkers(block);
    let mut entries: Vec<_> = checkers[..4].iter().map(|&v| report(v, block, valid(400))).collect();
    entries.push(report(checkers[4], block, timeout()));
    let effects = net.log(&entries);
    assert_eq!((effects.opened, effects.verdicts), (vec![block], vec![]));
}

#[test]
fn one_checker_that_reaches_overrun_opens_the_dispute() {
    let mut net = Net::new(100, 3, 4);
    let (block, _) = net.backed();
    let checker = net.checkers(block)[0];
    let duty = net.agenda(checker).duties[0];
    assert_eq!((duty.depth_us, duty.reach_us), (3 * SECOND, 3 * SECOND));
    let too_soon = report(checker, block, reading(Finding::Unfinished, 2999));
    assert_eq!(net.log_one(too_soon), Refusal::NotDisputed.into());
    assert_eq!(net.log(&[report(checker, block, overrun())]).opened, [block]);
}

#[test]
fn an_approval_above_overrun_is_silence() {
    let mut net = Net::new(100, 3, 4);
    let (block, _) = net.backed();
    let checkers = net.checkers(block);
    let effects = net.report_all(&checkers, block, valid(3001));
    assert_eq!(effects.standings, [Refusal::NotDisputed.into(); 4]);
    assert_eq!((effects.opened, effects.verdicts), (vec![], vec![]));
    assert_eq!(
        net.report_all(&checkers, block, valid(3000)).verdicts[0].decision,
        Decision::Accept
    );
}

#[test]
fn a_late_objection_gets_no_time_past_the_life_of_its_block() {
    let mut net = Net::new(100, 3, 4);
    let (block, _) = net.backed();
    net.wait(20);
    net.log_one(report(net.checkers(block)[0], block, timeout()));
    let open = net.open(block);
    assert_eq!(open.dispute().unwrap().deadline_us, open.logged_us + 50 * SECOND);
}
