//! Only a living node with the key that stays can answer for a seat (G12).

use crate::{
    changes::{keys, propose, seat},
    harness::*,
    seats::vacate,
};
use lattice_ledger::Obstacle;

/// Six validators, of which the last is dead. If seat 3 is vacated, a quorum needs seat 4.
fn network() -> Net {
    let mut net = Net::new(6, 1, 2);
    net.skipped = vec![5];
    net
}

#[test]
fn a_key_that_is_about_to_lose_its_seat_does_not_answer_for_the_next() {
    for change in [seat(4, 0), keys(4, 0)] {
        for motions in [vec![vec![vacate(3), change.clone()]], vec![vec![vacate(3)], vec![change]]]
        {
            let mut net = network();
            motions.iter().zip(0..).for_each(|(changes, by)| _ = net.agree(by, changes));
            assert_eq!(net.end_era(), 6, "{motions:?}");
        }
    }
}

#[test]
fn a_vacating_goes_on_once_the_new_key_has_answered() {
    let mut net = network();
    net.agree(0, &[vacate(3)]);
    propose(&mut net, 4, &[keys(4, 0)]).unwrap();
    assert_eq!([net.end_era(), net.end_era()], [6, 5]);
}

#[test]
fn nothing_that_others_can_send_for_a_dead_node_answers() {
    let mut net = network();
    net.skipped.push(4);
    net.agree(0, &[vacate(3)]);
    let blocks = [(); 3].map(|()| net.submit());
    net.wait(13);
    let stale_hello = net.hello(4, PROBE_NS);
    net.call_roll(48);
    for entry in [
        stale_hello,
        report(4, blocks[0], valid(400)),
        read(4, blocks[1], valid(400)),
        pass(4, blocks[2]),
    ] {
        assert!(net.log_one(entry).may_count());
    }
    net.ledger.govern(63, &[]);
    assert_eq!(net.ledger.scheduled(), []);
    assert_eq!(net.obstacle(), Some(Obstacle::Absent(vec![4, 5])));
}

/// Validator 4 answers the roll call, and leaders skip it from this height on.
fn seats_left_if_it_is_skipped(from: u64, is_alive: bool) -> usize {
    let mut net = network();
    net.agree(0, &[vacate(3)]);
    net.call_roll(48);
    for height in 49..=64 {
        net.skipped.extend((height == from).then_some(4));
        net.greet((is_alive && net.ledger.owes_hello(4)).then_some(4));
        net.ledger.govern(height, &[]);
    }
    net.ledger.seats().count()
}

#[test]
fn one_whom_leaders_begin_to_skip_after_its_answer_must_answer_again() {
    for from in 49..=56 {
        assert_eq!([false, true].map(|it| seats_left_if_it_is_skipped(from, it)), [6, 5], "{from}");
    }
}

/// Any roll call has a last answer, and its author can die after that.
#[test]
#[should_panic(expected = "no quorum is left")]
fn known_issue_k59_a_death_just_after_the_roll_call_stops_the_vacating() {
    assert_eq!(seats_left_if_it_is_skipped(64, false), 6, "no quorum is left");
}
