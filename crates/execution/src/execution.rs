//! One run of a block, slice by slice.

use crate::{LocalError, Meter, ratio::Ratio};
use lattice_planner::Duty;
use lattice_protocol::{HexBytes, Rules};

/// The lane looks at its agenda this often.
const SLICE_US: u64 = 200_000;
/// A shorter slice has chunks too small to time at a low CPU share.
const SHORTEST_SLICE_US: u64 = 20_000;

/// A run as far as it has gone.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// For a lane that works alone. Without noise, so it can fall when a slice shows that an earlier one was disturbed.
    pub time_us: u64,
    pub units_done: u64,
    pub result: Option<HexBytes<32>>,
}

pub(crate) struct Execution<R> {
    run: R,
    pub sample: Sample,
    sliced_us: u64,
    doubt_us: u64,
}

impl<R> Execution<R> {
    pub fn new(run: R) -> Self {
        Self { run, sample: Sample::default(), sliced_us: 0, doubt_us: 0 }
    }

    /// The time still to run before it ends or has taken `limit_us`.
    pub fn time_until_us(&self, limit_us: u64) -> u64 {
        if self.sample.result.is_some() { 0 } else { limit_us.saturating_sub(self.sample.time_us) }
    }

    /// The time still to run. A block on course to end within the duty's reach runs past its
    /// depth, or one tuned to the depth would split the reports into two halves that prove nothing.
    pub fn time_left_us(&self, duty: &Duty, ratio: Ratio) -> u64 {
        let reach_us = ratio.time_us(duty.reach_us);
        let on_course = u128::from(self.sample.time_us) * u128::from(duty.block.units)
            <= u128::from(reach_us) * u128::from(self.sample.units_done);
        self.time_until_us(if on_course { reach_us } else { ratio.time_us(duty.depth_us) })
    }

    /// Runs one slice of the time left, and returns how long it took.
    pub fn advance(
        &mut self,
        meter: &mut impl Meter<Run = R>,
        time_left_us: u64,
        crowding: Ratio,
    ) -> Result<u64, LocalError> {
        meter.expect_crowding(crowding.factor());
        let budget_us = crowding.time_us(time_left_us).clamp(SHORTEST_SLICE_US, SLICE_US);
        let slice = meter.run(&mut self.run, budget_us)?;
        self.sliced_us += crowding.estimate_us(slice.time_us);
        self.doubt_us += crowding.estimate_us(slice.doubt_us);
        let time_us = self.sliced_us.saturating_sub(slice.noise_us);
        self.sample = Sample { time_us, units_done: slice.units_done, result: slice.result };
        Ok(slice.time_us)
    }

    /// Whether the time could be a quarter more. Below the floor all times count the same.
    pub fn is_uneven(&self, rules: &Rules, ratio: Ratio) -> bool {
        let time_us = self.sample.time_us;
        time_us + self.doubt_us > time_us.max(ratio.time_us(rules.floor_us)) * 5 / 4
    }
}
