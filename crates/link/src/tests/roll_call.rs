//! `--nocapture` prints the figures.

use super::{mesh::Mesh, *};
use crate::timers::TICK;

/// How long validator 0 takes to know exactly who is dead.
fn count(mesh: &mut Mesh) -> Duration {
    let (began, truth) = (mesh.now, Attendance { unreached: mesh.dead.clone(), ..<_>::default() });
    while mesh.links[0].call_roll(mesh.now) != truth {
        assert!(mesh.now - began < 10 * SECOND, "{} dead", mesh.dead.len());
        mesh.idle(TICK);
    }
    mesh.now - began
}

#[test]
fn a_node_that_sends_to_no_one_soon_knows_who_is_up() {
    for (size, dead) in [(4, 1), (30, 10), (900, 1), (900, 300)] {
        let mut mesh = Mesh::new(size, 1);
        assert_eq!(mesh.links[0].call_roll(mesh.now).unchecked.len(), usize::from(size) - 1);
        let first = count(&mut mesh);
        mesh.dead = (0..dead).map(|index| 1 + 3 * index).collect();
        let deaths = count(&mut mesh);
        println!("{size} validators: all in {first:?}, {dead} deaths in {deaths:?}");
    }
}

#[test]
fn a_peer_that_answers_only_through_others_is_up() {
    let mut mesh = Mesh::new(9, 1);
    mesh.reaches = Box::new(|a, b| a + b != 1);
    count(&mut mesh);
    assert_eq!(mesh.links[0].traffic().peers_detoured, 1);
}
