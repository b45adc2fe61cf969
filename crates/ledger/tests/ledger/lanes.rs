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
    let early =
        Lanes { validator: 0, seen_us: u64::MAX, count: LaneCount::MAX, executor: <_>::default() };
    assert_eq!(net.log_one(Entry::Lanes(signed(early))), Refusal::FromTheFuture.into());
    assert_eq!(net.ledger.validator(0).lanes.count, LaneCount::ONE);
}

#[test]
fn a_new_executor_is_news_though_the_count_stays() {
    let mut net = Net::new(9, 1, 2);
    let [old, new] = ["1.0", "2.0"].map(|it| it.parse::<ExecutorVersion>().unwrap());
    assert!(!net.ledger.needs_lanes(0, LaneCount::ONE, ExecutorVersion::default()));
    let state = |net: &Net, executor| {
        let (seen_us, count) = (net.ledger.now_us(), LaneCount::ONE);
        Entry::Lanes(signed(Lanes { validator: 0, seen_us, count, executor }))
    };
    let first = state(&net, old);
    assert_eq!(net.log_one(first), Admissibility::Admissible);
    assert_eq!(net.log_one(state(&net, new)), Admissibility::Late);
    net.wait(10);
    assert_eq!([old, new].map(|it| net.ledger.needs_lanes(0, LaneCount::ONE, it)), [false, true]);
    assert_eq!(net.log_one(state(&net, new)), Admissibility::Admissible);
    net.wait(10);
    assert_eq!(net.log_one(first), Admissibility::Late);
    assert_eq!([0, 1].map(|id| net.ledger.executor(id)), [new, ExecutorVersion::default()]);
}
