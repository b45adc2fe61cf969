//! The scheduler: which duty runs next, and what its run allows the validator to say.

use crate::{
    LaneFigures, LocalError, Meter,
    gauge::Gauge,
    job::{Execution, Job, Ratio},
};
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::{BlockRef, Reading, Rules};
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
    gauge: Gauge,
    rules: Rules,
    jobs: Vec<Job<M::Run>>,
    /// A duty can come back, and must then get the same reading.
    readings: VecDeque<(BlockRef, Reading)>,
    hello_due: bool,
    hello_said: bool,
    figures: LaneFigures,
}

/// Why an execution cannot be reported. None of these is the block's fault.
#[derive(Debug, thiserror::Error)]
enum Doubt {
    #[error("this machine's ratio is outside 0.1 to 10")]
    Ratio,
    #[error("the machine's speed changed while it ran")]
    SpeedChanged,
    #[error("its chunks ran too unevenly to time")]
    Noise,
    #[error(transparent)]
    Local(#[from] LocalError),
}

impl<M: Meter> Lane<M> {
    pub fn new(mut meter: M, rules: Rules) -> Self {
        Self {
            gauge: Gauge::new(&mut meter),
            meter,
            rules,
            jobs: Vec::new(),
            readings: VecDeque::new(),
            hello_due: false,
            hello_said: false,
            figures: LaneFigures::default(),
        }
    }

    pub fn probe_ns(&self) -> u32 {
        self.gauge.probe_ns()
    }

    /// The least goes first: `None` is a reading that only has to be sent.
    fn order(&self, job: &Job<M::Run>) -> Option<(Priority, u64)> {
        let has_run = |estimate_us| {
            let ratio = ratio(&job.duty, &self.gauge);
            let time_us = job.execution.as_ref().map_or(0, |execution| execution.time_us);
            time_us > 0 && ratio.is_ok_and(|ratio| time_us > ratio.time_us(estimate_us))
        };
        job.held.is_none().then(|| job.duty.order(&self.rules, has_run))
    }

    fn work_on(&mut self, index: usize) -> Turn {
        let job = &mut self.jobs[index];
        let block = job.duty.reference;
        if let Some(reading) = job.held.take() {
            return Turn { hold_us: 0, output: self.answer(index, reading) };
        }
        if job.execution.is_none() && job.failures == 0 {
            if let Some(&(_, reading)) = self.readings.iter().find(|(read, _)| *read == block) {
                job.settled = true;
                return Output::Report(block, reading).into();
            }
            self.figures.executions += 1;
        }
        let mut hold_us = 0;
        let output = match self.measure(index, &mut hold_us) {
            Ok(reading) => reading.and_then(|reading| self.answer(index, reading)),
            Err(doubt) => self.repeat_or_withhold(index, &doubt),
        };
        Turn { hold_us, output }
    }

    /// Runs a slice of the job, and gives its reading once it has gone far enough.
    fn measure(&mut self, index: usize, hold_us: &mut u64) -> Result<Option<Reading>, Doubt> {
        let Self { meter, gauge, rules, jobs, .. } = self;
        let Job { duty, execution, .. } = &mut jobs[index];
        gauge.probe_if_stale(meter);
        let execution = match execution {
            Some(execution) => execution,
            None => execution.insert(Execution::new(meter.begin(&duty.block)?, gauge.epoch())),
        };
        let epoch = execution.epoch;
        let ratio_of = |gauge: &Gauge| {
            if gauge.epoch() == epoch { ratio(duty, gauge) } else { Err(Doubt::SpeedChanged) }
        };
        let before = ratio_of(gauge)?;
        if let time_left_us @ 1.. = execution.time_left_us(duty, before) {
            *hold_us = execution.advance(meter, time_left_us)?;
            gauge.note_work(*hold_us);
        }
        if execution.time_left_us(duty, before) > 0 {
            return Ok(None);
        }
        gauge.probe(meter);
        // The closing probe moves the ratio a little, and the depth with it.
        let ratio = ratio_of(gauge)?;
        if execution.time_left_us(duty, ratio) > 0 {
            return Ok(None);
        }
        if execution.is_doubtful(rules, ratio) {
            return Err(Doubt::Noise);
        }
        let (finding, time_us) = (execution.finding(rules, ratio), execution.time_us);
        Ok(Some(Reading { finding, time_us, ratio_ppm: ratio.ppm, probe_ns: gauge.probe_ns() }))
    }

    fn answer(&mut self, index: usize, reading: Reading) -> Option<Output> {
        let job = &mut self.jobs[index];
        if job.duty.kind == DutyKind::HeadStart {
            job.held = Some(reading);
            return None;
        }
        job.settled = true;
        self.figures.ratio_ppm = reading.ratio_ppm.into();
        if job.duty.kind == DutyKind::Back && !reading.is_vouch(&self.rules) {
            return Some(Output::Pass(job.duty.reference));
        }
        self.readings.truncate(REMEMBERED - 1);
        self.readings.push_front((job.duty.reference, reading));
        Some(Output::Report(job.duty.reference, reading))
    }

    /// A backer that gives up passes, so that it is replaced at once.
    fn repeat_or_withhold(&mut self, index: usize, doubt: &Doubt) -> Option<Output> {
        let job = &mut self.jobs[index];
        job.execution = None;
        job.failures += 1;
        if job.failures < ATTEMPTS {
            self.figures.repeated += 1;
            return None;
        }
        job.settled = true;
        // Nothing is withheld yet: a dispute would bring new attempts.
        if job.duty.kind == DutyKind::HeadStart {
            return None;
        }
        let block = job.duty.reference;
        tracing::warn!(shard = block.shard, slot = block.slot, %doubt, "not reporting on a block");
        self.figures.withheld += 1;
        (job.duty.kind == DutyKind::Back).then_some(Output::Pass(block))
    }
}

fn ratio(duty: &Duty, gauge: &Gauge) -> Result<Ratio, Doubt> {
    duty.calibration.ratio_ppm(gauge.probe_ns()).map(|ppm| Ratio { ppm }).ok_or(Doubt::Ratio)
}

impl<M: Meter> Schedule for Lane<M> {
    fn observe(&mut self, agenda: Agenda) {
        self.hello_due = agenda.hello_due;
        self.hello_said &= agenda.hello_due;
        let mut old = std::mem::take(&mut self.jobs);
        let carry_over =
            |duty: Duty| match old.iter().position(|job| job.duty.reference == duty.reference) {
                Some(index) => old.swap_remove(index).carry_over(duty),
                None => Job::new(duty),
            };
        self.jobs = agenda.duties.into_iter().map(carry_over).collect();
    }

    fn turn(&mut self) -> Option<Turn> {
        if self.hello_due && !self.hello_said {
            self.hello_said = true;
            self.gauge.probe(&mut self.meter);
            return Some(Output::Hello { probe_ns: self.probe_ns() }.into());
        }
        let waiting = self.jobs.iter().enumerate().filter(|(_, job)| job.needs_lane());
        let Some((index, _)) = waiting.min_by_key(|(_, job)| self.order(job)) else {
            self.gauge.note_idle();
            return None;
        };
        Some(self.work_on(index))
    }

    fn figures(&self) -> LaneFigures {
        let queue_depth = self.jobs.iter().filter(|job| job.needs_lane()).count() as u64;
        LaneFigures { queue_depth, probe_ns: self.probe_ns().into(), ..self.figures }
    }
}
