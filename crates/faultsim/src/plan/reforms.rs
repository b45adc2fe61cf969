//! Draws the changes of keys, seats, shards, stakes and rules that operators ask for during a run.

use super::{Fault, Plan, lost_records::MIXED_FROM_SEED};
use crate::{Millis, Rng, keys::SHARDS, load::LAST_SHARD};
use lattice_protocol::ValidatorId;
use lattice_store::DataFile;
use rand::{RngExt, SeedableRng, seq::SliceRandom};

/// The first era can end about 30 s in.
const CALM_BEFORE: std::ops::Range<Millis> = 10_000..28_000;
/// Each kind of plan has so many seeds, of which the upper half also changes shards and stakes.
const SEEDS_OF_A_KIND: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reform {
    /// To the first or the second of its spare keys.
    Rotate(ValidatorId, u16),
    Move(ValidatorId),
    /// An honest machine is then swapped for an empty one. A liar's goes on with the old keys.
    Reseat(ValidatorId),
    Producer(u16),
    Rules,
    AddShard,
    RetireShard(u16),
    /// By this amount, unless the seat has changed hands first.
    Stake(ValidatorId, i64),
    /// To this set of the course, once the step before has passed.
    Resize(usize),
    /// The same by an election, which takes a step of any size.
    Elect(usize),
}

impl Plan {
    /// Its own generator leaves the rest of the plan as the seed would have it without.
    pub(super) fn with_reforms(mut self) -> Self {
        let mut rng = Rng::seed_from_u64(self.seed.rotate_left(32) ^ 1);
        if self.heal_at < CALM_BEFORE.end {
            self.put_off(rng.random_range(CALM_BEFORE));
        }
        let mut seats: Vec<ValidatorId> = (0..self.validators).collect();
        seats.shuffle(&mut rng);
        let (reseated, kept) = seats.split_at(rng.random_range(0..=2));
        let mut reforms: Vec<Reform> = reseated.iter().copied().map(Reform::Reseat).collect();
        let share = rng.random_range(0.2..1.2_f64).min(1.0);
        for &seat in kept.iter().filter(|&&seat| !self.is_liar(seat)) {
            let own = [Reform::Rotate(seat, 0), Reform::Rotate(seat, 1), Reform::Move(seat)];
            reforms.extend(own.into_iter().filter(|_| rng.random_bool(share)));
        }
        let others = [Reform::Producer(rng.random_range(0..SHARDS)), Reform::Rules];
        reforms.extend(others.into_iter().filter(|_| rng.random()));
        if self.seed % SEEDS_OF_A_KIND >= SEEDS_OF_A_KIND / 2 {
            reforms
                .extend([Reform::AddShard, Reform::RetireShard(rng.random_range(0..LAST_SHARD))]);
            for &seat in &seats[..3] {
                // Two validators propose it, and it must be made once.
                reforms.extend([Reform::Stake(seat, rng.random_range(-1 << 30..1 << 31) | 1); 2]);
            }
        }
        let latest = self.heal_at - 20_000.min(self.heal_at / 2);
        self.reforms =
            reforms.into_iter().map(|reform| (rng.random_range(0..latest), reform)).collect();

        for &(from, reform) in self.reforms.iter().filter(|_| self.seed >= MIXED_FROM_SEED) {
            if let Reform::Reseat(seat) = reform {
                let at = rng.random_range(from..self.heal_at);
                self.faults.push((at.max(1), Fault::RestartSuccessor(seat.into())));
            }
        }
        self.faults.sort_by_key(|&(at, _)| at);
        for (_, fault) in &mut self.faults {
            if let Fault::Rot(_, file @ DataFile::Tree) = fault {
                *file = DataFile::Handovers;
            }
        }
        self
    }

    /// The seats that get a second operator, each with the time from which that one's machine runs.
    pub(crate) fn successions(&self) -> Vec<(Millis, ValidatorId)> {
        let seats = |reform| match reform {
            Reform::Reseat(seat) => vec![seat],
            Reform::Resize(step) | Reform::Elect(step) => {
                let is_used = |&seat: &ValidatorId| self.course.is_vacated_before(step, seat);
                self.course.added_in(step).filter(is_used).collect()
            }
            _ => Vec::new(),
        };
        let timed = |&(from, reform)| seats(reform).into_iter().map(move |seat| (from, seat));
        self.reforms.iter().flat_map(timed).collect()
    }

    /// What a scenario needs in order to plan the blocks of a new shard.
    pub fn shard_events(&self) -> &'static str {
        let adds = self.reforms.iter().any(|(_, reform)| *reform == Reform::AddShard);
        if adds { "\n[[event]]\nat = '0s'\nkind = 'add-shards'\nshards = 1" } else { "" }
    }

    pub(super) fn put_off(&mut self, time: Millis) {
        self.heal_at += time;
        self.faults.iter_mut().filter(|(at, _)| *at > 0).for_each(|(at, _)| *at += time);
    }
}
