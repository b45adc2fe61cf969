//! The threshold of a switch to another release.

use crate::{
    changes::{approvals, arrivals, pass_motion, propose, seat},
    harness::*,
};
use lattice_ledger::Denial;
use lattice_protocol::*;

fn signal(protocol: u16) -> [Change; 1] {
    [Release { protocol, messages: 9 }.into()]
}

#[test]
fn a_quorum_cannot_switch_until_half_of_the_rest_are_ready_too_whatever_shards_are_open() {
    let mut net = Net::new(30, 3, 5);
    pass_motion(&mut net, &[Change::RetireShard { shard: 0 }]);
    net.ledger.govern(64, &[]);
    let first = propose(&mut net, 0, &signal(6)).unwrap();
    for seat in 1..30 {
        propose(&mut net, seat, &signal(if seat < 24 { 6 } else { 7 })).unwrap();
    }
    let (all, too_few) = (approvals(&first, 1..30), Denial::TooFewReady { ready: 24, needed: 25 });
    net.ledger.govern(65, &all);
    assert_eq!(net.ledger.wants_petition(&all[0]), Err(too_few.clone()));

    propose(&mut net, 24, &signal(6)).unwrap();
    net.ledger.govern(66, &all[..18]);
    propose(&mut net, 5, &[]).unwrap();
    assert_eq!(net.ledger.wants_petition(&all[18]), Err(too_few), "one has gone back");
    assert!(net.ledger.scheduled().is_empty());

    propose(&mut net, 5, &signal(6)).unwrap();
    net.ledger.govern(67, &all);
    assert_eq!(net.ledger.open_motions().count(), 5, "only those for the other release stay");
    net.ledger.govern(128, &[]);
    assert_eq!(net.enacted(), Some(&signal(6)[..]));
}

#[test]
fn no_other_change_can_pass_as_part_of_a_switch() {
    let changes = [signal(6), [Change::RetireShard { shard: 0 }]].concat();
    let refusal = propose(&mut Net::new(4, 1, 1), 0, &changes).unwrap_err();
    assert_eq!(refusal, ChangeError::SwitchNotAlone.into());
}

/// A newcomer that arrives on the present release may lack the next, and has had no chance to signal.
#[test]
fn newcomers_arrive_only_after_a_switch_that_has_passed() {
    let mut net = Net::new(7, 1, 1);
    let seating = propose(&mut net, 6, &[seat(5, 0), seat(6, 1)]).unwrap();
    net.ledger.govern(1, &approvals(&seating, 0..6));
    let arrivals = arrivals(&seating);
    net.ledger.govern(1, &arrivals[..1]);
    let signals = Vec::from_iter((0..6).map(|seat| propose(&mut net, seat, &signal(9)).unwrap()));
    net.ledger.govern(1, &approvals(&signals[0], 1..6));

    net.ledger.govern(2, &arrivals);
    assert_eq!(net.ledger.scheduled().len(), 1);
    net.ledger.govern(64, &arrivals);
    assert_eq!(net.enacted(), Some(&signal(9)[..]));

    net.ledger.govern(65, &arrivals[1..]);
    assert!(net.ledger.scheduled().is_empty(), "the first came on the earlier release");
    net.ledger.govern(66, &arrivals[..1]);
    assert_eq!(net.ledger.scheduled().len(), 1);
}
