//! A second workload, as unlike the built-in one as a virtual machine is: it waits for memory, and
//! its units differ in cost within a block and from block to block.

use crate::{Executor, LocalError, Parts};
use lattice_protocol::{Block, Digest, HexBytes};
use std::{
    hint::black_box,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// 64 MiB: more than the caches hold, so that nearly every read goes to memory.
const CELLS: usize = 1 << 24;
/// Units in a row that cost the same.
const PHASE_UNITS: u64 = 16;

static TABLE: LazyLock<Vec<u32>> =
    LazyLock::new(|| (0..CELLS as u64).map(|cell| mix(cell) as u32).collect());

fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value ^ (value >> 27)
}

/// A unit is 1 to 32 reads of a table, and each read's place depends on the one before.
#[derive(Clone, Copy, Debug)]
pub struct Maze {
    /// The probe walks on from where it stopped. The same path each time would stay in the cache.
    probe: Walk,
}

#[derive(Clone, Copy, Debug)]
pub struct Walk {
    seed: u64,
    state: u64,
    units: u64,
    reads: u64,
}

impl Maze {
    /// The reads in one call of [`Executor::probe`].
    pub const PROBE_READS: u64 = 1024;

    /// The units of a block with this salt that make about this many reads.
    pub fn units_for(reads: u64, salt: &HexBytes<32>) -> u64 {
        let (walk, mut made) = (Walk::new(salt), 0);
        let fits = |&unit: &u64| {
            made += walk.cost(unit);
            made <= reads
        };
        (0..).take_while(fits).count() as u64
    }
}

impl Default for Maze {
    fn default() -> Self {
        LazyLock::force(&TABLE);
        Self { probe: Walk::default() }
    }
}

/// Each takes a path of its own, or one lane's probe would find another's reads in a shared cache.
impl Default for Walk {
    fn default() -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        Self::new(&Digest::of(&[&MADE.fetch_add(1, Relaxed).to_be_bytes()]))
    }
}

impl Walk {
    fn new(salt: &HexBytes<32>) -> Self {
        let seed = Digest::of(&[b"lattice-maze", &salt.0]);
        let seed = u64::from_be_bytes(*seed.0.first_chunk().expect("32 bytes"));
        Self { seed, state: seed, units: 0, reads: 0 }
    }

    /// 1 to 4 for the block, times 1 to 8 for the phase.
    fn cost(&self, unit: u64) -> u64 {
        (1 + self.seed % 4) << (mix(self.seed ^ (unit / PHASE_UNITS)) % 4)
    }

    #[inline(never)]
    pub fn read(&mut self, reads: u64) {
        let (table, end) = (TABLE.as_slice(), self.reads + reads);
        let step = |state: u64, read: u64| {
            mix(state.wrapping_add(read) ^ u64::from(table[state as usize % CELLS]))
        };
        (self.state, self.reads) = (black_box((self.reads..end).fold(self.state, step)), end);
    }
}

impl Executor for Maze {
    type Run = Walk;
    /// It has no state, so any parent will do.
    const TAKES: Parts = Parts::PARENT.and(Parts::DATA);

    fn begin(&mut self, block: &Block) -> Result<Walk, LocalError> {
        Ok(Walk::new(&block.salt))
    }

    fn advance(&mut self, walk: &mut Walk, units: u64) -> Result<(), LocalError> {
        walk.read((walk.units..walk.units + units).map(|unit| walk.cost(unit)).sum());
        walk.units += units;
        Ok(())
    }

    fn fuel(&self, walk: &Walk) -> Option<u64> {
        Some(walk.reads)
    }

    fn result(&mut self, walk: &Walk) -> HexBytes<32> {
        Digest::of(&[b"lattice-maze-result", &walk.state.to_be_bytes(), &walk.units.to_be_bytes()])
    }

    fn probe(&mut self) {
        self.probe.read(Self::PROBE_READS);
    }

    fn test_block(&mut self) -> Option<Block> {
        let result =
            "4193db3a3c4203f133a5ace6db57384f3648df1b4c115ec15b2b4ad53dcdc7b7".parse().ok()?;
        Some(Block { shard: u16::MAX, slot: 0, units: 13_000, salt: HexBytes([0; 32]), result })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn walked(salt: u8, cuts: &[u64]) -> Walk {
        let mut walk = Walk::new(&HexBytes([salt; 32]));
        cuts.iter().for_each(|&units| Maze::default().advance(&mut walk, units).unwrap());
        walk
    }

    #[test]
    fn the_result_depends_on_units_and_salt_and_not_on_how_the_run_is_cut() {
        let result = |salt, cuts: &[u64]| Maze::default().result(&walked(salt, cuts));
        assert_eq!(result(7, &[1, 0, 499, 500]), result(7, &[1000]));
        assert_ne!(result(7, &[1001]), result(7, &[1000]));
        assert_ne!(result(8, &[1000]), result(7, &[1000]));
    }

    #[test]
    fn no_two_lanes_probe_along_the_same_path() {
        assert_ne!(Maze::default().probe.state, Maze::default().probe.state);
    }

    #[test]
    fn blocks_of_the_same_work_differ_in_units() {
        let units = |salt| Maze::units_for(100_000, &HexBytes([salt; 32]));
        for salt in 0..20 {
            assert!((99_968..=100_000).contains(&walked(salt, &[units(salt)]).reads));
        }
        assert!((0..20).map(units).max().unwrap() > 3 * (0..20).map(units).min().unwrap());
    }
}
