//! When the network owes verdicts (P5), and by when.

use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
    plan::{Aftermath, Plan},
};
use std::{collections::BTreeSet, ops::Range};

pub const PROMISED: Millis = 60_000;
/// The work that the envelope's backlog leaves its slowest lane: 400 blocks of 0.48 s, each run by
/// 41 of 600, on a machine 2.24 times as slow as the median.
pub const PROMISED_BACKLOG: Millis = 30_000;

/// The honest machines that have lost data.
#[derive(Default)]
pub struct Losses {
    /// Those that have not caught up since.
    behind: BTreeSet<usize>,
    /// Those that were rolled back unawares. They stay among the faulty.
    forgetful: BTreeSet<usize>,
}

impl Losses {
    pub fn crashed(&mut self, machine: usize, aftermath: Aftermath) {
        self.behind.extend(aftermath.loses_folder().then_some(machine));
        self.forgetful.extend((aftermath == Aftermath::RestoredMachine).then_some(machine));
    }

    pub fn caught_up(&mut self, machine: usize) {
        self.behind.remove(&machine);
    }

    pub fn behind(&self) -> &BTreeSet<usize> {
        &self.behind
    }

    /// A node that has lost its data counts as up once it has caught up, or while such nodes and
    /// the faulty together number under `2q - n`.
    pub fn is_quorum_up(&self, plan: &Plan, running: &[usize]) -> bool {
        let faulty = plan.liars() + self.behind.union(&self.forgetful).count();
        let all_count = faulty <= fault_budget(plan.validators);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_of(plan.validators)
    }
}

/// The time in which verdicts have been owed. A lapse stops P5's clock, and does not set it back.
#[derive(Default)]
pub struct Debt {
    spans: Vec<Range<Millis>>,
    excess: Millis,
}

impl Debt {
    /// `lane_time` is the work that waits for the slowest lane that a quorum needs.
    pub fn with_backlog(lane_time: Millis) -> Self {
        let excess = lane_time.saturating_sub(PROMISED_BACKLOG) * PROMISED / PROMISED_BACKLOG;
        Self { spans: Vec::new(), excess }
    }

    pub fn has_begun(&self) -> bool {
        !self.spans.is_empty()
    }

    pub fn run(&mut self, now: Millis, step: Millis) {
        match self.spans.last_mut().filter(|span| span.end + step == now) {
            Some(span) => span.end = now,
            None => self.spans.push(now..now),
        }
    }

    pub fn since(&self, then: Millis) -> Millis {
        self.spans.iter().map(|span| span.end.saturating_sub(span.start.max(then))).sum()
    }

    /// A backlog that is heavier than the envelope's may take longer by the same factor.
    pub fn excess(&self) -> Millis {
        self.excess
    }

    /// What counts against a block's minute. The backlog is spared its excess, and new blocks nothing.
    pub fn wait_of(&self, made_at: Millis) -> Millis {
        let is_backlog = self.spans.first().is_some_and(|span| made_at < span.start);
        self.since(made_at).saturating_sub(if is_backlog { self.excess } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits_after_a_minute(lane_time: Millis) -> [Millis; 2] {
        let mut debt = Debt::with_backlog(lane_time);
        (100..=160).for_each(|second| debt.run(second * 1000, 1000));
        [99_999, 100_000].map(|made_at| debt.wait_of(made_at))
    }

    #[test]
    fn only_a_backlog_beyond_the_envelopes_gets_more_time_and_in_proportion() {
        assert_eq!(waits_after_a_minute(PROMISED_BACKLOG), [PROMISED, PROMISED]);
        assert_eq!(waits_after_a_minute(PROMISED_BACKLOG * 11 / 10), [PROMISED * 9 / 10, PROMISED]);
    }
}
