//! Liars that do not lead must not be able to waste the term of an honest leader.

use super::network::{ME, Network, PEERS, sent};
use crate::{
    Ballot, Batch, Credence, Delays, Message, Progress, TERM_VIEWS, Ticket,
    fixtures::{certify, secret, vote},
};
use lattice_protocol::{Certificate, Digest, Header, Signers, ValidatorId, VoteKind};
use std::time::Duration;

#[test]
fn a_proposal_that_came_before_a_better_ticket_is_not_judged() {
    let mut network = Network::joined(<_>::default());
    let [best, liar, _] = network.tickets(3);
    let proposal = network.proposal(liar, 3, None, 1);
    network.receive(liar.holder, Message::Proposal { proposal, relay_to: Vec::new() });
    network.receive(best.holder, Message::Ticket(best));
    network.certify(Ballot::nullify(1));
    assert_eq!((network.replica.undecided_proposal(), network.replica.next_proposal()), (None, 3));
    let ballot = network.propose(3, None, 2);
    assert_eq!(network.votes(), [ballot]);
}

#[test]
fn a_leader_after_a_failed_term_builds_on_a_lock_that_was_hidden_from_it() {
    let mut network = Network::joined(<_>::default());
    network.replica.set_fit_to_lead(true);
    (0..20).for_each(|_| _ = network.step());
    let ballot = *network.proposal(network.tickets(1)[0], 1, None, 1).ballot();
    let (hidden, locked) = (certify(&network.committee, 3, ballot), 2);

    // A liar has shown the locked peer the notarization, and shows us only the end of the term.
    let ended = Message::Certified(certify(&network.committee, 3, Ballot::nullify(4)));
    let (mut on_their_way, mut may_lock_again) = (sent(network.receive(1, ended.clone())), true);
    for _ in 0..10 {
        if network.replica.view_to_propose(network.now).is_some() {
            break;
        }
        for (_, message) in on_their_way.into_iter().filter(|(to, _)| *to == locked) {
            may_lock_again &= message != ended;
            if let Message::Ask { nonce, .. } = message {
                assert!(!may_lock_again);
                let progress = Progress { view: 5, notarized: 1, finalized: 0 };
                let certificates = vec![hidden.clone()];
                network.receive(
                    locked,
                    Message::Answer {
                        nonce,
                        progress,
                        certificates,
                        credence: Credence::Sure,
                        mark: None,
                        voted: Some(0),
                        drafted: <_>::default(),
                    },
                );
            }
        }
        on_their_way = network.step();
    }
    assert_eq!(network.replica.view_to_propose(network.now), Some(5));
    assert_eq!(network.replica.notarization(), Some(&hidden));
}

#[test]
fn a_leader_after_a_due_resignation_asks_no_one_and_waits_for_nothing() {
    for was_due in [true, false] {
        let mut network = Network::joined(<_>::default());
        network.replica.set_fit_to_lead(true);
        (0..20).for_each(|_| _ = network.step());
        network.certify(*network.proposal(network.tickets(1)[0], 1, None, 1).ballot());
        if was_due {
            network.replica.note_term_spent();
        }
        let ended = Message::Certified(certify(&network.committee, 3, Ballot::nullify(1)));
        assert_eq!(sent(network.receive(1, ended)).is_empty(), was_due);
        assert_eq!(network.replica.view_to_propose(network.now), was_due.then_some(3));
    }
}

#[test]
fn on_wide_links_the_last_vote_of_a_term_goes_to_the_next_leader_too() {
    for (round_trip_ms, view, is_copied) in [(100, 6, true), (100, 5, false), (1, 6, false)] {
        let mut network = Network::joined(<_>::default());
        let round_trip = Duration::from_millis(round_trip_ms);
        network.replica.set_delays(Delays { round_trip, ..<_>::default() });
        let leader = network.tickets(5)[0].holder;
        let next = network.tickets(7).into_iter().find(|it| it.holder != leader).unwrap();
        network.certify(Ballot::nullify(4));
        network.receive(next.holder, Message::Ticket(next));
        let first = network.propose(5, None, 1);
        if view == 6 {
            let parent = network.certify(first);
            network.propose(6, Some(&parent), 2);
        }
        network.replica.notarize();
        let to = Vec::from_iter(sent(network.replica.take_actions()).into_iter().map(|it| it.0));
        assert_eq!(to, [leader, next.holder][..1 + usize::from(is_copied)]);
    }
}

#[test]
fn the_next_leader_opens_its_term_with_those_votes_and_leaves_the_telling_to_their_proposer() {
    let mut network = Network::joined(<_>::default());
    network.replica.set_fit_to_lead(true);
    (0..20).for_each(|_| _ = network.step());
    let first = network.certify(*network.proposal(network.tickets(1)[0], 1, None, 1).ballot());
    let last = *network.proposal(network.tickets(2)[0], 2, Some(&first), 2).ballot();
    for peer in PEERS {
        assert_eq!(network.replica.view_to_propose(network.now).filter(|&it| it > 2), None);
        let vote = Message::Vote(vote(&network.committee, peer, last));
        assert_eq!(sent(network.receive(peer, vote)), []);
    }
    assert_eq!(network.replica.view_to_propose(network.now), Some(3));
    assert_eq!(network.replica.notarization().map(|it| it.ballot), Some(last));
}

