use crate::output::Output;
use lattice_execution::Executor;
use serde::Serialize;
use std::{fmt, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice probe
  lattice probe --json

Run it on a machine of the kind that the network's limits are meant for, and give the figure to
`lattice genesis --reference-probe-ns`.")]
pub struct Args {
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Measured {
    probe_ns: u32,
}

pub fn run(args: Args, executor: impl Executor) -> anyhow::Result<ExitCode> {
    args.output.print(&Measured { probe_ns: lattice_execution::probe_ns(executor) })?;
    Ok(ExitCode::SUCCESS)
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.probe_ns)
    }
}
