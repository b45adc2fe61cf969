//! The log's clock. A leader advances it by the monotonic time since the parent, and voters check
//! the step from both sides. They check the running error, not each step alone: otherwise a leader
//! could take the whole tolerance at every height.

use std::time::Duration;
use tokio::time::Instant;

/// An outage of any length uses this much of a dispute's window.
const USUAL_STEP: Duration = Duration::from_secs(3);
/// Where heights are slower than that, log time must keep up, or every deadline would run late.
const MAX_STEP: Duration = Duration::from_secs(10);
const MAX_AHEAD: Duration = Duration::from_secs(1);
/// More than one step, because a voter that was paused sees a whole one that the leader did not.
const MAX_BEHIND: Duration = Duration::from_millis(3500);

/// How log time compares with this node's clock at one height.
#[derive(Clone, Copy, Debug)]
pub struct Drift {
    pub seen: Instant,
    ahead: Duration,
    behind: Duration,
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
        Self { seen, ahead: Duration::ZERO, behind: Duration::ZERO }
    }

    /// The step of a child proposed now, by a leader whose timeouts have this `allowance`.
    pub fn step_us(&self, allowance: Duration, now: Instant) -> u64 {
        let longest = (USUAL_STEP + allowance).min(MAX_STEP);
        ((now - self.seen).min(longest).as_micros() as u64).max(1)
    }

    /// Where a view takes long, nodes see a height that much apart, so the `allowance` is forgiven.
    pub fn judge(&self, step_us: u64, allowance: Duration, now: Instant) -> Step {
        let child = self.after(step_us, now);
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
    pub fn after(&self, step_us: u64, seen: Instant) -> Self {
        let (step, elapsed) = (Duration::from_micros(step_us), seen - self.seen);
        Self {
            seen,
            ahead: (self.ahead + step).saturating_sub(elapsed + elapsed / 20),
            behind: (self.behind * 19 / 20 + elapsed.min(USUAL_STEP)).saturating_sub(step),
        }
    }

    /// The drift at a child that a quorum approved without us. It may have reached us late, so
    /// only part of the error is held against later leaders.
    pub fn after_certified(&self, step_us: u64, seen: Instant) -> Self {
        let Self { ahead, behind, .. } = self.after(step_us, seen);
        Self { seen, ahead: ahead.min(MAX_AHEAD / 2), behind: behind.min(MAX_BEHIND - USUAL_STEP) }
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
            drift = drift.after(step_ms * 1000, now);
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

    #[test]
    fn a_leader_can_neither_race_nor_stop_the_clock() {
        assert_eq!(accepted(500, 50), 2);
        assert_eq!(accepted(1, 1000), 3);
        assert_eq!(accepted(0, 500), 0);
    }
}
