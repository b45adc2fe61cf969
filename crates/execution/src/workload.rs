//! The built-in computation: a chain of integer steps, each of which needs the one before.

use crate::{CHUNKS, Clock, Executor, LocalError, Parts, stopwatch::time_chunks};
use lattice_protocol::{Block, Digest, HexBytes};
use std::{hint::black_box, time::Duration};

/// One unit is one step. It touches no memory, so neighbours on the host barely affect it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload;

impl Workload {
    /// The steps in one call of [`Executor::probe`].
    pub const PROBE_UNITS: u64 = 16_384;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Chain {
    state: u64,
    position: u64,
}

impl Chain {
    fn new(salt: &HexBytes<32>) -> Self {
        let seed = Digest::of(&[b"lattice-workload", &salt.0]);
        let state = u64::from_be_bytes(*seed.0.first_chunk().expect("32 bytes"));
        Self { state, position: 0 }
    }

    /// Mixing in the position keeps the chain out of cycles, which would be shortcuts.
    #[inline(never)]
    pub fn advance(&mut self, steps: u64) {
        let Self { mut state, mut position } = *self;
        let end = position.wrapping_add(steps);
        while position != end {
            state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            state = (state ^ (state >> 27)).wrapping_add(position);
            position = position.wrapping_add(1);
        }
        *self = black_box(Self { state, position });
    }

    fn result(&self) -> HexBytes<32> {
        Digest::of(&[b"lattice-result", &self.state.to_be_bytes(), &self.position.to_be_bytes()])
    }
}

impl Executor for Workload {
    type Run = Chain;
    const EVEN_UNITS: bool = true;
    /// It has no state, so any parent will do, and any data is only carried.
    const TAKES: Parts = Parts::PARENT.and(Parts::DATA);

    fn begin(&mut self, block: &Block) -> Result<Chain, LocalError> {
        Ok(Chain::new(&block.salt))
    }

    fn advance(&mut self, run: &mut Chain, units: u64) -> Result<(), LocalError> {
        run.advance(units);
        Ok(())
    }

    fn result(&mut self, run: &Chain) -> HexBytes<32> {
        run.result()
    }

    fn probe(&mut self) {
        black_box(Chain::default()).advance(Self::PROBE_UNITS);
    }

    fn test_block(&mut self) -> Option<Block> {
        let result =
            "abc5af57e96d955e0b26f027509b088040033d6e50ebf66f8fb6959319038615".parse().ok()?;
        Some(Block { shard: u16::MAX, slot: 0, units: 5_000_000, salt: HexBytes([0; 32]), result })
    }
}

/// The result that a valid block must claim. It costs as much as executing the block.
pub fn result_of(units: u64, salt: &HexBytes<32>) -> HexBytes<32> {
    let mut chain = Chain::new(salt);
    chain.advance(units);
    chain.result()
}

/// How fast this machine runs the [`Workload`], for producers that want a block of a given size.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    units_per_second: f64,
}

impl Speed {
    /// Takes about 20 ms.
    pub fn measure() -> Self {
        Self::of(500_000, |units| black_box(Chain::default()).advance(units))
    }

    /// The speed of other `work`, which is called several times to do `units` each time.
    pub fn of(units: u64, work: impl FnMut(u64)) -> Self {
        Self::on(Clock::Thread, units, work)
    }

    pub fn on(clock: Clock, units: u64, mut work: impl FnMut(u64)) -> Self {
        let time = time_chunks(clock, CHUNKS, || work(units));
        Self { units_per_second: (CHUNKS as u64 * units) as f64 / time.as_secs_f64() }
    }

    /// The units that take this much CPU time here.
    pub fn units(self, work: Duration) -> u64 {
        (work.as_secs_f64() * self.units_per_second) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_does_not_depend_on_how_the_run_is_cut() {
        let salt = HexBytes([7; 32]);
        let mut chain = Chain::new(&salt);
        [1, 0, 499, 500].into_iter().for_each(|steps| chain.advance(steps));
        assert_eq!(chain.result(), result_of(1000, &salt));
    }

    #[test]
    fn the_result_depends_on_units_and_salt() {
        let result = result_of(1000, &HexBytes([7; 32]));
        assert_ne!(result, result_of(1001, &HexBytes([7; 32])));
        assert_ne!(result, result_of(1000, &HexBytes([8; 32])));
    }
}
