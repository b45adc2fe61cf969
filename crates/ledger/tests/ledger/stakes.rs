//! Stakes that a quorum changes (G10).

use crate::{
    changes::{motion, pass_motion, propose, seat},
    harness::*,
};
use lattice_ledger::{Class, Denial};
use lattice_protocol::*;

pub fn stake(validator: ValidatorId, revision: u32, amount: i64) -> Change {
    StakeChange { validator, revision, amount }.into()
}

#[test]
fn a_slash_between_a_motion_and_its_handover_stands() {
    let mut net = Net::new(30, 3, 5);
    net.ledger = net.ledger.with_stakes(&[MAX_AMOUNT; 30]);
    let (block, liars, honest) = net.disputed(Class::Bad);
    pass_motion(&mut net, &[stake(liars[0], 0, 7), stake(liars[1], 0, -7), stake(honest, 0, -7)]);
    let verdict = net.report_all(&net.unreported(block), block, timeout()).verdicts.remove(0);
    assert!(verdict.penalties.unwrap().iter().map(|it| it.lost).eq([MAX_AMOUNT; 3]));
    net.ledger.govern(64, &[]);
    let stakes = [liars[0], liars[1], honest].map(|id| net.ledger.validator(id).stake);
    assert_eq!(stakes, [7, 0, MAX_AMOUNT - 7]);

    assert!(net.benched(liars[0]).is_some(), "a deposit buys no one off the bench");
    net.wait(3600);
    assert_eq!([0, 1].map(|nth| net.benched(liars[nth]).is_some()), [false, true]);
    assert_eq!(net.ledger.validator(liars[0]).slashes, 1);
}

#[test]
fn a_deposit_that_several_validators_propose_is_paid_in_once() {
    let mut net = Net::new(4, 1, 1);
    let deposit = [stake(3, 0, 500)];
    propose(&mut net, 1, &deposit).unwrap();
    let under_way = motion(&net, 2, &deposit);
    pass_motion(&mut net, &deposit);
    assert_eq!(net.ledger.open_motions().count(), 0);
    for height in [2, 64, 128] {
        net.ledger.govern(height, &[]);
        assert_eq!(net.ledger.wants_petition(&under_way), Err(Denial::OtherStake(3)));
    }
    assert_eq!(net.ledger.validator(3).stake, INITIAL_STAKE + 500);
    let twice = [stake(3, 1, 500), stake(3, 1, 500)];
    assert_eq!(propose(&mut net, 1, &twice), Err(Denial::StakedTwice(3)));
    propose(&mut net, 1, &twice[..1]).expect("a further deposit has the next revision");
}

#[test]
fn no_change_of_stake_reaches_the_seats_next_operator_unless_it_seats_that_one() {
    let mut net = Net::new(4, 1, 1);
    let refund = [stake(3, 0, -500)];
    propose(&mut net, 1, &refund).unwrap();
    let under_way = motion(&net, 2, &refund);
    pass_motion(&mut net, &[seat(3, 0)]);
    assert_eq!(net.ledger.open_motions().count(), 0);
    assert_eq!(net.ledger.wants_petition(&under_way), Err(Denial::SeatIsGiven(3)));
    net.ledger.govern(64, &[]);
    assert_eq!(net.ledger.wants_petition(&under_way), Err(Denial::OtherStake(3)));

    pass_motion(&mut net, &[stake(3, 1, 500)]);
    pass_motion(&mut net, &[seat(3, 1), stake(3, 2, 9)]);
    net.ledger.govern(128, &[]);
    assert_eq!(net.ledger.validator(3).stake, INITIAL_STAKE + 9);
}

#[test]
fn a_validator_cannot_change_its_own_stake_alone() {
    let mut net = Net::new(4, 1, 1);
    propose(&mut net, 1, &[stake(1, 0, 500)]).unwrap();
    assert_eq!((net.ledger.open_motions().count(), net.ledger.scheduled().len()), (1, 0));
}
