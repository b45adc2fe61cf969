use crate::{harness::*, planned::Planned};
use lattice_ledger::Class;
use lattice_planner::{BatchRoom, Pool};
use lattice_protocol::*;

/// Each of these passes on the block, and a leader logs what it will.
fn offer_passes(net: &mut Planned, by: &[ValidatorId], block: BlockRef) {
    let mut pool = Pool::default();
    by.iter().for_each(|&by| pool.add(by, vec![pass(by, block)]));
    let entries =
        pool.select(&net.net.ledger, &net.planner, BatchRoom::of(1500), |_, _| true).entries;
    net.log(entries);
}

/// How many are asked for their votes.
fn voters(net: &Planned, block: BlockRef) -> usize {
    (0..300).filter(|&id| net.duty(id, block).is_some_and(|duty| duty.may_pass)).count()
}

fn bad_block() -> (Planned, BlockRef, Vec<ValidatorId>) {
    let mut net = Planned::new(300, 3, 30);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    (net, block, order)
}

#[track_caller]
fn assert_bad_and_backed_by(net: &Planned, block: BlockRef, liars: &[ValidatorId]) {
    assert_eq!(net.net.ledger.verdict_count(), 0, "its backers went free");
    let open = net.net.open(block);
    assert_eq!((open.class, &open.backers[..]), (Some(Class::Bad), liars));
}

#[test]
fn a_refusal_waits_for_backers_who_answer_after_the_checkers() {
    for prompt in 0..3 {
        let (mut net, block, order) = bad_block();
        net.report(&order[..prompt], block, valid(400));
        (0..6).for_each(|_| offer_passes(&mut net, &order[3..50], block));
        net.report(&order[prompt..3], block, valid(400));
        offer_passes(&mut net, &order[3..50], block);
        assert_bad_and_backed_by(&net, block, &order[..3]);
    }
}

#[test]
fn it_waits_only_seconds_for_them_and_not_at_all_if_the_front_is_against() {
    for (silent, heights) in [(1, 1), (3, 15)] {
        let (mut net, block, order) = bad_block();
        (0..heights).for_each(|_| offer_passes(&mut net, &order[silent..50], block));
        assert_eq!(net.net.ledger.verdict_count(), 1);
    }
}

/// That is what a block's backers look like once it has been logged anew, with another order.
#[test]
fn vouches_far_down_the_order_get_a_quorums_votes_and_then_back_the_block() {
    let (mut net, block, order) = bad_block();
    let liars = [order[70], order[150], order[290]];
    net.report(&liars, block, valid(400));
    offer_passes(&mut net, &order[..40], block);
    assert!(voters(&net, block) >= 200);
    for count in [50, 170, 210] {
        offer_passes(&mut net, &order[..count], block);
    }
    assert_bad_and_backed_by(&net, block, &liars);
}

#[test]
fn a_quorum_that_does_not_come_leaves_the_block_half_of_its_minute() {
    let (mut net, block, order) = bad_block();
    net.report(&order[100..103], block, valid(400));
    (0..54).for_each(|_| offer_passes(&mut net, &order[..50], block));
    assert_eq!(net.net.ledger.verdict_count(), 1);
}

#[test]
fn three_liars_cannot_make_everyone_run_many_blocks() {
    let (mut net, _, order) = bad_block();
    let blocks = [(); 7].map(|()| net.act(Net::submit));
    for block in blocks {
        let passes = net.net.order(block)[..25].iter().map(|&by| pass(by, block)).collect();
        let vouches = order[..3].iter().map(|&by| report(by, block, valid(400))).collect();
        net.log(<[Vec<_>]>::concat(&[passes, vouches]));
    }
    let polled = blocks.iter().filter(|&&it| voters(&net, it) >= 200);
    assert_eq!(polled.count(), 3);
}
