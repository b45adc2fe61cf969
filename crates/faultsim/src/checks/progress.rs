//! When the network owes verdicts (P5), and by when.

use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
    plan::{Aftermath, Plan},
};
use std::{collections::BTreeSet, ops::Range};

pub const PROMISED: Millis = 60_000;
/// A run goes on past a late verdict, for the other checks' sake, but no plan may take this long.
pub const HOPELESS: Millis = 3 * PROMISED;

/// The honest machines that have lost data.
#[derive(Default)]
pub struct Losses {
    /// Those that have not caught up since.
    behind: BTreeSet<usize>,
    /// Those that were rolled back unawares. They stay among the faulty.
    forgetful: BTreeSet<usize>,
    /// Those of `behind` that lost their signing records too.
    in_doubt: BTreeSet<usize>,
}

impl Losses {
    pub fn crashed(&mut self, machine: usize, aftermath: Aftermath) {
        self.behind.extend(aftermath.loses_folder().then_some(machine));
        self.in_doubt.extend(aftermath.loses_record().then_some(machine));
        self.forgetful.extend((aftermath == Aftermath::RestoredMachine).then_some(machine));
    }

    pub fn caught_up(&mut self, machine: usize) {
        self.behind.remove(&machine);
        self.in_doubt.remove(&machine);
    }

    pub fn in_doubt(&self) -> &BTreeSet<usize> {
        &self.in_doubt
    }

    /// Whether the machines with their own records are no quorum, and those that have gone on
    /// `serving` leave one among the rest. Nothing tells that from a rollback whose witnesses are gone.
    pub fn needs_trust(&self, plan: &Plan, running: &[usize], serving: usize) -> bool {
        let quorum = quorum_of(plan.validators);
        let intact = running.iter().filter(|machine| !self.in_doubt.contains(machine));
        intact.count() < quorum && serving <= usize::from(plan.validators) - quorum
    }

    pub fn behind(&self) -> &BTreeSet<usize> {
        &self.behind
    }

    /// A node that has lost its data counts as up once it has caught up, or while such nodes and
    /// the faulty together number under `2q - n`. If it has lost its record too, others must vouch.
    pub fn is_quorum_up(&self, plan: &Plan, running: &[usize], serving: usize) -> bool {
        let faulty = plan.liars() + self.behind.union(&self.forgetful).count();
        let all_count = faulty <= fault_budget(plan.validators);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_of(plan.validators) && !self.needs_trust(plan, running, serving)
    }
}

/// The time in which verdicts have been owed. A lapse stops P5's clock, and does not set it back.
#[derive(Default)]
pub struct Debt {
    spans: Vec<Range<Millis>>,
}

impl Debt {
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
}
