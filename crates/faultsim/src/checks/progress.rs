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

    fn rolled_back(&self) -> usize {
        self.in_doubt.intersection(&self.forgetful).count()
    }

    /// Whether the machines with their own records leave a quorum among the rest, or those that were
    /// not rolled back are no quorum.
    pub fn needs_trust(&self, plan: &Plan, honest: &[usize]) -> bool {
        let spare = usize::from(plan.validators) - quorum_of(plan.validators);
        let (quorum, intact) = (quorum_of(plan.validators), honest.len() - self.in_doubt.len());
        intact < quorum
            && (intact <= spare + self.rolled_back() || honest.len() - self.rolled_back() < quorum)
    }

    pub fn behind(&self) -> &BTreeSet<usize> {
        &self.behind
    }

    /// A node that has lost its data counts as up once it has caught up, or while such nodes and
    /// the faulty together number under `2q - n`. One that was rolled back counts twice there, and
    /// not as up, unless over a third are `serving`: nothing tells it from several, of which some have
    /// gone unseen.
    pub fn is_quorum_up(&self, plan: &Plan, running: &[usize], serving: usize) -> bool {
        let spare = usize::from(plan.validators) - quorum_of(plan.validators);
        let unseen = if serving > spare { 0 } else { self.rolled_back() };
        let faulty = plan.liars() + self.behind.union(&self.forgetful).count() + unseen;
        let all_count = faulty <= fault_budget(plan.validators);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_of(plan.validators)
            && running.len() >= quorum_of(plan.validators) + unseen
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
