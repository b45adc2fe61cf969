//! Runs attacks on calibration in the simulator, and prints a table row for each.
//!
//!     cargo run --release -p lattice-testnet --example calibration -- --help

mod attacks;
mod exposure;

use attacks::Attack;
use clap::Parser;
use exposure::Exposure;
use lattice_protocol::{Decision, Factor, Role};
use lattice_testnet::{
    audit::is_lie,
    plan::{Plan, Truth},
    scenario::WorkloadName,
    sim::{Timing, simulate_with},
    summary::Summary,
};
use rayon::prelude::*;
use std::time::Duration;

/// Set RAYON_NUM_THREADS to use fewer cores than all.
#[derive(Parser)]
struct Args {
    /// Runs the attacks whose names contain any of these; by default, all. `NAME.toml` is a
    /// built-in scenario.
    names: Vec<String>,
    /// How many seeds each attack gets.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    /// Cuts each run to this length.
    #[arg(long)]
    minutes: Option<u64>,
    /// Uses the workload whose units do not foretell its time.
    #[arg(long)]
    memory: bool,
    /// Log-sd of a machine's bias on each shard.
    #[arg(long)]
    affinity: Option<f64>,
    /// Log-sd of each execution and probe.
    #[arg(long)]
    jitter: Option<f64>,
    /// The depth and the check limit grow with it, as the rules need.
    #[arg(long)]
    slash_factor: Option<f64>,
}

struct Run {
    summary: Summary,
    exposure: Exposure,
    /// Good blocks that found no backers.
    unbacked: usize,
    /// Good blocks rejected because a backer who lied about them was slashed.
    betrayed: usize,
}

fn run(args: &Args, attack: &Attack, seed: u64) -> anyhow::Result<Run> {
    let mut scenario = attack.scenario()?;
    scenario.seed = seed;
    scenario.duration = args
        .minutes
        .map_or(scenario.duration, |count| Duration::from_mins(count).min(scenario.duration));
    if args.memory {
        scenario.traffic.workload = WorkloadName::Memory;
    }
    let (hardware, rules) = (&mut scenario.hardware, &mut scenario.rules);
    hardware.affinity = args.affinity.unwrap_or(hardware.affinity);
    hardware.jitter = args.jitter.unwrap_or(hardware.jitter);
    if let Some(factor) = args.slash_factor {
        let growth = factor / f64::from(rules.slash_factor);
        rules.slash_factor = Factor::try_from(factor).map_err(anyhow::Error::msg)?;
        rules.depth_us = (rules.depth_us as f64 * growth) as u64;
        rules.overrun_us = rules.overrun_us.max(rules.refuting_us());
        rules.check_limit_us = (rules.check_limit_us as f64 * growth * growth) as u64;
        rules.validate()?;
    }
    let plan = Plan::new(scenario);
    let mut survey = exposure::Survey::new(&plan);
    let records = simulate_with(
        plan.clone(),
        Timing::default(),
        |ledger, entry| attack.tamper(&plan, ledger, entry),
        |ledger, effects| survey.observe(ledger, effects),
    );
    let (mut unbacked, mut betrayed) = (0, 0);
    for (block, verdict) in records.planned_verdicts() {
        if block.truth == Truth::Good && verdict.decision == Decision::Reject {
            let backers = verdict.reports.iter().filter(|report| report.role == Role::Backer);
            let mut liars = backers.filter(|backer| is_lie(&plan, block, backer));
            unbacked += usize::from(!verdict.disputed);
            betrayed += usize::from(liars.any(|liar| verdict.slashed.contains(&liar.validator)));
        }
    }
    let summary = Summary::of(&records);
    if !summary.promises_held {
        eprintln!("{}: {summary}", attack.name);
    }
    Ok(Run { summary, exposure: survey.finish(), unbacked, betrayed })
}

