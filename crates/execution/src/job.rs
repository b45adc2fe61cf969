//! The lane's work on one block, which may be interrupted and may serve several duties in turn.

use crate::attempt::Attempt;
use lattice_planner::{Duty, DutyKind, Priority};
use lattice_protocol::Reading;

/// After an executor's first error the lane tries again at once, and then waits twice as long
/// each time.
const FIRST_BACK_OFF_US: u64 = 250_000;
const LONGEST_BACK_OFF_US: u64 = 2_000_000;

pub(crate) struct Job<R> {
    pub duty: Duty,
    /// The lane has answered this duty, or given up on it.
    pub is_done: bool,
    /// Attempts thrown away because they could not be timed.
    pub failures: u8,
    /// Errors that the executor has returned.
    pub errors: u32,
    /// The log time until which the lane leaves it alone.
    pub rests_until_us: u64,
    pub attempt: Option<Attempt<R>>,
    /// What a head start found, with the probe of that moment. It is deep enough for the duty.
    pub held: Option<Reading>,
}

impl<R> Job<R> {
    pub fn new(duty: Duty) -> Self {
        let (failures, errors, rests_until_us) = (0, 0, 0);
        Self { duty, is_done: false, failures, errors, rests_until_us, attempt: None, held: None }
    }

    /// The job for a later duty on the same block, with all the progress that can serve it.
    pub fn carry_over(self, duty: Duty) -> Self {
        // A seat's report must not claim more time than has passed since it was drawn (C6).
        let was_early = self.duty.kind == DutyKind::HeadStart;
        let is_newly_seated = was_early && duty.priority == Priority::Seated;
        if is_newly_seated || (self.is_done && self.duty.kind != duty.kind) {
            return Self::new(duty);
        }
        let is_deep_enough = |reading: &Reading| {
            self.attempt.as_ref().is_some_and(|attempt| attempt.is_deep_enough(&duty, reading))
        };
        let failures = if was_early && duty.kind == DutyKind::Dispute { 0 } else { self.failures };
        Self { duty, failures, held: self.held.filter(is_deep_enough), ..self }
    }

    pub fn is_untouched(&self) -> bool {
        self.attempt.is_none() && self.failures == 0 && self.errors == 0
    }

    pub fn needs_lane(&self) -> bool {
        let is_parked = (self.duty.kind == DutyKind::HeadStart && self.held.is_some())
            || (self.duty.priority == Priority::IfBegun && self.attempt.is_none());
        !self.is_done && !is_parked
    }

    pub fn back_off(&mut self, now_us: u64) {
        let wait_us = self.errors.checked_sub(1).map_or(0, |n| FIRST_BACK_OFF_US << n.min(16));
        self.errors += 1;
        self.rests_until_us = now_us + wait_us.min(LONGEST_BACK_OFF_US);
    }
}
