//! The rest of a quorum goes back to snapshots beside some that lag, and one witness is heard in the hold.
//!
//! The seed counts through the kinds of witness, the sizes, the further faults and the syncs of a view.
//! Only the times are drawn.

use super::{Aftermath, Crash, Fault, Moment, Plan, Style};
use crate::{Millis, Rng, keys::quorum_of, network::Weather};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use std::ops::Range;

pub const ROLLBACK_SEEDS: Range<u64> = 90_000_000..94_000_000;
/// In every other such stretch, the same machines only lose power.
const SEEDS_OF_A_KIND: u64 = 1_000_000;
const LARGE_FROM_SEED: u64 = 92_000_000;
/// The fewest that have spares, whose records claim two views ahead.
const LARGE: u16 = 48;
const SYNCS_IN_A_VIEW: u64 = 3;
const DOWN_FOR: Millis = 1000;
/// After the blow. The hold begins at 4 s, and ends at 34 s.
const HEARD_AFTER: Range<Millis> = 6000..30_000;

#[derive(Clone, Copy, PartialEq)]
enum Witness {
    Stopped(Aftermath),
    /// It is cut off from the blow on.
    Running,
    /// It was cut off before the lost history ended.
    Stale,
    /// All had a power cut, and the disks go back 5 s later.
    AfterAnOutage,
    /// The snapshots are from before a hold. It left during that, and the rest made the drafts final.
    OfDrafts(Option<Aftermath>),
}

const WITNESSES: [Witness; 9] = [
    Witness::Stopped(Aftermath::Kill),
    Witness::Stopped(Aftermath::PowerCut),
    Witness::Stopped(Aftermath::EmptyFolder),
    Witness::Running,
    Witness::Stale,
    Witness::AfterAnOutage,
    Witness::OfDrafts(Some(Aftermath::PowerCut)),
    Witness::OfDrafts(Some(Aftermath::EmptyFolder)),
    Witness::OfDrafts(None),
];

/// What else happens to one holder.
#[derive(Clone, Copy)]
enum Mishap {
    Nothing,
    Cut,
    Pause,
    Restart(Aftermath),
}

const MISHAPS: [Mishap; 5] = [
    Mishap::Nothing,
    Mishap::Cut,
    Mishap::Restart(Aftermath::EmptyFolder),
    Mishap::Restart(Aftermath::PowerCut),
    Mishap::Pause,
];

struct Script {
    machines: usize,
    faults: Vec<(Millis, Fault)>,
}

impl Script {
    fn stop(&mut self, machines: Range<usize>, aftermath: Aftermath, time: Range<Millis>) {
        let crash =
            Crash { moment: Moment::EvenIfDown, aftermath, down_for: time.end - time.start };
        self.faults.extend(machines.map(|machine| (time.start, Fault::Crash(machine, crash))));
    }

    fn cut_off(&mut self, machine: usize, time: Range<Millis>) {
        let cut = (0..self.machines).flat_map(|it| [(machine, it), (it, machine)]).collect();
        self.faults.push((time.start, Fault::Partition { cut, lasts: time.end - time.start }));
    }

    fn befall(&mut self, machine: usize, mishap: Mishap, at: Millis) {
        let lasts = 20_000;
        match mishap {
            Mishap::Nothing => {}
            Mishap::Cut => self.cut_off(machine, at..at + lasts),
            Mishap::Pause => {
                self.faults.push((at, Fault::Pause { machine, lasts, clock_runs: true }))
            }
            Mishap::Restart(aftermath) => self.stop(machine..machine + 1, aftermath, at..at + 500),
        }
    }

    /// The witness is the last machine. Returns when the disks go back.
    fn lose_history(&mut self, kind: Witness, snapshots: Millis, rng: &mut Rng) -> Millis {
        let (all, witness) = (0..self.machines, self.machines - 1);
        let longest = *[450, 900, 8000].choose(rng).expect("lengths");
        let soon = snapshots + rng.random_range(20..longest);
        let (leaves, blow, fate) = match kind {
            Witness::Stopped(fate) => (soon, soon, Some(fate)),
            Witness::Running => (soon, soon, None),
            Witness::Stale => (soon + 3000, soon + 9000, None),
            Witness::AfterAnOutage => {
                self.stop(all, Aftermath::PowerCut, soon..soon);
                (soon + 5000, soon + 5000, None)
            }
            Witness::OfDrafts(fate) => {
                self.stop(all, Aftermath::Kill, snapshots + 5..snapshots + 5);
                (snapshots + rng.random_range(8000..25_000), snapshots + 40_000, fate)
            }
        };
        let away = leaves..blow + rng.random_range(HEARD_AFTER);
        match fate {
            Some(fate) => self.stop(witness..witness + 1, fate, away),
            None => self.cut_off(witness, away),
        }
        blow
    }
}

impl Plan {
    pub(super) fn rollback(seed: u64) -> Self {
        let (mut rng, mut digits) = (Rng::seed_from_u64(seed), seed % SEEDS_OF_A_KIND);
        let mut next_digit = |base: usize| {
            let digit = digits as usize % base;
            digits /= base as u64;
            digit
        };
        let witness = WITNESSES[next_digit(WITNESSES.len())];
        let validators = if seed < LARGE_FROM_SEED { 4 + next_digit(4) as u16 } else { LARGE };
        let mishap = MISHAPS[next_digit(MISHAPS.len())];
        let syncs = next_digit(SYNCS_IN_A_VIEW as usize + 1) as u64;

        let machines = usize::from(validators);
        let weather = Fault::Weather(Weather { delay: 5, jitter: 10, ..Weather::default() });
        let mut script = Script { machines, faults: vec![(0, weather)] };
        let misses_the_end = matches!(witness, Witness::Stale | Witness::OfDrafts(_));
        let spare = machines - quorum_of(validators) - usize::from(misses_the_end);
        let (laggards, snapshots) = (rng.random_range(0..=spare), rng.random_range(12_000..12_700));
        let restored = laggards..machines - 1;
        for machine in restored.clone() {
            script.faults.push((snapshots, Fault::Backup(machine)));
            script.faults.push((snapshots, Fault::BackupAtSync(machine, syncs)));
        }
        let blow = script.lose_history(witness, snapshots, &mut rng);
        let goes_back = (seed / SEEDS_OF_A_KIND).is_multiple_of(2);
        let fate = if goes_back { Aftermath::RestoredMachine } else { Aftermath::PowerCut };
        // By the time of the snapshots, any term that a laggard led has ended.
        script.stop(0..laggards, Aftermath::Kill, snapshots - 4000..blow + DOWN_FOR);
        script.faults.retain(|(at, fault)| {
            *at < snapshots || !matches!(fault, Fault::Crash(machine, _) if *machine < laggards)
        });
        script.stop(restored, fate, blow..blow + DOWN_FOR);
        let (victim, after) = (rng.random_range(0..machines - 1), rng.random_range(5000..34_000));
        script.befall(victim, mishap, blow + after);
        script.faults.sort_by_key(|&(at, _)| at);
        Self {
            seed,
            style: Style::Disaster,
            version: lattice_protocol::PROTOCOL_VERSION,
            faults: script.faults,
            heal_at: blow + 55_000,
            healed: (0..machines).collect(),
            ..Self::calm(validators)
        }
    }
}
