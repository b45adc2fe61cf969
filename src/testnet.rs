//! The commands of test networks, which a chain can leave out of its program.

mod own_executor;

use crate::{
    Executor,
    exit::Unavailable,
    worker::{self, is_built_in},
};
use lattice_testnet::{commands, run, sim, sweep, validator};
use own_executor::Own;
use std::{path::Path, process::ExitCode};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a test network of real processes through a scenario, and audit it
    Run(RunArgs),
    /// Simulate a scenario in virtual time, with the real rules, ledger and lanes
    Sim(sim::Args),
    /// Simulate a scenario on many seeds and settings, and total the figures
    Sweep(sweep::Args),
    /// List the built-in scenarios, or print one
    Scenarios(commands::ScenariosArgs),
    /// Check a run's records against the promises
    Audit(commands::AuditArgs),
    #[command(name = validator::SUBCOMMAND, hide = true)]
    TestValidator(ValidatorArgs),
}

#[derive(clap::Args)]
#[group(skip)]
pub struct RunArgs {
    #[command(flatten)]
    run: run::Args,
    #[command(flatten)]
    own: own_executor::Args,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct ValidatorArgs {
    #[command(flatten)]
    validator: validator::Args,
    #[command(flatten)]
    own: own_executor::Args,
    #[command(flatten)]
    worker: worker::Args,
}

const OWN_EXECUTOR_UNUSED: &str = "note: this command does not use this program's executor or data \
    source. It runs Lattice's built-in workloads, so its result says nothing about either. Try them \
    with `run --blocks FILE`.";

pub fn run<E: Executor>(command: Command, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    let is_misleading = !is_built_in::<E>()
        && match &command {
            Command::Run(args) => args.run.blocks.is_none(),
            other => matches!(other, Command::Sim(_) | Command::Sweep(_)),
        };
    // Before a wait of minutes, and again beside the line that says that all promises held.
    let warn = || is_misleading.then(|| eprintln!("{OWN_EXECUTOR_UNUSED}"));
    warn();
    let outcome = match command {
        Command::Run(args) => run::run(args.run, &Own::new(args.own, executor, Path::new(""))?),
        Command::Sim(args) => sim::run(args),
        Command::Sweep(args) => sweep::run(args),
        Command::Scenarios(args) => commands::scenarios(args),
        Command::Audit(args) => commands::audit(args),
        Command::TestValidator(ValidatorArgs { validator, own, worker }) => {
            worker.serve(&executor, |_| Ok(())).unwrap_or_else(|| {
                let own = Own::new(own, &executor, &validator.data)?;
                validator::run(validator, &own)
            })
        }
    };
    outcome.inspect(|_| _ = warn()).map_err(|error| match error.is::<run::StartError>() {
        true => Unavailable(format!("{error:#}")).into(),
        false => error,
    })
}
