//! `lattice sweep`: one scenario in the simulator, on many seeds.

mod totals;

pub use totals::Totals;

use crate::{
    outcome::exit_code,
    plan::Plan,
    scenario::{Scenario, ScenarioArgs},
    sim::{self, TimingArgs},
    summary::Summary,
};
use anyhow::{Context, Result};
use rayon::prelude::*;
use serde_json::json;
use std::{
    io::{self, Write},
    num::NonZero,
    process::ExitCode,
};

const EXAMPLES: &str = "\
Examples:
  lattice sweep objector-flood                         30 seeds, from the scenario's own
  lattice sweep overlong-covered --seed 1 --seeds 2000 --quiet
  lattice sweep overload --validators 200 --jobs 4

`lattice sim` with a line's seed repeats that run. The exit code is 1 if any seed broke a promise.";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// How many seeds to run, counting up from --seed
    #[arg(long, value_name = "COUNT", default_value = "30")]
    seeds: NonZero<u64>,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "COUNT")]
    jobs: Option<NonZero<u16>>,
    #[command(flatten)]
    timing: TimingArgs,
    /// Print only the seeds that break a promise, and the total
    #[arg(long)]
    quiet: bool,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    fn print(&self, seed: Option<u64>, totals: &Totals) -> io::Result<()> {
        match seed {
            _ if self.json => {
                writeln!(io::stdout(), "{}", json!({"seed": seed, "figures": totals}))
            }
            Some(seed) => writeln!(io::stdout(), "seed={seed} {totals}"),
            None => writeln!(io::stdout(), "total seeds={} {totals}", totals.seeds),
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = args.scenario.plan()?.scenario;
    sim::note_events_without_effect(&scenario);
    let last = scenario.seed.checked_add(args.seeds.get() - 1);
    let seeds = scenario.seed..=last.context("--seeds counts past the largest seed")?;
    let run_seed = |seed| {
        let plan = Plan::new(Scenario { seed, ..scenario.clone() });
        let totals = Totals::from(&Summary::of(&sim::simulate(plan, args.timing.timing())));
        if !args.quiet || !totals.broken.is_empty() {
            args.print(Some(seed), &totals)?;
        }
        io::Result::Ok(totals)
    };
    let jobs = args.jobs.map_or(0, |jobs| jobs.get().into());
    let threads = rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?;
    let totals = threads.install(|| {
        seeds.par_bridge().map(run_seed).try_reduce(Totals::default, |a, b| Ok(a + b))
    })?;
    args.print(None, &totals)?;
    Ok(exit_code(totals.broken.is_empty()))
}
