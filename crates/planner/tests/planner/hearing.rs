use crate::{harness::*, planned::Planned};
use lattice_ledger::Class;
use lattice_planner::Pool;
use lattice_protocol::*;

/// Each of these passes on the block, and a leader logs what it will.
fn offer_passes(net: &mut Planned, by: &[ValidatorId], block: BlockRef) {
    let mut pool = Pool::default();
    by.iter().for_each(|&by| pool.add(by, vec![pass(by, block)]));
    let entries = pool.select(&net.net.ledger, &net.planner, 1500, |_| true).entries;
    net.log(entries);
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
fn vouches_far_down_the_order_back_the_block_without_a_wait() {
    let (mut net, block, order) = bad_block();
    let liars = [order[70], order[150], order[290]];
    net.report(&liars, block, valid(400));
    offer_passes(&mut net, &order[..40], block);
    assert_bad_and_backed_by(&net, block, &liars);
}

#[test]
fn a_backer_or_an_objection_that_does_not_come_leaves_the_block_half_of_its_minute() {
    for liars in [2, 3] {
        let (mut net, block, order) = bad_block();
        net.report(&order[100..100 + liars], block, valid(400));
        (0..54).for_each(|_| offer_passes(&mut net, &order[..50], block));
        assert_eq!(net.net.ledger.verdict_count(), 1);
    }
}

#[test]
fn no_refusal_waits_for_liars_who_have_vouched_and_back_another_block() {
    let (mut net, first, order) = bad_block();
    let liars = &order[100..103];
    let second = net.act(Net::submit);
    for block in [first, second] {
        net.report(liars, block, valid(400));
        let front = &net.net.silent(block)[..45];
        offer_passes(&mut net, front, block);
    }
    assert_eq!((net.net.ledger.verdict_count(), &net.net.open(first).backers[..]), (1, liars));
}
