//! Among 60, seats 0 to 14 are spares in every fourth view, and the node has seat 0.

use super::*;
use crate::{
    Action, Ballot, Delays, Message, Ticket,
    fixtures::{secret, vote},
    replica::tests::network::{Network, finalize},
    term_of,
};
use lattice_protocol::{Certificate, ValidatorId};
use std::ops::Range;

struct Log {
    network: Network,
    parent: Option<CertifiedBallot>,
    leader: ValidatorId,
}

impl Log {
    /// Every view before this one is final, without its spares.
    fn at(view: u64) -> Self {
        Self::with_round_trip(ms(1), view)
    }

    fn with_round_trip(round_trip: Duration, view: u64) -> Self {
        let mut network = Network::joined_among(60, <_>::default());
        network.replica.set_delays(Delays { round_trip, ..<_>::default() });
        let mut log = Self { network, parent: None, leader: 0 };
        (1..view).for_each(|_| _ = log.pass_view());
        log
    }

    /// Returns how many votes the node casts.
    fn pass_view(&mut self) -> usize {
        let ballot = self.propose();
        let notarized = self.network.votes().len();
        self.certify_without_spares(ballot);
        let finalized = self.network.votes().len();
        self.certify_without_spares(finalize(ballot));
        notarized + finalized
    }

    fn propose(&mut self) -> Ballot {
        let view = self.parent.as_ref().map_or(1, |parent| parent.ballot.opens());
        let committee = &self.network.committee;
        let draw = |it| Ticket::draw(committee, committee.id(), it, &secret(it), term_of(view));
        let ticket = (1..60).find_map(draw).unwrap();
        let proposal = self.network.proposal(ticket, view, self.parent.as_ref(), 1);
        let ballot = *proposal.ballot();
        self.leader = ticket.holder;
        self.network.receive(self.leader, Message::Proposal { proposal, relay_to: Vec::new() });
        ballot
    }

    fn quorum(
        &self,
        ballot: Ballot,
        signers: impl Iterator<Item = ValidatorId>,
    ) -> CertifiedBallot {
        let sign = |signer| (signer, vote(&self.network.committee, signer, ballot).signature);
        let certificate = Certificate::aggregate(&Vec::from_iter(signers.map(sign))).unwrap();
        CertifiedBallot { ballot, certificate }
    }

    fn lengthen_batch(&mut self, view: u64) {
        let held = self.network.replica.proposals.get_mut(&view).unwrap();
        held.proposal.batch.body = vec![0; LONG_BODY_BYTES].into();
    }

    fn certify_by(&mut self, ballot: Ballot, signers: Range<ValidatorId>) -> Vec<Action> {
        self.show(self.quorum(ballot, signers))
    }

    fn certify_without_spares(&mut self, ballot: Ballot) -> Vec<Action> {
        let seats = self.network.committee.seats();
        self.show(self.quorum(ballot, (1..60).filter(|&it| !is_spare(seats, it, ballot.view))))
    }

    fn show(&mut self, certified: CertifiedBallot) -> Vec<Action> {
        self.parent = Some(certified.clone());
        self.network.receive(self.leader, Message::Certified(certified))
    }

    fn prod(&mut self, kind: VoteKind, view: u64) -> Vec<Action> {
        self.network.receive(self.leader, Message::Prod { kind, view })
    }
}

#[test]
fn a_node_votes_in_three_views_of_four() {
    let mut log = Log::at(2);
    assert_eq!([(); 7].map(|()| log.pass_view()), [2, 2, 0, 2, 2, 2, 0]);
}

#[test]
fn a_spare_votes_among_distant_peers_but_not_among_near_ones_that_have_become_busy() {
    assert_eq!(Log::with_round_trip(ms(90), 4).pass_view(), 2);
    let mut log = Log::at(3);
    log.network.replica.set_delays(Delays { round_trip: ms(200), ..<_>::default() });
    assert_eq!([(); 2].map(|()| log.pass_view()), [2, 0]);
}

#[test]
fn a_spare_votes_if_many_peers_are_far_though_its_usual_round_trip_is_a_neighbours() {
    for (of_most_ms, votes) in [(20, 0), (95, 2)] {
        let mut log = Log::at(4);
        log.network.replica.set_distance_of_most(Some(ms(of_most_ms)));
        assert_eq!(log.pass_view(), votes);
    }
}

#[test]
fn a_spare_saves_its_lock_without_a_vote_and_checks_the_finalization_though_it_may_defer_others() {
    let mut log = Log::at(4);
    log.network.replica.allow_deferring(true, log.network.now);
    let ballot = log.propose();
    log.certify_without_spares(ballot);
    assert_eq!(log.network.votes(), []);
    assert_eq!((log.network.saved.locked_view(), log.network.saved.voted), (4, 5));
    log.certify_without_spares(finalize(ballot));
    assert_eq!(log.network.replica.progress(), Progress { view: 5, notarized: 4, finalized: 4 });
}

#[test]
fn a_voter_that_has_missed_the_notarization_saves_the_finalization_as_its_lock() {
    let mut log = Log::at(2);
    let ballot = log.propose();
    log.certify_without_spares(finalize(ballot));
    assert_eq!(log.network.votes(), []);
    assert_eq!(log.network.saved.lock.as_ref().map(|it| it.ballot), Some(finalize(ballot)));
}

