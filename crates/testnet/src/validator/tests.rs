use super::*;
use crate::scenario::Scenario;
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_node::{Message, Tap};
use lattice_ordering::{self as ordering, Ballot, Batch, Proposal, Ticket};
use lattice_protocol::{
    BlockRef, Certificate, Digest, Entry, Finding, Header, Reading, Report, Secret,
};
use std::{
    collections::BTreeSet,
    io,
    sync::mpsc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::{Instant, timeout};

const DURING: fn() -> Duration = || Duration::from_secs(5);
const AFTER: fn() -> Duration = || Duration::from_secs(10);

/// Ten validators, of which the first `members` have this event in the first ten seconds.
fn plan(members: u16, event: &str) -> Arc<Plan> {
    let next = (10 - members) / 2;
    let text = format!(
        "network = {{ validators = 10, shards = 1, checkers = 3 }}
         groups.some = {{ count = {members}, pick = \"first\" }}
         groups.then = {{ count = {next}, pick = \"first\" }}
         event = [{{ at = \"0s\", until = \"10s\", group = \"some\", {event} }}]"
    );
    Arc::new(Plan::new(Scenario::parse(&text).unwrap()))
}

fn committee(plan: &Plan) -> Committee {
    Committee::new(Genesis::for_test(1, plan.rules().clone(), |_| String::new())).unwrap()
}

fn report(committee: &Committee, validator: ValidatorId) -> Entry {
    let block = BlockRef { shard: 0, slot: 0, digest: Digest::default() };
    let reading =
        Reading { finding: Finding::Valid, time_us: 9, ratio_ppm: 1_000_000, probe_ns: 9 };
    let report = Report { validator, block, reading };
    Entry::Report(Secret::test_validator(1, validator).sign(committee.id(), report))
}

struct Recorder(mpsc::Sender<(ValidatorId, usize, Instant)>);

impl Socket for Recorder {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.0.send((to, datagrams.len() / DATAGRAM_BYTES, Instant::now())).unwrap();
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
        unreachable!("a faulty socket sends by seat");
    }

    fn poll_receive(
        &mut self,
        _: &mut Context,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// Of 1,000 datagrams, how many leave and after what delay.
async fn sent(event: &str, from: u16, to: u16, clock: fn() -> Duration) -> Option<(usize, u128)> {
    let ((recorder, record), began) = (mpsc::channel(), Instant::now());
    let mut socket = FaultySocket::new(Recorder(recorder), &[], plan(3, event), from, clock);
    socket.send(to, &vec![0; 1000 * DATAGRAM_BYTES]);
    timeout(Duration::from_secs(9), socket.carrier()).await.unwrap_err();
    record.try_recv().ok().map(|(_, count, at)| (count, (at - began).as_millis()))
}

#[tokio::test(start_paused = true)]
async fn a_partition_cuts_only_the_links_that_cross_it_while_it_lasts() {
    let (both, one_way) = ("kind = \"partition\"", "kind = \"partition\", one_way = true");
    let bridged = "kind = \"partition\", from = \"then\"";
    for (event, from, to, clock, arrives) in [
        (bridged, 0, 3, DURING, false),
        (bridged, 3, 0, DURING, false),
        (bridged, 0, 9, DURING, true),
        (bridged, 9, 3, DURING, true),
        (both, 0, 9, DURING, false),
        (both, 9, 0, DURING, false),
        (both, 0, 1, DURING, true),
        (both, 8, 9, DURING, true),
        (both, 0, 9, AFTER, true),
        (one_way, 0, 9, DURING, false),
        (one_way, 9, 0, DURING, true),
    ] {
        assert_eq!(sent(event, from, to, clock).await, arrives.then_some((1000, 0)), "{event}");
    }
}

#[tokio::test(start_paused = true)]
async fn lag_delays_and_loses_what_members_send() {
    let event = "kind = \"lag\", delay = \"300ms\", loss = 0.25";
    let (count, delay_ms) = sent(event, 0, 1, DURING).await.unwrap();
    assert!((700..800).contains(&count));
    assert_eq!(delay_ms, 300);
    assert_eq!(sent(event, 9, 0, DURING).await, Some((1000, 0)));
}

#[tokio::test(start_paused = true)]
async fn an_uplink_passes_what_its_queue_holds_at_its_rate_and_the_distance_adds_its_delay() {
    // A full packet takes 1 ms on this line.
    let text = "lines = { uplink_mbit = 10.192, queue = '20500us', round_trip = '100ms' }";
    let plan = Arc::new(Plan::new(Scenario::parse(text).unwrap()));
    let (recorder, record) = mpsc::channel();
    let mut socket = FaultySocket::new(Recorder(recorder), &[], plan, 0, DURING);
    for _ in 0..2 {
        let began = Instant::now();
        (1..=2).for_each(|to| socket.send(to, &vec![0; 15 * DATAGRAM_BYTES]));
        timeout(Duration::from_secs(1), socket.carrier()).await.unwrap_err();
        let sent = Vec::from_iter(record.try_iter());
        let count = |peer| sent.iter().filter(|it| it.0 == peer).map(|it| it.1).sum::<usize>();
        assert_eq!([count(1), count(2)], [15, 6]);
        let ms = [sent[0], sent[sent.len() - 1]].map(|(.., at)| (at - began).as_millis());
        assert_eq!(ms, [51, 71]);
    }
}

#[test]
fn a_censor_drops_only_the_entries_of_outsiders_and_only_while_it_should() {
    let plan = plan(3, "kind = \"censor\"");
    let committee = committee(&plan);
    let entries = vec![report(&committee, 0), report(&committee, 1), report(&committee, 5)];
    let pass = |clock| {
        let mut censor = ScriptedLiar::new(plan.clone(), &committee, 0, clock).unwrap();
        censor.inbound(5, Message::Entries(entries.clone()))
    };
    assert_eq!(pass(DURING), Some(Message::Entries(entries[..2].into())));
    assert_eq!(pass(AFTER), Some(Message::Entries(entries.clone())));
    assert!(ScriptedLiar::new(plan, &committee, 5, DURING).is_none());
}

#[test]
fn an_equivocator_sends_two_rightly_signed_versions_to_different_peers() {
    let plan = plan(3, "kind = \"equivocate\"");
    let committee = committee(&plan);
    let mut liar = ScriptedLiar::new(plan, &committee, 0, DURING).unwrap();
    let next_leader =
        Ticket::draw(&committee, committee.id(), 2, &Secret::test_validator(1, 2), 2).unwrap();
    liar.inbound(2, Message::Ordering(ordering::Message::Ticket(next_leader)));
    let sends = liar.outbound(vec![4], Message::Entries(vec![report(&committee, 0)]));
    let [(to, Message::Entries(first)), (other, Message::Entries(second))] = &sends[..] else {
        panic!("{sends:?}");
    };
    assert!(to != other && first != second);
    assert!(committee.verify_entries(&[first[0], second[0]]));
}

#[test]
fn a_double_signer_proposes_and_votes_for_two_headers_in_one_view() {
    let plan = plan(10, "kind = \"double-sign\"");
    let committee = committee(&plan);
    let (network, leader) = (committee.id(), 1);
    let secret = Secret::test_validator(1, leader);
    let header = Header { view: 1, ..Header::default() };
    let ballot = Ballot::notarize(&header, 0);
    let (vote, batch) = (ballot.sign(network, &secret), Batch { header, body: <_>::default() });
    let ticket = Ticket::draw(&committee, committee.id(), leader, &secret, 1).unwrap();
    let ballot = secret.sign(network, ballot);
    let proposal = Box::new(Proposal { ticket, ballot, parent: None, batch });
    let mut liar = ScriptedLiar::new(plan, &committee, leader, DURING).unwrap();
    let proposal = ordering::Message::Proposal { proposal, relay_to: Vec::new() };
    for message in [proposal, ordering::Message::Vote(vote)] {
        let mut headers = BTreeSet::new();
        for (to, sent) in liar.outbound((0..10).collect(), Message::Ordering(message)) {
            let Message::Ordering(sent) = sent else { panic!("{sent:?}") };
            let ballot = signed_ballot(&committee, leader, sent);
            headers.extend(to.iter().map(|_| ballot.header));
        }
        assert_eq!(headers.len(), 2);
    }
}

/// Checks that `signer` signed this vote or proposal.
fn signed_ballot(committee: &Committee, signer: u16, message: ordering::Message) -> Ballot {
    match message {
        ordering::Message::Vote(vote) => {
            let alone = Certificate::aggregate(&[(signer, vote.signature)]).unwrap();
            assert!(committee.verify_aggregate(&vote.ballot.message(committee.id()), &alone));
            vote.ballot
        }
        ordering::Message::Proposal { proposal, .. } => {
            committee.verify_statement(signer, &proposal.ballot).unwrap();
            *proposal.ballot()
        }
        other => panic!("{other:?}"),
    }
}
