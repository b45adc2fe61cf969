use crate::harness::*;
use lattice_planner::{Duty, DutyKind, Priority};
use lattice_protocol::*;

const VALIDATORS: u16 = 90;

fn net() -> Net {
    Net::new(VALIDATORS, 1, 2)
}

fn unfinished() -> Reading {
    reading(Finding::Unfinished, 2500)
}

fn duty(net: &Net, validator: ValidatorId, block: BlockRef) -> Option<Duty> {
    net.agenda(validator).duties.into_iter().find(|duty| duty.reference == block)
}

fn called(net: &Net, block: BlockRef, priority: Priority) -> Vec<ValidatorId> {
    (0..VALIDATORS)
        .filter(|&v| duty(net, v, block).is_some_and(|d| d.priority == priority))
        .collect()
}

fn booked_duty(net: &Net, block: BlockRef) -> Duty {
    duty(net, called(net, block, Priority::Booked)[0], block).unwrap()
}

/// A dispute in which a second checker has approved the block with this claim.
fn covered(net: &mut Net, claim_ms: u64) -> BlockRef {
    let (block, ..) = net.disputed();
    net.log_one(report(net.checkers(block)[0], block, valid(claim_ms)));
    block
}

#[test]
fn lanes_hurry_under_a_backlog_and_near_the_deadline() {
    let mut net = net();
    let first = covered(&mut net, 2000);
    assert_eq!(booked_duty(&net, first).depth_us, 4_000_001);
    net.wait(24);
    assert_eq!(booked_duty(&net, first).depth_us, 1_600_000);
    let second = covered(&mut net, 2000);
    assert_eq!(booked_duty(&net, second).depth_us, 1_600_000);
}

#[test]
fn lanes_go_deep_enough_for_a_backer_that_may_yet_vouch() {
    let mut net = Net::new(VALIDATORS, 3, 2);
    let (block, ..) = net.disputed();
    assert_eq!(booked_duty(&net, block).depth_us, 2_000_001);
    net.report_all(&net.backers(block), block, valid(900));
    assert_eq!(booked_duty(&net, block).depth_us, 1_800_001);
}

#[test]
fn a_quick_dispute_on_an_old_block_goes_before_the_seats_of_younger_ones() {
    let mut net = net();
    let (block, _) = net.backed();
    net.log_one(report(net.checkers(block)[0], block, reading(Finding::Invalid, 300)));
    assert_eq!(called(&net, block, Priority::Seated).len(), 1);
    net.wait(20);
    assert!(called(&net, block, Priority::Seated).len() >= net.ledger.rules().quorum());
}

#[test]
fn checkers_that_the_margin_is_unlikely_to_need_go_after_other_seats() {
    let mut net = Net::new(VALIDATORS, 1, 15);
    let (block, _) = net.backed();
    assert_eq!(called(&net, block, Priority::Deferred), [0; 0]);
    net.report_all(&net.checkers(block)[..10], block, valid(400));
    net.wait(3);
    let redrawn = net.checkers(block)[7..].to_vec();
    let deferred = called(&net, block, Priority::Deferred);
    let is_deferred: Vec<bool> = redrawn.iter().map(|v| deferred.contains(v)).collect();
    // The margin stands at 3, and 18 would exceed it by a fifth.
    assert!(redrawn.len() > 15 && is_deferred.iter().enumerate().all(|(i, &is)| is == (i >= 15)));
}

#[test]
fn in_a_storm_checkers_go_first_until_most_seats_are_against_the_block() {
    let mut net = Net::new(VALIDATORS, 1, 12);
    let (_, (block, ..)) = (net.disputed(), net.disputed());
    net.report_all(&net.checkers(block)[..5], block, timeout());
    assert_eq!(called(&net, block, Priority::Seated).len(), 6);
    net.report_all(&net.checkers(block)[..1], block, timeout());
    assert_eq!(called(&net, block, Priority::Seated), [0; 0]);
}

