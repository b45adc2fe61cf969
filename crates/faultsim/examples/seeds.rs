//! Runs seeds of the fault simulation side by side.

use clap::Parser;
use lattice_faultsim::{Plan, Summary, run};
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
    /// Start no more seeds after a failure.
    #[arg(long)]
    fail_fast: bool,
    /// Print the plan, and the logs that match this filter, such as "info" or "lattice=debug".
    #[arg(long, conflicts_with = "count")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Args { seed, count, fail_fast, log } = Args::parse();
    if let Some(filter) = log {
        println!("{:?}", Plan::new(seed));
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let seeds = (seed..seed.saturating_add(count)).par_bridge();
    let passes = seeds.map(try_seed).map(|pass| (pass.is_some() || !fail_fast).then_some(pass));
    let passes: Vec<Summary> = passes.while_some().flatten().collect();
    let sum = |field: fn(&Summary) -> u64| passes.iter().map(field).sum::<u64>();
    println!(
        "{} of {count} seeds passed: {} heights, {} verdicts, {} disputes, {} starts, \
         {} snapshots installed, {} disks tested, {} liars shunned; slowest recovery {} ms",
        passes.len(),
        sum(|run| run.heights),
        sum(|run| run.verdicts),
        sum(|run| run.disputes),
        sum(|run| run.starts),
        sum(|run| run.snapshots_installed),
        sum(|run| run.disks_tested),
        sum(|run| run.liars_shunned),
        passes.iter().map(|run| run.recovery_ms).max().unwrap_or(0),
    );
    if passes.len() as u64 == count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn try_seed(seed: u64) -> Option<Summary> {
    let outcome = std::panic::catch_unwind(|| run(&Plan::new(seed)));
    match outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked"))) {
        Ok(summary) => {
            println!("seed {seed} passed: {summary:?}");
            Some(summary)
        }
        Err(error) => {
            println!(
                "seed {seed} FAILED {error:#}\n  replay: cargo run -p lattice-faultsim --example seeds -- {seed} --log info"
            );
            None
        }
    }
}
