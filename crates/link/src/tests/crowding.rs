//! One queue that all paths share. `--nocapture` prints the figures.

use super::{
    mesh::{Bottleneck, Mesh},
    *,
};
use crate::timers::{TICK, ms};

/// What the promise allows for a verdict.
const LIMIT: Duration = Duration::from_secs(60);
const QUESTION: &str = "where is your vote?";

/// What a stalled log sends in a tick: a few collectors ask everyone twice in each second, and every
/// node asks one peer in each.
fn tick_of_a_stall(mesh: &mut Mesh, tick: u16, collectors: u16) {
    let size = mesh.links.len() as u16;
    for node in 0..size {
        let mut asked = match (tick + node) % 10 {
            0 | 5 if node < collectors => Vec::from_iter(0..size),
            0 => vec![mesh.rng.random_range(0..size)],
            _ => continue,
        };
        mesh.links[usize::from(node)].thin_out_questions(&mut asked);
        mesh.send(node, &asked, QUESTION);
    }
    for _ in 0..TICK.div_duration_f32(mesh.step) as u32 {
        for (to, from, _) in mesh.step().into_iter().filter(|(.., message)| message == QUESTION) {
            mesh.send(to, &[from], "here");
        }
    }
}

/// How long the queue stays long after it has stood still for `hiccup`. `None` if that is over [`LIMIT`].
fn time_to_drain(size: u16, datagrams_a_second: u32, hiccup: Duration) -> Option<Duration> {
    let (mut mesh, mut ticks) = (Mesh::new(size, 0), 0..);
    // Their questions and answers take a third of the bottleneck.
    let collectors = (datagrams_a_second / 12 / u32::from(size)) as u16;
    ticks.by_ref().take(30).for_each(|tick| tick_of_a_stall(&mut mesh, tick, collectors));
    let resumed = mesh.now + hiccup;
    mesh.bottleneck =
        Some(Bottleneck { datagrams_a_second, queue: 10 * SECOND, busy_until: resumed });
    let mut last_long = resumed;
    while mesh.now < last_long + 15 * SECOND {
        tick_of_a_stall(&mut mesh, ticks.next()?, collectors);
        if mesh.bottleneck.as_ref()?.busy_until > mesh.now + SECOND {
            last_long = Some(mesh.now).filter(|&now| now < resumed + LIMIT)?;
        }
    }
    Some(last_long - resumed)
}

fn assert_drains(size: u16, datagrams_a_second: u32) {
    let times = std::thread::scope(|scope| {
        let start = |hiccup| scope.spawn(move || time_to_drain(size, datagrams_a_second, hiccup));
        [500, 1000, 2000, 4000, 8000].map(ms).map(start).map(|run| run.join().unwrap())
    });
    println!("{size} validators: {times:.1?}");
    assert!(times.iter().all(Option::is_some));
}

#[test]
fn a_queue_that_all_share_drains_after_a_hiccup_of_any_length() {
    assert_drains(150, 20_000);
}

#[test]
#[ignore = "takes minutes"]
fn a_queue_that_900_validators_share_drains_too() {
    assert_drains(900, 60_000);
}

#[test]
fn a_third_that_floods_all_with_late_echoes_keeps_no_leader_from_crossing_a_cut() {
    const SIZE: u16 = 150;
    for seed in 0..3 {
        let mut mesh = Mesh::new(SIZE, seed);
        (0..SIZE).for_each(|leader| _ = mesh.round(leader, 100, LIMIT));
        mesh.reaches = Box::new(|a, b| a % 2 == b % 2 || a.max(b) == SIZE - 1);
        mesh.late_echoers = (50..100).collect();
        mesh.idle(SECOND);
        let took = [0, 1, 2].map(|leader| mesh.round(leader, 3000, LIMIT));
        println!("seed {seed}: {took:.1?}");
        assert!(took.iter().all(|&took| took < LIMIT / 6));
    }
}

#[test]
fn a_collector_repeats_its_questions_only_as_the_last_ones_leave() {
    let began = Instant::now();
    let mut routes = Routes::new(0, committee(900).seats().clone(), 0, began);
    let ask = |routes: &mut Routes, round| {
        let mut peers = Vec::from_iter(1..900);
        routes.thin_out_questions(&mut peers, began + 2 * TICK * round);
        peers.len()
    };
    assert_eq!([0, 1, 2].map(|round| ask(&mut routes, round)), [899; 3]);
    assert!((3..40).map(|round| ask(&mut routes, round)).sum::<usize>() < 110);
    // It is of a stamp from just after the second round.
    routes.on_echo(1, Path::new(), 77 * TICK, began + 80 * TICK);
    assert_eq!([40, 41].map(|round| ask(&mut routes, round)), [899; 2]);
    assert!(ask(&mut routes, 42) < 10);
}

#[test]
fn the_dead_take_no_one_elses_turn_while_questions_are_thinned() {
    let began = Instant::now();
    let mut routes = Routes::new(0, committee(900).seats().clone(), 0, began);
    let mut ask = |round| {
        let mut peers = Vec::from_iter(1..900);
        routes.thin_out_questions(&mut peers, began + 2 * TICK * round);
        peers
    };
    (0..3).for_each(|round| _ = ask(round));
    let few = Vec::from_iter((3..50).flat_map(&mut ask));
    let distinct = BTreeSet::from_iter(&few).len();
    assert!((50..200).contains(&few.len()) && 10 * distinct > 8 * few.len(), "{few:?}");
    // No echo has come.
    assert_eq!(ask(50).len(), 899);
}

/// Every message starts a check, and every check fails.
#[test]
fn a_node_that_takes_most_for_silent_keeps_to_its_budget() {
    const SIZE: u16 = 300;
    for (dead_from, most_a_second) in [(100, 15), (1, 25)] {
        let mut mesh = Mesh::new(SIZE, 0);
        mesh.dead = (dead_from..SIZE).collect();
        let (all, mut sent) = (Vec::from_iter(1..SIZE), 0);
        for _ in 0..60 {
            mesh.send(0, &all, "a prod");
            mesh.idle(SECOND);
            sent += all.len() as u64;
        }
        let link = &mesh.links[0];
        let upkeep = link.peers.iter().map(|peer| peer.datagrams_sent).sum::<u64>() - sent;
        assert!(link.traffic().peers_silent > 100 && upkeep < 60 * most_a_second, "{upkeep}");
    }
}
