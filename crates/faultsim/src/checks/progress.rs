//! When the network owes verdicts (P5), and by when.

use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
    plan::{Aftermath, Fault, Plan},
};
use std::collections::BTreeSet;

const PROMISED: Millis = 60_000;
/// A dispute that uses its whole window takes about this many heights, from its submission to a
/// node that has just started.
const SLOWEST_DISPUTE_HEIGHTS: u64 = 20;

/// The honest machines that have lost data.
#[derive(Default)]
pub struct Losses {
    /// Those that have not caught up since.
    behind: BTreeSet<usize>,
    /// Those that lost their signing record too. They stay among the faulty.
    forgetful: BTreeSet<usize>,
}

impl Losses {
    pub fn crashed(&mut self, machine: usize, aftermath: Aftermath) {
        self.behind.extend(aftermath.loses_folder().then_some(machine));
        self.forgetful.extend(aftermath.loses_record().then_some(machine));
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
        let liars = (0..plan.validators).filter(|&validator| plan.is_liar(validator)).count();
        let all_count =
            liars + self.behind.union(&self.forgetful).count() <= fault_budget(plan.validators);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_of(plan.validators)
    }
}

/// P5's minute. A dispute's window runs on log time, of which a height holds at most 3 s, so where
/// distance or disks make every height slow for good, their time comes on top: a height is four
/// one-way trips and three syncs in a row.
pub fn patience(plan: &Plan) -> Millis {
    let lasting = plan.faults.iter().filter(|&&(at, _)| at >= plan.heal_at);
    let height_times = lasting.map(|(_, fault)| match *fault {
        Fault::Weather(weather) => 4 * weather.delay,
        Fault::SlowSyncs { each, .. } => 3 * each,
        _ => 0,
    });
    let height_time = height_times.filter(|&time| time > 2000).max().unwrap_or(0);
    PROMISED + SLOWEST_DISPUTE_HEIGHTS * height_time
}
