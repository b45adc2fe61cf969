//! What the leader of a large network sends, and what it spares itself.

use super::network::{ME, Network, finalize, sent};
use crate::{
    Action, Ballot, CertifiedBallot, Delays, Message,
    fixtures::{certify, vote},
};
use lattice_link::timers::ms;
use lattice_protocol::{Header, HexBytes, ValidatorId};

fn ballot() -> Ballot {
    finalize(Ballot::notarize(&Header { view: 1, ..Header::default() }, 0))
}

fn collector_among(validators: u16) -> Network {
    let mut network = Network::joined_among(validators, <_>::default());
    network.replica.collect((1, ballot().kind), network.now);
    network
}

fn cast(network: &mut Network, voter: ValidatorId) -> Vec<Action> {
    network.receive(voter, Message::Vote(vote(&network.committee, voter, ballot())))
}

#[test]
fn prods_wait_while_votes_flow_but_not_for_long() {
    let first_prod = |votes_a_step, loss| {
        let (mut network, mut voters) = (collector_among(200), 1..);
        network.replica.set_line(None, loss);
        (1..).find(|_| {
            voters.by_ref().take(votes_a_step).for_each(|voter| _ = cast(&mut network, voter));
            network.step().iter().any(|(_, message)| matches!(message, Message::Prod { .. }))
        })
    };
    assert_eq!([first_prod(1, 0.0), first_prod(8, 0.0), first_prod(8, 0.3)], [4, 9, 4].map(Some));
}

#[test]
fn a_finalization_reaches_each_of_many_once_through_a_few_of_its_signers() {
    let mut network = collector_among(300);
    let sends = sent((0..200).flat_map(|voter| cast(&mut network, voter)).collect());
    assert_eq!(sends.len(), 18);
    let mut reached = vec![ME];
    for (relay, message) in sends {
        let Message::Relay { relay_to, .. } = message else { panic!("{message:?}") };
        assert!(relay < 200 && network.replica.is_a_share(&relay_to));
        reached.extend(relay_to.into_iter().chain([relay]));
    }
    reached.sort_unstable();
    assert_eq!(reached, Vec::from_iter(0..300));
}

#[test]
fn a_relay_passes_on_a_true_certificate_once_and_to_no_more_than_its_share() {
    let mut network = Network::joined(<_>::default());
    let certified = certify(&network.committee, 3, ballot());
    let mut forged = certified.clone();
    forged.certificate.signature = HexBytes([0; 48]);
    let mut copies = |certified: &CertifiedBallot, to: &[ValidatorId]| {
        let relay = Message::Relay { certified: certified.clone(), relay_to: to.to_vec() };
        sent(network.receive(1, relay)).len()
    };
    assert_eq!(
        [copies(&forged, &[2]), copies(&certified, &[2; 4]), copies(&certified, &[4])],
        [0; 3]
    );
    assert_eq!([copies(&certified, &[2, 3]), copies(&certified, &[2, 3])], [2, 0]);
}

#[test]
fn a_proposal_that_its_notarization_has_overtaken_need_not_be_fetched() {
    let mut network = Network::joined(<_>::default());
    let [rival, notarized] =
        [1, 2].map(|body| network.proposal(network.tickets(1)[0], 1, None, body));
    network.certify(*notarized.ballot());
    let is_held = |proposal| {
        let actions = network.receive(1, Message::Proposal { proposal, relay_to: Vec::new() });
        matches!(actions[..], [Action::Hold(_)])
    };
    assert_eq!([rival, notarized].map(is_held), [false, true]);
}

#[test]
fn a_notarize_vote_goes_twice_on_a_long_path_unless_the_line_is_thin() {
    let copies = |round_trip_ms, thin_rate| {
        let mut network = Network::joined(<_>::default());
        network.replica.set_delays(Delays { round_trip: ms(round_trip_ms), ..Delays::default() });
        network.replica.set_line(thin_rate, 0.0);
        network.certify(Ballot::nullify(4));
        network.propose(5, None, 1);
        network.replica.notarize();
        sent(network.replica.take_actions()).len()
    };
    assert_eq!([copies(300, None), copies(2400, None), copies(2400, Some(1e5))], [1, 2, 1]);
}

#[test]
fn a_far_candidate_waits_for_no_better_ticket_once_most_have_sent_it_their_votes() {
    for (voters, view) in [(2, None), (3, Some(3))] {
        let mut network = Network::joined(<_>::default());
        network.replica.set_delays(Delays { round_trip: ms(800), ..Delays::default() });
        network.replica.set_fit_to_lead(true);
        (0..6).for_each(|_| drop(network.step()));
        let last = Ballot::notarize(&Header { view: 2, ..Header::default() }, 1);
        for voter in 1..=voters {
            network.receive(voter, Message::Vote(vote(&network.committee, voter, last)));
        }
        network.certify(last);
        assert_eq!(network.replica.view_to_propose(network.now), view);
        assert_eq!(network.replica.view_to_propose(network.now + ms(1200)), Some(3));
    }
}
