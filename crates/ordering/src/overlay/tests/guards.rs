//! What the overlay does with messages that no honest peer sends.

use crate::{
    Action, Ballot, Batch, Message, Overlay, Progress, Proposal, Schedule, Verifier,
    fixtures::{certify, committee, secret, vote},
    overlay::WINDOW_VIEWS,
};
use lattice_protocol::{Committee, Digest, Header, ValidatorId, VoteKind};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const KINDS: [VoteKind; 3] = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];

struct Fixture {
    committee: Arc<Committee>,
    overlay: Overlay,
    /// Of the first term.
    leader: ValidatorId,
    peers: [ValidatorId; 2],
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let (committee, now) = (committee(4), Instant::now());
        let leader = Schedule::new(&committee).leader(1);
        let [me, peers @ ..] = [1, 2, 3].map(|step| (leader + step) % 4);
        let overlay = Overlay::new(Verifier::new(committee.clone()), secret(me), me, [0; 32], now);
        Self { committee, overlay, leader, peers, now }
    }

    fn receive(&mut self, from: ValidatorId, message: Message) -> Vec<Action> {
        self.overlay.receive(from, message, self.now);
        self.overlay.take_actions()
    }

    fn proposal(&self, signer: ValidatorId, view: u64, body: &'static str) -> Box<Proposal> {
        let header = Header { view, body: Digest::of(&[body.as_bytes()]), ..Header::default() };
        let ballot = Ballot { kind: KINDS[0], view, parent_view: 0, header: header.digest() };
        let vote = secret(signer).sign(self.committee.id(), vote(&self.committee, signer, ballot));
        Box::new(Proposal { vote, batch: Batch { header, body: body.into() } })
    }
}

fn is_only_blame(actions: &[Action], sender: ValidatorId) -> bool {
    matches!(actions, [Action::Misbehaved { peer, .. }] if *peer == sender)
}

#[test]
fn a_forgery_is_blamed_on_its_sender_and_goes_no_further() {
    let mut fixture = Fixture::new();
    let Fixture { leader, peers: [liar, _], .. } = fixture;
    let relayed = |proposal, relay_to| Message::Proposal { proposal, relay_to };
    let mut other_body = fixture.proposal(leader, 1, "a");
    other_body.batch.body = "b".into();
    let too_few = certify(&fixture.committee, 2, Ballot::nullify(1));
    let odd_nullify = Ballot { parent_view: 1, ..Ballot::nullify(1) };
    let progress = fixture.overlay.progress();
    for message in [
        relayed(fixture.proposal(liar, 1, "a"), vec![]),
        relayed(other_body, vec![]),
        relayed(fixture.proposal(leader, 1, "a"), vec![4]),
        relayed(fixture.proposal(leader, 1, "a"), vec![0; 1000]),
        Message::Vote(vote(&fixture.committee, liar, odd_nullify)),
        Message::Quorum(too_few.clone()),
        Message::Answer { nonce: 0, progress, quorums: vec![too_few; 1000] },
    ] {
        assert!(is_only_blame(&fixture.receive(liar, message.clone()), liar), "{message:?}");
        assert_eq!(fixture.overlay.progress(), progress);
    }
}

#[test]
fn only_the_first_proposal_of_a_view_is_held_and_a_relay_of_a_second_is_blameless() {
    let mut fixture = Fixture::new();
    let [first, second] = ["a", "b"].map(|body| {
        let proposal = fixture.proposal(fixture.leader, 1, body);
        // Only the leader may ask for a relay.
        fixture.receive(fixture.peers[0], Message::Proposal { proposal, relay_to: vec![0] })
    });
    assert!(matches!(first[..], [Action::Hold(_), Action::Feed(_)]), "{first:?}");
    assert!(second.is_empty(), "{second:?}");
}

#[test]
fn an_answer_counts_only_if_it_is_fresh_and_proves_its_claim() {
    let mut fixture = Fixture::new();
    let (nonce, nullified) =
        (fixture.overlay.nonce, certify(&fixture.committee, 3, Ballot::nullify(1)));
    let progress = Progress { view: 9, finalized: 0 };
    for (nonce, quorums, joined) in [
        (nonce, vec![], None),
        (!nonce, vec![nullified.clone()], None),
        (nonce, vec![nullified], Some(9)),
    ] {
        for peer in fixture.peers {
            fixture.receive(peer, Message::Answer { nonce, progress, quorums: quorums.clone() });
        }
        assert_eq!(fixture.overlay.joined(), joined);
    }
}

#[test]
fn a_flood_about_any_view_leaves_the_tables_within_the_window() {
    let (mut fixture, mut rng) = (Fixture::new(), StdRng::seed_from_u64(1));
    let signature = vote(&fixture.committee, 0, Ballot::nullify(0)).signature;
    for round in 0..20_000 {
        let current = fixture.overlay.progress().view;
        if round % 1000 == 999 {
            let nullified = certify(&fixture.committee, 3, Ballot::nullify(current));
            fixture.receive(fixture.leader, Message::Quorum(nullified));
            continue;
        }
        let near = rng.random_range(0..current + 100);
        let view = *[0, near, near, near, u64::MAX - 1, u64::MAX].choose(&mut rng).unwrap();
        let (kind, from) = (*KINDS.choose(&mut rng).unwrap(), fixture.peers[0]);
        let (nonce, progress) = (fixture.overlay.nonce, Progress { view, finalized: view });
        let ballot = Ballot { kind, ..Ballot::nullify(view) };
        let message = match rng.random_range(0..100) {
            0 => {
                let proposal = fixture.proposal(fixture.overlay.leader(view), view, "a");
                Message::Proposal { proposal, relay_to: Vec::new() }
            }
            1..15 => Message::Prod { kind, view },
            15..30 => Message::WantProposal { view },
            30..45 => Message::Ask { nonce, progress },
            45..60 => Message::Answer { nonce, progress, quorums: Vec::new() },
            _ => Message::Vote(crate::Vote { ballot, signature }),
        };
        assert!(fixture.receive(from, message).len() <= 2);
        fixture.now += Duration::from_millis(1);
        fixture.overlay.tick(fixture.now);
        fixture.overlay.take_actions();

        let Overlay { topics, proposals, .. } = &fixture.overlay;
        let mut views = topics.keys().map(|(view, _)| view).chain(proposals.keys());
        assert!(views.all(|view| view.abs_diff(current) <= WINDOW_VIEWS));
        assert_eq!(fixture.overlay.progress().view, current);
    }
}
