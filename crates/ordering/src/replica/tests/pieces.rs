//! Proposals that come in pieces, from honest leaders and from others.

use super::network::{ME, Network, PEERS, sent};
use crate::{
    Action, Ballot, Batch, Cut, MAX_PROPOSAL_BYTES, Message, ORDINARY_LINE, Parcel, Piece,
    Proposal, Route, Shape,
    fixtures::{certify, secret},
};
use lattice_protocol::{Digest, Signers, ValidatorId};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::{collections::BTreeMap, time::Duration};

const NEEDED: usize = 3;
/// A node sits out the view in which it joins.
const VIEW: u64 = 5;

/// This node carries each of them to all its peers.
fn parcels(proposal: &Proposal) -> Vec<Parcel> {
    let (cut, pieces) = Cut::make(proposal, NEEDED);
    let route = Route { carrier: ME, relays: vec![ME], audience: PEERS.into_iter().collect() };
    let parcel = |(serial, bytes)| Parcel { cut, serial, route: route.clone(), bytes };
    (0..).zip(pieces).map(parcel).collect()
}

/// A node that has joined, the first view's proposal, and a peer that does not lead.
fn first_view() -> (Network, Box<Proposal>, ValidatorId) {
    let mut network = Network::joined(<_>::default());
    network.certify(Ballot::nullify(4));
    let [best, other, _] = network.tickets(VIEW);
    let proposal = network.proposal(best, VIEW, None, 1);
    (network, proposal, other.holder)
}

fn signed(network: &Network, parcel: Parcel) -> Box<Piece> {
    let ticket = network.tickets(parcel.cut.view)[0];
    Box::new(Piece { ticket, parcel: secret(ticket.holder).sign(network.committee.id(), parcel) })
}

fn deliver(network: &mut Network, from: ValidatorId, parcels: &[Parcel]) -> Vec<Action> {
    let receive = |parcel: &Parcel| {
        let piece = signed(network, parcel.clone());
        network.receive(from, Message::Piece(piece))
    };
    parcels.iter().flat_map(receive).collect()
}

fn blamed(actions: &[Action]) -> Vec<ValidatorId> {
    let peer = |action: &Action| match action {
        Action::Misbehaved { peer, .. } => Some(*peer),
        _ => None,
    };
    actions.iter().filter_map(peer).collect()
}

#[test]
fn any_needed_pieces_give_the_proposal_back_and_fewer_give_nothing() {
    let ((_, mut proposal, _), mut rng) = (first_view(), StdRng::seed_from_u64(1));
    for needed in 1..=64 {
        proposal.batch.body =
            (0..rng.random_range(0..20_000)).map(|_| rng.random::<u8>()).collect();
        let (cut, pieces) = Cut::make(&proposal, needed);
        let some = pieces.into_iter().enumerate().sample(&mut rng, needed);
        let mut some = BTreeMap::from_iter(some);
        assert_eq!(cut.join(some.clone()).as_ref(), Some(&*proposal));
        some.pop_first();
        assert_eq!(cut.join(some), None);
    }
}

#[test]
fn a_route_reaches_each_of_its_audience_once() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..200 {
        let [relays, audience] = [10, 100].map(|most| rng.random_range(1..=most));
        let route = Route {
            carrier: rng.random_range(0..100),
            relays: (0..100).sample(&mut rng, relays),
            audience: (0..100).sample(&mut rng, audience).into_iter().collect(),
        };
        let (mut reached, mut on_their_way) = (Signers::default(), vec![route.carrier]);
        while let Some(node) = on_their_way.pop() {
            assert!(reached.insert(node), "{route:?}");
            on_their_way.extend(route.after(node));
        }
        assert!(route.audience.iter().all(|node| reached.contains(node)), "{route:?}");
    }
}

