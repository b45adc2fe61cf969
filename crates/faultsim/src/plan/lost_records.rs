//! Makes a plan's machines lose their signing records with their folders, as containers and backups
//! of a whole home do. It keeps to what P2 assumes, and no more.

use super::{Aftermath, Crash, Fault, Moment, Plan, Reform, Style};
use crate::{Millis, Rng, keys::quorum_of};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

/// By then every machine has seen a height, so no quorum takes the network for a new one.
const HISTORY_BY: Millis = 5000;
const LOSSES: [Aftermath; 6] = {
    use Aftermath::{CopiedMachine, EmptyMachine, LostRecord, MovedMachine};
    [CopiedMachine, CopiedMachine, EmptyMachine, EmptyMachine, LostRecord, MovedMachine]
};

impl Plan {
    /// Its own generator leaves the rest of the plan as the seed would have it without.
    pub(super) fn with_lost_records(mut self) -> Self {
        let mut rng = Rng::seed_from_u64(self.seed.rotate_left(32) ^ 2);
        self.put_off(HISTORY_BY);
        let is_honest = self.liars() == 0;
        if is_honest && self.style == Style::Amnesia && rng.random_bool(0.3) {
            return self.with_most_restored(&mut rng);
        }
        let mut losers: Vec<usize> = (0..self.hosts.len()).collect();
        if is_honest {
            // One of every quorum remembers. A seat's new operator does not.
            let reseats = self.reforms.iter().filter(|(_, it)| matches!(it, Reform::Reseat(_)));
            losers.shuffle(&mut rng);
            losers.truncate(quorum_of(self.validators) - 1 - reseats.count());
        } else {
            losers.retain(|&machine| self.hosts[machine].may_forget);
        }
        for (_, fault) in &mut self.faults {
            let Fault::Crash(machine, Crash { aftermath, .. }) = fault else { continue };
            if aftermath.loses_folder() && losers.contains(machine) {
                *aftermath = *LOSSES.choose(&mut rng).expect("losses");
            } else if is_honest && aftermath.loses_record() {
                *aftermath = Aftermath::RestoredFolder;
            }
        }
        self
    }

    /// A quorum or more, even all, come back from backups. The rest saw the last height, and are away.
    fn with_most_restored(mut self, rng: &mut Rng) -> Self {
        let mut machines: Vec<usize> = (0..self.hosts.len()).collect();
        machines.shuffle(rng);
        let (restored, away) =
            machines.split_at(rng.random_range(quorum_of(self.validators)..=machines.len()));
        let at = rng.random_range(3 * HISTORY_BY..self.heal_at - 40_000);
        let crash = |machine, aftermath, down_for| {
            Fault::Crash(machine, Crash { moment: Moment::Now, aftermath, down_for })
        };
        self.faults.retain(|&(time, _)| time == 0 || time >= self.heal_at);
        self.reforms.retain(|(_, reform)| !matches!(reform, Reform::Reseat(_)));
        for &machine in restored {
            self.faults.push((rng.random_range(HISTORY_BY..at), Fault::Backup(machine)));
            let down_for = rng.random_range(1000..4000);
            self.faults.push((at, crash(machine, Aftermath::CopiedMachine, down_for)));
        }
        for &machine in away {
            let down_for = rng.random_range(10_000..60_000);
            self.faults.push((at + 500, crash(machine, Aftermath::PowerCut, down_for)));
        }
        self.faults.sort_by_key(|&(at, _)| at);
        self
    }
}
