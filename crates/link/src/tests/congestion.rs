//! Links that work, but badly, must be no worse than cut ones.

use super::{mesh::Mesh, *};

const LIMIT: Duration = Duration::from_secs(60);

/// Whether, of `n` validators, `a` has a good link to `b`.
type Shape = fn(u16, u16, u16) -> bool;

const HUB: Shape = |n, a, b| a.max(b) == n - 1;
const SHAPES: [(&str, Shape); 5] = [
    ("hub", HUB),
    ("bridge", |n, a, b| a % 2 == b % 2 || HUB(n, a, b)),
    ("one pair", |_, a, b| a + b != 1),
    ("one way", |n, a, b| a < b || HUB(n, a, b)),
    ("chain of four groups", |_, a, b| (a % 4).abs_diff(b % 4) <= 1),
];

fn congest(mesh: &mut Mesh, shape: Shape, congestion: (Duration, f64)) {
    let size = mesh.links.len() as u16;
    mesh.congestion = Box::new(move |a, b| (!shape(size, a, b)).then_some(congestion));
}

/// Leaders take turns for `span`. Returns how long each round took.
fn rounds(mesh: &mut Mesh, span: Duration) -> Vec<Duration> {
    let (end, mut rounds) = (mesh.now + span, Vec::new());
    while mesh.now < end {
        let leader = (rounds.len() / 4 % mesh.links.len()) as u16;
        rounds.push(mesh.round(leader, 100, LIMIT));
        mesh.idle(SECOND / 2);
    }
    rounds
}

/// Once ways have been found, few rounds wait for a bad link, and no timeout is stretched by one.
fn assert_quick(name: &str, mesh: &mut Mesh) {
    rounds(mesh, LIMIT);
    let rounds = rounds(mesh, LIMIT);
    let mean = rounds.iter().sum::<Duration>() / rounds.len() as u32;
    let usual = mesh.links.iter().map(Link::usual_round_trip).max().unwrap();
    println!("{name}: {mean:.2?} a round, and round trips of {usual:.2?}");
    assert!(mean < SECOND / 2 && usual < SECOND, "{name}: {rounds:.1?}, {usual:?}");
}

#[test]
fn a_slow_or_lossy_link_does_not_hide_a_quick_detour() {
    for (name, shape) in SHAPES {
        for (delay, loss) in [(2, 0.0), (5, 0.0), (9, 0.0), (0, 0.9), (5, 0.5)] {
            let mut mesh = Mesh::new(10, delay.into());
            rounds(&mut mesh, 5 * SECOND);
            congest(&mut mesh, shape, (delay * SECOND, loss));
            assert_quick(&format!("{name}, {delay} s, {loss} lost"), &mut mesh);
        }
    }
}

#[test]
fn links_that_stay_slow_when_others_recover_are_got_round_until_they_recover_too() {
    for (name, shape) in SHAPES {
        let mut mesh = Mesh::new(10, 1);
        congest(&mut mesh, |_, _, _| false, (3 * SECOND, 0.0));
        rounds(&mut mesh, 4 * LIMIT);
        congest(&mut mesh, shape, (3 * SECOND, 0.0));
        assert_quick(name, &mut mesh);
        congest(&mut mesh, |_, _, _| true, Default::default());
        mesh.idle(5 * SECOND);
        assert_eq!(mesh.total(|traffic| traffic.peers_silent), 0, "{name}");
    }
}

#[test]
fn a_link_that_drops_only_full_datagrams_is_got_round_until_it_is_mended() {
    let line: Shape = |_, a, b| a.abs_diff(b) == 1;
    for (name, shape) in SHAPES.into_iter().chain([("line", line)]) {
        let mut mesh = Mesh::new(7, 4);
        rounds(&mut mesh, 5 * SECOND);
        mesh.is_narrow = Box::new(move |a, b| !shape(7, a, b));
        let mut slowest = |turns| {
            let round = |turn: u16| {
                mesh.idle(SECOND);
                mesh.round(turn % 7, 3000, LIMIT / 2)
            };
            (0..turns).map(round).max().unwrap()
        };
        let (first, later) = (slowest(14), slowest(140));
        println!("{name}, narrow: {first:.1?}, then {later:.1?}");
        assert!(later < SECOND * if name == "line" { 10 } else { 5 }, "{name}");
        mesh.is_narrow = Box::new(|_, _| false);
        mesh.idle(5 * SECOND);
        assert_eq!(mesh.total(|traffic| traffic.peers_silent), 0, "{name}");
    }
}

