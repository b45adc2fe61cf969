//! The log's clock. A leader advances it by the monotonic time since the parent, and voters check
//! the step from both sides. They check the running error, not each step alone: otherwise a leader
//! could take the whole tolerance at every height.

use crate::timers::{
    CATCH_UP, LONG_ABSENCE, MAX_AHEAD, MAX_BEHIND, MAX_STEP, RECOVERY, USUAL_STEP,
};
use lattice_ordering::term_of;
use lattice_protocol::{ERA_VIEWS, era_of};
use std::time::Duration;
use tokio::time::Instant;

/// From a height's term to its child's, if the failed terms between can have taken over a step.
const MANY_TERMS: u64 = 5;

/// Tells an outage from a run of failed terms, whose certificates show that a quorum was up.
pub struct Uptime {
    /// The first certificate after the last outage.
    resumed: Instant,
    last_quorum: Instant,
}

impl Uptime {
    pub fn new(now: Instant) -> Self {
        Self { resumed: now, last_quorum: now }
    }

    fn resumed(&self, allowance: Duration, now: Instant) -> Instant {
        if now - self.last_quorum > USUAL_STEP + allowance * 2 { now } else { self.resumed }
    }

    pub fn note_certified(&mut self, allowance: Duration, now: Instant) {
        *self = Self { resumed: self.resumed(allowance, now), last_quorum: now };
    }

    /// How much of the time since `then` counts, for a node whose timeouts have this `allowance`.
    pub fn since(&self, then: Instant, allowance: Duration, now: Instant) -> Duration {
        let resumed = self.resumed(allowance, now);
        let recovery = if resumed > then { RECOVERY } else { Duration::ZERO };
        (now - then).min((now - resumed).saturating_sub(recovery).max(USUAL_STEP + allowance))
    }
}

/// How log time compares with this node's clock at one height.
#[derive(Clone, Copy, Debug)]
pub struct Drift {
    pub seen: Instant,
    ahead: Duration,
    behind: Duration,
    /// Time that counted and that no step has held: what did not fit in one, or what a new leader
    /// missed because its parent reached it late.
    owed: Duration,
    /// How late this height may have reached us. A child that much early is merely on time: a voter
    /// that waited for it would see it late too, and hold up every height after it.
    lateness: Duration,
    /// Since it started, this node has seen no batch before a quorum had.
    is_replay: bool,
    /// When it last saw a height after a long time without one.
    woke: Option<Instant>,
    /// How many times faster than ours an honest leader's clock may run.
    clock_lead: f64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Fair,
    /// Fair once more time has passed.
    Early,
    Unfair,
}

impl Drift {
    pub fn none(seen: Instant) -> Self {
        let (ahead, behind, owed, lateness) = <_>::default();
        Self { seen, ahead, behind, owed, lateness, is_replay: true, woke: None, clock_lead: 1.0 }
    }

    /// At a height of unknown age.
    pub fn unknown(seen: Instant) -> Self {
        Self { lateness: MAX_STEP, ..Self::none(seen) }
    }

    /// A needed voter that waited out its own clock's error would lengthen each step in turn.
    pub fn on_slow_clock(self, clock_lead: f64) -> Self {
        Self { clock_lead, ..self }
    }

    /// Leaves room for a further step, if this node may have missed the failed terms from `parent_view`
    /// to `view`. A quorum was up in them, so leaders owe time that it cannot have counted.
    pub fn across(self, parent_view: u64, view: u64, now: Instant) -> Self {
        let since = parent_view.max(era_of(view) * ERA_VIEWS + 1);
        let has_woken = self.woke.is_some_and(|woke| now - woke < LONG_ABSENCE);
        let has_missed =
            term_of(view) >= term_of(since) + MANY_TERMS && (has_woken || self.is_replay);
        if has_missed { Self { lateness: MAX_STEP, ..self } } else { self }
    }

