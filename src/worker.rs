//! A node's worker process. It gets the node's own command line and two hidden flags, so that
//! whatever a chain's `main` reads from its arguments is the same in both.

use lattice_execution::Executor;
use lattice_process::{Level, LogFormat};
use std::{
    env,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
};

/// Where a node's executors run.
#[derive(Clone, Copy)]
pub enum Placement {
    Worker,
    Thread,
}

type Logs = (LogFormat, Level);

/// The node passes these on, since its settings file may have changed when a worker restarts.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[arg(long, hide = true, ignore_case = true, requires = "worker_level")]
    worker: Option<LogFormat>,
    #[arg(long, hide = true)]
    worker_level: Option<Level>,
}

impl Args {
    /// `None` in the node itself.
    pub fn logs(&self) -> Option<Logs> {
        self.worker.zip(self.worker_level)
    }
}

pub fn command((format, level): Logs) -> Command {
    // This path leads to the node's own code even after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    let mut words = env::args_os().filter(|word| word != "--");
    command.arg0(words.next().unwrap_or_default()).args(words);
    command.args([format!("--worker={format:?}"), format!("--worker-level={level}")]);
    command
}

pub fn run<E: Executor>(logs: Logs, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    lattice_process::init_logs(logs.0, logs.1);
    lattice_execution::serve(executor)?;
    Ok(ExitCode::SUCCESS)
}
