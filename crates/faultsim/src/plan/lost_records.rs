//! Makes a plan's machines lose their signing records with their folders, as containers and backups
//! of a whole home do. It keeps to what P2 assumes, and no more.

use super::{Aftermath, Crash, Fault, Moment, Plan, Reform, Style, disasters::DISASTERS_FROM_SEED};
use crate::{Millis, Rng, keys::quorum_of};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

/// By then every machine has seen a height, so the network cannot pass for a new one.
pub const HISTORY_BY: Millis = 5000;
/// From this seed on, records are lost or rolled back on any number of machines.
pub const ANY_LOSS_FROM_SEED: u64 = 10_000_000;
/// From this one on, rollbacks and other losses come together, and new operators restart as they wait.
pub const MIXED_FROM_SEED: u64 = ANY_LOSS_FROM_SEED + 1000;
/// Each machine that is rolled back has then seen the one before it vote again.
const BACKUPS_APART: Millis = 15_000;
const LOSSES: [Aftermath; 6] = {
    use Aftermath::{CopiedMachine, EmptyMachine, LostRecord, MovedMachine};
    [CopiedMachine, CopiedMachine, EmptyMachine, EmptyMachine, LostRecord, MovedMachine]
};

impl Plan {
    pub(super) fn loses_any_records(&self) -> bool {
        (ANY_LOSS_FROM_SEED..DISASTERS_FROM_SEED).contains(&self.seed)
    }

    /// Its own generator leaves the rest of the plan as the seed would have it without.
    pub(super) fn with_lost_records(mut self) -> Self {
        let mut rng = Rng::seed_from_u64(self.seed.rotate_left(32) ^ 2);
        self.put_off(HISTORY_BY);
        let is_honest = self.liars() == 0;
        let is_any_loss = is_honest && self.loses_any_records();
        if is_any_loss && self.style != Style::Hunt && rng.random_bool(0.5) {
            return self.with_one_disaster(&mut rng);
        }
        if is_honest && self.style == Style::Amnesia && rng.random_bool(0.3) {
            return self.with_most_restored(&mut rng);
        }
        let mut losers: Vec<usize> = (0..self.hosts.len()).collect();
        if is_honest {
            // One of every quorum remembers. A seat's new operator does not.
            let reseats = self.reforms.iter().filter(|(_, it)| matches!(it, Reform::Reseat(_)));
            losers.shuffle(&mut rng);
            // Or else one of all has seen a height.
            let some = quorum_of(self.validators) - 1 - reseats.count();
            losers.truncate(if is_any_loss { losers.len() - 1 } else { some });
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

    /// Some machines lag. Then all stop, any number come back wiped, copied or on an old disk, and
    /// those that saw the last height stay away.
    fn with_one_disaster(mut self, rng: &mut Rng) -> Self {
        use Aftermath::{CopiedMachine, EmptyMachine, Kill, LostRecord, MovedMachine, PowerCut};
        let mut machines: Vec<usize> = (0..self.hosts.len()).collect();
        machines.shuffle(rng);
        let spare = machines.len() - quorum_of(self.validators);
        let (laggards, rest) = machines.split_at(rng.random_range(0..=2 * spare).min(spare));
        let keepers =
            rng.random_range(0..=2 * spare).min(spare).max(usize::from(laggards.is_empty()));
        let (keepers, losers) = rest.split_at(keepers);
        let crash = |machine, aftermath, down_for| {
            Fault::Crash(machine, Crash { moment: Moment::Now, aftermath, down_for })
        };
        let (lag_from, is_rollback) = (2 * HISTORY_BY, rng.random() && losers.len() <= 6);
        let (mut faults, mut at) = (Vec::new(), lag_from + rng.random_range(0..5000));
        let mut rolled_back = if is_rollback { losers } else { &[] };
        if self.seed >= MIXED_FROM_SEED {
            rolled_back = &losers[..rng.random_range(0..=losers.len().min(6))];
        }
        for &machine in losers {
            faults.push((at, Fault::Backup(machine)));
            if rolled_back.contains(&machine) {
                faults
                    .push((at, crash(machine, *[Kill, MovedMachine].choose(rng).expect("two"), 0)));
                at += BACKUPS_APART;
            }
        }
        at += rng.random_range(5000..15_000);
        for &machine in losers {
            let lost = *[CopiedMachine, EmptyMachine, LostRecord].choose(rng).expect("three");
            let aftermath =
                if rolled_back.contains(&machine) { Aftermath::RestoredMachine } else { lost };
            faults.push((at, crash(machine, aftermath, 2000)));
        }
        faults.extend(
            laggards.iter().map(|&it| (lag_from, crash(it, PowerCut, at + 2000 - lag_from))),
        );
        faults.extend(
            keepers.iter().map(|&it| (at, crash(it, PowerCut, rng.random_range(10_000..40_000)))),
        );
        self.faults.retain(|&(time, _)| time == 0 || time >= self.heal_at);
        self.faults.retain(|(time, fault)| *time > 0 || matches!(fault, Fault::Weather(_)));
        self.reforms.retain(|(_, reform)| !matches!(reform, Reform::Reseat(_)));
        // The checks of these styles take it that the log never had to wait.
        if matches!(self.style, Style::Calm | Style::Outage | Style::Rolling) {
            self.style = Style::Amnesia;
        }
        self.put_off((at + 20_000).saturating_sub(self.heal_at));
        self.faults.extend(faults);
        self.faults.sort_by_key(|&(at, _)| at);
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
