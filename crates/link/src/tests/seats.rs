//! Handovers that add and vacate seats.

use super::{mesh::Mesh, *};
use crate::fixtures::after;
use lattice_protocol::Change;

const LIMIT: Duration = Duration::from_secs(15);

#[test]
fn a_newcomer_takes_over_from_a_bridge_that_has_left_and_no_one_seeks_a_vacant_seat() {
    let (leaver, newcomer) = (6, 8);
    let mut mesh = Mesh::new(7, 0);
    mesh.reaches = Box::new(move |a, b| a % 2 == b % 2 || a.max(b) >= leaver);
    mesh.dead.insert(5);
    (0..5).for_each(|leader| _ = mesh.round(leader, 3000, LIMIT));

    let (identity, address) = (secret(newcomer).identity(), "newcomer:1".into());
    let mut changes = vec![Change::AddSeat { validator: newcomer, identity, address }];
    changes.extend([5, leaver].map(|validator| Change::VacateSeat { validator }));
    mesh.enter(&after(&committee(7), changes));
    mesh.reaches = Box::new(move |a, b| {
        assert!(b < 5 || b == newcomer, "{a} has sent to the vacant seat {b}");
        a % 2 == b % 2 || a.max(b) == newcomer
    });
    mesh.living().into_iter().for_each(|leader| _ = mesh.round(leader, 3000, LIMIT));
    assert_eq!(mesh.total(|it| it.peers_silent - it.peers_detoured), 0);
    mesh.links[0].call_roll(mesh.now);
    mesh.idle(2 * SECOND);
    assert_eq!(mesh.links[0].call_roll(mesh.now), Attendance::default());
}

#[test]
fn a_node_without_a_seat_is_not_heard_and_comes_to_no_harm() {
    let (committee, now) = (committee(5), Instant::now());
    let committee = after(&committee, vec![Change::VacateSeat { validator: 3 }]);
    let mut us = Link::new(committee.clone(), secret(0), 0, 0, now);
    for id in [3, 9] {
        let mut stranger = Link::new(committee.clone(), secret(id), id, 0, now);
        assert_eq!(receive(&mut us, &send(&mut stranger, "a vote"), now), (vec![], vec![]));
        us.shun(id, now);
        assert!(!us.shares_era(id, now) && us.take_unreadable().is_empty());
    }
}
