use crate::{TERM_VIEWS, overlay::timeouts::Timeouts};
use std::time::Duration;
use tokio::time::Instant;

/// Lets so many terms run out, and returns how long that takes.
fn fail(timeouts: &mut Timeouts, terms: u64, is_leader_alive: bool) -> Duration {
    let began = timeouts.view_began();
    for view in (1..=terms).map(|term| term * TERM_VIEWS) {
        let deadline = timeouts.deadline(false);
        timeouts.expired(view);
        if is_leader_alive {
            timeouts.heard_leader(view);
        }
        timeouts.restart(deadline);
    }
    timeouts.view_began() - began
}

#[test]
fn twenty_silent_leaders_in_a_row_take_under_a_minute() {
    assert!(fail(&mut Timeouts::new(Instant::now()), 20, false) < Duration::from_secs(50));
}

#[test]
fn timeouts_stretch_for_late_leaders_and_stay_so_only_while_views_are_slow() {
    let mut timeouts = Timeouts::new(Instant::now());
    fail(&mut timeouts, 4, true);
    let stretched = timeouts.stretch();
    assert_eq!(stretched, Duration::from_secs(3));
    for (view_ms, left) in [(5000, stretched), (650, Duration::ZERO)] {
        for _ in 0..30 {
            timeouts.view_was_notarized(timeouts.view_began() + Duration::from_millis(view_ms));
        }
        assert_eq!(timeouts.stretch().as_millis(), left.as_millis());
    }
}