#[test]
fn a_depth_of_check_limit_is_the_plain_rule() {
    let mut net = Net::cold(Rules { depth_us: 12 * SECOND, ..rules(VALIDATORS, 1, 2) });
    net.greet(0..VALIDATORS);
    let ((first, ..), _) = (net.disputed(), net.disputed());
    assert_eq!(booked_duty(&net, first).depth_us, 12 * SECOND);
}

#[test]
fn lanes_go_deeper_only_for_an_approval_that_they_can_refute() {
    for (claim_ms, depth_us) in [(900, 1_800_001), (4000, 8_000_001), (6000, 1_600_000)] {
        let mut net = net();
        let block = covered(&mut net, claim_ms);
        assert_eq!(booked_duty(&net, block).depth_us, depth_us);
    }
}

#[test]
fn the_lanes_that_one_dispute_leaves_free_go_first_on_the_next() {
    let mut net = net();
    let (first, ..) = net.disputed();
    let spares = called(&net, first, Priority::Spare);
    assert!((25..30).contains(&spares.len()));
    let (second, ..) = net.disputed();
    let is_asked = |v| duty(&net, v, second).is_some_and(|duty| duty.priority <= Priority::Booked);
    assert!(spares.iter().all(|&v| net.open(second).has_reported(v) || is_asked(v)));
}

#[test]
fn a_quick_dispute_goes_before_an_older_long_one() {
    let mut net = net();
    let ((long, ..), (quick, _)) = (net.disputed(), net.backed());
    net.log_one(report(net.checkers(quick)[0], quick, reading(Finding::Invalid, 300)));
    assert!(booked_duty(&net, quick).rank < booked_duty(&net, long).rank);
}

#[test]
fn a_covered_up_dispute_that_turns_out_long_keeps_its_turn() {
    let mut net = net();
    for _ in 0..3 {
        let (quick, _) = net.backed();
        net.log_one(report(net.checkers(quick)[0], quick, reading(Finding::Invalid, 300)));
        net.report_all(&net.unreported(quick), quick, reading(Finding::Invalid, 300));
    }
    let (covered, _) = net.backed();
    let checkers = net.checkers(covered);
    net.log_one(report(checkers[0], covered, reading(Finding::Invalid, 300)));
    let (later, ..) = net.disputed();
    net.report_all(&net.unreported(covered)[..5], covered, unfinished());
    assert!(booked_duty(&net, covered).rank < booked_duty(&net, later).rank);
}

#[test]
fn others_are_booked_in_place_of_lanes_that_stall() {
    let mut net = net();
    let (block, ..) = net.disputed();
    let (crew, spares) =
        (called(&net, block, Priority::Booked), called(&net, block, Priority::Spare));
    net.report_all(&crew[10..], block, unfinished());
    assert_eq!(called(&net, block, Priority::Spare), spares);
    // One slow height shows nothing about the lanes.
    net.wait(2);
    assert_eq!(called(&net, block, Priority::Spare), spares);
    (0..3).for_each(|_| drop(net.wait(1)));
    assert!(called(&net, block, Priority::Spare).len() <= spares.len() - 10);
}

#[test]
fn the_last_reports_of_an_ageing_dispute_are_urgent() {
    let mut net = net();
    let (block, ..) = net.disputed();
    net.report_all(&net.unreported(block)[..55], block, unfinished());
    assert_eq!(called(&net, block, Priority::Urgent), [0; 0]);
    net.wait(12);
    assert!(called(&net, block, Priority::Urgent).len() >= 3);
}

#[test]
fn one_of_a_few_disputes_that_lingers_with_half_a_quorum_is_urgent() {
    for (disputes, is_urgent) in [(8, true), (9, false)] {
        let mut net = net();
        let blocks: Vec<_> = (0..disputes).map(|_| net.disputed().0).collect();
        net.report_all(&net.unreported(blocks[0])[..30], blocks[0], unfinished());
        net.wait(11);
        assert_eq!(called(&net, blocks[0], Priority::Urgent), [0; 0]);
        net.wait(4);
        assert_eq!(called(&net, blocks[0], Priority::Urgent).len() >= 28, is_urgent);
    }
}

