//! Timing, on the thread's real CPU clock.

use lattice_execution::{
    Clock, CpuShare, Executor, LocalError, Maze, Meter, Slice, Stopwatch, Workload, counted_us,
    result_of, thread_cpu_time,
};
use lattice_protocol::{Block, HexBytes};
use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

thread_local! {
    /// The time of a machine without interrupts, for a test that sets it.
    static QUIET: Cell<Option<Duration>> = const { Cell::new(None) };
}

fn block(units: u64) -> Block {
    Block { shard: 0, slot: 0, units, salt: HexBytes([1; 32]), result: HexBytes([0; 32]) }
}

/// Up to `most` slices of a block.
fn slices(executor: impl Executor, units: u64, most: usize) -> Vec<Slice> {
    let mut stopwatch = Stopwatch::on(
        if QUIET.get().is_some() { Clock::Virtual(|| QUIET.get().unwrap()) } else { Clock::Thread },
        executor,
        CpuShare::FULL,
    );
    let (mut run, mut slices) =
        (stopwatch.begin(&block(units).into()).unwrap(), Vec::<Slice>::new());
    while slices.len() < most && slices.last().is_none_or(|slice| slice.result.is_none()) {
        slices.push(stopwatch.run(&mut run, 5000).unwrap());
    }
    slices
}

fn time_us(slices: &[Slice]) -> u64 {
    counted_us(slices, CpuShare::FULL)
}

/// Burns CPU as it is told to, in microseconds.
#[derive(Clone, Copy)]
struct Burner<const EVEN: bool> {
    begin_us: u64,
    /// Steps of loading, 100 µs each.
    loads: u64,
    unit_us: fn(u64) -> u64,
    fuel: Option<fn(u64) -> u64>,
}

const IDLE: Burner<false> = Burner { begin_us: 0, loads: 0, unit_us: |_| 0, fuel: None };

fn burn(time_us: u64) {
    if let Some(now) = QUIET.get() {
        return QUIET.set(Some(now + Duration::from_micros(time_us)));
    }
    let end = thread_cpu_time() + Duration::from_micros(time_us);
    while thread_cpu_time() < end {}
}

impl<const EVEN: bool> Executor for Burner<EVEN> {
    /// Its steps of loading left, and its units done.
    type Run = (u64, u64);
    const EVEN_UNITS: bool = EVEN;

    fn begin(&mut self, _: &Block) -> Result<Self::Run, LocalError> {
        burn(self.begin_us);
        Ok((self.loads, 0))
    }

    fn load(&mut self, (left, _): &mut Self::Run) -> Result<bool, LocalError> {
        burn(100 * (*left).min(1));
        *left = left.saturating_sub(1);
        Ok(*left == 0)
    }

    fn advance(&mut self, (_, done): &mut Self::Run, units: u64) -> Result<(), LocalError> {
        burn((*done..*done + units).map(self.unit_us).sum());
        *done += units;
        Ok(())
    }

    fn fuel(&self, (_, done): &Self::Run) -> Option<u64> {
        Some((0..*done).map(self.fuel?).sum())
    }

    fn result(&mut self, _: &Self::Run) -> HexBytes<32> {
        HexBytes([0; 32])
    }

    fn probe(&mut self) {}
}

#[test]
fn a_run_in_slices_gives_the_blocks_result() {
    for units in [0, 1, 17, 1_000_003] {
        let result = slices(Workload, units, usize::MAX).pop().unwrap().result;
        assert_eq!(result, Some(result_of(units, &HexBytes([1; 32]))));
    }
}

#[test]
fn the_built_in_test_blocks_give_their_results() {
    fn assert_valid(executor: impl Executor) {
        let mut stopwatch = Stopwatch::new(executor, CpuShare::FULL);
        let block = stopwatch.test_block().unwrap();
        let mut run = stopwatch.begin(&block.into()).unwrap();
        let mut results = std::iter::repeat_with(|| stopwatch.run(&mut run, 5000).unwrap().result);
        assert_eq!(results.find_map(|result| result), Some(block.result));
    }
    assert_valid(Workload);
    assert_valid(Maze::default());
}

#[test]
fn an_endless_block_returns_after_every_slice() {
    let slices = slices(Workload, u64::MAX, 20);
    assert!(slices.len() == 20 && slices.is_sorted_by(|a, b| a.units_done < b.units_done));
}

#[test]
fn beginning_and_loading_count_as_the_blocks_time() {
    let slices = slices(Burner { begin_us: 20_000, loads: 200, ..IDLE }, 0, usize::MAX);
    assert!(time_us(&slices) >= 40_000, "{slices:?}");
}

