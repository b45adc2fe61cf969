//! How much later answers come than their runs' times explain (W2).
//!
//! A ratio measures CPU time. Lanes that get only part of a core take longer, and so do slow disks and
//! links. A forecast that missed this would find every seat overdue, and add runs where CPU is short.
//! Both parts follow the median answer, so a third cannot move them out of the others' range.

const ONE_PPM: i64 = 1_000_000;
/// The most that one height moves either part: of the stretch, and of a usual answer's whole time.
const STEP_PERCENT: i64 = 15;
/// A height with so many answers makes half of that step.
const TELLING_ANSWERS: i64 = 30;
/// The forecast moves in these steps, so that planners which began at different heights agree.
const STRETCH_GRAIN_PPM: i64 = ONE_PPM / 8;
const DELAY_GRAIN_US: i64 = 100_000;
/// Unforeseen waits for a lane can explain a lesser one.
const LEAST_STRETCH_PPM: i64 = ONE_PPM * 5 / 4;
/// Beyond these no plan keeps the minute, and the late must still be found out.
const MOST_STRETCH_PPM: i64 = 8 * ONE_PPM;
const MOST_DELAY_US: i64 = 2_000_000;

/// An answer takes its run's time × the stretch + the delay.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Drag {
    stretch_ppm: i64,
    delay_us: i64,
}

/// A seat's answer: the time that it states for its run, and the time that it was seen to take.
#[derive(Clone, Copy)]
pub(crate) struct Timed {
    pub run_us: u64,
    pub taken_us: u64,
}

impl Default for Drag {
    fn default() -> Self {
        Self { stretch_ppm: ONE_PPM, delay_us: 0 }
    }
}

impl Drag {
    /// Runs that are longer than `usual_us` tell of the stretch, and shorter ones of the delay.
    pub fn learn(&mut self, answers: impl Iterator<Item = Timed>, usual_us: u64) {
        let (mut balances, mut counts) = ([0; 2], [TELLING_ANSWERS; 2]);
        for Timed { run_us, taken_us } in answers {
            let stretched_us = run_us.saturating_mul(self.stretch_ppm as u64) / ONE_PPM as u64;
            let part = usize::from(run_us > usual_us);
            balances[part] += if taken_us > stretched_us + self.delay_us as u64 { 1 } else { -1 };
            counts[part] += 1;
        }
        let step = |part: usize, of: i64| of * STEP_PERCENT * balances[part] / (100 * counts[part]);
        let whole_us = usual_us as i64 * self.stretch_ppm / ONE_PPM + self.delay_us;
        self.delay_us = (self.delay_us + step(0, whole_us)).clamp(0, MOST_DELAY_US);
        self.stretch_ppm =
            (self.stretch_ppm + step(1, self.stretch_ppm)).clamp(ONE_PPM, MOST_STRETCH_PPM);
    }

    /// For how long a run of this time holds its lane.
    pub fn stretch(&self, time: u64) -> u64 {
        match self.stretch_ppm - self.stretch_ppm % STRETCH_GRAIN_PPM {
            ..LEAST_STRETCH_PPM => time,
            stretch_ppm => time.saturating_mul(stretch_ppm as u64) / ONE_PPM as u64,
        }
    }

    pub fn delay_us(&self) -> u64 {
        (self.delay_us - self.delay_us % DELAY_GRAIN_US) as u64
    }
}
