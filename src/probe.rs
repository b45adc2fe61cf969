use crate::output::Output;
use lattice_execution::{Clock, CpuShare, Executor, Reference, Stopwatch, check_cpu_clocks};
use lattice_testnet::{scenario::parse_period, tell};
use serde::Serialize;
use std::{fmt, process::ExitCode, time::Duration};

/// Shared hosts change speed from one second to the next.
const USUAL_TIME: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice probe
  lattice probe --time 1m --json

Run it on a machine of the kind that the network's limits are meant for, and give the figure to
`lattice genesis --reference-probe-ns`. The figure, in nanoseconds, goes to standard output, and
its scatter to standard error. If that is over 10%, measure for longer.")]
pub struct Args {
    /// How long to measure [default: 3s]
    #[arg(long, value_name = "TIME", value_parser = parse_period)]
    time: Option<Duration>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Measured(Reference);

pub fn run(args: Args, executor: impl Executor) -> anyhow::Result<ExitCode> {
    let reference = match args.time {
        Some(time) => measure_for(executor, time),
        None => measure(executor),
    }?;
    args.output.print(&Measured(reference))?;
    if !args.output.json {
        let Reference { scatter, low_ns, high_ns, .. } = reference;
        let percent = 100.0 * scatter;
        tell!("scatter {percent:.1}%: nine readings in ten were from {low_ns} to {high_ns} ns");
    }
    Ok(ExitCode::SUCCESS)
}

/// This machine's probe time, good enough to pin a network's reference by.
pub fn measure(executor: impl Executor) -> anyhow::Result<Reference> {
    measure_for(executor, USUAL_TIME)
}

fn measure_for(executor: impl Executor, time: Duration) -> anyhow::Result<Reference> {
    check_cpu_clocks()?;
    Ok(Reference::measure(&mut Stopwatch::on(Clock::Process, executor, CpuShare::FULL), time))
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.probe_ns)
    }
}
