//! One block's execution, which may be interrupted and may serve several duties in turn.

use crate::{LocalError, Meter};
use lattice_planner::{Duty, DutyKind, Priority};
use lattice_protocol::{Finding, Reading, Rules};

/// The lane looks at its agenda this often.
const SLICE_US: u64 = 200_000;
/// A shorter slice has chunks too small to time at a low CPU share.
const SHORTEST_SLICE_US: u64 = 20_000;

pub(crate) struct Job<R> {
    pub duty: Duty,
    /// The lane has answered this duty, or given up on it.
    pub settled: bool,
    /// Executions thrown away so far.
    pub failures: u8,
    pub execution: Option<Execution<R>>,
    /// What a head start found, with the probe of that moment. It is deep enough for the duty.
    pub held: Option<Reading>,
}

impl<R> Job<R> {
    pub fn new(duty: Duty) -> Self {
        Self { duty, settled: false, failures: 0, execution: None, held: None }
    }

    /// The job for a later duty on the same block, with all the progress that can serve it.
    pub fn carry_over(self, duty: Duty) -> Self {
        // A seat's report must not claim more time than has passed since it was drawn (C6).
        let was_early = self.duty.kind == DutyKind::HeadStart;
        let is_newly_seated = was_early && duty.priority == Priority::Seated;
        if is_newly_seated || (self.settled && self.duty.kind != duty.kind) {
            return Self::new(duty);
        }
        let is_deep_enough = |reading: &Reading| {
            let ratio = Ratio { ppm: reading.ratio_ppm };
            self.execution.as_ref().is_some_and(|run| run.time_left_us(&duty, ratio) == 0)
        };
        let failures = if was_early && duty.kind == DutyKind::Dispute { 0 } else { self.failures };
        Self { duty, failures, held: self.held.filter(is_deep_enough), ..self }
    }

    pub fn needs_lane(&self) -> bool {
        let is_parked = match self.duty.priority {
            Priority::Early => self.held.is_some(),
            Priority::IfBegun => self.execution.is_none(),
            _ => false,
        };
        !self.settled && !is_parked
    }
}

/// Turns the rules' median-checker time into this machine's.
#[derive(Clone, Copy)]
pub(crate) struct Ratio {
    pub ppm: u32,
}

impl Ratio {
    /// The least time whose estimate is `estimate_us`.
    pub fn time_us(self, estimate_us: u64) -> u64 {
        (estimate_us * u64::from(self.ppm)).div_ceil(1_000_000)
    }
}

pub(crate) struct Execution<R> {
    run: R,
    /// The gauge's epoch when it began.
    pub epoch: u64,
    /// Without noise, so it can fall when a slice shows that an earlier one was disturbed.
    pub time_us: u64,
    sliced_us: u64,
    doubt_us: u64,
    units_done: u64,
    valid: Option<bool>,
}

impl<R> Execution<R> {
    pub fn new(run: R, epoch: u64) -> Self {
        Self { run, epoch, time_us: 0, sliced_us: 0, doubt_us: 0, units_done: 0, valid: None }
    }

    /// The time still to run. A block on course to end within the duty's reach runs past its
    /// depth, or one tuned to the depth would split the reports into two halves that prove nothing.
    pub fn time_left_us(&self, duty: &Duty, ratio: Ratio) -> u64 {
        if self.valid.is_some() {
            return 0;
        }
        let reach_us = ratio.time_us(duty.reach_us);
        let on_course = u128::from(self.time_us) * u128::from(duty.block.units)
            <= u128::from(reach_us) * u128::from(self.units_done);
        let stop_us = if on_course { reach_us } else { ratio.time_us(duty.depth_us) };
        stop_us.saturating_sub(self.time_us)
    }

    /// Runs one slice of the time left, and returns how long it took.
    pub fn advance(
        &mut self,
        meter: &mut impl Meter<Run = R>,
        time_left_us: u64,
    ) -> Result<u64, LocalError> {
        let slice = meter.run(&mut self.run, time_left_us.clamp(SHORTEST_SLICE_US, SLICE_US))?;
        self.sliced_us += slice.time_us;
        self.time_us = self.sliced_us.saturating_sub(slice.noise_us);
        self.doubt_us += slice.doubt_us;
        (self.units_done, self.valid) = (slice.units_done, slice.valid);
        Ok(slice.time_us)
    }

    /// Whether the time could be a quarter more. Below the floor all times count the same.
    pub fn is_doubtful(&self, rules: &Rules, ratio: Ratio) -> bool {
        self.time_us + self.doubt_us > self.time_us.max(ratio.time_us(rules.floor_us)) * 5 / 4
    }

    pub fn finding(&self, rules: &Rules, ratio: Ratio) -> Finding {
        match self.valid {
            Some(false) => Finding::Invalid,
            _ if self.time_us >= ratio.time_us(rules.check_limit_us) => Finding::Timeout,
            Some(true) => Finding::Valid,
            None => Finding::Unfinished,
        }
    }
}
