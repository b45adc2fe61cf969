//! What a producer needs of an executor: a block's true result, and how many units fit a time.
//! It goes by the wall clock, so it works where the CPU clock is too coarse for a validator.

use crate::{
    keyring::KeyFiles,
    worker::{self, NodeConfig, Placement, Terms, WARNINGS},
};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_execution::{
    Clock, Enclosed, Executor, Input, LocalError, RunState, Sealed, Speed, answer_once, ask_once,
};
use lattice_protocol::{Content, Digest, Manifest, Secret};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

/// A stretch of units that takes this long can be timed.
const MEASURABLE: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Run a chain's executor without confinement, in the process that holds the key
    #[arg(long)]
    unconfined: bool,
    #[command(flatten)]
    settings: NodeConfig,
    #[command(flatten)]
    worker: worker::Args,
}

/// A block, and what the executor is to fill in.
#[derive(Serialize, Deserialize)]
pub struct Draft {
    pub block: Manifest,
    #[serde(skip)]
    pub enclosed: Enclosed,
    /// The time that its units are to take.
    pub work: Option<Duration>,
    /// For how long its result is to be sought.
    pub result_within: Option<Duration>,
}

impl Args {
    /// `None` in the command's own process.
    pub fn serve<E: Executor>(&self, executor: impl Fn() -> E) -> Option<anyhow::Result<ExitCode>> {
        let complete = |draft, enclosed| {
            Ok(Draft { enclosed, ..draft }
                .complete(executor())
                .map_err(|error| format!("{error:.1000}")))
        };
        self.worker.serve(&executor, |confinement| answer_once::<E, _, _>(confinement, complete))
    }

    pub fn configure<E: Executor>(&self) -> anyhow::Result<()> {
        self.settings.configure::<E>()
    }

    /// A producer's blocks hold its users' code, so they are kept from its key too.
    pub fn complete<E: Executor>(
        &self,
        draft: Draft,
        executor: impl Fn() -> E,
        (key, secret): (&Path, &Secret),
    ) -> anyhow::Result<Manifest> {
        if draft.work.is_none() && draft.result_within.is_none() {
            return Ok(draft.block);
        }
        if self.unconfined || worker::is_built_in::<E>() {
            return draft.complete(executor());
        }
        let (private, secrets) = (KeyFiles::beside(key).real_paths(), std::slice::from_ref(secret));
        let terms = Terms::new::<E>(Placement::Worker, false, private, secrets)?;
        let answer: Result<_, String> = ask_once(terms.once(WARNINGS), &draft, &draft.enclosed)
            .map_err(|cause| anyhow!("{}. Or give --result, or --unconfined", failed(cause)))?;
        answer.map_err(anyhow::Error::msg)
    }
}

impl Draft {
    fn complete<E: Executor>(self, mut executor: E) -> anyhow::Result<Manifest> {
        let (mut block, [data, code]) =
            (self.block, self.enclosed.each_ref().map(Option::as_deref));
        let input = Input::prepared_here::<E>(block, data, code).map_err(failed)?;
        if let Some(work) = self.work {
            block.units = speed(&mut executor, &input)?.units(work);
        }
        if let Some(limit) = self.result_within {
            block.result = result(executor, &input.with_units(block.units), limit)?;
        }
        Ok(block)
    }
}

/// Reads a block's data and code. A worker has its parent's arguments, so only the parent may call it.
pub fn read_files(files: [&Option<PathBuf>; 2]) -> anyhow::Result<Enclosed> {
    let read = |file: &PathBuf| {
        let bytes = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        ensure!(Content::of(&bytes).is_some(), "{} is empty, or has over 4 GiB", file.display());
        Ok(Sealed::copy_of(&bytes)?)
    };
    let [data, code] = files.map(|file| file.as_ref().map(read).transpose());
    Ok([data?, code?])
}

/// `block`, with these as its data and code.
pub fn naming(block: Manifest, enclosed: &Enclosed) -> Manifest {
    let [data, code] = enclosed.each_ref().map(|it| it.as_deref().and_then(Content::of));
    Manifest { data, code, ..block }
}

struct Trial<'a, E: Executor> {
    executor: &'a mut E,
    run: E::Run,
}

impl<'a, E: Executor> Trial<'a, E> {
    fn start(executor: &'a mut E, input: &Input) -> anyhow::Result<Self> {
        let run = executor.begin_with(input).map_err(failed)?;
        let mut trial = Self { executor, run };
        while trial.is_running()? && !trial.executor.load(&mut trial.run).map_err(failed)? {}
        Ok(trial)
    }

    fn is_running(&self) -> anyhow::Result<bool> {
        match self.executor.state(&self.run) {
            RunState::Invalid => bail!("the block is invalid; to submit it anyway, give --result"),
            state => Ok(state == RunState::Running),
        }
    }

    /// Says whether the units took long enough to time.
    fn advance(&mut self, units: u64) -> anyhow::Result<bool> {
        let began = Instant::now();
        self.executor.advance(&mut self.run, units).map_err(failed)?;
        Ok(began.elapsed() >= MEASURABLE)
    }

    fn advance_unfinished(&mut self, units: u64) -> anyhow::Result<bool> {
        let is_measurable = self.is_running()? && self.advance(units)?;
        ensure!(self.is_running()?, "the block ends by itself, so --work cannot size it");
        Ok(is_measurable)
    }
}

fn failed(cause: LocalError) -> anyhow::Error {
    anyhow!("cannot execute the block: {cause}")
}

/// Gives up after `limit`, or at once where the units foretell that it would.
fn result<E: Executor>(mut executor: E, input: &Input, limit: Duration) -> anyhow::Result<Digest> {
    let block = input.block();
    let too_long = format!(
        "finding the result of {} units would take over {}; give --result, or a longer --timeout",
        block.units,
        humantime::format_duration(limit)
    );
    let foretold = E::EVEN_UNITS.then(|| speed(&mut executor, input).ok()).flatten();
    ensure!(foretold.is_none_or(|speed| block.units <= speed.units(limit)), too_long);
    let (began, mut trial) = (Instant::now(), Trial::start(&mut executor, input)?);
    let (mut left, mut step) = (block.units, 1);
    while trial.is_running()? && left > 0 {
        ensure!(began.elapsed() < limit, too_long);
        let units = left.min(step);
        left -= units;
        step = if trial.advance(units)? { units } else { units.saturating_mul(2) };
    }
    Ok(trial.executor.result(&trial.run))
}

/// Times the first few dozen milliseconds of an endless block like this one.
fn speed(executor: &mut impl Executor, like: &Input) -> anyhow::Result<Speed> {
    let mut trial = Trial::start(executor, &like.with_units(u64::MAX))?;
    let mut units = 1_u64;
    // Twice in a row, since a wait for a core can make any one stretch look long.
    while !(trial.advance_unfinished(units)? && trial.advance_unfinished(units)?) {
        units = units.checked_mul(2).ok_or(anyhow!("the block's units take no time"))?;
    }
    let mut outcome = Ok(true);
    let speed = Speed::on(Clock::Wall, units, |units| {
        if outcome.is_ok() {
            outcome = trial.advance_unfinished(units);
        }
    });
    outcome.map(|_| speed)
}
