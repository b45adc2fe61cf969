//! Readings on a machine whose speed changes while a block runs.

use crate::bench::{Bench, SECOND, duty};
use lattice_execution::{
    CHUNKS, CpuShare, Executor, Lane, LocalError, Meter, Output, Place, Runner, Slice, Steps,
    Stopwatch, thread_cpu_time,
};
use lattice_planner::{Agenda, DutyKind};
use lattice_protocol::{Block, Finding, HexBytes, Rules};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{cell::Cell, rc::Rc, time::Duration};

/// The reference's probe in [`duty`].
const PROBE_NS: f64 = 1e6;
const GOOD_US: u64 = 800_000;
const OVERLONG_US: u64 = 4 * SECOND;

fn estimate_us(meter: impl Meter, true_us: u64) -> u64 {
    let mut lane = Lane::at(Place::alone(), meter, Rules::default());
    let duties = vec![duty(DutyKind::Check, 0, true_us)];
    lane.observe(Agenda { duties, now_us: 60 * SECOND, ..Agenda::default() });
    loop {
        if let Some(Output::Reading(_, reading)) = lane.turn().expect("an answer").output {
            assert_eq!(reading.finding, Finding::Valid);
            return reading.estimate_us();
        }
    }
}

/// Burns real CPU, five times as much for each unit in every other half of `PERIOD`.
struct Throttled {
    start: Duration,
}

impl Throttled {
    const SHARE: f64 = 0.1;
    const PERIOD: Duration = Duration::from_millis(120);

    fn burn(&self, time: Duration) {
        let now = thread_cpu_time();
        let is_slow = (now - self.start).div_duration_f64(Self::PERIOD).fract() < 0.5;
        let end = now + time * if is_slow { 5 } else { 1 };
        while thread_cpu_time() < end {}
    }
}

impl Executor for Throttled {
    type Run = ();
    const EVEN_UNITS: bool = true;

    fn begin(&mut self, _: &Block) -> Result<(), LocalError> {
        Ok(())
    }

    fn advance(&mut self, (): &mut (), units: u64) -> Result<(), LocalError> {
        self.burn(Duration::from_micros(units).mul_f64(Self::SHARE));
        Ok(())
    }

    fn result(&mut self, (): &()) -> HexBytes<32> {
        HexBytes([0; 32])
    }

    fn probe(&mut self) {
        self.burn(Duration::from_nanos(PROBE_NS as u64 / CHUNKS as u64));
    }
}

#[test]
fn a_core_that_is_throttled_half_of_the_time_reads_an_overlong_block_as_overlong() {
    let mut estimates = [(); 3].map(|()| {
        let share = CpuShare::new(Throttled::SHARE).unwrap();
        estimate_us(Stopwatch::new(Throttled { start: thread_cpu_time() }, share), OVERLONG_US)
    });
    estimates.sort_unstable();
    assert!((3 * SECOND..5 * SECOND).contains(&estimates[1]), "{estimates:?}");
}

#[test]
fn slices_that_other_lanes_slow_are_not_taken_for_noise_too() {
    let mut bench = Bench::with(&[duty(DutyKind::Check, 0, GOOD_US)]);
    bench.run_for(GOOD_US / 2);
    bench.script().slowness = 3.0;
    assert!(bench.only_reading().estimate_us().abs_diff(GOOD_US) < 1000);
}

/// A machine in virtual time that takes another speed now and then.
struct Fickle {
    rng: StdRng,
    share: CpuShare,
    /// It keeps a speed for one to four times this long.
    dwell_us: f64,
    slowness: f64,
    until_change_us: f64,
    has_fuel: bool,
    /// The steps that it reports are off by up to this factor, as a producer could arrange.
    mispricing: f64,
    seen: Rc<Seen>,
}

#[derive(Default)]
struct Seen {
    spent_us: Cell<f64>,
    slowest_probe: Cell<f64>,
}

impl Fickle {
    /// Its speeds last for at least so many of the longest slices.
    fn new(seed: u64, least_slices: f64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let share = CpuShare::new([1.0, 0.1, 0.005][seed as usize % 3]).unwrap();
        Self {
            dwell_us: Self::slice_us(share) * least_slices * rng.random_range(1.0..4.0),
            has_fuel: rng.random(),
            rng,
            share,
            slowness: 1.0,
            until_change_us: 0.0,
            mispricing: 1.0,
            seen: Rc::default(),
        }
    }

    fn slice_us(share: CpuShare) -> f64 {
        (20_000.0 / share.get()).min(200_000.0)
    }

    fn slowness(&mut self) -> f64 {
        if self.until_change_us <= 0.0 {
            let between = self.rng.random_range(0.45..2.25);
            self.slowness = [0.45, 2.25, between][self.rng.random_range(0..3)];
            self.until_change_us = self.dwell_us * self.rng.random_range(1.0..4.0);
        }
        self.slowness
    }
}

impl Meter for Fickle {
    /// Its units, and those that are done.
    type Run = (u64, u64);

    fn probe(&mut self) -> u32 {
        let slowness = self.slowness();
        self.seen.slowest_probe.update(|slowest| slowest.max(slowness));
        (PROBE_NS * slowness) as u32
    }

