//! Tells from a plan alone whether it forgets verdicts in a way that no node can see
//! (`docs/recovery.md`). Anywhere else, a verdict that is replaced fails the run.
//!
//! Each of the limits below comes from two situations that look the same to the nodes that are up.
//!
//! - Verdicts can be replaced if disk snapshots of one moment come back on `2q − n` or more
//!   machines, the rest of a quorum has lagged since, and no witness is heard. That looks like a
//!   power cut.
//! - A witness that missed the end of the lost history saves all that it knows of. It saves the
//!   rest only if it shows `2q − n` running nodes to be rolled back. Otherwise the others look like
//!   laggards.
//! - A witness without handovers is ignored if a signer of its lock has a key that only those
//!   handovers named, and it no longer has the end of the others' era (T5). Its lock looks like a
//!   forgery.
//! - A quorum that goes back to an earlier release's program heeds only the witnesses that this
//!   release does.
//! - A witness that still runs 0.6.0 and has nothing but marks is not heard by a quorum that has
//!   upgraded. Its letters are those of any operator who is late.
//! - A flood holds up only the nodes that it hits. If a witness's letters reach no more than `f`
//!   nodes, and all of those are flooded, the rest can go on before they hear of it, as they would
//!   if those nodes were down.
//! - A witness is not heard if four forgers share its host or its IPv6 /48, and its link key is new
//!   to the others. Only a check tells their letters apart, and one host could ask for any number.
//! - An old history goes on for clients with the old genesis file if it has passed the anchor and
//!   replaced most keys. Liars with retired keys could make the same proof of a continuation.
//! - If under `f + 1` have kept running, a node in doubt does not count toward the quorum. It may
//!   have been the only witness of another's rollback.
//! - A block that has waited over 27 s when two-thirds restart can miss its minute, since a witness
//!   may be on its way.
//! - After a fork that no one knows of, the other side's proofs from before an anchor still verify.
//!   They look like proofs of the kept history.
//! - After such a fork, the other side's backup can pass for the network's own, if all nodes have
//!   lost the hashes after it. Its verdicts are served until any hash comes back that contradicts
//!   them.
//! - After a fork in which the other side ended an era, anyone can stop a cold start with that
//!   side's lock, until the network is continued. It looks like a witness's.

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