    /// The step of a child, after a quorum has been `up` for this long. This height took at least a
    /// `trip` to reach the child's leader, which is zero if it made both.
    pub fn step_us(&self, up: Duration, trip: Duration, now: Instant) -> u64 {
        let holds_outage = up < now - self.seen;
        // A slow height may have waited for a voter that finds log time early. Each further
        // catch-up would add to its wait at every later height. A small debt cannot add much.
        let may_catch_up = up <= MAX_AHEAD || self.owed <= MAX_AHEAD + CATCH_UP;
        // Every voter has seen the trip go by, so none waits for that.
        let most = if may_catch_up { trip.max(CATCH_UP) } else { trip };
        let catch_up = if holds_outage { Duration::ZERO } else { self.owed.min(most) };
        ((up + catch_up).min(MAX_STEP).as_micros() as u64).max(1)
    }

    /// Where a view takes long, nodes see a height that much apart, so the `allowance` is forgiven.
    pub fn judge(&self, step_us: u64, allowance: Duration, now: Instant) -> Step {
        let child = self.after(step_us, Duration::ZERO, now);
        if step_us == 0
            || Duration::from_micros(step_us) > MAX_STEP
            || child.behind > MAX_BEHIND + allowance
        {
            Step::Unfair
        } else if child.ahead > MAX_AHEAD {
            Step::Early
        } else {
            Step::Fair
        }
    }

    /// The drift at a child seen now. Old error fades, since honest clocks differ too.
    pub fn after(&self, step_us: u64, up: Duration, seen: Instant) -> Self {
        let (step, elapsed) = (Duration::from_micros(step_us), seen - self.seen);
        let on_their_clocks = elapsed + elapsed.mul_f64(self.clock_lead - 1.0);
        let credit = on_their_clocks / 20 + self.owed.max(self.lateness);
        // A short step that undoes a long one leaves nothing to make up, or the two would gain time.
        let covered = step + self.ahead.min(elapsed.saturating_sub(step));
        Self {
            seen,
            ahead: (self.ahead + step).saturating_sub(on_their_clocks + credit),
            behind: (self.behind * 19 / 20 + elapsed.min(USUAL_STEP)).saturating_sub(step),
            owed: (self.owed * 19 / 20 + up).saturating_sub(covered).min(MAX_STEP),
            lateness: (self.lateness * 19 / 20 + elapsed.min(MAX_STEP))
                .saturating_sub(covered)
                .min(MAX_STEP),
            is_replay: false,
            woke: (elapsed > LONG_ABSENCE).then_some(seen).or(self.woke),
            clock_lead: self.clock_lead,
        }
    }

