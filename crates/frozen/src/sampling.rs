//! Drawing validators, and the margin by which checkers accept a block (S1 to S3).

use lattice_protocol::{BlockRef, Digest, Role, Rules, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

/// S1: an endless, seeded sequence of validators. Skipping repeats makes it a random order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    seed: Digest,
    position: u32,
}

impl Draw {
    /// The `nth` draw that this shard begins in this role under this beacon, from 0. The block's
    /// slot and digest are left out, since its producer could grind them.
    pub(crate) fn new(role: Role, shard: u16, nth: u16, beacon: &Digest) -> Self {
        let (shard, nth) = (shard.to_be_bytes(), nth.to_be_bytes());
        let seed = Digest::of(&[b"lattice-draw", &[role as u8], &shard, &nth, &beacon.0]);
        Self { seed, position: 0 }
    }

    /// As protocol 1 seeded it.
    pub(crate) fn of_block(role: Role, block: &BlockRef, beacon: &Digest) -> Self {
        let (shard, slot) = (block.shard.to_be_bytes(), block.slot.to_be_bytes());
        let seed = Digest::of(&[b"lattice-draw", &[role as u8], &shard, &slot, &beacon.0]);
        Self { seed, position: 0 }
    }

    /// Takes the next `count` validators that are `eligible` (one flag per validator), or all of
    /// them if there are fewer.
    pub(crate) fn take(&mut self, count: usize, mut eligible: Vec<bool>) -> Vec<ValidatorId> {
        let count = count.min(eligible.iter().filter(|&&flag| flag).count());
        let mut drawn = Vec::with_capacity(count);
        while drawn.len() < count {
            let digest = Digest::of(&[&self.seed.0, &self.position.to_be_bytes()]);
            self.position = self.position.wrapping_add(1);
            let word = u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
            let candidate = (word % eligible.len() as u64) as usize;
            if std::mem::take(&mut eligible[candidate]) {
                drawn.push(candidate as ValidatorId);
            }
        }
        drawn
    }
}

/// What an approval weighs. A silent checker weighs at least as much, the other way.
pub const APPROVAL_WEIGHT: u8 = 16;

/// S3: the weight of a silent checker drawn while `absent` validators are left out.
///
/// With colluders a share `p` of the pool, it is the least `w` (in approvals) for which
/// `p z + (1 - p) z^-w <= 1` at `z` = 15/8. They then reach a margin `m` with probability at most
/// `z^-m`.
pub(crate) fn silence_weight(rules: &Rules, absent: usize) -> u8 {
    let validators = usize::from(rules.validators);
    let colluders = validators - rules.quorum();
    let pool = (validators - absent.min(colluders)) as u64;
    let colluders = colluders as u64;
    let needed = Log2::of_fraction(8 * (pool - colluders), 8 * pool - 15 * colluders);
    let weight = needed.0 * i32::from(APPROVAL_WEIGHT) / Log2::of_fraction(15, 8).0 + 1;
    (weight as u8).max(APPROVAL_WEIGHT)
}

/// How far a block's seats are from their margin, in the units of [`APPROVAL_WEIGHT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Margin {
    Reached,
    /// No prefix has the margin, and the whole list is short of it by this much.
    ShortBy(u32),
}

/// S2: looks for a prefix of `seats` whose approvals outweigh the rest by `needed`. A seat
/// is `None` if it has approved, and otherwise its silence weight.
pub(crate) fn margin(needed: u16, seats: impl IntoIterator<Item = Option<u8>>) -> Margin {
    let mut short = u32::from(needed) * u32::from(APPROVAL_WEIGHT);
    for silence in seats {
        match silence {
            Some(weight) => short += u32::from(weight),
            None if short <= APPROVAL_WEIGHT.into() => return Margin::Reached,
            None => short -= u32::from(APPROVAL_WEIGHT),
        }
    }
    Margin::ShortBy(short)
}
