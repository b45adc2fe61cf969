//! `lattice sweep`: one scenario in the simulator, on many seeds and settings.

mod totals;
mod vary;

pub use totals::Totals;

use crate::{
    outcome::exit_code,
    plan::Plan,
    scenario::{Scenario, ScenarioArgs, Setting},
    sim::{self, TimingArgs},
    summary::Summary,
};
use anyhow::{Context, Result};
use rayon::prelude::*;
use serde_json::json;
use std::{
    collections::BTreeMap,
    io::{self, Write},
    num::NonZero,
    process::ExitCode,
};
use vary::{Choices, Load};

const EXAMPLES: &str = "\
Examples:
  lattice sweep objector-flood                         30 seeds, from the scenario's own
  lattice sweep overlong-covered --seed 1 --seeds 2000 --quiet
  lattice sweep overload --validators 200 --jobs 4
  lattice sweep realistic --vary rules.slash_factor=1.8,2 --vary network.checkers=20,30 --quiet
  lattice sweep realistic --seeds 4 --highest-load --quiet
  lattice sweep storm --seeds 4 --highest-load event.1.per_minute=10..200 --quiet

`lattice sim` with a line's seed repeats that run. The exit code is 1 if any seed broke a promise,
or with --highest-load, if even the lightest load did.";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// How many seeds to run, counting up from --seed
    #[arg(long, value_name = "COUNT", default_value = "30")]
    seeds: NonZero<u64>,
    /// Run with each of these values for a key of the scenario file; repeat it for a grid
    #[arg(long, value_name = "KEY=A,B", value_parser = vary::parse_choices)]
    vary: Vec<Choices>,
    /// Search for the heaviest value of a key at which no promise breaks and no wait passes 60 s
    #[arg(long, value_name = "KEY=LIGHT..HEAVY", value_parser = vary::parse_load, num_args = 0..=1,
        default_missing_value = "network.slot=24s..750ms")]
    highest_load: Option<Load>,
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
    fn print(&self, settings: &[Setting], seed: Option<u64>, totals: &Totals) -> io::Result<()> {
        let named = words(settings);
        let line = match seed {
            _ if self.json => {
                json!({"seed": seed, "settings": by_key(settings), "figures": totals}).to_string()
            }
            Some(seed) => format!("seed={seed} {named}{totals}"),
            None => format!("total seeds={} {named}{totals}", totals.seeds),
        };
        writeln!(io::stdout(), "{line}")
    }

    fn sweep(&self, settings: &[Setting]) -> Result<Totals> {
        let scenario = self.scenario.load(settings)?;
        let last = scenario.seed.checked_add(self.seeds.get() - 1);
        let seeds = scenario.seed..=last.context("--seeds counts past the largest seed")?;
        let run_seed = |seed| {
            let plan = Plan::new(Scenario { seed, ..scenario.clone() });
            let totals = Totals::from(&Summary::of(&sim::simulate(plan, self.timing.timing())));
            if !self.quiet || !totals.broken.is_empty() {
                self.print(settings, Some(seed), &totals)?;
            }
            io::Result::Ok(totals)
        };
        let totals =
            seeds.par_bridge().map(run_seed).try_reduce(Totals::default, |a, b| Ok(a + b))?;
        self.print(settings, None, &totals)?;
        Ok(totals)
    }

    /// Whether the promises held, at any load if it is searched for.
    fn try_point(&self, point: &[Setting]) -> Result<bool> {
        let Some(load) = &self.highest_load else {
            return Ok(self.sweep(point)?.broken.is_empty());
        };
        let highest = load.search(|load| Ok(self.sweep(&with(point, load))?.is_sustained()))?;
        let line = match &highest {
            _ if self.json => {
                let highest = highest.as_ref().map(|load| by_key(std::slice::from_ref(load)));
                json!({"settings": by_key(point), "highest_load": highest}).to_string()
            }
            Some(load) => format!("highest-load {}{load}", words(point)),
            None => format!("highest-load {}none", words(point)),
        };
        writeln!(io::stdout(), "{line}")?;
        Ok(highest.is_some())
    }
}

fn with(point: &[Setting], load: &Setting) -> Vec<Setting> {
    [point, std::slice::from_ref(load)].concat()
}

/// Each with a space after it.
fn words(settings: &[Setting]) -> String {
    settings.iter().map(|setting| format!("{setting} ")).collect()
}

fn by_key(settings: &[Setting]) -> BTreeMap<&str, &toml::Value> {
    settings.iter().map(|setting| (setting.key.as_str(), &setting.value)).collect()
}

pub fn run(args: Args) -> Result<ExitCode> {
    sim::note_what_has_no_effect(&args.scenario.plan()?.scenario, args.timing.timing());
    let points = vary::grid(&args.vary);
    // A slip in the last value should not come to light after hours.
    for point in &points {
        args.scenario.load(point)?;
        for end in args.highest_load.iter().flat_map(Load::ends) {
            args.scenario.load(&with(point, &end))?;
        }
    }
    let jobs = args.jobs.map_or(0, |jobs| jobs.get().into());
    let threads = rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?;
    let held: Result<Vec<bool>> =
        threads.install(|| points.iter().map(|it| args.try_point(it)).collect());
    Ok(exit_code(!held?.contains(&false)))
}
