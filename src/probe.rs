mod record;

pub use record::ProbeFile;

use crate::{
    output::Output,
    worker::{NodeConfig, is_built_in},
};
use lattice_execution::{
    Clock, CpuShare, Executor, Reference, Stopwatch, check_cpu_clocks, weigh_probe,
};
use lattice_protocol::Weighing;
use lattice_wording::{parse_period, tell};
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
    settings: NodeConfig,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Measured(Reference);

pub fn run<E: Executor>(args: Args, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    args.settings.configure::<E>()?;
    let reference =
        Reference::measure(&mut stopwatch(executor())?, args.time.unwrap_or(USUAL_TIME));
    args.output.print(&Measured(reference))?;
    if !args.output.json {
        let Reference { scatter, low_ns, high_ns, .. } = reference;
        let percent = 100.0 * scatter;
        tell!("scatter {percent:.1}%: nine readings in ten were from {low_ns} to {high_ns} ns");
    }
    Ok(ExitCode::SUCCESS)
}

/// This machine's probe time, good enough to pin a network's reference by, and the weighing of a chain's probe.
pub fn measure<E: Executor>(executor: E) -> anyhow::Result<(Reference, Option<Weighing>)> {
    let mut stopwatch = stopwatch(executor)?;
    let reference = Reference::measure(&mut stopwatch, USUAL_TIME);
    Ok((reference, (!is_built_in::<E>()).then(|| weigh_probe(&mut stopwatch))))
}

fn stopwatch<E: Executor>(executor: E) -> anyhow::Result<Stopwatch<E>> {
    check_cpu_clocks()?;
    Ok(Stopwatch::on(Clock::Process, executor, CpuShare::FULL))
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.probe_ns)
    }
}
