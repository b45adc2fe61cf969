//! Runs seeds of the fault simulation side by side.

use clap::Parser;
use lattice_faultsim::{Outcome, Plan, Summary, run};
use rayon::prelude::*;
use std::process::ExitCode;

/// Simulates whole Lattice nodes under faults. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Args {
    /// The first seed.
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The distance between seeds. Seeds that lie 64 apart have the same style.
    #[arg(long, default_value_t = 1)]
    step: u64,
    /// Give every run this seed's faults, so that the seeds only vary their timing.
    #[arg(long, value_name = "SEED")]
    faults_of: Option<u64>,
    /// Start every node without --first-start.
    #[arg(long)]
    first_hold: bool,
    /// Let the usual blocks name their parents.
    #[arg(long)]
    linked: bool,
    /// Give blocks real bytes, which the nodes carry.
    #[arg(long)]
    data: bool,
    /// Start no more seeds after a failure.
    #[arg(long)]
    fail_fast: bool,
    /// Print the plan, and the logs that match this filter, such as "info" or "lattice=debug".
    #[arg(long, conflicts_with = "count")]
    log: Option<String>,
    /// Print and run the plan without the faults that its failure does not need.
    #[arg(long, conflicts_with = "count")]
    shrink: bool,
}

fn main() -> ExitCode {
    let Args { seed, count, step, faults_of, first_hold, linked, data, fail_fast, log, shrink } =
        Args::parse();
    let draw = |seed| faults_of.map_or_else(|| Plan::new(seed), |it| Plan::new(it).timed_by(seed));
    let draw = |it| if first_hold { draw(it).with_first_hold() } else { draw(it) };
    let draw = |it| if linked { draw(it).with_links() } else { draw(it) };
    let draw = |it| if data { draw(it).with_data() } else { draw(it) };
    let flags = [(first_hold, " --first-hold"), (linked, " --linked"), (data, " --data")];
    let flags = String::from_iter(flags.iter().filter(|it| it.0).map(|it| it.1));
    let flags = &faults_of.map_or_else(|| flags.clone(), |it| format!("{flags} --faults-of {it}"));
    let first = if shrink { shrunk(draw(seed)) } else { draw(seed) };
    if shrink || log.is_some() {
        println!("{first}");
    }
    if let Some(filter) = log {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let others = (1..count).map(|index| seed.wrapping_add(index.wrapping_mul(step)));
    let plans = [(seed, first)].into_iter().chain(others.map(|seed| (seed, draw(seed))));
    let passes = plans.par_bridge().map(|(seed, plan)| try_seed(seed, flags, &plan));
    let passes = passes.map(|pass| (pass.is_some() || !fail_fast).then_some(pass));
    let passes: Vec<Summary> = passes.while_some().flatten().collect();
    let sum = |field: fn(&Summary) -> u64| passes.iter().map(field).sum::<u64>();
    println!(
        "{} of {count} seeds passed: {} heights, {} verdicts, {} disputes, {} starts, \
         {} folders lost, {} handovers ({} repeated, {} resizing), {} leavers gone, \
         {} snapshots installed, {} disks tested, {} liars shunned; \
         {} waited for a machine that held the history, {} for `trust`, \
         {} for `genesis --continue`, and {} had none; \
         {} histories and {} verdicts were given up; {} were late outside the envelope; \
         slowest recovery {} ms",
        passes.len(),
        sum(|run| run.heights),
        sum(|run| run.verdicts),
        sum(|run| run.disputes),
        sum(|run| run.starts),
        sum(|run| run.folders_lost),
        sum(|run| run.handovers),
        sum(|run| run.repeated_handovers),
        sum(|run| run.resizings),
        sum(|run| run.departures),
        sum(|run| run.snapshots_installed),
        sum(|run| run.disks_tested),
        sum(|run| run.liars_shunned),
        sum(|run| (run.outcome == Outcome::Waited).into()),
        sum(|run| (run.outcome == Outcome::Trusted).into()),
        sum(|run| (run.outcome == Outcome::Continued).into()),
        sum(|run| (run.outcome == Outcome::WaitsForEver).into()),
        sum(|run| run.histories_given_up),
        sum(|run| run.verdicts_given_up),
        sum(|run| run.was_late.into()),
        passes.iter().map(|run| run.recovery_ms).max().unwrap_or(0),
    );
    if passes.len() as u64 == count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn try_plan(plan: &Plan) -> anyhow::Result<Summary> {
    std::panic::catch_unwind(|| run(plan)).unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked")))
}

fn shrunk(plan: Plan) -> Plan {
    let failed_check = |plan: &Plan| {
        let cause = try_plan(plan).err()?.root_cause().to_string();
        cause.split(':').next().map(str::to_owned)
    };
    match failed_check(&plan) {
        None => plan,
        check => plan.shrink(|smaller| failed_check(smaller) == check),
    }
}

fn try_seed(seed: u64, flags: &str, plan: &Plan) -> Option<Summary> {
    let style = plan.style();
    match try_plan(plan) {
        Ok(summary) => {
            println!("seed {seed} ({style:?}) passed: {summary:?}");
            Some(summary)
        }
        Err(error) => {
            println!(
                "seed {seed} ({style:?}) FAILED {error:#}\n  replay: cargo run -p lattice-faultsim --example seeds -- {seed}{flags} --log info"
            );
            None
        }
    }
}
