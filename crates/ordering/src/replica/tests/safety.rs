//! The voting rules, also across a restart with nothing but the signing record.

use super::network::{Network, PEERS, finalize};
use crate::{Ballot, CertifiedBallot, Credence, Message, fixtures::vote};
use lattice_protocol::Certificate;

/// A node that has notarized view 5, and the certificate.
fn notarized() -> (Network, CertifiedBallot) {
    let mut network = Network::joined(<_>::default());
    network.certify(Ballot::nullify(4));
    let ballot = network.propose(5, None, 1);
    assert_eq!(network.votes(), [ballot]);
    let certified = network.certify(ballot);
    (network, certified)
}

#[test]
fn a_locked_node_votes_only_on_top_of_its_lock_even_with_an_empty_folder() {
    let (mut network, lock) = notarized();
    assert_eq!(network.votes(), [finalize(lock.ballot)]);
    let wiped = Network::joined(network.saved.clone());
    for mut network in [network, wiped] {
        assert_eq!(network.replica.progress().notarized, 5);
        network.certify(Ballot::nullify(8));
        network.propose(9, None, 2);
        assert_eq!(network.votes(), []);
        network.certify(Ballot::nullify(12));
        let ballot = network.propose(13, Some(&lock), 3);
        assert_eq!(network.votes(), [ballot]);
    }
}

#[test]
fn a_node_with_an_empty_folder_never_votes_twice_in_a_view() {
    let (mut network, parent) = notarized();
    let ballot = network.propose(6, Some(&parent), 2);
    assert_eq!(network.votes(), [finalize(parent.ballot), ballot]);
    let mut wiped = Network::joined(network.saved);
    wiped.propose(6, Some(&parent), 3);
    assert_eq!(wiped.votes(), []);
}

#[test]
fn a_batch_that_a_later_vote_passed_over_is_not_finalized() {
    let mut network = Network::joined(<_>::default());
    let passed_over = network.proposal(network.tickets(4)[0], 4, None, 1);
    network.certify(Ballot::nullify(4));
    let rival = network.propose(5, None, 2);
    assert_eq!(network.votes(), [rival]);
    network.certify(*passed_over.ballot());
    assert_eq!(network.votes(), []);
}

#[test]
fn nothing_is_signed_before_a_quorum_has_said_how_far_it_is() {
    let mut network = Network::starting(<_>::default());
    network.certify(Ballot::nullify(1));
    let ballot = network.propose(5, None, 1);
    assert_eq!(network.votes(), []);
    network.certify(ballot);
    assert_eq!(network.votes(), []);
}

#[test]
fn a_node_without_its_record_takes_its_view_and_lock_from_the_answers() {
    let (peer, CertifiedBallot { ballot, .. }) = notarized();
    // Its own vote would show it that its record is old, and it would then ask twice.
    let votes = PEERS.map(|voter| (voter, vote(&peer.committee, voter, ballot).signature));
    let lock = CertifiedBallot { ballot, certificate: Certificate::aggregate(&votes).unwrap() };
    let mut network = Network::starting(<_>::default());
    for from in [1, 2] {
        let (nonce, progress) = (network.replica.asking.nonce, peer.replica.progress());
        network.receive(
            from,
            Message::Answer {
                nonce,
                progress,
                certificates: vec![lock.clone()],
                credence: Credence::Sure,
                mark: None,
                voted: Some(0),
                drafted: <_>::default(),
            },
        );
    }
    network.propose(6, Some(&lock), 2);
    assert_eq!((network.replica.joined(), network.votes()), (Some(6), vec![]));
    network.certify(Ballot::nullify(8));
    network.propose(9, None, 3);
    assert_eq!(network.votes(), []);
    network.certify(Ballot::nullify(12));
    let ballot = network.propose(13, Some(&lock), 4);
    assert_eq!(network.votes(), [ballot]);
}

#[test]
fn a_disowned_batch_is_neither_built_on_nor_taken_again() {
    let (mut network, own) = notarized();
    let rival = *network.proposal(network.tickets(99)[0], 99, None, 2).ballot();
    network.certify(finalize(rival));
    network.replica.disown(&finalize(rival), Some(&own));
    network.certify(finalize(rival));
    assert_eq!(network.replica.notarization(), Some(&own));
    assert_eq!((network.votes(), network.replica.finalization()), (vec![], None));
}
