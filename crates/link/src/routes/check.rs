//! Whether one path to one peer works. Only an echo from that peer says so.

use super::Need;
use crate::timers::{CHECK_EVERY, GRACE, LEAST_PING_GAP, LONGEST_ROUND_TRIP};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub struct Check {
    /// A ping is wanted as soon as may be.
    is_wanted: bool,
    pub need: Need,
    /// Its next ping could not be paid for, so the next message is to be its next try.
    is_put_off: bool,
    /// Stamped datagrams since the last echo.
    pub tries: u32,
    pub tried: Option<Instant>,
    first_tried: Option<Instant>,
    pub answered: Option<Instant>,
    pub round_trip: Option<Duration>,
    /// How many of its latest checks in a row took one try.
    clean: u8,
}

#[derive(PartialEq, Eq)]
pub enum Step {
    Rest,
    Wait,
    Ping,
    Fail,
}

pub fn is_within(at: Option<Instant>, span: Duration, now: Instant) -> bool {
    at.is_some_and(|at| now - at < span)
}

/// A peer that was paused answers very late, so one sample can at most about double the estimate.
fn smooth(estimate: Option<Duration>, sample: Duration) -> Duration {
    let blend = |old: Duration| (old + sample.min(3 * old + 2 * GRACE)) / 2;
    // A much quicker echo proves that the path is short now.
    estimate.filter(|&old| sample >= old / 2).map_or(sample, blend).min(LONGEST_ROUND_TRIP)
}

impl Check {
    pub fn is_due(&self, now: Instant) -> bool {
        self.is_wanted
            || self.is_put_off
            || (self.tries == 0 && !is_within(self.tried, CHECK_EVERY, now))
    }

    /// Begins it, or raises the need of the one that is under way.
    pub fn want(&mut self, need: Need) {
        self.need = if self.is_under_way() { self.need.max(need) } else { need };
        self.is_wanted |= self.tries == 0;
        self.is_put_off = false;
    }

    pub fn is_under_way(&self) -> bool {
        (self.is_wanted || self.tries > 0) && !self.is_put_off
    }

    /// Whether an echo that took `round_trip` is for a later try than the first, which is then lost and not late.
    pub fn has_lost_first_try(&self, round_trip: Duration, now: Instant) -> bool {
        self.tries > 1 && !is_within(self.first_tried, round_trip + LEAST_PING_GAP, now)
    }

    /// A path that loses most seldom passes twice in a row at the first try.
    pub fn is_sound(&self) -> bool {
        self.clean >= 2
    }

    pub fn note_try(&mut self, now: Instant) {
        if self.tries == 0 {
            self.first_tried = Some(now);
        }
        (self.is_wanted, self.tries, self.tried) = (false, self.tries + 1, Some(now));
    }

    pub fn put_off(&mut self) {
        (self.is_wanted, self.is_put_off) = (false, true);
    }

    /// Ends it with no result.
    pub fn abandon(&mut self) {
        (self.is_wanted, self.is_put_off, self.tries) = (false, false, 0);
    }

    pub fn note_echo(&mut self, round_trip: Duration, now: Instant) {
        if self.tries > 0 {
            self.clean = if self.tries == 1 { self.clean.saturating_add(1) } else { 0 };
        }
        // A peer that wakes answers all its old pings at once, which is one sample and not many.
        let in_burst = self.round_trip.filter(|_| is_within(self.answered, LEAST_PING_GAP, now));
        let sample = in_burst.map_or(round_trip, |estimate| estimate.min(round_trip));
        self.abandon();
        self.answered = Some(now);
        self.round_trip = Some(smooth(self.round_trip, sample));
    }

    /// The first try and the last are given a whole round trip. Those between follow each other closely.
    pub fn step(&self, most_tries: u32, usual_round_trip: Duration, now: Instant) -> Step {
        // A cut path gives no echo that could correct a long estimate. One that really is so long
        // loses little by failing: it stays in use until a detour works.
        let longest = 2 * usual_round_trip + 2 * GRACE;
        let round_trip = self.round_trip.unwrap_or(usual_round_trip).min(longest);
        let is_last = self.tries >= most_tries;
        let wait = if self.tries == 1 || is_last {
            round_trip * 5 / 4 + GRACE
        } else {
            LEAST_PING_GAP.max(round_trip / 8)
        };
        match self.tries {
            _ if self.is_put_off => Step::Rest,
            0 if self.is_wanted => Step::Ping,
            0 => Step::Rest,
            _ if is_within(self.tried, wait, now) => Step::Wait,
            _ if is_last => Step::Fail,
            _ => Step::Ping,
        }
    }
}

#[test]
fn a_burst_of_late_echoes_does_not_make_a_path_look_long() {
    let (mut check, now) = (Check::default(), Instant::now());
    check.note_echo(Duration::from_millis(20), now);
    for late in (10..40).rev() {
        check.note_echo(Duration::from_secs(late), now + Duration::from_secs(40));
    }
    assert!(check.round_trip.unwrap() < Duration::from_millis(300), "{:?}", check.round_trip);
}
