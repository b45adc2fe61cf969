//! `--nocapture` prints the figures.

use super::{mesh::Mesh, *};

/// Half of what the promise allows for a verdict.
const LIMIT: Duration = Duration::from_secs(30);

/// Whether, of `n` validators, `a` reaches `b`.
type Shape = fn(u16, u16, u16) -> bool;

const BRIDGE: Shape = |n, a, b| a % 2 == b % 2 || a.max(b) == n - 1;
const HUB: Shape = |n, a, b| a.max(b) == n - 1;
const ONE_WAY_CUT: Shape = |n, a, b| BRIDGE(n, a, b) || a % 2 == 0;
const ONE_PAIR: Shape = |_, a, b| a + b != 1;
const ONE_NEIGHBOUR: Shape = |n, a, b| a.min(b) != 0 || a.max(b) == n - 1;
const CHAIN_OF_FIVE_GROUPS: Shape = |_, a, b| (a % 5).abs_diff(b % 5) <= 1;
const ONE_WAY_RING_OF_THREE_GROUPS: Shape = |_, a, b| a % 3 == b % 3 || (a + 1) % 3 == b % 3;
const LINE: Shape = |_, a, b| a.abs_diff(b) == 1;
const ONE_WAY_RING: Shape = |n, a, b| (a + 1) % n == b;

const SHAPES: [(&str, Shape); 7] = [
    ("bridge", BRIDGE),
    ("hub", HUB),
    ("one-way cut", ONE_WAY_CUT),
    ("one pair", ONE_PAIR),
    ("one neighbour", ONE_NEIGHBOUR),
    ("chain of five groups", CHAIN_OF_FIVE_GROUPS),
    ("one-way ring of three groups", ONE_WAY_RING_OF_THREE_GROUPS),
];

/// A network that has worked and is then cut.
fn cut(size: u16, seed: u64, shape: Shape) -> Mesh {
    let mut mesh = Mesh::new(size, seed);
    (0..4).for_each(|leader| _ = mesh.round(leader, 100, LIMIT));
    mesh.reaches = Box::new(move |a, b| shape(size, a, b));
    mesh
}

/// The first round after a cut, and the slowest under other leaders once things have settled.
fn lead(name: &str, mesh: &mut Mesh) -> (Duration, Duration) {
    let (living, size) = (mesh.living(), mesh.links.len());
    let first = mesh.round(living[0], 3000, LIMIT);
    mesh.idle(10 * SECOND);
    let later = living.iter().skip(1).take(5).map(|&leader| mesh.round(leader, 3000, LIMIT));
    let later = later.max().unwrap();
    println!("{name}, {size} validators: {first:?}, then {later:?}");
    (first, later)
}

#[test]
fn all_reach_all_through_others_and_later_leaders_lose_no_time() {
    for (name, shape) in SHAPES {
        for size in [5, 9, 31, 64] {
            let (first, later) = lead(name, &mut cut(size, size.into(), shape));
            assert!(first < 15 * SECOND && later < 3 * SECOND, "{name}, {size}");
        }
    }
}

#[test]
fn long_chains_are_crossed_even_if_each_link_works_one_way() {
    for (name, shape, size) in [
        ("line", LINE, 9),
        ("line", LINE, 16),
        ("ring", ONE_WAY_RING, 4),
        ("ring", ONE_WAY_RING, 9),
    ] {
        lead(name, &mut cut(size, 1, shape));
    }
}

#[test]
fn a_network_that_starts_cut_finds_its_ways() {
    for (name, shape) in SHAPES {
        let mut mesh = Mesh::new(13, 2);
        mesh.reaches = Box::new(move |a, b| shape(13, a, b));
        lead(name, &mut mesh);
    }
}

#[test]
fn any_connected_graph_is_crossed() {
    // The last three need the far part of an offered path, or a trail that goes a long way round.
    for seed in (0..96).chain([581, 2136, 2625]) {
        let (size, is_two_way) = (5 + seed % 12, seed % 24 >= 12);
        let mut mesh = cut(size, seed.into(), |_, _, _| true);
        let mut order: Vec<_> = (0..size).collect();
        order.shuffle(&mut mesh.rng);
        let ring = (0..order.len()).map(|index| (order[index], order[(index + 1) % order.len()]));
        let chords = (0..size).map(|node| (node, mesh.rng.random_range(0..size)));
        let edges: BTreeSet<_> = ring.chain(chords).collect();
        mesh.reaches =
            Box::new(move |a, b| edges.contains(&(a, b)) || is_two_way && edges.contains(&(b, a)));
        lead(&format!("graph {seed}"), &mut mesh);
    }
}