    /// The drift at a child that a quorum approved without us. It may have reached us late, so
    /// no more error is kept than its voters can have allowed. Any less, and liars could take the
    /// lead anew from voters whom they leave out in turn.
    pub fn after_certified(&self, step_us: u64, seen: Instant) -> Self {
        if self.is_replay {
            return Self::unknown(seen);
        }
        let up = (seen - self.seen).min(Duration::from_micros(step_us));
        let drift = self.after(step_us, up, seen);
        let (ahead, behind) = (MAX_AHEAD, MAX_BEHIND - USUAL_STEP);
        Self { ahead: drift.ahead.min(ahead), behind: drift.behind.min(behind), ..drift }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many heights a voter accepts from a leader that claims `step_ms` every `gap_ms`.
    fn accepted(step_ms: u64, gap_ms: u64) -> usize {
        let mut drift = Drift::none(Instant::now());
        let accept = |_: &usize| {
            let now = drift.seen + Duration::from_millis(gap_ms);
            let step = drift.judge(step_ms * 1000, Duration::ZERO, now);
            drift = drift.after(step_ms * 1000, (now - drift.seen).min(USUAL_STEP), now);
            step == Step::Fair
        };
        (0..1000).take_while(accept).count()
    }

    #[test]
    fn an_honest_clock_is_always_accepted_and_an_outage_is_one_step() {
        assert_eq!(accepted(500, 500), 1000);
        assert_eq!(accepted(510, 500), 1000);
        assert_eq!(accepted(3000, 3_600_000), 1000);
        assert_eq!(accepted(7000, 7000), 1000);
        assert_eq!(accepted(10_001, 3_600_000), 0);
    }

    /// Its wait would go into the next step, which it would find earlier still.
    #[test]
    fn a_needed_voter_with_a_slow_clock_lengthens_no_height() {
        let usual = Duration::from_millis(400);
        let (mut drift, mut step) = (Drift::none(Instant::now()).on_slow_clock(12.0 / 11.0), usual);
        for _ in 0..5000 {
            let (step_us, mut now) = (step.as_micros() as u64, drift.seen + usual * 11 / 12);
            while drift.judge(step_us, Duration::ZERO, now) == Step::Early {
                now += Duration::from_millis(1);
            }
            let elapsed = now - drift.seen;
            (drift, step) = (drift.after(step_us, elapsed, now), elapsed * 12 / 11);
            assert!(step < 5 * usual, "heights have grown to {step:?}");
        }
    }

    /// The steps of an honest leader: one after these gaps between certificates, and 30 brisk ones.
    fn steps_ms(gaps_ms: &[u64]) -> Vec<u64> {
        let mut now = Instant::now();
        let (mut uptime, mut drift) = (Uptime::new(now), Drift::none(now));
        let height = |gaps_ms: &[u64]| {
            for &gap_ms in gaps_ms {
                now += Duration::from_millis(gap_ms);
                uptime.note_certified(Duration::ZERO, now);
            }
            let up = uptime.since(drift.seen, Duration::ZERO, now);
            let step_us = drift.step_us(up, Duration::ZERO, now);
            assert_eq!(drift.judge(step_us, Duration::ZERO, now), Step::Fair);
            drift = drift.after(step_us, up, now);
            step_us / 1000
        };
        [gaps_ms].into_iter().chain([&[500][..]; 30]).map(height).collect()
    }

    #[test]
    fn failed_terms_count_but_an_outage_does_not() {
        let counted_ms = |gaps_ms: &[u64]| steps_ms(gaps_ms).iter().sum::<u64>() - 30 * 500;
        assert_eq!(counted_ms(&[2000; 4]), 8000);
        assert!((14_000..=15_000).contains(&counted_ms(&[750; 20])));
        assert_eq!(counted_ms(&[8000]), 3000);
        assert_eq!(counted_ms(&[3_600_000, 2000, 2000]), 3000);
        assert_eq!(steps_ms(&[750; 20])[..2], [10_000, 1400]);
    }

    #[test]
    fn log_time_keeps_pace_with_leaders_that_are_a_second_apart() {
        for leaders in [2, 16, 900] {
            let pace = pace_among(leaders);
            assert!((0.97..=1.0).contains(&pace), "{pace} among {leaders}");
        }
    }

    fn pace_among(leaders: usize) -> f64 {
        let (start, hop) = (Instant::now(), Duration::from_secs(1));
        let (mut drifts, mut now, mut log_time_us) = (vec![Drift::none(start); leaders], start, 0);
        for height in 0..200 {
            let leader = height / 4 % leaders;
            now = drifts[leader].seen + 2 * hop;
            let step_us = drifts[leader].step_us(2 * hop, Duration::ZERO, now);
            for (node, drift) in drifts.iter_mut().enumerate() {
                let seen = if node == leader { now } else { now + hop };
                assert_eq!(drift.judge(step_us, Duration::ZERO, seen), Step::Fair);
                *drift = drift.after(step_us, seen - drift.seen, seen);
            }
            log_time_us += step_us;
        }
        Duration::from_micros(log_time_us).div_duration_f64(now - start)
    }

    /// A height takes three trips, and a new leader has seen only two of them.
    #[test]
    fn log_time_loses_no_trip_to_terms_of_two_views() {
        let (start, trip) = (Instant::now(), Duration::from_millis(1200));
        let (mut drifts, mut steps) = ([Drift::none(start); 9], Vec::new());
        for height in 1..200 {
            let (leader, now) = (height as usize / 2 % drifts.len(), start + 3 * trip * height);
            let missed = if height % 2 == 0 { trip } else { Duration::ZERO };
            let step_us = drifts[leader].step_us(now - drifts[leader].seen, missed, now);
            for (node, drift) in drifts.iter_mut().enumerate() {
                let seen = if node == leader { now } else { now + trip };
                assert_eq!(drift.judge(step_us, Duration::ZERO, seen), Step::Fair);
                *drift = drift.after(step_us, seen - drift.seen, seen);
            }
            steps.push(Duration::from_micros(step_us));
        }
        let pace = steps.iter().sum::<Duration>().div_duration_f64(3 * trip * steps.len() as u32);
        assert!((0.97..=1.0).contains(&pace), "{pace}");
    }

    #[test]
    fn slow_heights_make_up_no_large_debt() {
        let drift = Drift { owed: MAX_STEP, ..Drift::none(Instant::now()) };
        let step_ms = |ms| {
            let up = Duration::from_millis(ms);
            drift.step_us(up, Duration::ZERO, drift.seen + up) / 1000
        };
        assert_eq!([step_ms(500), step_ms(1500)], [1400, 1500]);
    }

    #[test]
    fn a_voter_that_saw_a_height_late_does_not_hold_up_the_next() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let live = Drift::none(start).after(1, Duration::ZERO, start);
        let delayed = live.after(500_000, second / 2, start + 4 * second);
        let restarted = Drift::none(start).after_certified(500_000, start + 4 * second);
        for (drift, longest_fair_s) in [(delayed, 4), (restarted, 10)] {
            let fair = |seconds: &u64| {
                drift.judge(seconds * 1_000_000, Duration::ZERO, drift.seen) == Step::Fair
            };
            assert_eq!((1..20).take_while(fair).last(), Some(longest_fair_s));
        }
    }