#[test]
fn no_piece_keeps_an_ordinary_line_busy_for_over_an_eighth_of_a_second() {
    for validators in [4, 9, 40, 150, 900, 1023, 2000] {
        let longest_burst = if validators == 4 { 1_560_000 } else { 1_250_000 };
        for bytes in (0..=MAX_PROPOSAL_BYTES).step_by(997) {
            for shape in [0.0, 0.3].map(|loss| Shape::of(bytes, validators, ORDINARY_LINE, loss)) {
                assert!(shape.piece_bytes * shape.width < longest_burst, "{shape:?}");
                assert!(shape.piece_bytes <= 496 << 10, "the link takes no {shape:?}");
                assert!(shape.time_on(ORDINARY_LINE) < Duration::from_millis(400), "{shape:?}");
            }
        }
    }
}

#[test]
fn the_room_on_a_thin_line_hardly_depends_on_the_number_of_validators() {
    let four_mbit = 500_000.0;
    for validators in [4, 40, 150, 2000] {
        let room = Shape::longest_in_time(validators, four_mbit);
        assert!((110_000..190_000).contains(&room), "{room} among {validators}");
        assert_eq!(Shape::longest_in_time(validators, ORDINARY_LINE), MAX_PROPOSAL_BYTES);
    }
}

#[test]
fn a_node_votes_once_it_has_enough_pieces_and_passes_each_on_once() {
    let (mut network, proposal, peer) = first_view();
    let parcels = parcels(&proposal);
    for (serial, copies, votes) in
        [(7, 3, 0), (7, 0, 0), (1, 3, 0), (4, 3, 1), (0, 3, 0), (0, 0, 0)]
    {
        assert_eq!(sent(deliver(&mut network, peer, &parcels[serial..=serial])).len(), copies);
        assert_eq!(network.votes(), vec![*proposal.ballot(); votes]);
    }
}

#[test]
fn a_changed_piece_is_blamed_on_its_sender_and_does_not_keep_the_true_one_out() {
    let (mut network, proposal, liar) = first_view();
    let parcels = parcels(&proposal);
    let changes: [fn(&mut Parcel); 6] = [
        |parcel| parcel.bytes = vec![0xAA; parcel.bytes.len()].into(),
        |parcel| parcel.serial += 1,
        |parcel| parcel.route.relays.push(1),
        |parcel| parcel.route.audience = Signers::from_iter([1]),
        |parcel| parcel.cut.header = Digest::default(),
        |parcel| parcel.cut.needed = 0,
    ];
    for change in changes {
        let mut piece = signed(&network, parcels[0].clone());
        change(&mut piece.parcel.message);
        let actions = network.receive(liar, Message::Piece(piece));
        assert_eq!((blamed(&actions), actions.len()), (vec![liar], 1));
    }
    deliver(&mut network, liar, &parcels[..NEEDED]);
    assert_eq!(network.votes(), [*proposal.ballot()]);
}

#[test]
fn a_misshapen_piece_goes_no_further_though_its_leader_signed_it() {
    let (mut network, proposal, _) = first_view();
    let changes: [fn(&mut Parcel); 6] = [
        |parcel| parcel.bytes = parcel.bytes.slice(2..),
        |parcel| (parcel.cut.bytes, parcel.bytes) = <_>::default(),
        |parcel| (parcel.cut.bytes, parcel.bytes) = (1_200_000, vec![0; 400_000].into()),
        |parcel| parcel.cut.needed = 0,
        |parcel| parcel.route.relays.push(4),
        |parcel| _ = parcel.route.audience.insert(4),
    ];
    for change in changes {
        let mut parcel = parcels(&proposal).remove(0);
        change(&mut parcel);
        let actions = deliver(&mut network, proposal.leader(), &[parcel]);
        assert_eq!((blamed(&actions), actions.len()), (vec![proposal.leader()], 1));
    }
}

#[test]
fn bad_coding_is_blamed_on_the_leader_alone_and_gets_no_vote() {
    for spoiled in 0..NEEDED + 1 {
        let (mut network, proposal, relay) = first_view();
        let mut parcels = parcels(&proposal).split_off(spoiled);
        parcels[0].bytes = parcels[0].bytes.iter().map(|byte| byte ^ 1).collect();
        assert_eq!(blamed(&deliver(&mut network, relay, &parcels)), [proposal.leader()]);
        assert_eq!(network.votes(), []);
    }
}

