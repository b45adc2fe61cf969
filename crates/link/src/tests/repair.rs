//! `--nocapture` prints the figures.

use super::{mesh::Mesh, *};

#[test]
fn a_large_message_sent_once_arrives_on_slow_lossy_and_thin_links_for_little_more_than_its_size() {
    const BYTES: usize = 128 << 10;
    let (thin, wide) = (Some(64_000), None);
    for (delay_ms, loss, bytes_a_second, limit_s) in [
        (20, 0.3, wide, 5),
        (1200, 0.0, wide, 2),
        (1200, 0.05, wide, 15),
        (1200, 0.3, wide, 35),
        (3000, 0.05, wide, 35),
        (20, 0.0, thin, 7),
        (20, 0.05, thin, 9),
        (1200, 0.3, thin, 45),
    ] {
        let (mut slowest, mut dearest) = (Duration::ZERO, 0f64);
        for seed in 0..10 {
            let mut mesh = Mesh::new(4, seed);
            mesh.delay = Duration::from_millis(delay_ms);
            (mesh.loss, mesh.bytes_a_second) = (loss, bytes_a_second);
            let (began, message) = (mesh.now, random_bytes(&mut mesh.rng, BYTES));
            mesh.send(0, &[1, 2, 3], message.clone());
            let mut arrived = Vec::new();
            while arrived.len() < 3 {
                let case = (delay_ms, loss, bytes_a_second, seed);
                assert!(mesh.now - began < limit_s * SECOND, "{case:?}");
                arrived.extend(mesh.step());
            }
            slowest = slowest.max(mesh.now - began);
            (0..1000).for_each(|_| arrived.extend(mesh.step()));
            assert!(arrived.len() == 3 && arrived.iter().all(|(_, _, got)| *got == message));
            let least = 3.0 * BYTES as f64 / (1.0 - loss);
            dearest = dearest.max(mesh.total(|traffic| traffic.bytes_sent) as f64 / least);
        }
        println!("{delay_ms} ms, {loss} lost, {bytes_a_second:?}: {slowest:?}, {dearest:.2}");
        assert!(dearest < 1.5);
    }
}

#[test]
fn a_receiver_knows_what_share_is_lost() {
    let mut mesh = Mesh::new(4, 0);
    for loss in [0.3, 0.0] {
        mesh.loss = loss;
        (0..20).for_each(|_| _ = mesh.round(0, 50_000, 60 * SECOND));
        assert!((mesh.links[1].loss() - loss).abs() < 0.08, "{}", mesh.links[1].loss());
    }
}

#[test]
fn requests_that_a_long_queue_makes_early_draw_one_fragment_in_all() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    let fragments = send(&mut peer, vec![7; 10_000]);
    receive(&mut us, &fragments[..3], now);
    let early = Vec::from_iter((1..=5).flat_map(|n| requests(&mut us, now + n * SECOND / 5)));
    let drawn = receive(&mut peer, &early, now + SECOND).1;
    assert!(early.len() == 5 && drawn.iter().filter(|datagram| datagram.len() > 100).count() == 1);
}

#[test]
fn no_repair_is_asked_for_a_message_that_is_given_up() {
    let ([mut us, mut peer, _], now) = (links(), Instant::now());
    for at in [now, now + SECOND] {
        receive(&mut us, &send(&mut peer, vec![0; 5000])[1..], at);
    }
    us.give_up_repairs(now + SECOND);
    assert_eq!(requests(&mut us, now + 2 * SECOND).len(), 1);
}

#[test]
fn a_third_that_skips_datagrams_cannot_make_the_network_look_lossy() {
    let loss_seen = |skipping| {
        let mut mesh = Mesh::new(31, 0);
        mesh.congestion = Box::new(move |from, _| {
            (1..=skipping).contains(&from).then_some((Duration::ZERO, 0.3))
        });
        for sender in (1..31).rev().cycle().take(90) {
            mesh.send(sender, &[0], vec![0; 30_000]);
            mesh.idle(SECOND / 10);
        }
        mesh.links[0].loss()
    };
    assert_eq!(loss_seen(10), 0.0);
    assert!(loss_seen(20) > 0.1);
}

#[test]
fn what_was_lost_in_an_outage_does_not_make_the_network_look_lossy_later() {
    let mut mesh = Mesh::new(31, 0);
    let mut all_send = |loss, times: usize| {
        mesh.loss = loss;
        for sender in (1..31).cycle().take(30 * times) {
            mesh.send(sender, &[0], vec![0; 100]);
            mesh.idle(SECOND / 100);
        }
        mesh.idle(3 * SECOND);
        mesh.links[0].loss()
    };
    assert!(all_send(0.3, 10) > 0.1);
    all_send(0.0, 30);
    all_send(1.0, 1);
    let loss = all_send(0.0, 1);
    assert!(loss < 0.005, "{loss}");
}
