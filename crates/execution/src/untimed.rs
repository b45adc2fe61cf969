//! Stands in for the lanes of a machine whose CPU clock is too coarse.

use crate::{Fault, LaneFigures, Output, Runner, Turn};
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::PassCause;

/// It passes on each duty, so that no one waits for it.
#[derive(Default)]
pub struct Untimed {
    /// And whether each has had its pass.
    duties: Vec<(Duty, bool)>,
    passes: u64,
}

impl Runner for Untimed {
    fn observe(&mut self, agenda: Agenda) {
        let is_passed = |new: &Duty| {
            let is_same = |old: &Duty| (old.reference, old.kind) == (new.reference, new.kind);
            self.duties.iter().any(|(old, is_passed)| *is_passed && is_same(old))
        };
        let is_asked =
            |duty: &Duty| duty.kind != DutyKind::HeadStart && duty.priority != Priority::IfBegun;
        let asked = agenda.duties.into_iter().filter(is_asked);
        self.duties = asked.map(|duty| (duty, is_passed(&duty))).collect();
    }

    fn turn(&mut self) -> Option<Turn> {
        let (duty, is_passed) = self.duties.iter_mut().find(|(_, is_passed)| !is_passed)?;
        (*is_passed, self.passes) = (true, self.passes + 1);
        Some(Output::Pass(duty.reference, PassCause::Unavailable).into())
    }

    fn figures(&self) -> LaneFigures {
        let (withheld, fault) = (self.passes, Some(Fault::Clock));
        LaneFigures { lanes: 1, withheld, fault, ..LaneFigures::default() }
    }
}
