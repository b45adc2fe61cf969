use super::*;
use crate::fixtures::{committee, secret};
use lattice_protocol::PROTOCOL_VERSION;
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{
    io,
    task::{Context, Poll},
};

type Datagrams = Vec<Vec<u8>>;

impl Socket for Datagrams {
    fn send(&mut self, _: ValidatorId, datagrams: &[u8]) {
        self.extend(datagrams.chunks(DATAGRAM_BYTES).map(Vec::from));
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8]),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

fn links() -> [Link; 3] {
    let committee = committee(4);
    [0, 1, 2].map(|me| Link::new(committee.clone(), secret(me), me, u32::MAX - 1))
}

fn random_bytes(rng: &mut StdRng, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes.into()
}

fn send(link: &mut Link, message: impl Into<Bytes>) -> Datagrams {
    let mut sent = Datagrams::new();
    link.send(&[0], message.into(), &mut sent);
    sent
}

/// An authentic datagram for validator 0, of any shape.
fn craft(link: &mut Link, id: u32, index: u16, count: u16, payload: &[u8]) -> Vec<u8> {
    let ([_, key], mut datagram) = (link.keys(0), Vec::new());
    frame::seal(&key, link.origin, Place { id, index, count }, payload, &mut datagram);
    datagram
}

/// The messages that come of `datagrams`, and the replies.
fn receive(link: &mut Link, datagrams: &[Vec<u8>], now: Instant) -> (Vec<Bytes>, Datagrams) {
    let mut replies = Datagrams::new();
    let messages = datagrams.iter().filter_map(|d| link.receive(d, now, &mut replies));
    (messages.map(|(_, message)| message).collect(), replies)
}

fn tick(link: &mut Link, now: Instant) -> Datagrams {
    let mut requests = Datagrams::new();
    link.tick(now, &mut requests);
    requests
}

#[test]
fn a_message_of_any_size_arrives_once_through_loss_duplication_and_reordering() {
    let ([mut us, mut peer, _], mut now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(1);
    let edges = [1, PAYLOAD_BYTES, PAYLOAD_BYTES + 1, 2 * PAYLOAD_BYTES, MAX_MESSAGE_BYTES];
    for len in edges.into_iter().chain((1..30).map(|step| step * 7919)) {
        let (message, mut arrived) = (random_bytes(&mut rng, len), Vec::new());
        let mut in_flight = send(&mut peer, message.clone());
        while let Some(first) = in_flight.first().cloned() {
            in_flight.extend(in_flight.clone());
            in_flight.retain(|_| rng.random());
            in_flight.push(first);
            in_flight.shuffle(&mut rng);
            arrived.extend(receive(&mut us, &in_flight, now).0);
            now += SECOND / 10;
            in_flight = receive(&mut peer, &tick(&mut us, now), now).1;
        }
        assert!(arrived == [message], "{len} bytes");
        now += SECOND;
    }
}

#[test]
fn no_changed_cut_reflected_or_redirected_datagram_is_taken() {
    let ([mut us, mut peer, mut third], now) = (links(), Instant::now());
    let genuine = send(&mut peer, "a vote").remove(0);
    let mut damaged: Datagrams = (0..genuine.len()).map(|len| genuine[..len].to_vec()).collect();
    for bit in 0..genuine.len() * 8 {
        damaged.push(genuine.clone());
        damaged.last_mut().unwrap()[bit / 8] ^= 1 << (bit % 8);
    }
    assert!(receive(&mut us, &damaged, now).0.is_empty());
    assert_eq!(us.traffic().datagrams_dropped, damaged.len() as u64);

    let mut reflected = genuine.clone();
    reflected[7] = 0;
    assert!(receive(&mut peer, &[genuine.clone(), reflected], now).0.is_empty());
    assert_eq!(third.receive(&genuine, now, &mut Datagrams::new()), None);
    assert_eq!(us.receive(&genuine, now, &mut Datagrams::new()), Some((1, "a vote".into())));
}

#[test]
fn authentic_nonsense_never_gives_an_oversized_message_or_stops_a_true_one() {
    let ([mut us, mut liar, mut honest], mut now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(2);
    us.send(&[1], vec![0; 5000].into(), &mut Datagrams::new());
    for round in 0..200u8 {
        let nonsense = (0..100).map(|_| {
            let extremes = [0, 0, 1, 2, 3, MAX_FRAGMENTS, MAX_FRAGMENTS + 1, u16::MAX];
            let [index, count] = [(); 2].map(|()| extremes[rng.random_range(0..extremes.len())]);
            let len = [0, 3, 4, 5, PAYLOAD_BYTES, PAYLOAD_BYTES + 1][rng.random_range(0..6)];
            let payload = vec![[0, u8::MAX][rng.random_range(0..2)]; len];
            craft(&mut liar, rng.random_range(0..50), index, count, &payload)
        });
        let (messages, _) = receive(&mut us, &nonsense.collect::<Vec<_>>(), now);
        assert!(messages.iter().all(|message| message.len() <= 3 * PAYLOAD_BYTES));
        let message = vec![round; 3000];
        assert_eq!(receive(&mut us, &send(&mut honest, message.clone()), now).0, [message]);
        now += SECOND / 20;
        tick(&mut us, now);
    }
}

#[test]
fn a_message_past_the_limit_is_dropped() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let datagrams = send(&mut peer, vec![0; MAX_MESSAGE_BYTES + PAYLOAD_BYTES]);
    assert!(receive(&mut us, &datagrams, now).0.is_empty());
    assert!(tick(&mut us, now + SECOND).is_empty());
}

#[test]
fn replays_do_not_spend_their_senders_allowance() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let replays = vec![send(&mut peer, "old").remove(0); 2 * PEER_ALLOWANCE as usize];
    assert_eq!(receive(&mut us, &replays, now).0, ["old"]);
    assert_eq!(receive(&mut us, &send(&mut peer, "new"), now).0, ["new"]);
}

