//! Times an executor by the thread's CPU clock, which stands still while the process is paused or
//! waits for a core.

use crate::{CpuShare, Executor, LocalError, Meter, Slice};
use lattice_protocol::{Block, HexBytes};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// Work is timed in batches of this many equal chunks. A probe is one batch.
pub const CHUNKS: usize = 16;
/// The most CPU between two looks at the agenda.
const LONGEST_SLICE: Duration = Duration::from_millis(20);
/// A run has at least this many slices, since a burst of interrupts can slow a whole one.
const FEWEST_SLICES: u64 = 4;
/// But no shorter ones than this, in which the clock's own cost would count.
const FINEST_SLICE: Duration = Duration::from_micros(100);
/// How fast chunks may grow, so that one false reading cannot make the next chunk endless.
const GROWTH: f64 = 8.0;

pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Interrupts are charged to whichever thread they hit, so slow chunks are noise. The fastest is
/// no better a guide: it sometimes reads zero.
pub(crate) fn lower_quartile(times: &mut [Duration]) -> Duration {
    times.sort_unstable();
    times[times.len() / 4]
}

pub struct Stopwatch<E> {
    executor: E,
    share: CpuShare,
    /// The latest pace of even units, which saves each run from finding its chunk size again.
    pace: Pace,
}

pub struct TimedRun<R> {
    run: R,
    units: u64,
    units_done: u64,
    claim: HexBytes<32>,
    pace: Pace,
    /// Of even units, fastest first.
    slices: Vec<Pace>,
}

/// A batch and its time.
#[derive(Clone, Copy)]
struct Pace {
    units: u64,
    time: Duration,
}

impl Pace {
    const UNKNOWN: Self = Self { units: 2, time: Duration::ZERO };

    fn units_in(self, budget: Duration) -> u64 {
        let scale = budget.div_duration_f64(self.time).min(GROWTH);
        ((self.units as f64 * scale) as u64).max(1)
    }

    fn time_for(self, units: u64) -> Duration {
        self.time.mul_f64(units as f64 / self.units as f64)
    }
}

impl<E: Executor> Stopwatch<E> {
    pub fn new(executor: E, share: CpuShare) -> Self {
        Self { executor, share, pace: Pace::UNKNOWN }
    }

    /// Runs up to `units` in chunks and returns each chunk's time. It stops early when units turn
    /// out far costlier than the last ones.
    fn batch(
        &mut self,
        timed: &mut TimedRun<E::Run>,
        units: u64,
        budget: Duration,
    ) -> Result<Vec<Duration>, LocalError> {
        let (chunk, end) = (units.div_ceil(CHUNKS as u64), timed.units_done + units);
        let mut times = Vec::with_capacity(CHUNKS);
        let start = thread_cpu_time();
        let mut before = start;
        while timed.units_done < end && (E::EVEN_UNITS || before - start <= 2 * budget) {
            let units = chunk.min(end - timed.units_done);
            self.executor.advance(&mut timed.run, units)?;
            timed.units_done += units;
            let after = thread_cpu_time();
            times.push(after - before);
            before = after;
        }
        Ok(times)
    }
}

/// The time of equal chunks with the noise taken out, and how much more the median would give.
fn without_noise(times: &mut [Duration]) -> (Duration, Duration) {
    if times.is_empty() {
        return Default::default();
    }
    let quartile = lower_quartile(times);
    let capped_at = |cap| times.iter().map(|&time| time.min(cap)).sum::<Duration>();
    let time = capped_at(quartile);
    (time, capped_at(times[times.len() / 2]) - time)
}

/// Adds a slice to those of its run, and returns how much longer they all took than at the pace
/// of the fastest third of their units.
fn noise_among(slices: &mut Vec<Pace>, new: Pace) -> Duration {
    if new.units > 0 {
        slices.insert(slices.partition_point(|slice| slice.time <= new.time_for(slice.units)), new);
    }
    let (third, mut faster) = (slices.iter().map(|slice| slice.units).sum::<u64>() / 3, 0);
    let Some(calm) = slices.iter().find(|slice| {
        faster += slice.units;
        faster > third
    }) else {
        return Duration::ZERO;
    };
    slices.iter().map(|slice| slice.time.saturating_sub(calm.time_for(slice.units))).sum()
}

impl<E: Executor> Meter for Stopwatch<E> {
    type Run = TimedRun<E::Run>;

