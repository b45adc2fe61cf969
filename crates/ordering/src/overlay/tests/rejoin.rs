//! Whose answers let a node join, when some have lost their signing records.

use super::network::{Network, finalize};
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
fn a_restored_node_only_nullifies_until_intact_peers_have_left_the_term() {
    let (mut network, intact) = (restored(), [(1, true), (2, true)]);
    let lock = network.overlay.notarization().cloned();
    answer(&mut network, &intact.repeat(2));
    network.propose(2, lock.as_ref(), 2);
    assert_eq!((network.overlay.joined(), network.votes()), (None, vec![]));
    network.receive(1, Message::Prod { kind: VoteKind::Nullify, view: Ballot::nullify(2).view });
    assert!(network.overlay.has_given_up());
    network.certify(Ballot::nullify(2));
    let actions = answer(&mut network, &intact);
    let [Action::MakeDurable(_, Some(record))] = &actions[..] else { panic!("{actions:?}") };
    assert_eq!((network.overlay.joined(), record.voted, &record.lock), (Some(5), 4, &lock));
    let ballot = network.propose(5, lock.as_ref(), 3);
    assert_eq!(network.votes(), [ballot]);
}

#[test]
fn a_second_notarized_batch_in_the_view_of_the_lock_is_not_built_on() {
    let mut network = Network::joined(<_>::default());
    let locked = network.propose(1, None, 1);
    network.certify(locked);
    assert_eq!(network.votes(), [finalize(locked)]);
    let twin = *network.proposal(network.tickets(1)[1], 1, None, 2).ballot();
    let twin = network.certify(twin);
    network.propose(2, Some(&twin), 3);
    assert_eq!(network.votes(), []);
}
