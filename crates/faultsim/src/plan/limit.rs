//! Tells from a plan alone whether it forgets verdicts in a way that no node can see
//! (`docs/recovery.md`). Anywhere else, a verdict that is replaced fails the run.

use super::{Aftermath, Crash, Fault, Plan};
use crate::{
    Millis,
    keys::{fault_budget, quorum_of},
};

/// A witness that gets through this soon after the first restored node's start must be heeded.
pub const HEARD_WITHIN: Millis = 25_000;
/// One that stays away for so long after a quorum is up cannot be, or a power cut would miss P5.
const UNHEARD_FOR: Millis = 45_000;

/// A quorum goes back to one moment, and all who know better stay away. To it, that is a power cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relapse {
    pub at: Millis,
    /// Those whose disks go back. The rest of the quorum has lagged since that moment.
    pub gone_back: Vec<usize>,
    pub witnesses: Vec<usize>,
}

impl Plan {
    pub(crate) fn relapse(&self) -> Option<Relapse> {
        let goes_back = |(at, fault): &(Millis, Fault)| {
            let Fault::Crash(machine, crash) = fault else { return None };
            self.relapse_to(self.moment_restored(*machine, *at, crash)?, *at)
        };
        self.faults.iter().find_map(goes_back)
    }

    /// The moment of which this crash leaves a whole disk that passes for the machine's own.
    fn moment_restored(&self, machine: usize, at: Millis, crash: &Crash) -> Option<Millis> {
        let is_backup = |(time, fault): &&(Millis, Fault)| {
            *time < at && matches!(fault, Fault::Backup(it) if *it == machine)
        };
        match crash.aftermath {
            Aftermath::RestoredMachine => self.faults.iter().rfind(is_backup).map(|it| it.0),
            Aftermath::BegunAgain => Some(0),
            _ => None,
        }
    }

    fn relapse_to(&self, moment: Millis, at: Millis) -> Option<Relapse> {
        let (mut gone_back, mut witnesses) = (Vec::new(), Vec::new());
        let (mut returns, mut first_witness) = (Vec::new(), Millis::MAX);
        for machine in 0..usize::from(self.validators) {
            let (since, crash) = self.last_crash(machine, at)?;
            let mut back_at = since.saturating_add(crash.down_for);
            if self.healed.contains(&machine) {
                back_at = back_at.min(self.heal_at);
            }
            let has_gone_back = self.moment_restored(machine, since, crash) == Some(moment);
            let has_lagged = since <= moment && !crash.aftermath.loses_folder();
            if back_at <= at {
                return None;
            } else if has_gone_back || has_lagged {
                gone_back.extend(has_gone_back.then_some(machine));
                returns.push(back_at);
            } else {
                witnesses.push(machine);
                first_witness = first_witness.min(back_at);
            }
        }
        returns.sort();
        let quorum_at = *returns.get(quorum_of(self.validators) - 1)?;
        let has_leaver = self.hosts.iter().any(|host| host.is_leaver);
        let is_unseen = gone_back.len() > fault_budget(self.validators)
            && first_witness >= quorum_at.saturating_add(UNHEARD_FOR)
            && !has_leaver;
        is_unseen.then_some(Relapse { at, gone_back, witnesses })
    }

    fn last_crash(&self, machine: usize, by: Millis) -> Option<(Millis, &Crash)> {
        self.faults.iter().rev().find_map(|(at, fault)| match fault {
            Fault::Crash(it, crash) if *it == machine && *at <= by => Some((*at, crash)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        plan::{FOR_GOOD, lost_records::ANY_LOSS_FROM_SEED},
        tests::{crash, plan},
    };
    use Aftermath::{CopiedMachine, Kill, RestoredMachine};

    fn relapse(backups: [Millis; 3], third: Aftermath, witness_away: Millis) -> Option<Relapse> {
        let backups = (0..3).map(|machine| (backups[machine], Fault::Backup(machine)));
        let fates = [RestoredMachine, RestoredMachine, third].into_iter().enumerate();
        let fates = fates.map(|(it, fate)| crash(it, fate, 1000));
        let fates = fates.chain([crash(3, Kill, witness_away)]).map(|fault| (20_000, fault));
        plan(4, 200_000, backups.chain(fates).collect()).relapse()
    }

    #[test]
    fn only_a_whole_quorum_of_one_moment_without_a_witness_is_excused() {
        let excused = Relapse { at: 20_000, gone_back: vec![0, 1, 2], witnesses: vec![3] };
        assert_eq!(relapse([9000; 3], RestoredMachine, FOR_GOOD), Some(excused));
        assert_eq!(relapse([9000; 3], RestoredMachine, 40_000), None);
        assert_eq!(relapse([9000; 3], CopiedMachine, FOR_GOOD), None);
        assert_eq!(relapse([9000; 3], Kill, FOR_GOOD), None);
        assert_eq!(relapse([9000, 9000, 15_000], RestoredMachine, FOR_GOOD), None);
    }

    #[test]
    fn no_seed_of_the_other_ranges_is_excused() {
        let mut seeds = (0..2000).chain(ANY_LOSS_FROM_SEED..ANY_LOSS_FROM_SEED + 2000);
        assert_eq!(seeds.find(|&seed| Plan::new(seed).relapse().is_some()), None);
    }
}
