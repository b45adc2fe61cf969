use crate::{Delays, TERM_VIEWS, replica::timeouts::Timeouts};
use std::time::Duration;
use tokio::time::Instant;

const SECOND: Duration = Duration::from_secs(1);

/// Lets so many terms run out, and returns how long that takes.
fn fail(timeouts: &mut Timeouts, terms: u64, is_leader_alive: bool) -> Duration {
    let began = timeouts.view_began();
    for view in (1..=terms).map(|term| term * TERM_VIEWS) {
        let mut now = timeouts.view_began();
        while now < timeouts.deadline() {
            if is_leader_alive {
                timeouts.heard_leader(now);
            }
            now += SECOND / 100;
        }
        timeouts.expired(view);
        if is_leader_alive {
            timeouts.note_life(view);
        }
        timeouts.begin_term(now);
    }
    timeouts.view_began() - began
}

#[test]
fn a_leader_that_proves_alive_ends_the_haste_after_dead_ones() {
    let mut timeouts = Timeouts::new(Instant::now());
    fail(&mut timeouts, 2, false);
    assert!(fail(&mut timeouts, 1, false) < SECOND / 2);
    timeouts.note_life(TERM_VIEWS);
    assert!(fail(&mut timeouts, 1, false) > SECOND * 3 / 2);
    fail(&mut timeouts, 3, false);
    timeouts.view_was_notarized(timeouts.view_began());
    assert!(fail(&mut timeouts, 1, false) > SECOND * 3 / 2);
}

#[test]
fn twenty_dead_leaders_in_a_row_or_twelve_that_stall_take_under_a_minute() {
    assert!(fail(&mut Timeouts::new(Instant::now()), 20, false) < 11 * SECOND);
    assert!(fail(&mut Timeouts::new(Instant::now()), 12, true) < 56 * SECOND);
}

#[test]
fn long_round_trips_and_slow_syncs_are_allowed_for_at_once() {
    for (sync, round_trip) in [(2 * SECOND, Duration::ZERO), (Duration::ZERO, 3 * SECOND)] {
        let mut timeouts = Timeouts::new(Instant::now());
        timeouts.delays = Delays { sync, round_trip };
        assert_eq!(fail(&mut timeouts, 1, false), SECOND * 15 / 2);
    }
}

#[test]
fn timeouts_stretch_for_late_leaders_and_stay_so_only_while_views_are_slow() {
    let mut timeouts = Timeouts::new(Instant::now());
    fail(&mut timeouts, 4, true);
    for (view_ms, left_ms) in [(5000, 1000), (650, 0)] {
        for _ in 0..30 {
            timeouts.view_was_notarized(timeouts.view_began() + Duration::from_millis(view_ms));
        }
        assert_eq!(timeouts.lag().as_millis(), left_ms);
    }
}

#[test]
fn a_leader_that_stalls_has_four_usual_views_though_a_third_of_the_views_were_drawn_out() {
    for (usual_ms, term_ms) in [(250, 1600), (500, 2000), (1400, 2500)] {
        let mut timeouts = Timeouts::new(Instant::now());
        for view_ms in [usual_ms, usual_ms, 2400].repeat(11) {
            timeouts.view_was_notarized(timeouts.view_began() + Duration::from_millis(view_ms));
        }
        timeouts.begin_term(timeouts.view_began());
        assert_eq!(fail(&mut timeouts, 1, true).as_millis(), term_ms);
    }
}

#[test]
fn hours_without_a_leader_leave_a_wait_of_seconds() {
    let mut timeouts = Timeouts::new(Instant::now());
    fail(&mut timeouts, 700, false);
    assert!(fail(&mut timeouts, 1, false) < 7 * SECOND);
}

#[test]
fn a_long_proposal_lengthens_its_own_view_and_no_other() {
    let now = Instant::now();
    let [mut usual, mut long] = [(); 2].map(|()| Timeouts::new(now));
    long.allow_for_proposal(SECOND);
    assert_eq!(fail(&mut long, 1, true), fail(&mut usual, 1, true) + SECOND);
    assert_eq!(fail(&mut long, 1, true), fail(&mut usual, 1, true));
}