#[test]
fn a_flooder_is_held_to_its_allowance_and_costs_others_nothing() {
    let ([mut us, mut flooder, mut honest], now) = (links(), Instant::now());
    let flood: Datagrams = (0..3 * PEER_ALLOWANCE).flat_map(|_| send(&mut flooder, "x")).collect();
    assert_eq!(receive(&mut us, &flood, now).0.len(), PEER_ALLOWANCE as usize);
    assert_eq!(receive(&mut us, &send(&mut honest, "y"), now).0, ["y"]);
    assert!(us.seen.iter().all(|tags| tags.len() <= REMEMBERED_TAGS));
    // A repaired fragment has the same bytes, so one that was turned away must not count as seen.
    assert_eq!(receive(&mut us, &flood[flood.len() - 1..], now + SECOND).0, ["x"]);
}

#[test]
fn unfinished_messages_displace_only_their_senders() {
    let ([mut us, mut flooder, mut honest], now) = (links(), Instant::now());
    let mut message = send(&mut honest, vec![7; 5000]);
    let last = message.split_off(4);
    receive(&mut us, &message, now);
    for id in 0..10 {
        let indexes = 1..MAX_FRAGMENTS;
        let most = indexes.map(|i| craft(&mut flooder, id, i, MAX_FRAGMENTS, &[0; PAYLOAD_BYTES]));
        receive(&mut us, &most.collect::<Vec<_>>(), now);
    }
    assert_eq!(receive(&mut us, &last, now).0, [vec![7; 5000]]);
    let first_hole = [craft(&mut flooder, 0, 0, MAX_FRAGMENTS, &[0; PAYLOAD_BYTES])];
    assert!(receive(&mut us, &first_hole, now).0.is_empty(), "5 MB were held");
}

#[test]
fn tiny_fragments_cannot_draw_a_flood_of_repair_requests() {
    let ([mut us, mut flooder, _], now) = (links(), Instant::now());
    let flood: Datagrams =
        (0..3000).map(|id| craft(&mut flooder, id, 0, MAX_FRAGMENTS, &[])).collect();
    receive(&mut us, &flood, now);
    let requests: Vec<_> = (1..=20).map(|n| tick(&mut us, now + n * SECOND).concat()).collect();
    let (drawn, spent) = (requests.concat().len(), flood.concat().len());
    assert!(drawn <= 2 * spent, "{spent} bytes drew {drawn}");
    assert!(requests[19].is_empty());
}

#[test]
fn repairs_are_limited_by_the_allowance_and_by_what_is_kept() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    (0..10).for_each(|_| us.send(&[1], vec![0; MAX_MESSAGE_BYTES].into(), &mut Datagrams::new()));
    assert!(us.sent.iter().map(|(_, kept)| kept.len()).sum::<usize>() <= KEPT_FOR_REPAIR_BYTES);
    let request = [&us.next_id.to_be_bytes()[..], &[0; 1000]].concat();
    let requests: Datagrams = (0..100).map(|id| craft(&mut peer, id, 0, 0, &request)).collect();
    let resent = receive(&mut us, &requests, now).1.len() as u32;
    assert!((500..=PEER_ALLOWANCE).contains(&resent), "{resent}");
}

#[test]
fn a_shunned_peer_is_ignored_for_a_while() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    us.shun(1, now);
    assert!(receive(&mut us, &send(&mut peer, "x"), now + SHUNNED_FOR / 2).0.is_empty());
    assert_eq!(receive(&mut us, &send(&mut peer, "y"), now + SHUNNED_FOR).0, ["y"]);
}

#[test]
fn a_stranger_is_refused_and_both_sides_learn_why() {
    let newer = PROTOCOL_VERSION + 1;
    let [mut us, mut other_version, _] = links();
    other_version.origin.version = newer;
    let other_genesis = Link::new(committee(5), secret(1), 1, 0);
    let mut now = Instant::now();
    for (mut stranger, why) in [(other_version, "protocol version"), (other_genesis, "genesis")] {
        let hellos: Datagrams = (0..50).flat_map(|_| send(&mut stranger, "hello")).collect();
        let (messages, replies) = receive(&mut us, &hellos, now);
        assert_eq!((messages.len(), replies.len()), (0, 1));
        assert!(receive(&mut stranger, &replies, now).1.is_empty(), "refusals must not echo");
        for (link, other) in [(&us, "validator 1"), (&stranger, "validator 0")] {
            let refusal = link.refusal(SECOND, now).unwrap();
            assert!(refusal.starts_with(other) && refusal.contains(why), "{refusal}");
        }
        now += SECOND;
        assert_eq!(us.refusal(SECOND, now), None);
    }
}
