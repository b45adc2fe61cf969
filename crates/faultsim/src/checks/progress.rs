//! When the network owes verdicts (P5), and by when.

use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
    plan::{Aftermath, Fault, Plan},
};
use std::collections::BTreeSet;

pub const PROMISED: Millis = 60_000;
/// Heights that take longer are slow.
const BRISK_HEIGHT: Millis = 2000;
/// The longest one-way delay at which P5 holds in full.
const LONGEST_DELAY: Millis = 1200;
/// What a slow network may lose beyond P5's assumptions, where anything amiss can cost a term.
const HEIGHTS_LOST_TO_UPSETS: u64 = 8;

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

/// P5's minute. It is longer only where heights stay slow and something else is amiss too: an
/// upset, a delay beyond the longest, or disks that differ, since quick nodes then expect too much.
pub fn patience(plan: &Plan, is_upset: bool) -> Millis {
    let lasting = || plan.faults.iter().filter(|&&(at, _)| at >= plan.heal_at).map(|(_, it)| it);
    let is_slow = |healed: &usize| {
        lasting().any(|it| matches!(it, Fault::SlowSyncs { machine, .. } if machine == healed))
    };
    // A height is up to four one-way trips and three syncs in a row.
    let heights = lasting().map(|fault| match *fault {
        Fault::Weather(weather) if is_upset || weather.delay > LONGEST_DELAY => 4 * weather.delay,
        Fault::SlowSyncs { each, .. } if is_upset || !plan.healed.iter().all(is_slow) => 3 * each,
        _ => 0,
    });
    let slow_height = heights.max().filter(|&height| height > BRISK_HEIGHT);
    PROMISED + HEIGHTS_LOST_TO_UPSETS * slow_height.unwrap_or(0)
}
