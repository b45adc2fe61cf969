use super::*;
use crate::admission::{TRUST, WINDOW};

/// Many datagrams, each of which asks for an echo.
fn recording(link: &mut Link, to: ValidatorId, count: u32) -> Datagrams {
    let (route, mut sent) = (Route { relays: Path::new(), is_checked: true }, Datagrams::new());
    (0..count)
        .for_each(|_| link.transmit(to, &route, OWN, fragments(0, b"old", 9, 0..1), &mut sent));
    sent
}

fn assert_whole_allowance(us: &mut Link, peer: &mut Link, now: Instant) {
    let fresh: Datagrams = (0..PEER_ALLOWANCE - 10).flat_map(|_| send(peer, "new")).collect();
    assert_eq!(receive(us, &fresh, now).0.len(), fresh.len());
}

#[test]
fn replays_of_any_age_are_dropped_unanswered_and_spend_nothing() {
    let ([mut us, mut peer, _], mut now) = (links(), Instant::now());
    let mut recorded = Datagrams::new();
    for _ in 0..10 {
        now += SECOND;
        let sent = recording(&mut peer, 0, 2 * WINDOW as u32);
        assert_eq!(receive(&mut us, &sent, now).0.len(), sent.len());
        recorded.extend(sent);
    }
    now += SECOND;
    assert_eq!(receive(&mut us, &recorded, now), (vec![], vec![]));
    assert_whole_allowance(&mut us, &mut peer, now);
}

#[test]
fn replays_from_before_either_end_restarted_spend_nothing() {
    for (we_restart, peer_restarts) in [(true, false), (false, true), (true, true)] {
        let ([mut us, mut peer, _], mut now) = (links(), Instant::now());
        let mut recorded = recording(&mut peer, 0, 2 * PEER_ALLOWANCE);
        recorded.extend((10..30).flat_map(|run| recording(&mut start(1, run), 0, 100)));
        let recorded_back = recording(&mut us, 1, 2 * TRUST);
        for _ in 0..3 {
            now += SECOND;
            receive(&mut us, &recorded[..2 * PEER_ALLOWANCE as usize], now);
            receive(&mut peer, &recorded_back, now);
        }
        if we_restart {
            us = start(0, 7);
        }
        if peer_restarts {
            peer = start(1, 8);
        }
        // Replays come first, in both directions, and go on.
        let mut taken = 0;
        for _ in 0..3 {
            for _ in 0..2 {
                now += SECOND / 2;
                taken += receive(&mut us, &recorded, now).0.len();
                receive(&mut peer, &recorded_back, now);
                let (ours, theirs) = (tick(&mut us, now), tick(&mut peer, now));
                receive(&mut us, &recorded[..1], now);
                receive(&mut peer, &recorded_back[..1], now);
                let echoes = receive(&mut peer, &ours, now).1;
                let echoes_back = receive(&mut us, &[theirs, echoes].concat(), now).1;
                receive(&mut peer, &echoes_back, now);
            }
            assert_whole_allowance(&mut us, &mut peer, now);
        }
        assert!(taken <= 2 * TRUST as usize, "{taken} replays were passed on");
        assert!(receive(&mut us, &recorded, now + SECOND).0.is_empty());
    }
}

#[test]
fn an_old_echo_does_not_bring_back_a_run_that_is_over() {
    let ([mut us, mut old, _], now) = (links(), Instant::now() + SECOND);
    let old_echo = receive(&mut old, &recording(&mut us, 1, 1), now).1;
    let mut peer = start(1, 8);
    prove(&mut us, &mut peer, now);
    receive(&mut us, &old_echo, now);
    assert_whole_allowance(&mut us, &mut peer, now);
}

#[test]
fn a_restarted_peer_is_heard_from_its_first_datagram() {
    let ([mut us, _, _], now) = (links(), Instant::now());
    for run in 0..5 {
        let (mut peer, message) = (start(1, run), vec![1; MAX_MESSAGE_BYTES]);
        assert_eq!(receive(&mut us, &send(&mut peer, message.clone()), now).0, [message]);
        prove(&mut us, &mut peer, now);
    }
}