    #[test]
    fn only_failed_terms_in_a_long_absence_are_credited() {
        let start = Instant::now();
        let live = Drift::none(start).after(1, Duration::ZERO, start);
        let has_missed = |away_s, back_s, terms: u64| {
            let woke = start + Duration::from_secs(away_s);
            let drift = live.after_certified(10_000_000, woke);
            let view = 1 + terms * lattice_ordering::TERM_VIEWS;
            drift.across(1, view, woke + Duration::from_secs(back_s)).lateness == MAX_STEP
        };
        assert!(has_missed(85, 4, 20));
        assert!(!has_missed(85, 4, 2) && !has_missed(15, 4, 20) && !has_missed(85, 30, 20));
    }

    #[test]
    fn long_and_short_steps_in_turn_gain_nothing_from_honest_leaders() {
        let (start, gap) = (Instant::now(), Duration::from_millis(950));
        let (mut drift, mut log_time_us) = (Drift::none(start), 0);
        for lie_us in [Some(1_900_000), Some(1), None].into_iter().cycle().take(90) {
            let now = drift.seen + gap;
            let lie_us = lie_us.filter(|&us| drift.judge(us, Duration::ZERO, now) == Step::Fair);
            let step_us = lie_us.unwrap_or(drift.step_us(gap, Duration::ZERO, now));
            (drift, log_time_us) = (drift.after(step_us, gap, now), log_time_us + step_us);
        }
        let most = (drift.seen - start) * 21 / 20 + MAX_AHEAD;
        assert!(Duration::from_micros(log_time_us) <= most, "{log_time_us} µs, not {most:?}");
    }

    /// Liars need only half of the honest for a quorum, and can show each half every other batch.
    #[test]
    fn voters_who_are_left_out_in_turn_forget_no_lead() {
        let (start, gap) = (Instant::now(), Duration::from_millis(250));
        let live = Drift::none(start).after(1, Duration::ZERO, start);
        let (mut halves, mut log_time_us) = ([live; 2], 0);
        for _ in 0..100 {
            let ([voter, left_out], now) = (halves, halves[0].seen + gap);
            let is_fair = |&us: &u64| voter.judge(us, Duration::ZERO, now) == Step::Fair;
            let step_us = (1..3000).rev().map(|ms| ms * 1000).find(is_fair).unwrap();
            halves = [left_out.after_certified(step_us, now), voter.after(step_us, gap, now)];
            log_time_us += step_us;
        }
        let most = (halves[0].seen - start) * 21 / 20 + MAX_AHEAD;
        assert!(Duration::from_micros(log_time_us) <= most, "{log_time_us} µs, not {most:?}");
    }

    #[test]
    fn a_leader_can_neither_race_nor_stop_the_clock() {
        assert_eq!(accepted(500, 50), 2);
        assert_eq!(accepted(1, 1000), 3);
        assert_eq!(accepted(0, 500), 0);
    }
}
