//! When a lane's turns end.

use std::time::{Duration, Instant};

/// A lane that is later than this was paused or starved, and has lost the rest for good.
const MOST_MADE_UP: Duration = Duration::from_millis(200);

/// A lane with a CPU share sleeps for most of each turn, and on a busy host it wakes late. Its next
/// turn then counts from when the last should have ended, as on a core of its own.
pub(crate) struct Timetable {
    free_at: Instant,
}

impl Timetable {
    pub fn new(now: Instant) -> Self {
        Self { free_at: now }
    }

    /// No turn counts from before the agenda that it follows, so no run ends sooner than it could have.
    pub fn note_agenda(&mut self, posted: Instant) {
        self.free_at = self.free_at.max(posted);
    }

    /// The end of a turn that really began at `start`.
    pub fn book(&mut self, start: Instant, hold: Duration) -> Instant {
        let late = start.saturating_duration_since(self.free_at);
        self.free_at += late.saturating_sub(MOST_MADE_UP) + hold;
        self.free_at
    }
}

#[test]
fn a_late_wake_is_made_up_but_not_a_pause_or_the_time_before_an_agenda() {
    let (zero, ms) = (Instant::now(), Duration::from_millis);
    let mut lane = Timetable::new(zero);
    for (posted_ms, start_ms, end_ms) in
        [(10, 40, 210), (10, 300, 410), (450, 500, 650), (450, 5000, 5000), (450, 5001, 5200)]
    {
        lane.note_agenda(zero + ms(posted_ms));
        assert_eq!(lane.book(zero + ms(start_ms), ms(200)) - zero, ms(end_ms));
    }
}