    fn share(&self) -> CpuShare {
        self.share
    }

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        // The first change may come at any moment of the run.
        self.until_change_us *= self.rng.random::<f64>();
        Ok((block.units, 0))
    }

    fn run(&mut self, (all, done): &mut Self::Run, budget_us: u64) -> Result<Slice, LocalError> {
        let (before, mut time_us) = (*done, 0.0);
        while done < all && time_us < Self::slice_us(self.share).min(budget_us as f64) {
            let units = (*all - *done).min(1000);
            let took_us = units as f64 * self.slowness();
            self.until_change_us -= took_us;
            (*done, time_us) = (*done + units, time_us + took_us);
        }
        self.seen.spent_us.update(|spent_us| spent_us + time_us);
        let count = (*done - before) as f64 * self.mispricing.powf(self.rng.random());
        let time_us = time_us as u64;
        let steps = Steps { count: count as u64, time_us, calm_us: time_us };
        Ok(Slice {
            time_us,
            steps: self.has_fuel.then_some(steps),
            units_done: *done,
            result: (done == all).then_some(HexBytes([0; 32])),
            ..Slice::default()
        })
    }
}

#[test]
fn speeds_that_last_a_few_slices_leave_every_reading_on_its_side_of_the_limits() {
    for seed in 0..600 {
        let read = |true_us| estimate_us(Fickle::new(seed, 2.0), true_us);
        let (good_us, overlong_us) = (read(GOOD_US), read(OVERLONG_US));
        assert!((600_000..SECOND).contains(&good_us), "seed {seed}: {good_us}");
        assert!(overlong_us.abs_diff(OVERLONG_US) < 800_000, "seed {seed}: {overlong_us}");
    }
}

#[test]
fn no_reading_is_below_the_time_spent_at_the_slowest_probe_less_the_bound_for_noise() {
    for seed in 0..600 {
        let least_slices = [0.05, 0.3, 2.0, 100.0][seed as usize % 4];
        let machine = Fickle { mispricing: 20.0, ..Fickle::new(seed, least_slices) };
        let (seen, burst_us) = (machine.seen.clone(), 3000.0 / machine.share.get());
        let read_us = estimate_us(machine, 2 * SECOND) as f64;
        let spent_us = seen.spent_us.get();
        let least_us = (spent_us - burst_us.max(spent_us / 5.0)) / seen.slowest_probe.get();
        assert!(read_us >= 0.999 * least_us, "seed {seed}: {read_us} is under {least_us}");
    }
}

/// A machine in virtual time that is five times slower for the first part of each period. Like the
/// stopwatch's, its slices are sized in units, so one can stretch over a whole slow spell.
struct Spells {
    now_us: u64,
    period_us: u64,
    /// That of the latest slice's median chunk, which sizes the next slice.
    slowness: u64,
}

impl Spells {
    const SLOW_US: u64 = 250_000;
    const SLICE_US: u64 = 200_000;
    const PROBE_UNITS: u64 = 10_000;

    /// Returns the time that it took.
    fn work(&mut self, units: u64) -> u64 {
        let start_us = self.now_us;
        for done in (0..units).step_by(100) {
            let slowness = if self.now_us % self.period_us < Self::SLOW_US { 5 } else { 1 };
            self.now_us += (units - done).min(100) * slowness;
        }
        self.now_us - start_us
    }

    /// Of runs that begin all over the period.
    fn readings_us(period_us: u64, true_us: u64) -> Vec<u64> {
        let starts = (0..period_us).step_by(10_000);
        starts.map(|now_us| estimate_us(Self { now_us, period_us, slowness: 1 }, true_us)).collect()
    }
}

impl Meter for Spells {
    /// Its units, and those that are done.
    type Run = (u64, u64);

    fn probe(&mut self) -> u32 {
        (PROBE_NS * self.work(Self::PROBE_UNITS) as f64 / Self::PROBE_UNITS as f64) as u32
    }

    fn share(&self) -> CpuShare {
        CpuShare::new(0.1).unwrap()
    }

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        Ok((block.units, 0))
    }

    fn run(&mut self, (all, done): &mut Self::Run, budget_us: u64) -> Result<Slice, LocalError> {
        let count = (*all - *done).min(budget_us.min(Self::SLICE_US) / self.slowness);
        let mut chunks_us = [(); CHUNKS].map(|()| self.work(count.div_ceil(CHUNKS as u64)));
        chunks_us.sort_unstable();
        let (time_us, calm_us) = (chunks_us.iter().sum(), chunks_us[CHUNKS / 4] * CHUNKS as u64);
        *done += count;
        self.slowness = chunks_us[CHUNKS / 2] / count.div_ceil(CHUNKS as u64);
        Ok(Slice {
            time_us,
            steps: Some(Steps { count, time_us, calm_us: calm_us.min(time_us) }),
            units_done: *done,
            result: (done == all).then_some(HexBytes([0; 32])),
            ..Slice::default()
        })
    }
}

#[test]
#[should_panic(expected = "a good block reads")]
fn known_issue_a_slow_spell_between_two_fast_probes_turns_no_reading_against_a_good_block() {
    for period_us in [350_000, 380_000, 400_000, 450_000] {
        let readings_us = Spells::readings_us(period_us, GOOD_US);
        assert!(
            readings_us.iter().all(|&us| us <= 1_400_000),
            "a good block reads {readings_us:?}"
        );
    }
}
