//! One block on a lane's agenda.

use crate::task::{DutyKind, Priority};
use lattice_ledger::{Band, Class};
use lattice_protocol::{BlockRef, Manifest, Reading, Rules};
use lattice_rules::Calibration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub block: Manifest,
    pub reference: BlockRef,
    pub kind: DutyKind,
    pub priority: Priority,
    /// The estimate at which execution may stop.
    pub depth_us: u64,
    /// A run that is on course to end by this estimate goes on past the depth.
    pub reach_us: u64,
    /// Among duties with the same priority, the lower goes first.
    pub rank: u64,
    pub calibration: Calibration,
    /// The log time at which the block was logged.
    pub logged_us: u64,
    pub class: Option<Class>,
    pub band: Option<Band>,
    /// A pass will do for now, if the run goes past the near limit or gives another result.
    pub may_pass: bool,
    /// A dispute is expected, so it reports without waiting for that (N5). A run that has not ended must
    /// have got this far.
    pub early_depth_us: Option<u64>,
    /// The ledger takes its reading as proof of work, even if it is no vote (N9).
    pub is_owed: bool,
    /// Its reading, if the log has one.
    pub logged: Option<Reading>,
}

impl Duty {
    /// A lane serves the least of these first. `has_run` says whether this duty's execution has
    /// passed an estimate.
    pub fn order(&self, rules: &Rules, has_run: impl Fn(u64) -> bool) -> (Priority, u64) {
        let priority = match (self.priority, self.kind) {
            // With noise a good block can pass `back_limit`, and a busy lane would never return to it.
            (Priority::Seated, DutyKind::Check) if has_run(rules.back_limit_us * 3 / 2) => {
                Priority::Deferred
            }
            (Priority::IfBegun, _) => Priority::Spare,
            (priority, _) => priority,
        };
        (priority, self.rank)
    }
}
