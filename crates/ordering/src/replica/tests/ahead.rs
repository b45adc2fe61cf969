//! Proposals that come before their parent's certificate.

use super::network::{Network, draft, finalize, sent};
use crate::{Ballot, CertifiedBallot, Message, Proposal, fixtures::certify};
use lattice_protocol::VoteKind;

/// The leader's proposal on `parent`, without the certificate.
fn ahead_of(network: &Network, parent: Ballot, body: u8) -> Box<Proposal> {
    let (view, certified) = (parent.view + 1, certify(&network.committee, 3, parent));
    let mut proposal = network.proposal(network.tickets(view)[0], view, Some(&certified), body);
    proposal.parent = None;
    proposal
}

fn deliver(network: &mut Network, proposal: Box<Proposal>) -> Ballot {
    let (leader, ballot) = (proposal.leader(), *proposal.ballot());
    network.receive(leader, Message::Proposal { proposal, relay_to: Vec::new() });
    ballot
}

fn with_first_vote() -> (Network, Ballot) {
    let mut network = Network::joined(<_>::default());
    network.certify(Ballot::nullify(4));
    let first = network.propose(5, None, 1);
    assert_eq!(network.votes(), [first]);
    (network, first)
}

#[test]
fn it_gets_a_vote_only_once_its_parent_is_notarized_whichever_comes_first() {
    for is_overtaken in [false, true] {
        let (mut network, first) = with_first_vote();
        if is_overtaken {
            network.certify(first);
        }
        let proposal = ahead_of(&network, first, 2);
        let second = deliver(&mut network, proposal);
        if !is_overtaken {
            assert_eq!(network.votes(), []);
            network.certify(first);
        }
        assert_eq!(network.votes(), [finalize(first), second]);
    }
}

#[test]
fn it_gets_no_vote_if_anything_but_its_parents_notarization_opens_the_view() {
    let rival = |first| Ballot { header: <_>::default(), ..first };
    for opening in [rival, draft, |_| Ballot::nullify(5)] {
        for is_overtaken in [false, true] {
            let (mut network, first) = with_first_vote();
            if is_overtaken {
                network.certify(opening(first));
            }
            let proposal = ahead_of(&network, first, 2);
            deliver(&mut network, proposal);
            network.certify(opening(first));
            assert!(network.votes().iter().all(|vote| vote.kind == VoteKind::Finalize));
        }
    }
}

#[test]
fn its_leader_may_replace_one_that_has_lost_its_parent() {
    let (mut network, first) = with_first_vote();
    let proposal = ahead_of(&network, Ballot { header: <_>::default(), ..first }, 2);
    deliver(&mut network, proposal);
    let parent: CertifiedBallot = network.certify(first);
    let second = network.propose(6, Some(&parent), 3);
    assert_eq!(network.votes(), [finalize(first), second]);
}

#[test]
fn a_relay_passes_it_on_at_once() {
    let (mut network, first) = with_first_vote();
    let proposal = ahead_of(&network, first, 2);
    let (leader, peer) = (proposal.leader(), network.tickets(5)[1].holder);
    let message = |relay_to| Message::Proposal { proposal: proposal.clone(), relay_to };
    assert_eq!(sent(network.receive(leader, message(vec![peer]))), [(peer, message(vec![]))]);
}

#[test]
fn none_may_begin_a_term() {
    let (mut network, first) = with_first_vote();
    let parent = network.certify(first);
    let second = network.propose(6, Some(&parent), 2);
    let proposal = ahead_of(&network, second, 3);
    let (leader, relay_to) = (proposal.leader(), Vec::new());
    let actions = network.receive(leader, Message::Proposal { proposal, relay_to });
    assert!(matches!(actions[..], [crate::Action::Misbehaved { peer, .. }] if peer == leader));
}
