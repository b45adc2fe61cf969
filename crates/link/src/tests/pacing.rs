//! Uplinks with short queues. `--nocapture` prints the figures.

use super::{mesh::Mesh, *};
use crate::{
    sounding::{FIRST_RATE, MOST_RATE},
    timers::ms,
};

const VALIDATORS: u16 = 31;
const MBIT_S: f64 = 125e3;

/// Round trips take 100 ms, and queues 20 ms.
fn mesh(mbit_s: f64, seed: u64) -> Mesh {
    let mut mesh = Mesh::new(VALIDATORS, seed);
    (mesh.step, mesh.delay, mesh.queue) = (ms(2), ms(50), ms(20));
    mesh.bytes_a_second = Some((mbit_s * MBIT_S) as u32);
    mesh
}

/// Validator 0 sends so many bytes to each of the others, once. Returns how many get them within
/// 5 s, and when the last of those does.
fn burst(mesh: &mut Mesh, bytes: usize) -> (u16, Duration) {
    let (began, message) = (mesh.now, random_bytes(&mut mesh.rng, bytes));
    mesh.send_with(Priority::Own, 0, &Vec::from_iter(1..VALIDATORS), message.clone());
    let (mut arrived, mut last) = (0, began);
    while mesh.now - began < 5 * SECOND {
        for _ in mesh.step().iter().filter(|(.., got)| *got == message) {
            (arrived, last) = (arrived + 1, mesh.now);
        }
    }
    (arrived, last - began)
}

/// For each peer, so that the burst is a third of a second of the line, or as long as may be.
fn share_of_a_burst(mbit_s: f64) -> usize {
    ((mbit_s * MBIT_S / 90.0) as usize).min(MAX_MESSAGE_BYTES)
}

#[test]
fn the_first_burst_fits_a_line_of_the_envelope() {
    let mut mesh = mesh(100.0, 0);
    let (arrived, took) = burst(&mut mesh, 100_000);
    let least = mesh.delay + SECOND.mul_f64(30.0 * wire_bytes(100_000) as f64 / 100.0 / MBIT_S);
    assert!(arrived == 30 && took < least.mul_f64(1.07), "{arrived} in {took:?}");
}

#[test]
fn one_burst_is_enough_to_find_the_rate_whatever_chance_loses_and_whoever_is_down() {
    for (loss, dead, bounds) in [(0.0, 0, 0.8..1.05), (0.0, 10, 0.6..1.3), (0.3, 0, 0.55..1.45)] {
        for mbit_s in [1.0, 5.0, 20.0, 60.0, 100.0, 300.0] {
            let share = |seed| {
                let mut mesh = mesh(mbit_s, seed);
                (mesh.loss, mesh.dead) = (loss, (1..=dead).collect());
                // On the thinnest line the queue drops whole messages, and only terms that fail show it.
                mesh.links[0].uplink.note_stall();
                burst(&mut mesh, share_of_a_burst(mbit_s));
                mesh.idle(3 * SECOND);
                mesh.links[0].uplink_rate() / (mbit_s * MBIT_S)
            };
            let shares = [0, 1, 2].map(share);
            println!("{mbit_s} Mbit/s, {loss} lost, {dead} dead: {shares:.2?}");
            assert!(shares.iter().all(|share| bounds.contains(share)));
        }
    }
}

#[test]
fn repairs_start_a_sounding_and_the_next_burst_is_whole() {
    let mut mesh = mesh(30.0, 0);
    burst(&mut mesh, 12_000);
    mesh.dropped_by_queues = 0;
    assert_eq!((burst(&mut mesh, 12_000).0, mesh.dropped_by_queues), (30, 0));
}

#[test]
fn a_line_that_is_overloaded_without_a_break_is_found_too() {
    let mut mesh = mesh(30.0, 0);
    mesh.links[0].uplink.note_stall();
    for peer in (1..VALIDATORS).cycle().take(2000) {
        (0..22).for_each(|_| mesh.send_with(Priority::History, 0, &[peer], vec![0; 1100].into()));
        mesh.step();
    }
    let share = mesh.links[0].uplink_rate() / (30.0 * MBIT_S);
    assert!((0.8..1.05).contains(&share), "{share}");
}

