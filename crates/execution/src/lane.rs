//! The scheduler: which duty runs next, and what its run allows the validator to say.

use crate::{LaneFigures, Meter, job::Job};
use lattice_ledger::{Agenda, Duty, DutyKind};
use lattice_protocol::{BlockRef, Finding, Reading, Rules};
use std::collections::VecDeque;

/// Executions of one block after which the lane stays silent.
const ATTEMPTS: u8 = 4;
/// More readings than can wait to be logged.
const REMEMBERED: usize = 128;

/// The node signs, stores and sends each of these. A report may come again, unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Report(BlockRef, Reading),
    Pass(BlockRef),
    Hello { probe_ns: u32 },
}

/// Work that the lane has just done. The driver lets `hold_us` pass, counted from before the call,
/// and only then hands on the output and takes the next turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn {
    pub hold_us: u64,
    pub output: Option<Output>,
}

impl From<Output> for Turn {
    fn from(output: Output) -> Self {
        Self { hold_us: 0, output: Some(output) }
    }
}

/// What a driver needs of a [`Lane`], so that tests can wrap one.
pub trait Schedule {
    fn observe(&mut self, agenda: Agenda);

    /// `None` means that there is nothing to do until the agenda changes.
    fn turn(&mut self) -> Option<Turn>;

    fn figures(&self) -> LaneFigures;
}

/// Runs one block at a time. It has no clock: all it knows of time comes from its [`Meter`].
pub struct Lane<M: Meter> {
    meter: M,
    rules: Rules,
    probe_ns: u32,
    /// In the agenda's order.
    jobs: Vec<Job<M::Run>>,
    /// A duty can come back, and must then get the same reading.
    readings: VecDeque<(BlockRef, Reading)>,
    hello_due: bool,
    hello_said: bool,
    figures: LaneFigures,
}

impl<M: Meter> Lane<M> {
    pub fn new(mut meter: M, rules: Rules) -> Self {
        let mut probes: [u32; 5] = std::array::from_fn(|_| meter.probe());
        probes.sort_unstable();
        Self {
            meter,
            rules,
            probe_ns: probes[2],
            jobs: Vec::new(),
            readings: VecDeque::new(),
            hello_due: false,
            hello_said: false,
            figures: LaneFigures::default(),
        }
    }

    pub fn probe_ns(&self) -> u32 {
        self.probe_ns
    }

    /// Routine duties first, and of those the least run, so that a runaway check holds up no other.
    fn next_job(&self) -> Option<usize> {
        let place = |job: &Job<M::Run>| match job.duty.kind {
            DutyKind::Dispute => (true, job.duty.rank),
            _ => (false, job.time_us() / self.rules.back_limit_us),
        };
        let waiting = self.jobs.iter().enumerate().filter(|(_, job)| !job.settled);
        waiting.min_by_key(|(_, job)| place(job)).map(|(index, _)| index)
    }

    fn work_on(&mut self, index: usize) -> Turn {
        let job = &mut self.jobs[index];
        let block = job.duty.reference;
        if job.progress.is_none() && job.failures == 0 {
            if let Some(&(_, reading)) = self.readings.iter().find(|(read, _)| *read == block) {
                job.settled = true;
                return Output::Report(block, reading).into();
            }
            self.figures.executions += 1;
        }
        let Some(ratio_ppm) = job.duty.calibration.ratio_ppm(self.probe_ns) else {
            return self.withhold(index, 0, "this machine's ratio is outside 0.1 to 10");
        };
        let raw_us = |estimate_us: u64| (estimate_us * u64::from(ratio_ppm)).div_ceil(1_000_000);
        let stop_us = raw_us(job.duty.depth_us);
        let hold_us = match job.advance(&mut self.meter, stop_us) {
            Ok(time_us) => time_us,
            Err(error) => return self.repeat(index, 0, &error.to_string()),
        };
        let Some(run) = job.progress.as_ref().filter(|run| run.has_stopped(stop_us)) else {
            return Turn { hold_us, output: None };
        };
        if run.is_doubtful(raw_us(self.rules.floor_us)) {
            return self.repeat(index, hold_us, "its chunks ran too unevenly to time");
        }
        let finding = match run.valid {
            Some(false) => Finding::Invalid,
            _ if run.time_us >= raw_us(self.rules.check_limit_us) => Finding::Timeout,
            Some(true) => Finding::Valid,
            None => Finding::Unfinished,
        };
        let reading = Reading { finding, time_us: run.time_us, ratio_ppm, probe_ns: self.probe_ns };
        job.settled = true;
        self.figures.ratio_ppm = ratio_ppm.into();
        let duty = job.duty;
        Turn { hold_us, output: Some(self.answer(&duty, reading)) }
    }

    fn answer(&mut self, duty: &Duty, reading: Reading) -> Output {
        let vouches =
            reading.finding == Finding::Valid && reading.estimate_us() <= self.rules.back_limit_us;
        if duty.kind == DutyKind::Back && !vouches {
            return Output::Pass(duty.reference);
        }
        self.readings.truncate(REMEMBERED - 1);
        self.readings.push_front((duty.reference, reading));
        Output::Report(duty.reference, reading)
    }

    fn repeat(&mut self, index: usize, hold_us: u64, cause: &str) -> Turn {
        let job = &mut self.jobs[index];
        job.progress = None;
        job.failures += 1;
        if job.failures >= ATTEMPTS {
            return self.withhold(index, hold_us, cause);
        }
        self.figures.repeated += 1;
        Turn { hold_us, output: None }
    }

    /// A backer passes, so that it is replaced at once.
    fn withhold(&mut self, index: usize, hold_us: u64, cause: &str) -> Turn {
        let job = &mut self.jobs[index];
        let block = job.duty.reference;
        tracing::warn!(shard = block.shard, slot = block.slot, cause, "not reporting on a block");
        job.settled = true;
        self.figures.withheld += 1;
        Turn { hold_us, output: (job.duty.kind == DutyKind::Back).then_some(Output::Pass(block)) }
    }
}

impl<M: Meter> Schedule for Lane<M> {
    fn observe(&mut self, agenda: Agenda) {
        self.hello_due = agenda.hello_due;
        self.hello_said &= agenda.hello_due;
        let mut old = std::mem::take(&mut self.jobs);
        let carry_over = |duty: Duty| {
            let Some(index) = old.iter().position(|job| job.duty.reference == duty.reference)
            else {
                return Job::new(duty);
            };
            let job = old.swap_remove(index);
            if job.settled && job.duty.kind != duty.kind {
                return Job::new(duty);
            }
            Job { duty, ..job }
        };
        self.jobs = agenda.duties.into_iter().map(carry_over).collect();
    }

    fn turn(&mut self) -> Option<Turn> {
        if self.hello_due && !self.hello_said {
            self.hello_said = true;
            return Some(Output::Hello { probe_ns: self.probe_ns }.into());
        }
        self.next_job().map(|index| self.work_on(index))
    }

    fn figures(&self) -> LaneFigures {
        let queue_depth = self.jobs.iter().filter(|job| !job.settled).count() as u64;
        LaneFigures { queue_depth, probe_ns: self.probe_ns.into(), ..self.figures }
    }
}