    fn probe(&mut self) -> u32 {
        let mut before = thread_cpu_time();
        let mut times: [Duration; CHUNKS] = std::array::from_fn(|_| {
            self.executor.probe();
            let start = std::mem::replace(&mut before, thread_cpu_time());
            before - start
        });
        without_noise(&mut times).0.as_nanos().try_into().unwrap_or(u32::MAX)
    }

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        let (run, pace, slices) = (self.executor.begin(block)?, self.pace, Vec::new());
        Ok(TimedRun { run, units: block.units, units_done: 0, claim: block.result, pace, slices })
    }

    fn run(&mut self, timed: &mut Self::Run, budget_us: u64) -> Result<Slice, LocalError> {
        let budget = self.share.cpu_time(Duration::from_micros(budget_us)).min(LONGEST_SLICE);
        let done_before = timed.units_done;
        let part = timed.units.div_ceil(FEWEST_SLICES).max(timed.pace.units_in(FINEST_SLICE));
        let planned = timed.pace.units_in(budget).min(part);
        let units = planned.min(timed.units - done_before);
        let mut times = self.batch(timed, units, budget)?;
        let (time, doubt, noise) = if E::EVEN_UNITS {
            let (time, doubt) = without_noise(&mut times);
            (time, doubt, noise_among(&mut timed.slices, Pace { units, time }))
        } else {
            (times.iter().sum(), Duration::ZERO, Duration::ZERO)
        };
        // A block's last few units are too short a batch to size the next block's by.
        if units == planned {
            timed.pace = Pace { units: timed.units_done - done_before, time: time + doubt };
            if E::EVEN_UNITS {
                self.pace = timed.pace;
            }
        }
        let ended = timed.units_done == timed.units;
        Ok(Slice {
            time_us: self.share.lane_time(time).as_micros() as u64,
            doubt_us: self.share.lane_time(doubt).as_micros() as u64,
            noise_us: self.share.lane_time(noise).as_micros() as u64,
            units_done: timed.units_done,
            valid: ended.then(|| self.executor.result(&timed.run) == timed.claim),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Workload, result_of};

    fn block(units: u64, result: HexBytes<32>) -> Block {
        Block { shard: 0, slot: 0, units, salt: HexBytes([1; 32]), result }
    }

    fn is_valid(block: &Block) -> bool {
        let mut stopwatch = Stopwatch::new(Workload, CpuShare::FULL);
        let mut run = stopwatch.begin(block).unwrap();
        std::iter::repeat_with(|| stopwatch.run(&mut run, 100).unwrap())
            .find_map(|slice| slice.valid)
            .unwrap()
    }

    #[test]
    fn only_the_right_claim_is_valid() {
        for units in [0, 1, 17, 1_000_003] {
            assert!(is_valid(&block(units, result_of(units, &HexBytes([1; 32])))));
            assert!(!is_valid(&block(units, HexBytes([0; 32]))));
        }
    }

    #[test]
    fn an_endless_block_returns_after_every_slice() {
        let mut stopwatch = Stopwatch::new(Workload, CpuShare::FULL);
        let mut run = stopwatch.begin(&block(u64::MAX, HexBytes([0; 32]))).unwrap();
        let slices: Vec<_> = (0..20).map(|_| stopwatch.run(&mut run, 1000).unwrap()).collect();
        assert!(slices.iter().all(|slice| slice.valid.is_none()));
        assert!(slices.is_sorted_by(|a, b| a.units_done < b.units_done));
    }

    #[test]
    fn a_slow_slice_is_noise_wherever_it_falls_and_a_false_fast_one_sets_no_pace() {
        let noise_us = |slices: &[(u64, u64)]| {
            let paces =
                slices.iter().map(|&(units, us)| Pace { units, time: Duration::from_micros(us) });
            let mut earlier = Vec::new();
            paces.map(|pace| noise_among(&mut earlier, pace)).fold(0, |_, noise| noise.as_micros())
        };
        let (calm, slow) = ((1000, 500), (1000, 1100));
        assert_eq!(noise_us(&[slow, calm, calm, calm]), 600);
        assert_eq!(noise_us(&[calm, slow, calm, slow]), 1200);
        assert_eq!(noise_us(&[calm, (1000, 0), calm, calm, (2, 0)]), 0);
        assert_eq!(noise_us(&[(0, 0)]), 0);
    }

    /// Its second slice takes fifty times the work, as under a burst of interrupts.
    struct Disturbed;

    impl Executor for Disturbed {
        type Run = (crate::Chain, usize);
        const EVEN_UNITS: bool = true;

        fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
            Ok((Workload.begin(block)?, 0))
        }

        fn advance(
            &mut self,
            (chain, chunks): &mut Self::Run,
            units: u64,
        ) -> Result<(), LocalError> {
            chain.advance(if *chunks / CHUNKS == 1 { 50 * units } else { units });
            *chunks += 1;
            Ok(())
        }

        fn result(&mut self, (chain, _): &Self::Run) -> HexBytes<32> {
            Workload.result(chain)
        }

        fn probe(&mut self) {}
    }

    #[test]
    fn a_block_that_fits_one_slice_is_cut_so_that_a_disturbed_part_shows() {
        let mut stopwatch = Stopwatch::new(Disturbed, CpuShare::FULL);
        stopwatch.pace = Pace { units: 640_000, time: Duration::from_millis(2) };
        let mut run = stopwatch.begin(&block(640_000, HexBytes([0; 32]))).unwrap();
        let slices = [(); 4].map(|()| stopwatch.run(&mut run, 200_000).unwrap());
        assert_eq!((slices[0].units_done, slices[1].units_done), (160_000, 320_000));
        assert!(slices[3].noise_us > slices[1].time_us / 2, "{slices:?}");
    }

    #[test]
    fn a_few_slow_chunks_are_noise_and_many_are_doubt() {
        let us = Duration::from_micros;
        let chunks = |slow| (0..16).map(move |i| us(if i < slow { 900 } else { 10 }));
        assert_eq!(without_noise(&mut chunks(7).collect::<Vec<_>>()), (us(160), us(0)));
        assert_eq!(without_noise(&mut chunks(8).collect::<Vec<_>>()), (us(160), us(8 * 890)));
    }
}
