mod a_third;
mod bulk;
mod congestion;
mod crowding;
mod detours;
mod mesh;
mod names;
mod pacing;
mod repair;
mod replay;
mod roll_call;
mod seats;
mod survey;
mod trains;

use super::{frame::Path, kept::KEPT_BYTES, *};
use crate::{
    fixtures::{committee, secret},
    timers::SECOND,
};
use lattice_protocol::PROTOCOL_VERSION;
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{
    io,
    task::{Context, Poll},
};

const PEER_ALLOWANCE: u32 = allowance::PEER_ALLOWANCE.at_once as u32;
const RELAY_ALLOWANCE: u32 = allowance::RELAY_ALLOWANCE.at_once as u32;
const OWN: Purpose = Purpose::Message(Priority::Own);

type Datagrams = Vec<Vec<u8>>;

impl Socket for Datagrams {
    fn send(&mut self, _: ValidatorId, datagrams: &[u8]) {
        self.extend(datagrams.chunks(DATAGRAM_BYTES).map(Vec::from));
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
        unreachable!("a link answers no source");
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

fn unpaced(link: Link) -> Link {
    Link { pacer: Pacer::new(1e15), ..link }
}

fn start(me: ValidatorId, run: u32) -> Link {
    unpaced(Link::new(committee(4), secret(me), me, run, Instant::now()))
}

/// Validator 0, and two whose runs it has proven.
fn links() -> [Link; 3] {
    let [mut us, mut first, mut second] = [0, 1, 2].map(|me| start(me, u32::MAX - 1));
    // Or the time that a busy host takes to make the links would count as their round trip.
    let now = Instant::now();
    [&mut us, &mut first, &mut second].into_iter().for_each(|link| link.now = now);
    for peer in [&mut first, &mut second] {
        prove(&mut us, peer, now);
        prove(peer, &mut us, now);
    }
    [us, first, second]
}

/// `us` pings `peer` and takes its echo.
fn prove(us: &mut Link, peer: &mut Link, now: Instant) {
    let (route, mut ping) = (Route { relays: Path::new(), is_checked: true }, Datagrams::new());
    us.say(peer.origin.sender, &route, Control::Ping, &mut ping);
    receive(us, &receive(peer, &ping, now).1, now);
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

fn send_through(link: &mut Link, relay: ValidatorId, to: ValidatorId) -> Datagrams {
    let (route, mut sent) = (Route { relays: vec![relay], is_checked: false }, Datagrams::new());
    link.transmit(to, &route, OWN, fragments(0, b"a vote", 9, 0..1), &mut sent);
    sent
}

/// An authentic datagram for validator 0, of any shape.
fn craft(link: &mut Link, id: u32, index: u16, count: u16, payload: &[u8]) -> Vec<u8> {
    craft_body(link, &Body::Fragment(Place { id, index, count }, payload))
}

fn craft_body(link: &mut Link, body: &Body) -> Vec<u8> {
    let mut datagram = Vec::new();
    link.seal(0, |out| frame::write_delivery(0, &[], body, out), &mut datagram);
    datagram
}

/// The messages that come of `datagrams`, and the replies.
fn receive(link: &mut Link, datagrams: &[Vec<u8>], now: Instant) -> (Vec<Bytes>, Datagrams) {
    let mut replies = Datagrams::new();
    let messages = datagrams.iter().filter_map(|d| link.receive(d, now, &mut replies));
    (messages.map(|(_, message)| message).collect(), replies)
}

fn tick(link: &mut Link, now: Instant) -> Datagrams {
    let mut sent = Datagrams::new();
    link.tick(now, &mut sent);
    sent
}

/// The repair requests of a tick, all for validator 1.
fn requests(link: &mut Link, now: Instant) -> Datagrams {
    let (key, mut sent) = (link.keys(1)[1], tick(link, now));
    sent.retain(|datagram| {
        let Some((_, Content::Delivery { body, .. })) = frame::open(&key, datagram) else {
            return false;
        };
        matches!(body, Body::Control(Control::Repair { .. }))
    });
    sent
}

#[test]
fn a_message_of_any_size_arrives_once_through_loss_duplication_and_reordering() {
    let ([mut us, mut peer, _], mut now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(1);
    let edges = [1, PAYLOAD_BYTES, PAYLOAD_BYTES + 1, 2 * PAYLOAD_BYTES, MAX_MESSAGE_BYTES];
    for len in edges.into_iter().chain((1..30).map(|step| step * 7919)) {
        let (message, mut arrived) = (random_bytes(&mut rng, len), Vec::new());
        let mut in_flight = send(&mut peer, message.clone());
        while let Some(kept) = in_flight.iter().max_by_key(|datagram| datagram.len()).cloned() {
            in_flight.extend(in_flight.clone());
            in_flight.retain(|_| rng.random());
            in_flight.push(kept);
            in_flight.shuffle(&mut rng);
            arrived.extend(receive(&mut us, &in_flight, now).0);
            now += SECOND / 10;
            in_flight = receive(&mut peer, &requests(&mut us, now), now).1;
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
fn authentic_nonsense_about_routes_draws_few_pings_and_stops_nothing() {
    let ([mut us, mut liar, mut honest], mut now) = (links(), Instant::now());
    let (mut rng, mut drawn) = (StdRng::seed_from_u64(3), 0);
    for round in 0..300u16 {
        let nonsense = (0..100).map(|_| {
            let len = [0, 1, 1, 2, 3, 30][rng.random_range(0..6)];
            let path: Path = (0..len).map(|_| rng.random_range(0..5)).collect();
            let set = Signers::from_bytes(random_bytes(&mut rng, len * 9).to_vec());
            let control = match rng.random_range(0..6) {
                4 => Control::TheseCame { question: rng.random(), arrived: set },
                0 => Control::Call { trail: path },
                1 => Control::Echo { serial: us.first_serial, stamp: rng.random(), relays: path },
                2 => Control::Ask { missed: set, trail: path },
                3 => Control::Offer(vec![(path, set); 3]),
                _ => Control::Repair { id: rng.random(), seen: rng.random(), missing: set },
            };
            craft_body(&mut liar, &Body::Control(control))
        });
        let nonsense: Datagrams = nonsense.collect();
        assert_eq!(receive(&mut us, &nonsense, now), (vec![], vec![]));
        let message = round.to_string();
        assert_eq!(receive(&mut us, &send(&mut honest, message.clone()), now).0, [message]);
        now += SECOND / 10;
        drawn += tick(&mut us, now).len();
    }
    assert!(drawn < 1500, "30,000 datagrams drew {drawn}");
}

#[test]
fn a_relay_serves_each_origin_from_its_own_allowance_and_cannot_alter_or_repeat() {
    let ([mut relay, mut sender, mut flooder], now) = (links(), Instant::now() + SECOND);
    let mut end = start(3, 0);
    let through_relay = |link: &mut Link| {
        link.peers[0].carried = Limiter::default();
        send_through(link, 0, 3)
    };
    let flood: Datagrams =
        (0..2 * RELAY_ALLOWANCE).flat_map(|_| through_relay(&mut flooder)).collect();
    assert_eq!(receive(&mut relay, &flood, now).1.len(), RELAY_ALLOWANCE as usize);
    assert_eq!(receive(&mut relay, &send(&mut flooder, "direct"), now).0, ["direct"]);

    let sent = through_relay(&mut sender);
    let (messages, passed) = receive(&mut relay, &[sent[0].clone(), sent[0].clone()], now);
    assert!(messages.is_empty() && passed.len() == 1 && passed[0].len() < sent[0].len());
    let mut altered = passed[0].clone();
    altered[33] ^= 1;
    let taken = [&altered, &passed[0], &passed[0]].map(|d| end.receive(d, now, &mut Vec::new()));
    assert_eq!(taken, [None, Some((1, "a vote".into())), None]);
}

#[test]
fn liars_who_draw_answers_through_a_relay_leave_room_there_for_others() {
    let mut us = unpaced(Link::new(committee(31), secret(0), 0, 0, Instant::now()));
    let mut drawn = 0;
    for liar in 21..31 {
        drawn += (0..RELAY_ALLOWANCE).flat_map(|_| send_through(&mut us, 1, liar)).count();
    }
    let honest = (2..21).flat_map(|peer| [peer; 50]).flat_map(|to| send_through(&mut us, 1, to));
    assert_eq!(honest.count(), 19 * 50);
    assert!(drawn + 19 * 50 <= RELAY_ALLOWANCE as usize, "{drawn}");
}

#[test]
fn a_flood_of_stamps_draws_few_echoes() {
    let ([mut us, mut liar, _], now) = (links(), Instant::now() + SECOND);
    let (route, mut pings) = (Route { relays: Path::new(), is_checked: true }, Datagrams::new());
    (0..1000).for_each(|_| liar.say(0, &route, Control::Ping, &mut pings));
    assert_eq!(receive(&mut us, &pings, now).1.len(), ECHO_ALLOWANCE.at_once as usize);
}

#[test]
fn a_message_past_the_limit_is_dropped() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let datagrams = send(&mut peer, vec![0; MAX_MESSAGE_BYTES + PAYLOAD_BYTES]);
    assert!(receive(&mut us, &datagrams, now).0.is_empty());
    assert!(requests(&mut us, now + SECOND).is_empty());
}

#[test]
fn a_flooder_is_held_to_its_allowance_and_costs_others_nothing() {
    let ([mut us, mut flooder, mut honest], now) = (links(), Instant::now() + SECOND);
    let flood: Datagrams = (0..3 * PEER_ALLOWANCE).flat_map(|_| send(&mut flooder, "x")).collect();
    assert_eq!(receive(&mut us, &flood, now).0.len(), PEER_ALLOWANCE as usize);
    assert_eq!(receive(&mut us, &send(&mut honest, "y"), now).0, ["y"]);
    assert_eq!(receive(&mut us, &flood[flood.len() - 1..], now + SECOND).0, ["x"]);
}

#[test]
fn unfinished_messages_displace_only_their_senders() {
    let ([mut us, mut flooder, mut honest], now) = (links(), Instant::now());
    let mut message = send(&mut honest, vec![7; 5000]);
    let last = message.split_off(4);
    receive(&mut us, &message, now);
    let count = (MAX_MESSAGE_BYTES / PAYLOAD_BYTES) as u16;
    for id in 0..10 {
        let most = (1..count).map(|i| craft(&mut flooder, id, i, count, &[0; PAYLOAD_BYTES]));
        receive(&mut us, &most.collect::<Vec<_>>(), now + SECOND * id);
    }
    let now = now + SECOND * 10;
    assert_eq!(receive(&mut us, &last, now).0, [vec![7; 5000]]);
    let holes =
        Vec::from_iter((0..10).map(|id| craft(&mut flooder, id, 0, count, &[0; PAYLOAD_BYTES])));
    assert_eq!(
        receive(&mut us, &holes, now).0.len(),
        8,
        "what fits its own room and the shared one"
    );
}

#[test]
fn tiny_fragments_cannot_draw_a_flood_of_repair_requests() {
    let ([mut us, mut flooder, _], now) = (links(), Instant::now());
    let flood: Datagrams =
        (0..3000).map(|id| craft(&mut flooder, id, 0, MAX_FRAGMENTS, &[])).collect();
    receive(&mut us, &flood, now);
    let requests: Vec<_> =
        (1..=20).map(|n| requests(&mut us, now + n * 2 * SECOND).concat()).collect();
    let (drawn, spent) = (requests.concat().len(), flood.concat().len());
    assert!(drawn <= 2 * spent, "{spent} bytes drew {drawn}");
    assert!(requests[19].is_empty());
}

#[test]
fn repairs_are_limited_by_the_allowance_and_by_what_is_kept() {
    let ([mut us, mut peer, mut third], now) = (links(), Instant::now());
    let kept = (KEPT_BYTES / MAX_MESSAGE_BYTES) as u32;
    (0..=kept)
        .for_each(|_| us.send(&[1], vec![0; MAX_MESSAGE_BYTES].into(), &mut Datagrams::new()));
    let last = us.next_id;
    let mut resent = |asker: &mut Link, id| {
        let request = Control::Repair { id, seen: u64::MAX, missing: (0..500).collect() };
        let request = Body::Control(request);
        let requests: Datagrams = (0..100).map(|_| craft_body(asker, &request)).collect();
        receive(&mut us, &requests, now).1.len() as u32
    };
    assert_eq!(resent(&mut peer, last.wrapping_sub(kept)), 0, "it is no longer kept");
    assert_eq!(resent(&mut third, last), 0, "it was sent to another");
    let resent = resent(&mut peer, last);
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
    let other_genesis = Link::new(committee(5), secret(1), 1, 0, Instant::now());
    let mut now = Instant::now();
    for (mut stranger, why) in [(other_version, "another release"), (other_genesis, "genesis")] {
        let hellos: Datagrams = (0..50).flat_map(|_| send(&mut stranger, "hello")).collect();
        let (messages, replies) = receive(&mut us, &hellos, now);
        assert_eq!((messages.len(), replies.len()), (0, 1));
        assert!(receive(&mut stranger, &replies, now).1.is_empty(), "refusals must not echo");
        for (link, other) in [(&us, "validator 1"), (&stranger, "validator 0")] {
            let refusal = link.refusal(SECOND, now).unwrap().to_string();
            assert!(refusal.starts_with(other) && refusal.contains(why), "{refusal}");
        }
        now += SECOND;
        assert_eq!(us.refusal(SECOND, now), None);
    }
}

#[test]
fn chatter_checks_every_path_of_a_small_network_and_few_of_a_large_one() {
    let checked = |validators| {
        let mut us = unpaced(Link::new(committee(validators), secret(0), 0, 0, Instant::now()));
        let mut sent = Datagrams::new();
        us.send_chatter(Priority::Own, &Vec::from_iter(1..validators), "mark".into(), &mut sent);
        let is_stamped = |(peer, datagram): &(_, &Vec<u8>)| {
            let content = frame::open(&us.keys(*peer)[1], datagram).unwrap().1;
            matches!(content, Content::Delivery { stamp: 1.., .. })
        };
        (1..).zip(&sent).filter(is_stamped).count()
    };
    assert_eq!(checked(100), 99);
    assert!((10..30).contains(&checked(900)));
}