#[test]
fn none_of_a_few_disputes_is_shed() {
    let mut net = Net::cold(Rules { depth_us: 12 * SECOND, ..rules(VALIDATORS, 1, 2) });
    net.greet(0..VALIDATORS);
    let blocks: Vec<_> = (0..9).map(|_| net.disputed().0).collect();
    let has_crew = |&block: &BlockRef| called(&net, block, Priority::Booked).len() > 50;
    assert!(blocks[..8].iter().all(has_crew) && !has_crew(&blocks[8]));
}

#[test]
fn past_the_ceiling_the_newest_disputes_get_no_crew() {
    let mut net = net();
    let blocks: Vec<_> = (0..30).map(|_| net.disputed().0).collect();
    let has_crew = |&block: &BlockRef| !called(&net, block, Priority::Booked).is_empty();
    assert!(blocks[..10].iter().all(has_crew));
    assert!(!blocks[25..].iter().any(has_crew));
}

fn crews_for_40_disputes(lanes: u64) -> usize {
    let mut net = net();
    net.claim_lanes(0..VALIDATORS, lanes);
    // All at once, or the lanes' silence meanwhile would cast doubt on their claims.
    let mut dispute = |shard| {
        let block = block(shard, 1);
        net.after(1, &[Entry::Block(signed(block))]);
        let block = block.reference();
        net.after(1, &[report(net.backers(block)[0], block, valid(400))]);
        net.after(1, &[report(net.checkers(block)[0], block, timeout())]).opened[0]
    };
    let blocks: Vec<_> = (0..40).map(&mut dispute).collect();
    blocks.iter().filter(|&&block| !called(&net, block, Priority::Booked).is_empty()).count()
}

#[test]
fn more_lanes_raise_the_ceiling() {
    assert!(crews_for_40_disputes(1) < 25);
    assert_eq!(crews_for_40_disputes(4), 40);
}

#[test]
fn a_dead_third_is_waited_for_until_the_block_is_28_s_old() {
    let mut net = net();
    let (block, _) = net.backed();
    net.wait(10);
    net.log_one(report(net.checkers(block)[0], block, timeout()));
    net.report_all(&net.unreported(block)[..58], block, unfinished());
    let seconds = (1..).find(|_| !net.wait(1).verdicts.is_empty());
    assert_eq!(seconds, Some(18));
}

#[test]
fn a_validator_that_still_answers_is_waited_for_to_the_end() {
    let mut net = net();
    let (block, ..) = net.disputed();
    let rest = net.unreported(block);
    net.report_all(&rest[..58], block, unfinished());
    net.wait(20);
    let (other, ..) = net.disputed();
    net.report_all(&rest[58..63], other, unfinished());
    let seconds = (21..).find(|_| !net.wait(1).verdicts.is_empty());
    assert_eq!(seconds, Some(35));
}

#[test]
fn stragglers_are_waited_for_only_in_a_lone_dispute() {
    let mut net = net();
    let ((first, ..), (second, ..)) = (net.disputed(), net.disputed());
    let mut settle = |block| net.report_all(&net.unreported(block)[..62], block, valid(400));
    assert_eq!((settle(first).verdicts.len(), settle(second).verdicts.len()), (1, 0));
    assert_eq!(net.wait(1).verdicts.len(), 1);
}

#[test]
fn an_overlong_block_waits_for_stragglers_only_if_a_witness_has_lied() {
    for (liars, waits) in [(0, false), (1, true)] {
        let mut net = net();
        let (block, ..) = net.disputed();
        net.report_all(&net.unreported(block)[..liars], block, valid(400));
        let closed = net.report_all(&net.unreported(block)[..59], block, unfinished()).verdicts;
        assert_eq!((closed.is_empty(), net.wait(1).verdicts.len()), (waits, liars));
    }
}

