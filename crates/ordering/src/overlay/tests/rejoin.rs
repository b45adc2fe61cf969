//! Whose answers let a node join, when some have lost their signing records.

use super::network::Network;
use crate::{Action, Answers, Ballot, Message};
use lattice_protocol::{ValidatorId, VoteKind};

/// One of four that is not intact, and knows that view 1 was notarized.
fn restored() -> Network {
    let mut network = Network::starting_among(4, <_>::default(), false);
    let ballot = *network.proposal(network.tickets(1)[0], 1, None, 1).ballot();
    network.certify(ballot);
    network
}

/// The peers are as far as the node. Returns what it does about the last of them.
fn answer(network: &mut Network, peers: &[(ValidatorId, bool)]) -> Vec<Action> {
    let (nonce, progress) = (network.overlay.asking.nonce, network.overlay.progress());
    let mut actions = Vec::new();
    for &(peer, is_intact) in peers {
        let answer = Message::Answer { nonce, progress, quorums: Vec::new(), is_intact };
        actions = network.receive(peer, answer);
    }
    actions
}

#[test]
fn a_quorum_does_not_do_while_the_others_could_be_one_without_the_intact() {
    let mut network = restored();
    answer(&mut network, &[(1, true), (2, false)]);
    assert_eq!(network.overlay.answers(), Some(Answers { all: 3, intact: 1 }));
    answer(&mut network, &[(2, true)]);
    assert_eq!(network.overlay.answers(), None);
}

#[test]
fn once_all_have_answered_one_intact_node_will_do_but_none_will_not() {
    let mut network = restored();
    answer(&mut network, &[(1, false), (2, false), (3, false)]);
    assert_eq!(network.overlay.answers(), Some(Answers { all: 4, intact: 0 }));
    answer(&mut network, &[(3, true)]);
    assert_eq!(network.overlay.answers(), None);
}

#[test]
fn a_new_network_starts_with_a_quorum_of_new_records() {
    let mut network = Network::starting_among(4, <_>::default(), false);
    answer(&mut network, &[(1, false), (2, false)]);
    assert_eq!(network.overlay.joined(), Some(1));
}

#[test]
fn a_restored_node_only_nullifies_until_intact_peers_are_past_all_that_it_may_have_voted_in() {
    let (mut network, intact) = (restored(), [(1, true), (2, true)]);
    let lock = network.overlay.notarization().cloned();
    for view in [2, 5] {
        answer(&mut network, &intact);
        network.propose(view, lock.as_ref(), 2);
        assert_eq!((network.overlay.joined(), network.votes()), (None, vec![]));
        let prod = Message::Prod { kind: VoteKind::Nullify, view: Ballot::nullify(view).view };
        network.receive(1, prod);
        assert!(network.overlay.has_given_up());
        network.certify(Ballot::nullify(view));
    }
    let actions = answer(&mut network, &intact);
    let [Action::MakeDurable(_, Some(record))] = &actions[..] else { panic!("{actions:?}") };
    assert_eq!((network.overlay.joined(), record.voted, &record.lock), (Some(9), 5, &lock));
    let ballot = network.propose(9, lock.as_ref(), 3);
    assert_eq!(network.votes(), [ballot]);
}
