//! What the replica does with messages that no honest peer sends.

use super::network::{Network, PEERS, sent};
use crate::{
    Action, Ballot, Credence, Message, Progress, Replica, Vote,
    fixtures::{certify, vote},
};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;

const KINDS: [VoteKind; 3] = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];

fn is_only_blame(actions: &[Action], sender: ValidatorId) -> bool {
    matches!(actions, [Action::Misbehaved { peer, .. }] if *peer == sender)
}

#[test]
fn a_forgery_is_blamed_on_its_sender_and_goes_no_further() {
    let mut network = Network::joined(<_>::default());
    let [best, other, _] = network.tickets(1);
    let (liar, mut stolen) = (other.holder, best);
    stolen.holder = liar;
    let relayed = |proposal, relay_to| Message::Proposal { proposal, relay_to };
    let [mut other_body, mut other_signer, mut no_parent, true_one] =
        [(); 4].map(|()| network.proposal(best, 1, None, 1));
    other_body.batch.body = "b".into();
    other_signer.ticket = other;
    let too_few = certify(&network.committee, 2, Ballot::nullify(1));
    no_parent.parent = Some(too_few.clone());
    let odd_nullify = Ballot { parent_view: 1, ..Ballot::nullify(1) };
    let progress = network.replica.progress();
    for message in [
        relayed(other_signer, vec![]),
        relayed(other_body, vec![]),
        relayed(no_parent, vec![]),
        relayed(network.proposal(stolen, 1, None, 1), vec![]),
        relayed(network.proposal(network.tickets(9)[0], 1, None, 1), vec![]),
        relayed(true_one.clone(), vec![4]),
        relayed(true_one, vec![0; 1000]),
        Message::Ticket(stolen),
        Message::Vote(vote(&network.committee, liar, odd_nullify)),
        Message::Certified(too_few.clone()),
        Message::Answer {
            nonce: 0,
            progress,
            certificates: vec![too_few; 1000],
            credence: Credence::Sure,
            mark: None,
            voted: Some(0),
            drafted: <_>::default(),
        },
    ] {
        assert!(is_only_blame(&network.receive(liar, message.clone()), liar), "{message:?}");
        assert_eq!((network.replica.progress(), network.replica.leader(1)), (progress, None));
    }
}

/// Otherwise one peer could have a node check thousands of pairings a second.
#[test]
fn a_forged_parent_is_blamed_on_its_sender_since_a_relay_passes_on_only_a_true_one() {
    let mut network = Network::joined(<_>::default());
    let [best, liar, peer] = network.tickets(1);
    let parent = *network.proposal(best, 1, None, 1).ballot();
    let forged = certify(&network.committee, 2, parent);
    let proposal = network.proposal(best, 2, Some(&forged), 2);
    let message = Message::Proposal { proposal, relay_to: vec![peer.holder] };
    assert!(is_only_blame(&network.receive(liar.holder, message.clone()), liar.holder));

    let true_one = network.certify(parent);
    let proposal = network.proposal(best, 2, Some(&true_one), 2);
    let passed_on = (peer.holder, Message::Proposal { proposal, relay_to: Vec::new() });
    assert_eq!(sent(network.receive(best.holder, message)), [passed_on]);
}

#[test]
fn a_known_lot_is_not_checked_again_and_a_relay_passes_on_the_checked_copy() {
    let mut network = Network::joined(<_>::default());
    let [best, _, peer] = network.tickets(1);
    network.receive(best.holder, Message::Ticket(best));
    let mut bytes = postcard::to_stdvec(&best).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    let [other_proof, proposal] =
        [postcard::from_bytes(&bytes).unwrap(), best].map(|lot| network.proposal(lot, 1, None, 1));
    let message = Message::Proposal { proposal: other_proof, relay_to: vec![peer.holder] };
    let passed_on = (peer.holder, Message::Proposal { proposal, relay_to: Vec::new() });
    assert_eq!(sent(network.receive(best.holder, message)), [passed_on]);
}

/// The copies would use up this node's allowance at an honest peer.
#[test]
fn no_peer_can_aim_a_flood_of_this_nodes_messages_at_another() {
    let mut network = Network::joined(<_>::default());
    let [best, beaten, liar] = network.tickets(1);
    let (proposal, relay_to) = (network.proposal(best, 1, None, 1), vec![beaten.holder; 3]);
    let copies = sent(network.receive(best.holder, Message::Proposal { proposal, relay_to }));
    assert_eq!(copies.len(), 1);
    let (proposal, relay_to) = (network.proposal(beaten, 1, None, 1), Vec::new());
    assert_eq!(sent(network.receive(liar.holder, Message::Proposal { proposal, relay_to })), []);
}

