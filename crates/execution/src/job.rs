//! One block's execution, which may be interrupted and may serve several duties in turn.

use crate::{LocalError, Meter};
use lattice_ledger::Duty;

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
    pub progress: Option<Progress<R>>,
}

pub(crate) struct Progress<R> {
    run: R,
    pub time_us: u64,
    doubt_us: u64,
    pub valid: Option<bool>,
}

impl<R> Job<R> {
    pub fn new(duty: Duty) -> Self {
        Self { duty, settled: false, failures: 0, progress: None }
    }

    pub fn time_us(&self) -> u64 {
        self.progress.as_ref().map_or(0, |progress| progress.time_us)
    }

    /// Runs one slice toward `stop_us`, unless the block is there or has ended. Returns its time.
    pub fn advance(
        &mut self,
        meter: &mut impl Meter<Run = R>,
        stop_us: u64,
    ) -> Result<u64, LocalError> {
        let progress = match &mut self.progress {
            Some(progress) => progress,
            unstarted => {
                let run = meter.begin(&self.duty.block)?;
                unstarted.insert(Progress { run, time_us: 0, doubt_us: 0, valid: None })
            }
        };
        if progress.has_stopped(stop_us) {
            return Ok(0);
        }
        let budget_us = (stop_us - progress.time_us).clamp(SHORTEST_SLICE_US, SLICE_US);
        let slice = meter.run(&mut progress.run, budget_us)?;
        progress.time_us += slice.time_us;
        progress.doubt_us += slice.doubt_us;
        progress.valid = slice.valid;
        Ok(slice.time_us)
    }
}

impl<R> Progress<R> {
    pub fn has_stopped(&self, stop_us: u64) -> bool {
        self.valid.is_some() || self.time_us >= stop_us
    }

    /// Whether the time could be a quarter more. Below `floor_us` all times count the same.
    pub fn is_doubtful(&self, floor_us: u64) -> bool {
        self.time_us + self.doubt_us > self.time_us.max(floor_us) * 5 / 4
    }
}
