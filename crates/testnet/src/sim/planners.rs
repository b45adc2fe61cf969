//! The validators' planners. One that restarts begins with an empty plan, as a node does, so it may
//! disagree with the others on who runs what.

use super::faults::Condition;
use lattice_ledger::{Effects, Ledger};
use lattice_planner::Planner;
use lattice_protocol::ValidatorId;

/// Each costs the simulator as much as a node's. Past this, those who restart share the newest.
const MOST: usize = 6;

pub(super) struct Planners {
    /// Those who restart in the same height share one.
    all: Vec<Planner>,
    /// By validator: its index in `all`, or `None` while it is crashed.
    followed: Vec<Option<usize>>,
}

impl Planners {
    pub fn new(validators: u16) -> Self {
        Self { all: vec![Planner::default()], followed: vec![Some(0); validators.into()] }
    }

    /// That of those who have never restarted.
    pub fn first(&self) -> &Planner {
        &self.all[0]
    }

    pub fn of(&self, validator: ValidatorId) -> &Planner {
        &self.all[self.followed.get(usize::from(validator)).copied().flatten().unwrap_or(0)]
    }

    pub fn follow(&mut self, ledger: &Ledger, effects: &Effects, conditions: &[Condition]) {
        // A newcomer starts with an empty plan too.
        self.followed.resize(conditions.len(), None);
        let mut has_restarted = false;
        for (followed, condition) in self.followed.iter_mut().zip(conditions) {
            if condition.crashed.is_some() {
                *followed = None;
            } else if followed.is_none() {
                if !std::mem::replace(&mut has_restarted, true) && self.all.len() < MOST {
                    self.all.push(Planner::default());
                }
                *followed = Some(self.all.len() - 1);
            }
        }
        self.all.iter_mut().for_each(|planner| planner.follow(ledger, effects));
    }
}
