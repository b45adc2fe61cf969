//! Looks for free disputes: blocks tuned so that lying backers and a false objector all go
//! unslashed. Prints a table row for each block time, with a column for each number of colluders.
//!
//!     cargo run --release -p lattice-testnet --example depth -- --help

use clap::{Parser, ValueEnum};
use lattice_ledger::Ledger;
use lattice_protocol::{
    BlockRef, Entry, Finding, Reading, Report, Role, Signed, ValidatorId, Verdict,
};
use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate_with},
};
use rayon::prelude::*;
use std::time::Duration;

const WORK_MS: [u64; 15] =
    [500, 1000, 1500, 1800, 2000, 2200, 2500, 2800, 3000, 3500, 4000, 6000, 9000, 12_000, 15_000];
/// Besides the backers and the objector, who bring the last column to about a third.
const COLLUDERS: [u16; 4] = [0, 100, 200, 290];

/// Each cell is the percentage of disputes that slashed no one, then of those that left a backer
/// unslashed. Set RAYON_NUM_THREADS to use fewer cores than all.
#[derive(Parser)]
struct Args {
    /// The rules' depth.
    #[arg(long, default_value = "2.5s")]
    depth: String,
    /// What the colluders do in the dispute.
    #[arg(long, value_enum, default_value = "cover")]
    colluders: Tactic,
    /// Submits two such blocks at once, so that the lanes hurry.
    #[arg(long)]
    pairs: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Tactic {
    /// Claim what the backers claimed.
    Cover,
    /// Say nothing.
    Withhold,
}

fn plan(args: &Args, work_ms: u64, colluders: u16) -> anyhow::Result<Plan> {
    let shards = 1 + u8::from(args.pairs);
    let withhold = match args.colluders {
        Tactic::Cover => "",
        Tactic::Withhold => "[[event]]\nat = '0s'\nkind = 'withhold'\ngroup = 'colluders'",
    };
    let mut plan = Plan::new(Scenario::parse(&format!(
        "duration = '20m'
        network = {{ shards = {shards}, slot = '1m' }}
        rules = {{ depth = '{}' }}
        groups = {{ colluders = {{ count = {colluders} }}, objectors = {{ count = 600 }} }}
        [[event]]
        at = '0s'
        kind = 'false-timeouts'
        group = 'objectors'
        per_minute = 1000
        {withhold}",
        args.depth
    ))?);
    for block in &mut plan.blocks {
        block.work = Duration::from_millis(work_ms);
        block.due =
            Duration::from_millis(60_000 * u64::from(block.slot) + 100 * u64::from(block.shard));
    }
    Ok(plan)
}

/// The highest claim that a backer may make, which is the hardest to refute.
fn vouch(ledger: &Ledger, validator: ValidatorId, block: BlockRef) -> Option<Entry> {
    let probe_ns = ledger.calibration(validator)?.profile.probe.scale(1) as u32;
    let ratio_ppm = ledger.ratio_ppm(validator)?;
    let time_us = ledger.rules().back_limit_us * u64::from(ratio_ppm) / 1_000_000;
    let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm, probe_ns };
    let message = Report { validator, block, reading };
    Some(Entry::Report(Signed { message, signature: Default::default() }))
}

fn cell(args: &Args, work_ms: u64, colluders: u16) -> anyhow::Result<String> {
    let plan = plan(args, work_ms, colluders)?;
    let members = plan.groups["colluders"].clone();
    let tamper = |ledger: &Ledger, entry: &mut Entry| {
        let lie = entry.validator().zip(entry.subject()).and_then(|(validator, block)| {
            let open = ledger.open_block(block.shard, block.slot)?;
            let backs = open.order.first(open.backing_margin.into()).contains(&validator);
            vouch(ledger, validator, block).filter(|_| backs || members.contains(&validator))
        });
        *entry = lie.unwrap_or(*entry);
    };
    let mut verdicts = simulate_with(plan, Timing::default(), tamper, |_, _| {}).verdicts;
    verdicts.retain(|verdict| verdict.disputed);
    let percent = |test: fn(&&Verdict) -> bool| {
        100 * verdicts.iter().filter(test).count() / verdicts.len().max(1)
    };
    let spares_a_backer = |verdict: &&Verdict| {
        let mut backers = verdict.reports.iter().filter(|report| report.role == Role::Backer);
        backers.any(|backer| !verdict.slashed.contains(&backer.validator))
    };
    Ok(format!("{} / {}", percent(|verdict| verdict.slashed.is_empty()), percent(spares_a_backer)))
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let row = |&work_ms: &u64| {
        let cells = COLLUDERS.iter().map(|&colluders| cell(&args, work_ms, colluders));
        let cells = cells.collect::<anyhow::Result<Vec<_>>>()?;
        Ok(format!("| {} s | {} |", work_ms as f64 / 1000.0, cells.join(" | ")))
    };
    let rows = WORK_MS.par_iter().map(row).collect::<anyhow::Result<Vec<_>>>()?;
    let heads = COLLUDERS.map(|count| count.to_string()).join(" | ");
    println!("| Block | {heads} |\n{}|\n{}", "|---".repeat(COLLUDERS.len() + 1), rows.join("\n"));
    Ok(())
}