#[test]
fn a_narrow_link_is_got_round_though_no_fragment_of_a_message_passes() {
    for (narrow_mtu, bytes) in [(576, 600), (576, 3000), (1200, 1160)] {
        for (name, shape) in SHAPES {
            let mut mesh = Mesh::new(7, 4);
            rounds(&mut mesh, 5 * SECOND);
            mesh.is_narrow = Box::new(move |a, b| !shape(7, a, b));
            mesh.narrow_mtu = narrow_mtu;
            let slowest = (0..14).map(|turn| mesh.round(turn % 7, bytes, LIMIT / 2)).max();
            println!("{name}, {bytes} bytes through {narrow_mtu}: {:.1?}", slowest.unwrap());
        }
    }
}

#[test]
fn nothing_goes_on_being_relayed_where_no_detour_is_quicker() {
    let cases: [Shape; 3] =
        [|_, _, _| false, |_, a, b| a % 3 != 0 && b % 3 != 0, |_, a, b| a % 2 == b % 2];
    for (case, shape) in cases.into_iter().enumerate() {
        let mut mesh = Mesh::new(12, 2);
        rounds(&mut mesh, 5 * SECOND);
        congest(&mut mesh, shape, (2 * SECOND, 0.0));
        rounds(&mut mesh, 4 * LIMIT);
        let (before, began) = (mesh.total(|traffic| traffic.datagrams_relayed), mesh.now);
        rounds(&mut mesh, LIMIT);
        let relayed = mesh.total(|traffic| traffic.datagrams_relayed) - before;
        let rate = relayed as f64 / (mesh.now - began).as_secs_f64() / 12.0;
        let detoured = mesh.total(|traffic| traffic.peers_detoured);
        println!("case {case}: each relays {rate:.1} a second, {detoured} detoured");
        assert!(detoured == 0 && rate <= if case == 0 { 0.0 } else { 15.0 }, "case {case}");
    }
}

/// For a minute, each host is late by up to 2 s, and by another amount every 3 s. Returns the
/// datagrams that a node sends in a second, and how many detours it has then and 20 s after the end.
fn starved(size: u16) -> (f64, f64, f64) {
    let mut mesh = Mesh::new(size, 3);
    let terms = |mesh: &mut Mesh, count, most_lag: Duration| {
        for _ in 0..count {
            let lags: Vec<_> = (0..size).map(|_| most_lag.mul_f64(mesh.rng.random())).collect();
            mesh.congestion = Box::new(move |_, to| Some((lags[usize::from(to)], 0.0)));
            let leader = mesh.rng.random_range(0..size);
            let others: Vec<_> = (0..size).filter(|&node| node != leader).collect();
            for _height in 0..4 {
                mesh.send(leader, &others, "a proposal");
                others.iter().for_each(|&voter| mesh.send(voter, &[leader], "a vote"));
                mesh.idle(SECOND * 3 / 4);
            }
        }
        mesh.total(|traffic| traffic.peers_detoured) as f64 / f64::from(size)
    };
    terms(&mut mesh, 2, Duration::ZERO);
    let before = mesh.datagrams_sent;
    let detoured = terms(&mut mesh, 20, 2 * SECOND);
    let rate = (mesh.datagrams_sent - before) as f64 / 60.0 / f64::from(size);
    let left = terms(&mut mesh, 7, Duration::ZERO);
    println!("{size} starved: {rate:.1} a second, {detoured:.2} detoured, then {left:.2}");
    (rate, detoured, left)
}

#[test]
fn starved_hosts_do_not_take_to_detours() {
    for size in [10, 90] {
        let (rate, detoured, left) = starved(size);
        assert!(rate < 25.0 && detoured < 0.5 && left == 0.0);
    }
}

#[test]
#[ignore = "takes minutes"]
fn starved_hosts_of_900_validators_do_not_take_to_detours() {
    let (rate, detoured, left) = starved(900);
    assert!(rate < 20.0 && detoured < 0.5 && left == 0.0);
}
