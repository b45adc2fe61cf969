//! What the scenario's faults mean for each validator at one moment.

use super::log::Log;
use crate::{
    plan::Plan,
    scenario::{Disk, Kind},
};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Condition {
    /// Crashed, with this disk to come back to.
    pub crashed: Option<Disk>,
    /// It then counts as crashed too.
    pub has_no_seat: bool,
    pub paused: bool,
    /// Hears nothing from the side that extends the log, or is not heard by it.
    pub cut_off: bool,
    pub delay: Duration,
    pub loss: f64,
    pub censors: bool,
    pub is_spared: bool,
}

impl Condition {
    pub fn runs(&self) -> bool {
        self.crashed.is_none() && !self.paused
    }

    pub fn takes_part(&self) -> bool {
        self.runs() && !self.cut_off
    }
}

/// Indexed by validator. Of the islands that partitions leave, the largest extends the log if it
/// can.
pub(super) fn conditions(plan: &Plan, log: &Log, now: Duration) -> Vec<Condition> {
    let mut conditions = vec![Condition::default(); plan.rules().validators.into()];
    plan.spared_by_censors.iter().for_each(|&id| conditions[usize::from(id)].is_spared = true);
    let active = || plan.scenario.events.iter().filter(|event| event.covers(now));
    for event in active() {
        for &member in plan.members(event) {
            let condition = &mut conditions[usize::from(member)];
            match event.kind {
                Kind::Crash { disk } => condition.crashed = Some(disk),
                Kind::Pause => condition.paused = true,
                Kind::Lag { loss: 1.0.., .. } => condition.cut_off = true,
                Kind::Lag { delay, loss } => (condition.delay, condition.loss) = (delay, loss),
                Kind::Censor => condition.censors = true,
                _ => {}
            }
        }
    }
    if let Some(council) = &log.council {
        council.stop_some(plan, &log.ledger, now, &mut conditions);
    }
    let partitions: Vec<_> =
        active().filter(|e| matches!(e.kind, Kind::Partition { .. })).collect();
    if !partitions.is_empty() {
        let up = (0..).zip(&conditions).filter_map(|(v, each)| each.takes_part().then_some(v));
        let island = plan.largest_island(&partitions, up);
        for (validator, condition) in (0..).zip(&mut conditions) {
            condition.cut_off |= island.binary_search(&validator).is_err();
        }
    }
    conditions
}

/// Whether the kind concerns only parts that the ideal log replaces.
pub(super) fn has_no_effect(kind: &Kind) -> bool {
    matches!(kind, Kind::DoubleSign | Kind::ClockSkew { .. })
}
