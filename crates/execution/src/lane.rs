//! The scheduler: which duty runs next, and what its run allows the validator to say.

use crate::{
    Fault, LaneFigures, Meter,
    attempt::{Attempt, Failure, Instruments, Progress},
    doubt::{Context, Record},
    gauge::Gauge,
    job::Job,
    team::{Order, Place},
};
use lattice_ledger::Rulebook;
use lattice_planner::{Agenda, Anchors, Duty, DutyKind};
use lattice_protocol::{BlockRef, Finding, LaneCount, Reading, Rules};
use std::sync::Arc;

/// Attempts that could not be timed, after which the lane stays silent on a block.
const ATTEMPTS: u8 = 4;

/// The node signs, stores and sends each of these. A report may come again, unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Report(BlockRef, Reading),
    Pass(BlockRef),
    Hello { probe_ns: u32 },
    Lanes(LaneCount),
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
pub trait Runner {
    fn observe(&mut self, agenda: Agenda);

    /// `None` means that there is nothing to do until the agenda changes.
    fn turn(&mut self) -> Option<Turn>;

    fn figures(&self) -> LaneFigures;
}

/// Runs one block at a time. It has no clock: it knows its [`Meter`]'s times, and the agenda's.
pub struct Lane<M: Meter> {
    meter: M,
    gauge: Gauge,
    rules: Rulebook,
    jobs: Vec<Job<M::Run>>,
    place: Place,
    anchors: Arc<Anchors>,
    now_us: u64,
    hello_due: bool,
    hello_said: bool,
    figures: LaneFigures,
}

impl<M: Meter> Lane<M> {
    /// A validator's only lane.
    pub fn new(meter: M, rules: Rules) -> Self {
        Self::at(Place::alone(), meter, rules)
    }

    pub fn at(place: Place, mut meter: M, rules: Rules) -> Self {
        Self {
            gauge: Gauge::new(place.clone(), &mut meter),
            meter,
            rules: rules.into(),
            jobs: Vec::new(),
            place,
            anchors: Arc::default(),
            now_us: 0,
            hello_due: false,
            hello_said: false,
            figures: LaneFigures::default(),
        }
    }