#[test]
fn a_line_of_the_envelope_is_not_sounded_for_proposals_and_seldom_for_longer_bursts() {
    let mut mesh = mesh(100.0, 0);
    (0..16).for_each(|_| _ = burst(&mut mesh, 35_000));
    assert_eq!(mesh.dropped_by_queues, 0);
    burst(&mut mesh, 100_000);
    assert!(std::mem::take(&mut mesh.dropped_by_queues) > 0, "no train has filled the line");
    (0..16).for_each(|_| _ = burst(&mut mesh, 100_000));
    assert_eq!(mesh.dropped_by_queues, 0);
}

#[test]
fn a_node_whose_loop_keeps_stalling_does_not_overrate_its_line() {
    let mut mesh = mesh(100.0, 0);
    mesh.paces_every = 25;
    burst(&mut mesh, 100_000);
    let share = mesh.links[0].uplink_rate() / (100.0 * MBIT_S);
    assert!((0.8..1.0).contains(&share), "{share}");
}

#[test]
fn a_fast_line_is_used_as_far_as_bursts_need_it() {
    for (bytes, rates) in [(10_000, FIRST_RATE..=FIRST_RATE), (500_000, MOST_RATE..=MOST_RATE)] {
        let mut mesh = mesh(10_000.0, 0);
        burst(&mut mesh, bytes);
        mesh.idle(2 * SECOND);
        assert!(rates.contains(&mesh.links[0].uplink_rate()), "{}", mesh.links[0].uplink_rate());
    }
}

#[test]
fn a_line_that_is_mended_gets_its_rate_back() {
    let mut mesh = mesh(2.0, 0);
    mesh.links[0].uplink.note_stall();
    burst(&mut mesh, 3000);
    assert!(mesh.links[0].thin_line_rate().is_some());
    mesh.bytes_a_second = None;
    (0..14).for_each(|_| _ = burst(&mut mesh, 3000));
    assert_eq!(mesh.links[0].thin_line_rate(), None);
}

#[test]
fn nothing_but_a_full_line_lowers_the_rate() {
    type Hardship = fn(&mut Mesh);
    let hardships: [(&str, Hardship); 6] = [
        ("most paths narrow", |mesh| mesh.is_narrow = Box::new(|_, to| to > 6)),
        ("loss", |mesh| mesh.loss = 0.6),
        ("jitter", |mesh| mesh.jitter = ms(800)),
        ("a path that drops all full datagrams", |mesh| mesh.is_narrow = Box::new(|_, _| true)),
        ("a third who deny that a train came", |mesh| mesh.is_narrow = Box::new(|_, to| to > 20)),
        ("those, and loss", |mesh| (mesh.is_narrow, mesh.loss) = (Box::new(|_, to| to > 20), 0.3)),
    ];
    for (name, bring_about) in hardships {
        for seed in 0..10 {
            let mut mesh = mesh(10_000.0, seed);
            bring_about(&mut mesh);
            mesh.links[0].uplink.note_stall();
            burst(&mut mesh, 1000);
            assert_eq!(mesh.links[0].thin_line_rate(), None, "{name}, seed {seed}");
        }
    }
}

#[test]
fn votes_go_first_and_history_last_and_a_greedy_peer_delays_only_itself() {
    let mut mesh = mesh(100.0, 0);
    let mut post = |priority, to, count| {
        (0..count).for_each(|_| mesh.send_with(priority, 0, &[to], vec![0; 500].into()));
    };
    post(Priority::History, 1, 30_000);
    post(Priority::History, 2, 100);
    post(Priority::Asked, 3, 900);
    post(Priority::Own, 4, 1);
    let (began, mut arrivals) = (mesh.now + mesh.delay, [(0, Duration::ZERO); 5]);
    while mesh.now < began + ms(90) {
        for (to, ..) in mesh.step() {
            arrivals[usize::from(to)] = (arrivals[usize::from(to)].0 + 1, mesh.now - began);
        }
    }
    let [_, _, modest, asked, own] = arrivals;
    assert_eq!([own.0, asked.0, modest.0], [1, 900, 100]);
    assert!(own.1 <= ms(20) && own.1 < asked.1 && asked.1 < modest.1, "{arrivals:?}");
}