#[test]
fn lanes_without_a_seat_start_early_once_the_checkers_are_late_by_the_backers_claim() {
    let mut net = Net::new(VALIDATORS, 1, 10);
    let (block, _) = net.backed();
    net.after(600_000, &[]);
    assert_eq!(called(&net, block, Priority::Early), [0; 0]);
    net.after(100_000, &[]);
    let (early, spares) =
        (called(&net, block, Priority::Early), called(&net, block, Priority::Spare));
    assert_eq!((early.len() + 10, early.len() + spares.len()), (61, 90 - 1 - 10));
    let duty = duty(&net, early[0], block).unwrap();
    assert_eq!((duty.kind, duty.depth_us), (DutyKind::HeadStart, 1_600_000));
}

#[test]
fn lanes_start_at_the_backing_if_the_units_foretell_an_overlong_block() {
    for (units, starts_early) in [(4, false), (6, true), (u64::MAX, true)] {
        let mut net = Net::new(VALIDATORS, 1, 10);
        (0..3).for_each(|_| drop(net.run_block(|_| Some(valid(400)))));
        let long = Block { units, ..block(0, 1000) };
        net.log_one(Entry::Block(signed(long)));
        assert_eq!(called(&net, long.reference(), Priority::Early), [0; 0]);
        net.report_all(&net.backers(long.reference()), long.reference(), valid(400));
        assert_eq!(!called(&net, long.reference(), Priority::Early).is_empty(), starts_early);
    }
}

#[test]
fn a_third_of_the_checkers_can_neither_prevent_nor_cause_a_head_start() {
    for (approvals, starts_early) in [(4, true), (8, false)] {
        let mut net = Net::new(VALIDATORS, 1, 12);
        let (block, _) = net.backed();
        net.report_all(&net.checkers(block)[..approvals], block, valid(400));
        net.wait(2);
        assert_eq!(!called(&net, block, Priority::Early).is_empty(), starts_early);
    }
}

#[test]
fn silence_on_many_blocks_at_once_starts_nothing() {
    for (blocks, starts_early) in [(8, true), (9, false)] {
        let mut net = net();
        let blocks: Vec<_> = (0..blocks).map(|_| net.backed().0).collect();
        net.wait(2);
        assert_eq!(!called(&net, blocks[0], Priority::Early).is_empty(), starts_early);
    }
}

#[test]
fn the_lanes_that_one_head_start_leaves_free_go_first_on_the_next() {
    let mut net = net();
    let ((first, _), (second, _)) = (net.backed(), net.backed());
    net.wait(2);
    let favours = |block| {
        let next = (0..VALIDATORS).filter_map(|v| net.agenda(v).duties.first().copied());
        next.filter(|duty| duty.reference == block).count()
    };
    assert!(favours(first) >= 58 && favours(second) >= 26);
}

#[test]
fn a_head_start_keeps_its_crew_when_the_dispute_opens() {
    let mut net = net();
    let ((first, _), _) = (net.backed(), net.backed());
    net.wait(1);
    net.wait(1);
    let early = called(&net, first, Priority::Early);
    net.log_one(report(net.checkers(first)[0], first, overrun()));
    let booked = called(&net, first, Priority::Booked);
    assert!(early.len() >= 58 && early.iter().all(|v| booked.contains(v)));
}

#[test]
fn a_booking_that_has_not_begun_moves_to_a_lane_that_turns_out_sooner() {
    let mut net = net();
    let blocks: Vec<_> = (0..3).map(|_| net.disputed().0).collect();
    let is_booked = |net: &Net, v, block| called(net, block, Priority::Booked).contains(&v);
    let is_passed_over = |&v: &u16| is_booked(&net, v, blocks[0]) && !is_booked(&net, v, blocks[2]);
    let quick: Vec<_> = net.unreported(blocks[2]).into_iter().filter(is_passed_over).collect();
    let crew_size = called(&net, blocks[2], Priority::Booked).len();
    net.report_all(&quick, blocks[0], unfinished());
    assert!(quick.iter().any(|&v| is_booked(&net, v, blocks[2])));
    assert_eq!(called(&net, blocks[2], Priority::Booked).len(), crew_size);
}
