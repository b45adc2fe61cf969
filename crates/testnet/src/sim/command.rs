//! `lattice sim`.

use super::{Timing, faults::has_no_effect, simulate};
use crate::{
    outcome,
    records::{Cluster, files},
    scenario::{Scenario, ScenarioArgs},
    summary::Summary,
    tell,
};
use std::{
    collections::BTreeSet, num::NonZeroU16, path::PathBuf, process::ExitCode, time::Duration,
};

const EXAMPLES: &str = "\
Examples:
  lattice sim storm
  lattice sim steady --seed 7 --duration 1h --json
  lattice sim my-rules.toml --out results --vote-round 300ms";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Write the records to this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    timing: TimingArgs,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct TimingArgs {
    /// The time between heights, from 10ms to 5s. This and the next two set a scenario's lines aside [default: as nodes do]
    #[arg(long, value_name = "TIME", value_parser = parse_step)]
    height_interval: Option<Duration>,
    /// From a proposal until lanes see it, and again until it is final [default: 150ms]
    #[arg(long, value_name = "TIME", value_parser = parse_step)]
    vote_round: Option<Duration>,
    /// What each entry adds to its height, up to 10ms. It is far more where nodes share cores [default: 20us]
    #[arg(long, value_name = "TIME", value_parser = parse_entry_cost)]
    entry_cost: Option<Duration>,
    /// The cores that all nodes share, as in a run. It needs a scenario with lines [default: one each]
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["height_interval", "vote_round", "entry_cost"])]
    cores: Option<NonZeroU16>,
}

impl TimingArgs {
    pub fn timing(&self) -> Timing {
        let Self { height_interval, vote_round, entry_cost, cores } = *self;
        Timing { height_interval, vote_round, entry_cost, cores }
    }
}

fn parse_step(text: &str) -> Result<Duration, String> {
    parse_within(text, Duration::from_millis(10), Duration::from_secs(5))
}

fn parse_entry_cost(text: &str) -> Result<Duration, String> {
    parse_within(text, Duration::ZERO, Duration::from_millis(10))
}

fn parse_within(text: &str, least: Duration, most: Duration) -> Result<Duration, String> {
    let time = humantime::parse_duration(&text.to_lowercase()).map_err(|e| e.to_string())?;
    let is_usable = (least..=most).contains(&time);
    is_usable.then_some(time).ok_or_else(|| format!("it must be from {least:?} to {most:?}"))
}

pub(crate) fn note_what_has_no_effect(scenario: &Scenario, timing: Timing) {
    if scenario.lines.is_some() && !timing.follows_lines(scenario) {
        tell!("note: an option fixes the log's times, so the scenario's lines have no effect");
    }
    if scenario.lines.is_none() && timing.cores.is_some() {
        tell!("note: --cores has no effect on a scenario without lines; add `lines = {{}}` to it");
    }
    let kinds = scenario.events.iter().map(|event| event.kind);
    for name in kinds.filter(has_no_effect).map(|kind| kind.name()).collect::<BTreeSet<_>>() {
        tell!("note: `{name}` has no effect on an ideal log; `lattice run` tests it");
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let plan = args.scenario.plan()?;
    note_what_has_no_effect(&plan.scenario, args.timing.timing());
    let _lock = args.out.as_deref().map(files::lock).transpose()?;
    if let Some(folder) = &args.out {
        files::clear(folder)?;
        files::write_scenario(folder, &plan.scenario)?;
        files::write_json(&folder.join(files::CLUSTER), &Cluster::new(&plan, Vec::new()))?;
    }
    let records = simulate(plan, args.timing.timing());
    let summary = match &args.out {
        Some(folder) => outcome::save(&records, folder)?,
        None => Summary::of(&records),
    };
    outcome::print(&records, &summary, args.json)
}
