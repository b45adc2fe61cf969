use crate::harness::*;
use lattice_ledger::{Refusal, Standing};
use lattice_protocol::*;

#[test]
fn a_count_of_lanes_changes_at_most_every_ten_seconds_and_cannot_be_replayed() {
    let mut net = Net::new(9, 1, 2);
    let four = net.lanes(0, 4);
    assert_eq!(net.log_one(net.lanes(0, 1)), Standing::Repeat);
    assert_eq!(net.log_one(four), Standing::Admissible);
    assert_eq!(net.log_one(four), Standing::Repeat);
    assert_eq!(net.log_one(net.lanes(0, 1)), Standing::Late);
    net.wait(10);
    assert_eq!(net.log_one(net.lanes(0, 1)), Standing::Admissible);
    net.wait(10);
    assert_eq!(net.log_one(four), Standing::Late);
    let early = Lanes { validator: 0, seen_us: u64::MAX, count: LaneCount::MAX };
    assert_eq!(net.log_one(Entry::Lanes(signed(early))), Refusal::FromTheFuture.into());
    assert_eq!(net.ledger.validator(0).lanes.count, LaneCount::ONE);
}

/// How many of a burst of blocks start at once, after these claims of lanes by 90 validators.
fn started(claims: &[(u16, u64)]) -> usize {
    let (mut net, mut validators) = (Net::new(90, 3, 15), 0..90);
    for &(claimants, lanes) in claims {
        net.claim_lanes(validators.by_ref().take(claimants.into()), lanes);
    }
    let blocks = (0..400).map(|n| Entry::Block(signed(block(n % 40, (n / 40).into()))));
    net.log(&blocks.collect::<Vec<_>>());
    net.ledger.open_blocks().filter(|open| open.started_us().is_some()).count()
}

#[test]
fn the_queue_has_room_for_more_lanes_but_not_for_those_that_a_third_makes_up() {
    let (one, four) = (started(&[]), started(&[(90, 4)]));
    assert!((4 * one - 3..=4 * one).contains(&four), "{one}, {four}");
    assert_eq!(started(&[(30, 64), (29, 4)]), one);
    assert_eq!(started(&[(30, 64), (60, 4)]), four);
    assert_eq!(started(&[(30, 64), (30, 4), (30, 1)]), one);
    assert_eq!(started(&[(89, 4)]), four);
}