#[test]
fn a_spare_that_has_voted_in_the_next_view_casts_no_finalize_vote_for_its_lock() {
    let mut log = Log::at(4);
    let ballot = log.propose();
    log.certify_without_spares(ballot);
    log.network.votes();
    let next = log.propose();
    assert_eq!(log.network.votes(), [next]);
    log.prod(VoteKind::Finalize, 4);
    assert_eq!(log.network.votes(), []);
}

#[test]
fn a_prodded_spare_votes_until_the_shift_ends_whatever_view_the_prod_names() {
    for named in [4, u64::MAX - 3] {
        let mut log = Log::at(4);
        log.prod(VoteKind::Notarize, named);
        let rests = Vec::from_iter((4..=20).filter(|_| log.pass_view() < 2));
        assert_eq!(rests, [20]);
    }
}

#[test]
fn a_spare_needs_no_prod_once_another_view_has_needed_its_spares() {
    let mut log = Log::at(3);
    let ballot = log.propose();
    log.certify_by(ballot, 20..60);
    log.certify_without_spares(finalize(ballot));
    assert_eq!(log.pass_view(), 2);
}

#[test]
fn a_spare_that_is_prodded_to_finalize_does_so_once_and_only_on_a_true_notarization() {
    for (signers, is_true) in [(15..55, true), (15..54, false)] {
        let mut log = Log::at(4);
        let ballot = log.propose();
        let actions = log.certify_by(ballot, signers);
        let is_blamed = actions.iter().any(|it| matches!(it, Action::Misbehaved { .. }));
        assert_eq!(log.network.votes(), []);
        log.prod(VoteKind::Finalize, 4);
        assert_eq!(log.network.votes(), [if is_true { finalize(ballot) } else { ballot }]);
        assert_eq!(log.network.votes(), []);
        assert_eq!(
            (is_blamed, log.network.saved.locked_view()),
            (!is_true, 3 + u64::from(is_true))
        );
    }
}

#[test]
fn a_forged_notarization_does_not_hide_the_true_one() {
    let mut log = Log::at(4);
    let ballot = log.propose();
    log.certify_by(ballot, 15..54);
    assert_eq!(log.network.replica.progress().notarized, 3);
    log.certify_without_spares(ballot);
    assert_eq!(log.network.replica.progress().notarized, 4);
}

#[test]
fn a_spare_goes_on_without_a_finalization_and_then_votes_in_its_next_turn() {
    let mut log = Log::at(4);
    for view in 4..8 {
        let ballot = log.propose();
        log.certify_without_spares(ballot);
        assert_eq!(log.network.replica.progress().notarized, view);
        log.network.votes();
    }
    assert_eq!(log.pass_view(), 2);
}

#[test]
fn a_prod_for_a_slow_voter_or_for_the_end_of_a_term_does_not_end_the_rest() {
    for (kind, view) in [(VoteKind::Notarize, 3), (VoteKind::Nullify, 4)] {
        let mut log = Log::at(3);
        log.prod(kind, view);
        assert_eq!([(); 2].map(|()| log.pass_view()), [2, 0], "{kind:?}");
    }
}

#[test]
fn a_spare_rests_after_a_term_that_was_cut_short_but_not_after_one_without_a_batch() {
    let mut log = Log::at(4);
    log.network.replica.me = 15;
    let rests = [(4, 5), (8, 9)].map(|(ended, next)| {
        log.certify_by(Ballot::nullify(ended), 20..60);
        log.network.replica.rests_in(next)
    });
    assert_eq!(rests, [true, false]);
}

#[test]
fn a_spare_that_has_left_a_long_batch_alone_checks_its_notarization_at_once() {
    let mut log = Log::at(4);
    let ballot = log.propose();
    assert!(!log.network.replica.leaves_batch_to_voters());
    log.lengthen_batch(4);
    assert!(log.network.replica.leaves_batch_to_voters());
    log.certify_without_spares(ballot);
    assert_eq!(log.network.replica.progress().notarized, 4);
}

#[test]
fn long_batches_that_are_never_finalized_end_the_rest_a_turn_later() {
    let mut log = Log::at(4);
    let rests = (4..=12).filter(|&view| {
        let ballot = log.propose();
        log.lengthen_batch(view);
        let rests = log.network.votes().is_empty();
        log.certify_without_spares(ballot);
        log.network.votes();
        rests
    });
    assert_eq!(Vec::from_iter(rests), [4, 8]);
}

#[test]
fn spares_are_called_once_they_could_complete_the_quorum_and_votes_have_stopped_or_trickled() {
    // Among 400, seats 0 to 99 are spares, and 167 other votes put the quorum within their reach.
    let first_call = |votes: ValidatorId| {
        let mut network = Network::joined_among(400, <_>::default());
        let ballot = Ballot { kind: VoteKind::Notarize, ..Ballot::nullify(4) };
        let vote = Message::Vote(vote(&network.committee, 100, ballot));
        network.replica.collect((4, ballot.kind), network.now);
        let mut voters = 100..100 + votes;
        (1..=32).find(|_| {
            voters.by_ref().take(8).for_each(|voter| _ = network.receive(voter, vote.clone()));
            let is_call =
                |sent: &_| matches!(sent, (1, Message::Prod { kind: VoteKind::Notarize, .. }));
            network.step().iter().any(is_call)
        })
    };
    assert_eq!([166, 167, 266].map(first_call), [None, Some(21), Some(29)]);
}
