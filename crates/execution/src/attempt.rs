//! One try at a reading, all on the same hardware: a run of the block, and whatever its check asks.

use crate::{
    Fault, LocalError, Meter,
    check::{Check, Step},
    doubt::Context,
    execution::Execution,
    gauge::Gauge,
    ratio::Ratio,
};
use lattice_planner::{Anchor, Duty};
use lattice_protocol::Reading;

/// Why an attempt gives no reading. None of these is the block's fault.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("{}", Fault::Ratio)]
    Ratio,
    #[error("the machine's speed changed while it ran")]
    SpeedChanged,
    #[error("it ran too unevenly to time")]
    Noise,
    #[error(transparent)]
    Local(#[from] LocalError),
    #[error(transparent)]
    Fault(Fault),
}

pub(crate) enum Progress {
    Running,
    /// Nothing can be done until a block has been accepted.
    Waiting,
    Done(Reading),
}

/// The lane's means of measuring, and the lane time that they have used in this turn.
pub(crate) struct Instruments<'a, M> {
    pub meter: &'a mut M,
    pub gauge: &'a mut Gauge,
    pub used_us: u64,
}

impl<M: Meter> Instruments<'_, M> {
    fn advance(&mut self, run: &mut Execution<M::Run>, left_us: u64) -> Result<(), LocalError> {
        if left_us > 0 {
            self.used_us = run.advance(self.meter, left_us, self.gauge.crowding())?;
            self.gauge.note_work(self.used_us);
        }
        Ok(())
    }
}

pub(crate) struct Attempt<R> {
    /// The gauge's epoch when it began.
    epoch: u64,
    /// The block's latest run. `None` until it has begun.
    run: Option<Execution<R>>,
    /// An anchor that is running meanwhile.
    trial: Option<(Anchor, Execution<R>)>,
    pub check: Check,
}

impl<R> Attempt<R> {
    pub fn new(gauge: &Gauge) -> Self {
        Self { epoch: gauge.epoch(), run: None, trial: None, check: Check::default() }
    }

    /// Whether the block's latest run has passed this estimate.
    pub fn has_run(&self, duty: &Duty, gauge: &Gauge, estimate_us: u64) -> bool {
        let ratios = self.run.as_ref().zip(self.ratios(duty, gauge).ok());
        ratios.is_some_and(|(run, [_, ratio])| run.sample.time_us > ratio.time_us(estimate_us))
    }

    pub fn is_deep_enough(&self, duty: &Duty, reading: &Reading) -> bool {
        let ratio = Ratio { ppm: reading.ratio_ppm };
        self.run.as_ref().is_some_and(|run| run.time_left_us(duty, ratio) == 0)
    }

    pub fn saw_two_results(&self) -> bool {
        self.run.as_ref().is_some_and(|run| self.check.saw_two_results(run.sample))
    }

    /// The ratio by the probe alone, and with what the anchors have shown.
    fn ratios(&self, duty: &Duty, gauge: &Gauge) -> Result<[Ratio; 2], Failure> {
        if gauge.epoch() != self.epoch {
            return Err(Failure::SpeedChanged);
        }
        let probed =
            Ratio { ppm: duty.calibration.ratio_ppm(gauge.probe_ns()).ok_or(Failure::Ratio)? };
        Ok([probed, self.check.ratio(probed).ok_or(Failure::Ratio)?])
    }

    /// Runs one slice. After an executor's error it can go on, without the run that failed.
    pub fn advance<M: Meter<Run = R>>(
        &mut self,
        tools: &mut Instruments<M>,
        context: &Context,
    ) -> Result<Progress, Failure> {
        let Context { rules, duty, .. } = *context;
        let [_, ratio] = self.ratios(duty, tools.gauge)?;
        if let Some((anchor, mut run)) = self.trial.take() {
            let limit_us = ratio.time_us(rules.overrun_us);
            let left_us = run.time_until_us(limit_us);
            tools.advance(&mut run, left_us)?;
            match run.time_until_us(limit_us) {
                0 => self.check.note_anchor(&anchor, run.sample, duty.calibration.reference),
                _ => self.trial = Some((anchor, run)),
            }
            return Ok(Progress::Running);
        }
        let mut run = match self.run.take() {
            Some(run) => run,
            None => Execution::new(tools.meter.begin(&duty.block)?),
        };
        let left_us = run.time_left_us(duty, ratio);
        tools.advance(&mut run, left_us)?;
        if self.run.insert(run).time_left_us(duty, ratio) > 0 {
            return Ok(Progress::Running);
        }
        tools.gauge.probe(tools.meter);
        self.conclude(tools, context)
    }

    fn conclude<M: Meter<Run = R>>(
        &mut self,
        tools: &mut Instruments<M>,
        context: &Context,
    ) -> Result<Progress, Failure> {
        // The closing probe moves the ratio a little, and the depth with it.
        let [probed, ratio] = self.ratios(context.duty, tools.gauge)?;
        let is_deep_enough = |run: &&Execution<R>| run.time_left_us(context.duty, ratio) == 0;
        let Some(run) = self.run.as_ref().filter(is_deep_enough) else {
            return Ok(Progress::Running);
        };
        if run.is_uneven(context.rules, ratio) {
            return Err(Failure::Noise);
        }
        if tools.gauge.is_unsteady() {
            return Err(Failure::Fault(Fault::Unsteady));
        }
        match self.check.next(context, run.sample, probed, ratio) {
            Step::Sign { finding, time_us } => {
                let (ratio_ppm, probe_ns) = (ratio.ppm, tools.gauge.probe_ns());
                return Ok(Progress::Done(Reading { finding, time_us, ratio_ppm, probe_ns }));
            }
            Step::Withhold(fault) => return Err(Failure::Fault(fault)),
            Step::StartAgain => return Err(Failure::Noise),
            Step::AwaitAnchor => return Ok(Progress::Waiting),
            Step::RunAgain => {
                self.check.note_run(run.sample);
                self.run = None;
            }
            Step::Run(anchor) => {
                self.check.note_anchor_begun(&anchor);
                self.trial = Some((anchor, Execution::new(tools.meter.begin(&anchor.block)?)));
            }
        }
        Ok(Progress::Running)
    }
}
