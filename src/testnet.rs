//! The commands of test networks, which a chain can leave out of its program.

use crate::{Executor, exit::Unavailable, worker::is_built_in};
use lattice_testnet::{commands, run, sim, sweep, validator};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a test network of real processes through a scenario, and audit it
    Run(run::Args),
    /// Simulate a scenario in virtual time, with the real rules, ledger and lanes
    Sim(sim::Args),
    /// Simulate a scenario on many seeds and settings, and total the figures
    Sweep(sweep::Args),
    /// List the built-in scenarios, or print one
    Scenarios(commands::ScenariosArgs),
    /// Check a run's records against the promises
    Audit(commands::AuditArgs),
    #[command(name = validator::SUBCOMMAND, hide = true)]
    TestValidator(validator::Args),
}

const OWN_EXECUTOR_UNUSED: &str = "note: this command does not use this program's executor or data \
    source. It runs Lattice's built-in workloads, so its result says nothing about either. Try them \
    with `check-executor`.";

pub fn run<E: Executor>(command: Command) -> anyhow::Result<ExitCode> {
    let is_misleading = !is_built_in::<E>()
        && matches!(command, Command::Run(_) | Command::Sim(_) | Command::Sweep(_));
    // Before a wait of minutes, and again beside the line that says that all promises held.
    let warn = || is_misleading.then(|| eprintln!("{OWN_EXECUTOR_UNUSED}"));
    warn();
    let outcome = match command {
        Command::Run(args) => run::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Sweep(args) => sweep::run(args),
        Command::Scenarios(args) => commands::scenarios(args),
        Command::Audit(args) => commands::audit(args),
        Command::TestValidator(args) => validator::run(args),
    };
    outcome.inspect(|_| _ = warn()).map_err(|error| match error.is::<run::StartError>() {
        true => Unavailable(format!("{error:#}")).into(),
        false => error,
    })
}