#[test]
fn ways_are_found_with_a_third_dead_and_through_loss_or_long_delay() {
    for (name, shape) in SHAPES {
        for (loss, delay_ms) in [(0.0, 20), (0.15, 20), (0.0, 400)] {
            let mut mesh = cut(24, 3, shape);
            (mesh.loss, mesh.delay) = (loss, Duration::from_millis(delay_ms));
            mesh.dead = (10..18).collect();
            lead(&format!("{name}, {loss} lost, {delay_ms} ms"), &mut mesh);
        }
    }
}

#[test]
fn relays_that_drop_all_or_all_but_checks_are_got_round() {
    for (seed, dropped_above) in (0..12).zip([0, 200, 200].into_iter().cycle()) {
        // Twelve of 24 are bridges, and eight of those drop.
        let mut mesh = cut(24, seed, |_, a, b| a % 2 == b % 2 || a.max(b) >= 12);
        (mesh.droppers, mesh.dropped_above) = ((12..20).collect(), dropped_above);
        lead(&format!("droppers above {dropped_above} bytes"), &mut mesh);
    }
}

#[test]
fn a_new_bridge_takes_over_and_a_healed_network_stops_relaying() {
    let mut mesh = cut(16, 4, BRIDGE);
    lead("bridge", &mut mesh);
    mesh.dead.insert(15);
    mesh.reaches = Box::new(|a, b| BRIDGE(15, a, b));
    lead("another bridge", &mut mesh);
    (mesh.reaches, mesh.dead) = (Box::new(|_, _| true), BTreeSet::new());
    mesh.idle(5 * SECOND);
    let relayed = mesh.total(|traffic| traffic.datagrams_relayed);
    lead("healed", &mut mesh);
    assert_eq!(mesh.total(|traffic| traffic.datagrams_relayed), relayed);
    assert_eq!(mesh.total(|traffic| traffic.peers_silent + traffic.peers_detoured), 0);
}

/// Datagrams that each living node sends in a second of 40 heights, beyond proposals and votes.
fn upkeep(size: u16, dead: u16, loss: f64) -> f64 {
    let mut mesh = Mesh::new(size, 5);
    (mesh.dead, mesh.loss) = ((size - dead..size).collect(), loss);
    let heights = |mesh: &mut Mesh| {
        let (before, mut messages) = (mesh.datagrams_sent, 0);
        for leader in (0..40).map(|height| height / 8) {
            let others: Vec<_> = (0..size).filter(|&node| node != leader).collect();
            mesh.send(leader, &others, "a proposal");
            let voters = mesh.living().into_iter().filter(|&node| node != leader);
            messages += others.len() + voters.map(|v| mesh.send(v, &[leader], "a vote")).count();
            mesh.idle(SECOND * 65 / 100);
        }
        (mesh.datagrams_sent - before - messages as u64) as f64 / 26.0 / f64::from(size - dead)
    };
    let [_, upkeep] = [(); 2].map(|()| heights(&mut mesh));
    let relayed = mesh.total(|traffic| traffic.datagrams_relayed);
    println!(
        "{size} validators, {dead} dead, {loss} lost: {upkeep:.1} a second, {relayed} relayed"
    );
    assert!(loss > 0.0 || relayed == 0);
    upkeep
}

#[test]
fn a_calm_network_pays_next_to_nothing_and_the_dead_cost_little() {
    assert!(upkeep(90, 0, 0.0) < 1.5);
    assert!(upkeep(90, 30, 0.0) < 14.0);
    assert!(upkeep(90, 0, 0.3) < 14.0);
}

/// Two large sites that only a sixth connects, under one new leader after another. Returns the
/// datagrams that each node sends in a second, and the slowest round after the first three.
fn wide_cut(size: u16) -> (f64, Duration) {
    let mut mesh = cut(size, 8, |_, a, b| a % 2 == b % 2 || a % 12 < 2 || b % 12 < 2);
    let (began, before) = (mesh.now, mesh.datagrams_sent);
    let mut rounds = Vec::new();
    for leader in (0..15).map(|term| 2 + 13 * term) {
        rounds.push(mesh.round(leader, 100, LIMIT));
        mesh.idle(SECOND * 3 / 2);
    }
    let seconds = (mesh.now - began).as_secs_f64();
    let rate = (mesh.datagrams_sent - before) as f64 / seconds / f64::from(size);
    println!("a wide cut among {size}: {rate:.1} a second, {rounds:.1?}");
    (rate, rounds[3..].iter().copied().max().unwrap())
}

