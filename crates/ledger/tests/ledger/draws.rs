use crate::harness::*;
use lattice_ledger::{AlarmKind, Effects, Phase};
use lattice_protocol::*;

#[test]
fn the_slowest_backers_and_checkers_are_not_waited_for() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    assert_eq!(net.backers(block).len(), 2);
    let checkers = net.checkers(block);
    assert_eq!(net.report_all(&checkers[3..], block, valid(400)).verdicts, []);
    let verdicts = net.report_all(&checkers[2..3], block, valid(400)).verdicts;
    assert_eq!((checkers.len(), verdicts[0].decision), (34, Decision::Accept));
}

#[test]
fn a_late_vouch_makes_a_backer_who_is_slashed_with_the_rest() {
    let mut net = Net::new(60, 3, 5);
    let (block, mut backers, _) = net.disputed();
    let late = net.backers(block)[0];
    assert_eq!(net.log(&[report(late, block, valid(400))]).counted[0].1.role, Role::Backer);
    backers.push(late);
    backers.sort();
    let verdict = net.report_all(&net.unreported(block), block, timeout()).verdicts.remove(0);
    assert_eq!(verdict.slashed, backers);
}

/// Gives 60 validators so much to check that draws are no longer spent on speed.
fn load_lanes(net: &mut Net) {
    for _ in 0..4 {
        let block = net.submit();
        let backer = net.backers(block)[0];
        net.after(0, &[report(backer, block, valid(1000))]);
    }
}

fn wait_since_draw(net: &mut Net, block: BlockRef, ms: u64) {
    let drawn_us = net.open(block).checkers[0].drawn_us;
    net.after(drawn_us + ms * 1000 - net.ledger.now_us(), &[]);
}

#[test]
fn under_load_a_checker_that_is_busy_elsewhere_is_replaced_later_than_a_silent_one() {
    // The seat is forecast for 0.7 s after its draw.
    for (is_busy, overdue_ms) in [(false, 3700), (true, 6000)] {
        let mut net = Net::new(60, 1, 10);
        let (elsewhere, ..) = net.disputed();
        let (block, _) = net.backed();
        let mut checkers = net.checkers(block);
        let index = checkers.iter().position(|&v| !net.open(elsewhere).has_reported(v)).unwrap();
        let slow = checkers.remove(index);
        net.report_all(&checkers, block, valid(400));
        if is_busy {
            net.log_one(report(slow, elsewhere, valid(400)));
        }
        load_lanes(&mut net);
        wait_since_draw(&mut net, block, overdue_ms - 1);
        assert_eq!(net.checkers(block), [slow]);
        wait_since_draw(&mut net, block, overdue_ms);
        assert!(net.checkers(block).len() > 1);
    }
}

#[test]
fn a_block_near_its_end_stops_waiting_for_its_last_checker() {
    for (age, is_replaced) in [(30, false), (37, true)] {
        let mut net = Net::new(60, 1, 10);
        let block = net.submit();
        net.wait(age);
        let (elsewhere, ..) = net.disputed();
        net.report_all(&net.backers(block)[..1], block, valid(400));
        let checkers = net.checkers(block);
        let slow = *checkers.iter().find(|&&v| !net.open(elsewhere).has_reported(v)).unwrap();
        net.log_one(report(slow, elsewhere, valid(400)));
        let others: Vec<_> = checkers.into_iter().filter(|&v| v != slow).collect();
        net.report_all(&others, block, valid(400));
        load_lanes(&mut net);
        wait_since_draw(&mut net, block, 5000);
        assert_eq!(net.checkers(block).len() > 1, is_replaced);
    }
}

#[test]
fn a_backlog_is_logged_at_once_and_started_oldest_first() {
    let mut net = Net::new(9, 1, 2);
    let blocks: Vec<_> = (0..30).map(|_| net.submit()).collect();
    let started = |net: &Net| {
        let is_queued = |block: &BlockRef| {
            net.ledger.open_block(block.shard, block.slot).is_some_and(|o| o.phase == Phase::Queued)
        };
        let first_queued = blocks.iter().position(is_queued).unwrap();
        assert!(blocks[first_queued..].iter().all(is_queued));
        first_queued
    };
    let at_first = started(&net);
    for &block in &blocks[..3] {
        net.report_all(&net.backers(block), block, valid(500));
        net.report_all(&net.checkers(block), block, valid(500));
    }
    assert!(at_first > 3 && started(&net) > at_first);
}

