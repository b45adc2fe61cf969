use super::{mesh::Mesh, *};
use crate::timers::{SURVEYS_APART, ms};
use std::collections::BTreeMap;

/// Validator 0 surveys the others. Returns the round trips that it then knows, in milliseconds.
fn survey(mesh: &mut Mesh) -> BTreeMap<ValidatorId, u128> {
    mesh.survey(0);
    mesh.idle(SURVEYS_APART);
    mesh.links[0].distances(mesh.now).into_iter().map(|(peer, it)| (peer, it.as_millis())).collect()
}

#[test]
fn a_survey_gives_the_least_round_trips_of_those_who_are_still_up() {
    let mut mesh = Mesh::new(4, 0);
    mesh.congestion = Box::new(|a, b| Some((ms(50) * u32::from(a + b), 0.0)));
    assert_eq!(survey(&mut mesh), [(1, 140), (2, 240), (3, 340)].into());
    mesh.congestion = Box::new(|_, _| Some((ms(80), 0.0)));
    mesh.dead.insert(2);
    assert_eq!(survey(&mut mesh), [(1, 140), (3, 200)].into());
}

#[test]
fn an_echo_of_another_stamp_makes_no_peer_near() {
    let mut mesh = Mesh::new(4, 0);
    mesh.idle(SECOND);
    mesh.survey(0);
    let link = &mut mesh.links[0];
    link.survey.on_echo(1, link.stamp() + 1, mesh.now);
    assert_eq!(link.distances(mesh.now), []);
}

#[test]
fn the_first_echoes_of_a_burst_do_not_make_most_peers_near_and_a_busy_moment_not_far() {
    for (near, are_most_near) in [(20, false), (36, true)] {
        let mut mesh = Mesh::new(40, 0);
        let mut outcomes = Vec::new();
        for busy in [100, 0, 100, 100, 100].map(ms) {
            let delay = move |a: u16, b: u16| busy + if a.max(b) < near { ms(0) } else { ms(50) };
            mesh.congestion = Box::new(move |a, b| Some((delay(a, b), 0.0)));
            survey(&mut mesh);
            mesh.idle(SECOND);
            outcomes.push(mesh.links[0].distance_of_most().map(|it| it < ms(100)));
        }
        assert_eq!(outcomes[..2], [None; 2]);
        assert_eq!(outcomes[3..], [Some(are_most_near); 2]);
    }
}
