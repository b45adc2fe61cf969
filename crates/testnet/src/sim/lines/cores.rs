//! The cores on which nodes' loops run.

use super::timetable::Timetable;
use lattice_protocol::ValidatorId;
use std::num::NonZeroU16;

/// A job takes this many times its usual CPU on a shared core, which other nodes leave cold
/// (`journal/sharing-cores-in-the-simulator.md`).
const SHARED_COST: u64 = 2;

/// Empty if each loop has a core of its own. Otherwise a core does one job at a time. A height reaches
/// all nodes at once, so jobs wait even where the cores are mostly idle.
pub(super) struct Cores(Vec<Timetable>);

impl Cores {
    pub fn new(shared: Option<NonZeroU16>) -> Self {
        Self(vec![Timetable::default(); shared.map_or(0, NonZeroU16::get).into()])
    }

    /// The CPU time of a job that takes `usual_us` on a core of its own.
    pub fn cost_us(&self, usual_us: u64) -> u64 {
        usual_us * if self.0.is_empty() { 1 } else { SHARED_COST }
    }

    /// Returns when the job is done.
    pub fn run(&mut self, validator: ValidatorId, at_us: u64, cpu_us: u64) -> u64 {
        match usize::from(validator).checked_rem(self.0.len()) {
            Some(core) => self.0[core].book_in_parts(at_us, cpu_us),
            None => at_us + cpu_us,
        }
    }

    pub fn forget_before(&mut self, now_us: u64) {
        self.0.iter_mut().for_each(|core| core.forget_before(now_us));
    }
}