fn row(name: &str, runs: &[Run]) -> String {
    let sum = |field: fn(&Run) -> usize| runs.iter().map(field).sum::<usize>();
    let most = |field: fn(&Run) -> f64| runs.iter().map(field).fold(0.0, f64::max);
    let closest = runs.iter().filter_map(|run| run.summary.closest_honest_report);
    let executions = sum(|run| run.summary.executions as usize) as f64;
    let steered: Vec<f64> = runs.iter().flat_map(|run| run.exposure.steered.clone()).collect();
    let steering = steered.iter().map(|factor| factor.ln()).sum::<f64>() / steered.len() as f64;
    let cells = [
        name.to_owned(),
        sum(|run| run.summary.whole.disputes).to_string(),
        sum(|run| run.summary.honest_slashed).to_string(),
        sum(|run| run.summary.honest_objections).to_string(),
        format!(
            "{} / {} / {}",
            sum(|run| run.unbacked),
            sum(|run| run.betrayed),
            sum(|run| run.summary.whole.good_rejected - run.unbacked - run.betrayed)
        ),
        sum(|run| run.summary.whole.bad_accepted).to_string(),
        format!("{:.2}", closest.map(|headroom| headroom.factor).fold(f64::INFINITY, f64::min)),
        format!("{:.2}", most(|run| run.exposure.farthest)),
        if steered.is_empty() { String::new() } else { format!("{:.2}", steering.exp()) },
        format!(
            "{} of {:.1}M",
            sum(|run| run.exposure.beyond),
            sum(|run| run.exposure.estimates) as f64 / 1e6
        ),
        format!(
            "{:.2} / {:.2}",
            most(|run| run.summary.estimate_shift.unwrap_or(1.0)),
            most(|run| run.summary.estimate_bias.unwrap_or(1.0))
        ),
        format!(
            "{} / {}",
            sum(|run| run.exposure.suspected_liars),
            sum(|run| run.exposure.suspected_honest)
        ),
        format!(
            "{:.3} / {:.3}",
            100.0 * sum(|run| run.summary.executions_repeated as usize) as f64 / executions,
            100.0 * sum(|run| run.summary.executions_withheld as usize) as f64 / executions
        ),
        format!(
            "{:.1} / {:.1}",
            most(|run| run.summary.whole.undisputed_wait_s.map_or(0.0, |wait| wait.p99)),
            most(|run| run.summary.whole.disputed_wait_s.map_or(0.0, |wait| wait.p99))
        ),
        runs.iter().filter(|run| !run.summary.promises_held).count().to_string(),
    ];
    format!("| {} |", cells.join(" | "))
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut attacks = attacks::all();
    let names: Vec<_> = attacks.iter().map(|attack| attack.name.clone()).collect();
    attacks.retain(|a| args.names.is_empty() || args.names.iter().any(|n| a.name.contains(n)));
    attacks.extend(args.names.iter().filter_map(|name| Attack::built_in(name)));
    anyhow::ensure!(!attacks.is_empty(), "no attack matches; there are: {}", names.join(", "));
    anyhow::ensure!(args.seeds > 0, "--seeds must be at least 1");

    let rows = attacks.par_iter().map(|attack| {
        let runs = (args.first_seed..args.first_seed + args.seeds)
            .into_par_iter()
            .map(|seed| run(&args, attack, seed));
        Ok(row(&attack.name, &runs.collect::<anyhow::Result<Vec<_>>>()?))
    });
    let rows = rows.collect::<anyhow::Result<Vec<_>>>()?;
    println!(
        "| Attack | Disputes | Honest slashed | Honest objections \
         | Good rejected: unbacked / lying backer / other | Bad accepted \
         | Headroom | Farthest | Victim | Beyond the factor | Shift / bias | Suspected: liars / honest \
         | % repeated / withheld | p99: undisputed / disputed | Runs that broke a promise |\n{}|\n{}",
        "|---".repeat(15),
        rows.join("\n")
    );
    Ok(())
}