fn flood(net: &mut Net, shards: u16) {
    let blocks = (1..=shards).flat_map(|shard| (0..64).map(move |slot| block(shard, slot)));
    net.log(&blocks.map(|block| Entry::Block(signed(block))).collect::<Vec<_>>());
}

#[test]
fn shards_that_flood_the_queue_do_not_hold_up_a_modest_one() {
    let mut net = Net::new(100, 3, 30);
    flood(&mut net, 10);
    let modest = net.submit();
    let under_way = net.ledger.open_blocks().filter(|open| open.phase == Phase::Backing);
    let under_way: Vec<_> = under_way.map(|open| open.reference).collect();
    assert!(!under_way.contains(&modest));
    for &block in &under_way[..under_way.len() / 2] {
        net.report_all(&net.backers(block), block, valid(500));
        net.report_all(&net.checkers(block), block, valid(500));
    }
    assert_eq!(net.open(modest).phase, Phase::Backing);
}

#[test]
fn one_flooding_shard_costs_others_no_spare_checkers() {
    let mut net = Net::new(900, 3, 30);
    flood(&mut net, 1);
    let (block, _) = net.backed();
    assert_eq!(net.checkers(block).len(), 34);
}

#[test]
fn a_producer_cannot_choose_its_backers_by_the_slot() {
    let backers = |slots: [u32; 2]| {
        let (mut net, blocks) = (Net::new(900, 3, 30), slots.map(|slot| block(0, slot)));
        net.log(&blocks.map(|block| Entry::Block(signed(block))));
        blocks.map(|block| net.backers(block.reference()))
    };
    let [first, second] = backers([0, 1]);
    assert_ne!(first, second);
    assert_eq!(backers([7, 4_000_000_000]), [first, second]);
}

#[test]
fn a_leader_cannot_foresee_draws_from_its_own_beacon_alone() {
    let backers = |earlier: &[u8]| {
        let mut net = Net::new(900, 3, 30);
        net.ledger.apply(SECOND, &Digest::of(&[earlier]), &[]);
        let block = net.submit();
        net.backers(block)
    };
    assert_ne!(backers(b"one"), backers(b"another"));
}

#[test]
fn the_lanes_have_room_for_more_blocks_when_they_are_short() {
    let under_way = |time_ms| {
        let mut net = Net::new(40, 1, 10);
        (0..200).position(|_| {
            let block = net.submit();
            let vouches: Vec<_> =
                net.backers(block).iter().map(|&v| report(v, block, valid(time_ms))).collect();
            net.after(0, &vouches);
            vouches.is_empty()
        })
    };
    assert!(under_way(100).unwrap() > 5 * under_way(800).unwrap());
}

#[test]
fn age_opens_no_dispute_and_ends_in_a_rejection_with_an_alarm() {
    let mut net = Net::new(900, 3, 30);
    let entries: Vec<_> = (0..10).map(|shard| Entry::Block(signed(block(shard, 0)))).collect();
    net.log(&entries);
    for block in (0..10).map(|shard| block(shard, 0).reference()) {
        let vouches: Vec<_> =
            net.backers(block).iter().map(|&v| report(v, block, valid(400))).collect();
        net.after(0, &vouches);
    }
    assert!((0..49).all(|_| net.wait(1) == Effects::default()));
    let effects = net.wait(1);
    assert_eq!(effects.verdicts.len(), 10);
    assert!(effects.verdicts.iter().all(|v| v.decision == Decision::Reject && !v.disputed));
    assert!(effects.alarms.iter().map(|alarm| alarm.kind).eq([AlarmKind::Overloaded]));
}

#[test]
fn a_stalled_log_does_not_use_up_the_backer_draws() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    net.wait(8);
    assert_eq!(net.backers(block).len(), 5);
    net.wait(1);
    assert_eq!(net.backers(block).len(), 13);
}