#[test]
fn a_wide_cut_takes_no_checks_between_all_pairs() {
    let (rate, slowest) = wide_cut(900);
    assert!(rate < 60.0 && slowest < SECOND);
}

/// Sites of four, three and two ninths, of which the smallest joins the others, under 40 s of heights
/// with proposals of 10 KB. Returns how many times its fair share the busiest bridge relays.
fn crowding(seed: u64) -> f64 {
    let size = 900;
    let mut mesh = cut(size, seed, |_, a, b| (a % 9 < 4) == (b % 9 < 4) || a % 9 > 6 || b % 9 > 6);
    let proposal = Bytes::from(vec![0; 10_000]);
    for _term in 0..16 {
        let leader = mesh.rng.random_range(0..size);
        let mut others: Vec<_> = (0..size).filter(|&node| node != leader).collect();
        for _height in 0..4 {
            others.shuffle(&mut mesh.rng);
            for share in others.chunks(size.isqrt().into()) {
                mesh.send(leader, &share[..1], proposal.clone());
                mesh.send(share[0], &share[1..], proposal.clone());
            }
            mesh.idle(SECOND / 5);
            others.iter().for_each(|&voter| mesh.send(voter, &[leader], "a vote"));
            mesh.idle(SECOND / 5);
            mesh.send(leader, &others, "a certificate");
            mesh.idle(SECOND / 5);
        }
    }
    let bridges = mesh.links.iter().enumerate().filter(|(node, _)| node % 9 > 6);
    let loads: Vec<_> = bridges.map(|(_, link)| link.traffic().datagrams_relayed).collect();
    let all = mesh.total(|traffic| traffic.datagrams_relayed);
    let crowding = (loads.iter().max().unwrap() * loads.len() as u64) as f64 / all as f64;
    println!("{size} validators, seed {seed}: {crowding:.1} times its share of {all} relayed");
    crowding
}

#[test]
#[ignore = "takes minutes"]
fn traffic_across_a_wide_cut_among_900_is_spread_over_its_bridges() {
    let runs = std::thread::scope(|scope| {
        [4, 5, 6].map(|seed| scope.spawn(move || crowding(seed))).map(|run| run.join().unwrap())
    });
    assert!(runs.iter().all(|&crowding| crowding < 8.0));
}

#[test]
fn one_validator_behind_one_relay_draws_no_copies_of_the_others_messages() {
    const BYTES: usize = 20_000;
    let mut mesh = cut(300, 8, ONE_NEIGHBOUR);
    for _ in 0..2 {
        mesh.round(0, 100, LIMIT);
        mesh.idle(5 * SECOND);
    }
    let before = mesh.links[299].traffic().bytes_received;
    for sender in 1..18 {
        let share: Vec<_> = (0..16).map(|place| 2 + 16 * sender + place).collect();
        mesh.send(sender, &share, vec![0; BYTES]);
    }
    mesh.idle(SECOND / 2);
    let drawn = mesh.links[299].traffic().bytes_received - before;
    assert!(drawn < BYTES as u64, "{drawn}");
}

#[test]
fn only_silent_peers_are_looked_up_and_one_that_speaks_at_once() {
    let mut mesh = cut(40, 6, |_, _, _| true);
    assert!(mesh.take_look_ups(0).is_empty());
    mesh.dead = (10..40).collect();
    mesh.idle(3 * SECOND);
    mesh.round(0, 100, LIMIT);
    mesh.idle(35 * SECOND);
    let looked_up = mesh.take_look_ups(0);
    assert!(looked_up.len() <= 35);
    assert_eq!(BTreeSet::from_iter(looked_up), mesh.dead);

    // It is back, but not where we send.
    mesh.dead.remove(&25);
    mesh.reaches = Box::new(|_, to| to != 25);
    mesh.send(25, &[0], "hello");
    mesh.idle(SECOND / 5);
    assert!(mesh.take_look_ups(0).contains(&25));
}

#[test]
#[ignore = "takes minutes"]
fn upkeep_is_no_higher_at_900_validators() {
    assert!(upkeep(900, 0, 0.0) < 1.5);
    assert!(upkeep(900, 300, 0.0) < 14.0);
}

#[test]
#[ignore = "takes minutes"]
fn all_of_900_validators_reach_all() {
    for shapes in SHAPES.rchunks(4) {
        std::thread::scope(|scope| {
            for &(name, shape) in shapes {
                scope.spawn(move || lead(name, &mut cut(900, 7, shape)));
            }
        });
    }
}