    pub fn probe_ns(&self) -> u32 {
        self.gauge.probe_ns()
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    fn order(&self, job: &Job<M::Run>) -> Order {
        let has_run = |estimate_us| {
            job.attempt.as_ref().is_some_and(|it| it.has_run(&job.duty, &self.gauge, estimate_us))
        };
        job.held.is_none().then(|| job.duty.order(self.rules.at(job.duty.logged_us), has_run))
    }

    fn work_on(&mut self, index: usize) -> Turn {
        let job = &mut self.jobs[index];
        let block = job.duty.reference;
        if let Some(reading) = job.held.take() {
            return Turn { hold_us: 0, output: self.answer(index, reading) };
        }
        if job.is_untouched() {
            if let Some(reading) = self.place.team().reading_of(&block) {
                job.is_done = true;
                return Output::Report(block, reading).into();
            }
            self.figures.executions += 1;
        }
        let (hold_us, progress) = self.measure(index);
        let output = match progress {
            Ok(Progress::Running) => None,
            Ok(Progress::Waiting) => {
                self.jobs[index].rests_until_us = self.now_us + 1;
                None
            }
            Ok(Progress::Done(reading)) => {
                self.note_results(index, reading);
                self.answer(index, reading)
            }
            Err(failure) => self.repeat_or_withhold(index, &failure),
        };
        Turn { hold_us, output }
    }

    /// Runs a slice of the job, and says how long that took.
    fn measure(&mut self, index: usize) -> (u64, Result<Progress, Failure>) {
        let Self { meter, gauge, rules, jobs, anchors, figures, .. } = self;
        let Job { duty, attempt, failures, .. } = &mut jobs[index];
        gauge.probe_if_stale(meter);
        let attempt = attempt.get_or_insert_with(|| Attempt::new(gauge));
        let (now_us, mut team) = (self.now_us, self.place.team());
        let (record, first_duty_us) = (team.record, *team.first_duty_us.get_or_insert(now_us));
        drop(team);
        let may_start_again = gauge.is_noisy() && *failures + 1 < ATTEMPTS;
        let rules = rules.at(duty.logged_us);
        let context =
            Context { rules, duty, anchors, now_us, first_duty_us, record, may_start_again };
        let mut tools = Instruments { meter, gauge, used_us: 0 };
        let was_checking = attempt.check.has_begun();
        let progress = attempt.advance(&mut tools, &context);
        figures.checked += u64::from(attempt.check.has_begun() && !was_checking);
        figures.busy_us += tools.used_us;
        figures.check_us += if was_checking { tools.used_us } else { 0 };
        (tools.used_us, progress)
    }

    fn note_results(&mut self, index: usize, reading: Reading) {
        let (job, mut team) = (&self.jobs[index], self.place.team());
        if job.attempt.as_ref().is_some_and(Attempt::saw_two_results) {
            let BlockRef { shard, slot, .. } = job.duty.reference;
            tracing::warn!(shard, slot, "a block gave two results: the hardware may be faulty");
            self.figures.misexecuted += 1;
            team.record = Record::Unsound;
        }
        // A backer's pass is seldom checked, so it clears nothing.
        let passes =
            job.duty.kind == DutyKind::Back && !reading.is_vouch(self.rules.at(job.duty.logged_us));
        if reading.finding == Finding::Valid && !passes {
            let is_clean = matches!(team.record, Record::Untested | Record::Sound);
            team.record = if is_clean { Record::Sound } else { Record::Mended };
        }
        if !passes && team.record != Record::Unsound {
            team.fault = None;
        }
    }

    fn answer(&mut self, index: usize, reading: Reading) -> Option<Output> {
        let job = &mut self.jobs[index];
        if job.duty.kind == DutyKind::HeadStart {
            job.held = Some(reading);
            return None;
        }
        (job.is_done, job.attempt) = (true, None);
        self.place.team().ratio_ppm = reading.ratio_ppm;
        if job.duty.kind == DutyKind::Back && !reading.is_vouch(self.rules.at(job.duty.logged_us)) {
            return Some(Output::Pass(job.duty.reference));
        }
        self.place.team().remember(job.duty.reference, reading);
        Some(Output::Report(job.duty.reference, reading))
    }

    /// A backer that gives up passes, so that it is replaced at once. It never gives up on an
    /// error, since every backer may be waiting for the same data.
    fn repeat_or_withhold(&mut self, index: usize, failure: &Failure) -> Option<Output> {
        let job = &mut self.jobs[index];
        let duty = job.duty;
        match failure {
            Failure::Local(error) => {
                if job.errors == 0 {
                    let BlockRef { shard, slot, .. } = duty.reference;
                    tracing::warn!(shard, slot, %error, "the executor failed; trying again");
                }
                job.back_off(self.now_us);
            }
            Failure::Fault(_) => (job.attempt, job.failures) = (None, ATTEMPTS),
            _ => (job.attempt, job.failures) = (None, job.failures + 1),
        }
        job.is_done = job.failures >= ATTEMPTS;
        if !job.is_done {
            self.figures.repeated += 1;
            return None;
        }
        self.withhold(&duty, failure);
        (duty.kind == DutyKind::Back).then_some(Output::Pass(duty.reference))
    }

    fn withhold(&mut self, duty: &Duty, failure: &Failure) {
        // Nothing is withheld yet: a dispute would bring new attempts.
        if duty.kind == DutyKind::HeadStart {
            return;
        }
        let BlockRef { shard, slot, .. } = duty.reference;
        tracing::warn!(shard, slot, cause = %failure, "not reporting on a block");
        self.figures.withheld += 1;
        let team = &mut *self.place.team();
        match *failure {
            Failure::Fault(fault @ (Fault::Executor | Fault::Unsteady)) => team.fault = Some(fault),
            Failure::Fault(fault) => (team.fault, team.record) = (Some(fault), Record::Unsound),
            Failure::Ratio => team.fault = Some(Fault::Ratio),
            Failure::SpeedChanged | Failure::Noise | Failure::Local(_) => {}
        }
    }
}

impl<M: Meter> Runner for Lane<M> {
    fn observe(&mut self, agenda: Agenda) {
        (self.hello_due, self.now_us) = (agenda.hello_due, agenda.now_us);
        if let Some(anchors) = agenda.anchors {
            self.anchors = anchors;
        }
        if let Some(rules) = agenda.rules {
            self.rules = rules;
        }
        self.hello_said &= agenda.hello_due;
        let mut old = std::mem::take(&mut self.jobs);
        let carry_over =
            |duty: Duty| match old.iter().position(|job| job.duty.reference == duty.reference) {
                Some(index) => old.swap_remove(index).carry_over(duty),
                None => Job::new(duty),
            };
        self.jobs = agenda.duties.into_iter().map(carry_over).collect();
        self.place.watch(|block| self.jobs.iter().any(|job| job.duty.reference == *block));
        for job in old.iter().filter(|job| job.errors > 1 && !job.is_done) {
            self.withhold(&job.duty, &Failure::Fault(Fault::Executor));
        }
    }

    fn turn(&mut self) -> Option<Turn> {
        if self.hello_due && !self.hello_said && self.place.is_first() {
            self.hello_said = true;
            self.gauge.probe(&mut self.meter);
            return Some(Output::Hello { probe_ns: self.probe_ns() }.into());
        }
        let is_due = |job: &Job<M::Run>| job.needs_lane() && job.rests_until_us <= self.now_us;
        let waiting = self.jobs.iter().enumerate().filter(|(_, job)| is_due(job));
        let waiting = waiting.map(|(index, job)| (self.order(job), index, &job.duty.reference));
        let Some(index) = self.place.choose(waiting) else {
            self.gauge.note_idle();
            return None;
        };
        Some(self.work_on(index))
    }

    fn figures(&self) -> LaneFigures {
        let waiting = self.jobs.iter().filter(|job| job.needs_lane());
        let queue_depth = self.place.count_own(waiting.map(|job| &job.duty.reference)) as u64;
        let (team, probe_ns) = (self.place.team(), self.probe_ns().into());
        let (fault, ratio_ppm) = (team.fault, team.ratio_ppm.into());
        LaneFigures { lanes: 1, queue_depth, probe_ns, fault, ratio_ppm, ..self.figures }
    }
}
