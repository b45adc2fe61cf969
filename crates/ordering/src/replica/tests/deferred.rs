//! Checking finalizations late.

use super::network::{Network, finalize};
use crate::{Action, Ballot, CertifiedBallot, Message, fixtures::certify, timers::DEFERRED_FOR};

/// A node that may defer, and has voted to finalize each of these ballots.
fn voter<const VIEWS: usize>() -> (Network, [Ballot; VIEWS]) {
    let (mut network, mut parent) = (Network::joined(<_>::default()), None::<CertifiedBallot>);
    network.replica.allow_deferring(true, network.now);
    let ballots = std::array::from_fn(|index| {
        let ballot = network.propose(index as u64 + 1, parent.as_ref(), 1);
        network.votes();
        parent = Some(network.certify(ballot));
        assert_eq!(network.votes(), [finalize(ballot)]);
        finalize(ballot)
    });
    (network, ballots)
}

fn finalized(network: &Network) -> u64 {
    network.replica.progress().finalized
}

#[test]
fn only_the_newest_is_checked_once_a_client_looks() {
    let (mut network, [first, second]) = voter();
    network.receive(2, Message::Certified(certify(&network.committee, 2, first)));
    let newest = network.certify(second);
    assert_eq!((finalized(&network), network.replica.is_deferring()), (0, true));
    network.replica.allow_deferring(false, network.now);
    let actions = network.replica.take_actions();
    assert!(
        matches!(&actions[..], [Action::Advanced(certified)] if *certified == newest),
        "{actions:?}"
    );
    assert!(!network.replica.is_deferring());
}

#[test]
fn a_forged_newer_one_is_blamed_and_the_true_one_counts_in_time() {
    let (mut network, [first, second]) = voter();
    network.certify(first);
    network.receive(2, Message::Certified(certify(&network.committee, 2, second)));
    network.replica.tick(network.now + DEFERRED_FOR);
    assert_eq!(finalized(&network), 1);
    let is_blame = |action: &Action| matches!(action, Action::Misbehaved { peer: 2, .. });
    assert!(network.replica.take_actions().iter().any(is_blame));
}

#[test]
fn a_forgery_does_not_hide_the_true_one_of_its_view() {
    let (mut network, [ballot]) = voter();
    network.receive(2, Message::Certified(certify(&network.committee, 2, ballot)));
    network.certify(ballot);
    assert_eq!(finalized(&network), 1);
}

#[test]
fn what_the_node_has_not_voted_for_is_checked_at_once() {
    let (mut network, [ballot]) = voter();
    network.certify(Ballot { view: 2, parent_view: 1, ..ballot });
    assert_eq!(finalized(&network), 2);
}

#[test]
fn one_that_a_checked_one_covers_does_not_bring_the_next_check_forward() {
    let (mut network, [first, second, third]) = voter();
    for ballot in [first, second, second] {
        network.certify(ballot);
    }
    network.now += DEFERRED_FOR / 2;
    network.certify(third);
    network.replica.tick(network.now + DEFERRED_FOR / 2);
    assert_eq!(finalized(&network), 2);
    network.replica.tick(network.now + DEFERRED_FOR);
    assert_eq!(finalized(&network), 3);
}