#[test]
fn pieces_of_a_second_proposal_are_not_mixed_in_or_passed_on_and_their_relay_is_blameless() {
    let (mut network, first, relay) = first_view();
    let second = network.proposal(first.ticket, VIEW, None, 2);
    deliver(&mut network, relay, &parcels(&first)[..1]);
    assert!(deliver(&mut network, relay, &parcels(&second)).is_empty());
    deliver(&mut network, relay, &parcels(&first));
    assert_eq!(network.votes(), [*first.ballot()]);
}

#[test]
fn pieces_under_a_worse_ticket_give_way_to_the_leaders() {
    let (mut network, proposal, liar) = first_view();
    let ticket = network.tickets(VIEW)[1];
    let parcel = parcels(&network.proposal(ticket, VIEW, None, 2)).remove(0);
    let parcel = secret(liar).sign(network.committee.id(), parcel);
    network.receive(liar, Message::Piece(Box::new(Piece { ticket, parcel })));
    deliver(&mut network, liar, &parcels(&proposal)[..NEEDED]);
    assert_eq!(network.votes(), [*proposal.ballot()]);
}

#[test]
fn a_leader_cannot_make_a_node_pass_pieces_on_without_end_or_keep_them_for_far_views() {
    let (mut network, mut proposal, _) = first_view();
    proposal.batch.body = vec![0; 300_000].into();
    let parcel = parcels(&proposal).remove(0);
    let repeats = Vec::from_iter((0..100).map(|nth| Parcel { serial: nth * 12, ..parcel.clone() }));
    let copies = sent(deliver(&mut network, proposal.leader(), &repeats)).len();
    assert!((7 << 20..=8 << 20).contains(&(copies * parcel.bytes.len())), "{copies}");

    for view in (1..40).chain([u64::MAX]) {
        let parcel = Parcel { cut: Cut { view, ..parcel.cut }, ..parcel.clone() };
        deliver(&mut network, proposal.leader(), &[parcel]);
    }
    assert_eq!(network.replica.assemblies.len(), 4);
}

#[test]
fn pieces_that_their_notarization_has_overtaken_still_give_the_batch() {
    let (mut network, proposal, relay) = first_view();
    let parcels = parcels(&proposal);
    deliver(&mut network, relay, &parcels[..1]);
    network.certify(*proposal.ballot());
    let actions = deliver(&mut network, relay, &parcels[1..NEEDED]);
    assert!(matches!(actions.last(), Some(Action::Hold(batch)) if *batch == proposal.batch));
}

#[test]
fn those_whose_votes_came_too_late_carry_pieces_too_and_the_silent_do_not() {
    let mut network = Network::joined_among(13, <_>::default());
    network.replica.set_fit_to_lead(true);
    network.replica.set_line(Some(1e5), 0.0);
    let (committee, id) = (&network.committee, network.committee.id());
    let may_lead = |&term: &u64| crate::Ticket::draw(committee, id, 0, &secret(0), term).is_some();
    let ballot = Ballot::nullify(((2..).find(may_lead).unwrap() - 1) * crate::TERM_VIEWS);
    network.receive(1, Message::Certified(certify(&network.committee, 9, ballot)));
    for late in [9, 10] {
        network.receive(late, Message::Vote(ballot.sign(network.committee.id(), &secret(late))));
    }
    (0..40).for_each(|_| _ = network.step());
    let batch = Batch { header: <_>::default(), body: vec![0; 30_000].into() };
    network.replica.propose(batch, network.now);
    let carriers = sent(network.replica.take_actions()).into_iter().map(|(to, _)| to);
    assert_eq!(Vec::from_iter(Signers::from_iter(carriers).iter()), Vec::from_iter(1..=10));
}