#[test]
fn only_the_first_proposal_of_a_view_is_held_and_a_relay_of_a_second_is_blameless() {
    let mut network = Network::joined(<_>::default());
    let [best, relay, _] = network.tickets(1);
    let [first, second] = [1, 2].map(|body| {
        let proposal = network.proposal(best, 1, None, body);
        // Only the leader may ask for a relay.
        network.receive(relay.holder, Message::Proposal { proposal, relay_to: vec![1] })
    });
    assert!(matches!(first[..], [Action::Hold(_)]), "{first:?}");
    assert!(second.is_empty(), "{second:?}");
}

#[test]
fn a_leader_cannot_make_a_relay_send_without_end() {
    let (mut network, mut copies) = (Network::joined(<_>::default()), 0);
    let best = network.tickets(1)[0];
    for round in 0..100 {
        let (proposal, relay_to) = (network.proposal(best, 1, None, round / 2), PEERS.to_vec());
        for action in network.receive(best.holder, Message::Proposal { proposal, relay_to }) {
            if let Action::Send { to, .. } = action {
                copies += to.len();
            }
        }
    }
    assert_eq!(copies, 2 * PEERS.len());
}

#[test]
fn the_best_ticket_leads_and_a_worse_proposer_is_told_so() {
    let mut network = Network::joined(<_>::default());
    let [best, second, third] = network.tickets(1);
    for (ticket, leader) in [(second, second), (third, second), (best, best)] {
        network.receive(ticket.holder, Message::Ticket(ticket));
        assert_eq!(network.replica.leader(1), Some(leader.holder));
    }
    let proposal = network.proposal(second, 1, None, 1);
    let actions = network.receive(second.holder, Message::Proposal { proposal, relay_to: vec![] });
    let is_told =
        matches!(actions[..], [Action::Send { message: Message::Ticket(t), .. }] if t == best);
    assert!(is_told, "{actions:?}");
}

#[test]
fn an_answer_counts_only_if_it_is_fresh_and_proves_its_claim() {
    let mut network = Network::starting(<_>::default());
    let nonce = network.replica.asking.nonce;
    let nullified = certify(&network.committee, 3, Ballot::nullify(4));
    let progress = Progress { view: 5, notarized: 0, finalized: 0 };
    for (nonce, certificates, joined) in [
        (nonce, vec![], None),
        (!nonce, vec![nullified.clone()], None),
        (nonce, vec![nullified], Some(5)),
    ] {
        for peer in [1, 1, 2] {
            assert_eq!(network.replica.joined(), None);
            network.receive(
                peer,
                Message::Answer {
                    nonce,
                    progress,
                    certificates: certificates.clone(),
                    credence: Credence::Sure,
                    mark: None,
                    voted: Some(0),
                    drafted: <_>::default(),
                },
            );
        }
        assert_eq!(network.replica.joined(), joined);
    }
}

#[test]
fn a_flood_about_any_view_leaves_the_tables_within_eight_views() {
    let (mut network, mut rng) = (Network::joined(<_>::default()), StdRng::seed_from_u64(1));
    let signature = vote(&network.committee, 0, Ballot::nullify(0)).signature;
    for round in 0..20_000 {
        let current = network.replica.progress().view;
        if round % 1000 == 999 {
            network.certify(Ballot::nullify(current));
            continue;
        }
        let near = rng.random_range(0..current + 100);
        let view = *[0, near, near, near, u64::MAX - 1, u64::MAX].choose(&mut rng).unwrap();
        let kind = *KINDS.choose(&mut rng).unwrap();
        let nonce = network.replica.asking.nonce;
        let progress = Progress { view, notarized: view, finalized: view };
        let message = match rng.random_range(0..100) {
            0 => {
                let proposal = network.proposal(network.tickets(view)[0], view, None, 1);
                Message::Proposal { proposal, relay_to: Vec::new() }
            }
            1 => Message::Ticket(network.tickets(view)[0]),
            2..15 => Message::Prod { kind, view },
            15..30 => Message::WantProposal { view },
            30..45 => Message::Ask { nonce, progress, withdraws: nonce % 2 == 0 },
            45..60 => Message::Answer {
                nonce,
                progress,
                certificates: Vec::new(),
                credence: Credence::Sure,
                mark: None,
                voted: Some(0),
                drafted: <_>::default(),
            },
            _ => {
                Message::Vote(Vote { ballot: Ballot { kind, ..Ballot::nullify(view) }, signature })
            }
        };
        assert!(network.receive(1, message).len() <= 2);
        network.now += Duration::from_millis(1);
        network.replica.tick(network.now);
        network.replica.take_actions();

        let Replica { collections, own_votes, proposals, .. } = &network.replica;
        let topics = collections.keys().chain(own_votes.keys());
        let mut views = topics.map(|(view, _)| view).chain(proposals.keys());
        assert!(views.all(|view| view.abs_diff(current) <= 8));
        assert_eq!(network.replica.progress().view, current);
    }
}
