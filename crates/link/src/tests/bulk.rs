use super::*;

fn send_bulk(link: &mut Link, message: &[u8]) -> Datagrams {
    let mut sent = Datagrams::new();
    link.send_bulk(0, Bulk::new(message), &mut sent);
    sent
}

fn arrivals(link: &mut Link) -> Vec<Option<Bytes>> {
    std::iter::from_fn(|| link.take_bulk()).map(Arrival::join).collect()
}

#[test]
fn a_few_lost_datagrams_need_no_repair() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(1);
    for (len, lost) in [(1, 0), (1, 1), (PAYLOAD_BYTES, 2), (20_000, 2), (MAX_BULK_BYTES, 3)] {
        let message = random_bytes(&mut rng, len);
        let mut sent = send_bulk(&mut peer, &message);
        sent.shuffle(&mut rng);
        assert!(receive(&mut us, &sent[lost..], now).0.is_empty());
        assert!(arrivals(&mut us) == [Some(message)], "{len} bytes");
    }
}

#[test]
fn more_are_repaired() {
    let ([mut us, mut peer, _], mut now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(2);
    let message = random_bytes(&mut rng, MAX_BULK_BYTES);
    let mut in_flight = send_bulk(&mut peer, &message);
    for _ in 0..30 {
        in_flight.retain(|_| rng.random_ratio(7, 10));
        receive(&mut us, &in_flight, now);
        now += SECOND / 5;
        in_flight = receive(&mut peer, &requests(&mut us, now), now).1;
    }
    assert!(arrivals(&mut us) == [Some(message)]);
}

#[test]
fn a_flood_of_it_uses_up_nothing_of_the_logs() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let proposal = send(&mut peer, vec![7; 100_000]);
    receive(&mut us, &proposal[1..], now);
    for _ in 0..400 {
        receive(&mut us, &send_bulk(&mut peer, &[0; MAX_BULK_BYTES])[9..], now);
    }
    assert!(us.traffic().datagrams_dropped > 0, "it was no flood");
    assert_eq!(receive(&mut us, &send(&mut peer, "a vote"), now).0, ["a vote"]);
    let later = now + SECOND / 5;
    let repairs = receive(&mut peer, &requests(&mut us, later), later).1;
    assert_eq!(receive(&mut us, &repairs, later).0, [vec![7; 100_000]]);
}

#[test]
fn a_vote_overtakes_it() {
    let ([mut us, peer, _], now) = (links(), Instant::now());
    let mut peer = Link { pacer: Pacer::new(1e6), ..peer };
    receive(&mut us, &send_bulk(&mut peer, &[0; MAX_BULK_BYTES]), now);
    assert!(!peer.has_room_for_bulk());
    let mut sent = send(&mut peer, "a vote");
    peer.pace(now + Duration::from_millis(2), &mut sent);
    assert_eq!(receive(&mut us, &sent[..1], now).0, ["a vote"]);
}

#[test]
fn authentic_nonsense_gives_nothing_longer_than_was_sent() {
    let ([mut us, mut liar, _], now) = (links(), Instant::now());
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..10_000 {
        let [index, count] = [(); 2].map(|()| [0, 1, 2, 3, 4, u16::MAX][rng.random_range(0..6)]);
        let len = [0, 3, 4, 6, PAYLOAD_BYTES][rng.random_range(0..5)];
        let payload = vec![[0, u8::MAX][rng.random_range(0..2)]; len];
        let place = Place { id: rng.random_range(0..90), index, count };
        receive(&mut us, &[craft_body(&mut liar, &Body::Bulk(place, &payload))], now);
    }
    let joined = arrivals(&mut us);
    assert!(joined.contains(&None));
    assert!(joined.iter().flatten().all(|message| message.len() <= 4 * PAYLOAD_BYTES));
}