#[test]
fn no_lock_is_taken_once_the_term_has_failed_whichever_its_last_view() {
    for view in 1..=TERM_VIEWS {
        let mut network = Network::joined(<_>::default());
        let hidden = *network.proposal(network.tickets(view)[0], view, None, 1).ballot();
        network.certify(Ballot::nullify(view));
        network.certify(hidden);
        assert_eq!(network.votes(), [], "view {view}");
    }
}

#[test]
fn only_its_proposer_can_collect_a_notarize_vote() {
    let mut network = Network::joined(<_>::default());
    let [leader, liar, _] = network.tickets(5).map(|ticket| ticket.holder);
    network.certify(Ballot::nullify(4));
    let ballot = network.propose(5, None, 1);
    assert_eq!(network.votes(), [ballot]);
    for (peer, gets_it) in [(liar, false), (leader, true)] {
        let answers = sent(network.receive(peer, Message::Prod { kind: ballot.kind, view: 5 }));
        assert_eq!(answers.iter().any(|(_, sent)| matches!(sent, Message::Vote(_))), gets_it);
    }
}

#[test]
fn a_stranger_cannot_make_a_dead_leader_seem_late() {
    let mut network = Network::joined(<_>::default());
    let [dead, liar, _] = network.tickets(1);
    network.receive(dead.holder, Message::Ticket(dead));
    while !network.replica.has_given_up() {
        network.step();
    }
    let (lag, proposal) = (network.replica.timeouts.lag(), network.proposal(liar, 1, None, 1));
    network.receive(liar.holder, Message::Proposal { proposal, relay_to: Vec::new() });
    assert_eq!(network.replica.timeouts.lag(), lag);
}

/// The liars sign the certificate that opens the view, relay nothing, and always want the proposal.
#[test]
fn liars_that_keep_asking_for_a_proposal_do_not_keep_it_from_the_honest() {
    const VALIDATORS: ValidatorId = 100;
    const FIRST_LIAR: ValidatorId = 67;
    let mut network = Network::joined_among(VALIDATORS, <_>::default());
    let committee = network.committee.clone();
    let term = (2..)
        .find(|&term| Ticket::draw(&committee, committee.id(), ME, &secret(ME), term).is_some());
    let view = (term.unwrap() - 1) * TERM_VIEWS + 1;
    let mut opening = certify(&committee, 1, Ballot::nullify(view - 1));
    let sign = |voter| (voter, vote(&committee, voter, opening.ballot).signature);
    opening.certificate =
        Certificate::aggregate(&Vec::from_iter((33..VALIDATORS).map(sign))).unwrap();
    network.receive(1, Message::Certified(opening));
    network.replica.set_fit_to_lead(true);
    while network.replica.view_to_propose(network.now).is_none() {
        for (peer, message) in network.step() {
            if let Message::Ask { nonce, progress, .. } = message {
                network.receive(
                    peer,
                    Message::Answer {
                        nonce,
                        progress,
                        certificates: Vec::new(),
                        credence: Credence::Sure,
                        mark: None,
                        voted: Some(0),
                        drafted: <_>::default(),
                    },
                );
            }
        }
    }
    let body = vec![0; 10_000];
    let header = Header { view, body: Digest::of(&[&body]), ..<_>::default() };
    let ballot = Ballot::notarize(&header, 0);
    network.replica.propose(Batch { header, body: body.into() }, network.now);

    let mut on_their_way = sent(network.replica.take_actions());
    let mut holders = Signers::from_iter([ME]);
    network.receive(ME, Message::Vote(vote(&committee, ME, ballot)));
    for _round in 0..5 {
        for (relay, message) in on_their_way.into_iter().filter(|(to, _)| *to < FIRST_LIAR) {
            let Message::Proposal { relay_to, .. } = message else { continue };
            for peer in relay_to.into_iter().chain([relay]) {
                if peer < FIRST_LIAR && holders.insert(peer) {
                    network.receive(peer, Message::Vote(vote(&committee, peer, ballot)));
                }
            }
        }
        for peer in (0..VALIDATORS).filter(|&peer| !holders.contains(peer)) {
            network.receive(peer, Message::WantProposal { view });
            // A vote for something else must not pass for having the proposal.
            if peer >= FIRST_LIAR {
                let other = Ballot { kind: VoteKind::Notarize, view, ..Ballot::nullify(view) };
                network.receive(peer, Message::Vote(vote(&committee, peer, other)));
            }
        }
        on_their_way = network.step();
    }
    assert_eq!((holders.count(), network.replica.progress().notarized), (67, view));
}
