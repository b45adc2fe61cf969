//! When the network owes verdicts (P5), and by when.

use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
    plan::{Aftermath, Fault, Plan},
};
use std::collections::BTreeSet;

pub const PROMISED: Millis = 60_000;
/// A dispute that uses its whole window takes about this many heights, from its submission to a
/// node that has just started.
const SLOWEST_DISPUTE_HEIGHTS: u64 = 20;

/// What a leader that is killed as its term begins may cost, in a long run of them.
const HUNTED_LEADER: Millis = 2500;
/// P5's minute has room for this many.
const LEADERS_IN_A_MINUTE: usize = 5;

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
        let faulty = plan.liars() + self.behind.union(&self.forgetful).count();
        let all_count = faulty <= fault_budget(plan.validators);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_of(plan.validators)
    }
}

/// P5's minute. A block's life in the ledger may take 50 s of it, so what holds up the heights
/// comes on top: a long hunt for leaders, or distance and disks that stay slow.
pub fn patience(plan: &Plan) -> Millis {
    let slow_heights = |each| if each > 2000 { SLOWEST_DISPUTE_HEIGHTS * each } else { 0 };
    let lasting = plan.faults.iter().filter(|&&(at, _)| at >= plan.heal_at);
    let extras = lasting.map(|(_, fault)| match *fault {
        // A height is four one-way trips and three syncs in a row.
        Fault::Weather(weather) => slow_heights(4 * weather.delay),
        Fault::SlowSyncs { each, .. } => slow_heights(3 * each),
        Fault::Hunt { leaders, .. } if leaders > LEADERS_IN_A_MINUTE => {
            HUNTED_LEADER * leaders as Millis
        }
        _ => 0,
    });
    PROMISED + extras.max().unwrap_or(0)
}