#[test]
fn endless_loading_returns_after_every_slice() {
    let slices = slices(Burner { loads: u64::MAX, ..IDLE }, 0, 5);
    assert!(slices.len() == 5 && slices.iter().all(|slice| slice.time_us >= 5000));
}

#[test]
fn a_short_block_of_even_units_is_cut_so_that_a_disturbed_part_shows() {
    let unit_us = |unit| if unit >= 300 { 50 } else { 5 };
    let run = || slices(Burner::<true> { begin_us: 0, loads: 0, unit_us, fuel: None }, 400, 99);
    QUIET.set(Some(Duration::ZERO));
    let quiet = run();
    QUIET.set(None);
    // Its own burst uses up the whole discount, so a real interrupt counts in full.
    let real = (0..5).map(|_| run()).min_by_key(|slices| time_us(slices)).unwrap();
    for slices in [quiet, real] {
        assert!(time_us(&slices) < 4000, "7 ms, of which 2 ms are work: {slices:?}");
    }
}

#[test]
fn uneven_units_count_in_full_and_only_what_their_fuel_does_not_explain_is_noise() {
    fn cost(unit: u64) -> u64 {
        if unit / 50 % 4 == 3 { 100 } else { 10 }
    }
    let disturbed = |unit| cost(unit) + if unit == 333 { 2800 } else { 0 };
    for fuel in [None, Some(cost as fn(u64) -> u64)] {
        assert!(time_us(&slices(Burner { unit_us: cost, fuel, ..IDLE }, 400, 99)) >= 12_900);
        let slices = slices(Burner { unit_us: disturbed, fuel, ..IDLE }, 400, 99);
        let noise_us = slices.iter().map(|slice| slice.time_us).sum::<u64>() - time_us(&slices);
        assert_eq!(noise_us >= 2000, fuel.is_some(), "{slices:?}");
    }
}

#[test]
fn underpriced_units_cannot_bring_an_overlong_block_down_to_overrun() {
    let unit_us = |unit: u64| if unit % 100 == 99 { 9_000 } else { 10 };
    let slices = slices(Burner { unit_us, fuel: Some(|_| 1), ..IDLE }, 400, 999);
    // Overlong is 4/3 of `overrun`.
    assert!(time_us(&slices) >= 31_500, "40 ms: {slices:?}");
}

/// Its units cost nothing, and it notes the most that one call asked for.
struct Free {
    test_units: Option<u64>,
    largest: Arc<AtomicU64>,
}

impl Executor for Free {
    type Run = ();

    fn begin(&mut self, _: &Block) -> Result<(), LocalError> {
        Ok(())
    }

    fn advance(&mut self, (): &mut (), units: u64) -> Result<(), LocalError> {
        self.largest.fetch_max(units, Relaxed);
        Ok(())
    }

    fn result(&mut self, (): &()) -> HexBytes<32> {
        HexBytes([0; 32])
    }

    fn probe(&mut self) {}

    fn test_block(&mut self) -> Option<Block> {
        self.test_units.map(block)
    }
}

#[test]
fn cheap_units_do_not_make_a_call_that_dear_ones_would_turn_into_a_hang() {
    for (test_units, most) in [(Some(32_000), 2000), (Some(1), 1 << 10), (None, 1 << 20)] {
        let largest = Arc::<AtomicU64>::default();
        let free = Free { test_units, largest: largest.clone() };
        let mut stopwatch = Stopwatch::new(free, CpuShare::FULL);
        let mut run = stopwatch.begin(&block(u64::MAX).into()).unwrap();
        run.keep_calls_short();
        (0..20).for_each(|_| _ = stopwatch.run(&mut run, 5000).unwrap());
        assert_eq!(largest.load(Relaxed), most / 64);
        // Its units are free, so all its time is what the short calls add.
        let slices = Vec::from_iter((0..20).map(|_| stopwatch.run(&mut run, 5000).unwrap()));
        let calls = (slices[19].units_done - slices[0].units_done) / (most / 64);
        let added_us: u64 = slices[1..].iter().map(|slice| slice.time_us).sum();
        assert!(added_us < 10 * calls, "{calls} calls add {added_us} µs");
    }
}

#[test]
fn nor_does_the_cost_of_calls_pass_for_a_cheap_blocks_time() {
    // In calls of a sixteenth of the test block, it would take 500 million of them.
    let slices = slices(Free { test_units: Some(32_000), largest: Arc::default() }, 1 << 40, 200);
    assert!(slices.last().unwrap().result.is_some(), "{:?}", slices.last());
}
