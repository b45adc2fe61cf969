use crate::harness::*;
use lattice_ledger::{Admissibility, Refusal};
use lattice_protocol::*;

#[test]
fn a_count_of_lanes_changes_at_most_every_ten_seconds_and_cannot_be_replayed() {
    let mut net = Net::new(9, 1, 2);
    let four = net.lanes(0, 4);
    assert_eq!(net.log_one(net.lanes(0, 1)), Admissibility::Repeat);
    assert_eq!(net.log_one(four), Admissibility::Admissible);
    assert_eq!(net.log_one(four), Admissibility::Repeat);
    assert_eq!(net.log_one(net.lanes(0, 1)), Admissibility::Late);
    net.wait(10);
    assert_eq!(net.log_one(net.lanes(0, 1)), Admissibility::Admissible);
    net.wait(10);
    assert_eq!(net.log_one(four), Admissibility::Late);
    let early = Lanes { validator: 0, seen_us: u64::MAX, count: LaneCount::MAX };
    assert_eq!(net.log_one(Entry::Lanes(signed(early))), Refusal::FromTheFuture.into());
    assert_eq!(net.ledger.validator(0).lanes.count, LaneCount::ONE);
}
