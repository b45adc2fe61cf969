//! Pools the waits of a scenario's disputes over many seeds, with what they cost, and shows where
//! the slowest spent their time.
//!
//!     cargo run --release -p lattice-testnet --example waits -- mixed --seeds 12 --slowest 5

use clap::Parser;
use lattice_ledger::{Class, Effects, Ledger, OpenBlock};
use lattice_planner::Planner;
use lattice_testnet::{
    floor::{Demand, floor_s, routine_share},
    plan::{Plan, Truth},
    records::BlockRecord,
    scenario::{Scenario, ScenarioArgs},
    sim::{TimingArgs, simulate_against, since_start},
    summary::Summary,
};
use rayon::prelude::*;
use std::collections::HashMap;

/// Set RAYON_NUM_THREADS to use fewer cores than all.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    #[arg(long, default_value = "12")]
    seeds: u64,
    /// How many of the slowest disputes to trace.
    #[arg(long, default_value = "0")]
    slowest: usize,
    /// Show what is open, and whom the planner has given up, every five seconds.
    #[arg(long)]
    timeline: bool,
    /// Also work out the least p99 that the lanes allow.
    #[arg(long)]
    floor: bool,
    #[command(flatten)]
    timing: TimingArgs,
}

const STAGES: [&str; 6] = ["logged", "backed", "classed", "opened", "quorum", "closed"];

/// A dispute's way, by the scenario's time.
#[derive(Default)]
struct Trace {
    /// Its count of reports at each height that changed it.
    reports: Vec<(f64, usize)>,
    stages_s: [f64; STAGES.len()],
    /// The estimate that refutes its backers.
    refuting_s: f64,
}

/// A stage that it never reached ends with its verdict.
fn stages_s(open: &OpenBlock, closed_us: u64) -> [f64; STAGES.len()] {
    let (opened_us, quorum_us) = open.dispute().map(|it| (it.opened_us, it.quorum_us)).unzip();
    [Some(open.logged_us), open.backed_us, open.classed_us, opened_us, quorum_us.flatten(), None]
        .map(|at_us| since_start(at_us.unwrap_or(closed_us)).as_secs_f64())
}

/// The mean age at which these disputes' blocks reached each stage.
fn mean_ages(disputes: &[&(BlockRecord, Trace)]) -> String {
    let mean = |sum_s: f64| sum_s / disputes.len().max(1) as f64;
    let stage = |(index, name): (usize, &str)| {
        let ages_s =
            disputes.iter().map(|(block, trace)| trace.stages_s[index] - block.submitted_s);
        format!("{name}={:.1} ", mean(ages_s.sum()))
    };
    let stages: String = STAGES.into_iter().enumerate().map(stage).collect();
    format!("{stages}final={:.1}", mean(disputes.iter().map(|(block, _)| wait_s(block)).sum()))
}

struct Run {
    summary: Summary,
    disputes: Vec<(BlockRecord, Trace)>,
    undisputed_s: Vec<f64>,
    heights: usize,
    reports: usize,
    /// Blocks that were refused undisputed, though enough liars had vouched to back them.
    let_off: usize,
    lane_s: f64,
    /// On idle lanes, and beside equal shares of the routine work.
    floors_s: Option<[f64; 2]>,
}

fn show(ledger: &Ledger, planner: &Planner) {
    let asked = |open| {
        let is_run = |&id: &u16| planner.was_asked(open, id) && !planner.is_written_off(id);
        ledger.seats().ids().filter(is_run).count()
    };
    let oldest_us = ledger.open_blocks().map(|open| ledger.now_us() - open.logged_us).max();
    let newest = ledger.open_blocks().max_by_key(|open| open.logged_us);
    println!(
        "{:4} s: {} verdicts, {} open, {} disputed, the oldest for {} s; \
         {} written off, {} named, {} runs asked for each; the newest skips {:?}",
        since_start(ledger.now_us()).as_secs(),
        ledger.verdict_count(),
        ledger.open_blocks().count(),
        ledger.disputes().count(),
        oldest_us.unwrap_or(0) / 1_000_000,
        ledger.seats().ids().filter(|&id| planner.is_written_off(id)).count(),
        planner.skipped().len(),
        ledger.open_blocks().map(asked).sum::<usize>() / ledger.open_blocks().count().max(1),
        newest.map(|open| open.order.walks.each_ref().map(|list| list.len())).unwrap_or_default(),
    );
}

fn run(args: &Args, scenario: Scenario) -> Run {
    let (mut shown, mut let_off) = (0, 0);
    let (mut traces, mut heights, mut reports) = (HashMap::<_, Trace>::new(), 0, 0);
    let watch = |ledger: &Ledger, planner: &Planner, effects: &Effects| {
        if args.timeline && std::mem::replace(&mut shown, ledger.now_us() / 5_000_000) != shown {
            show(ledger, planner);
        }
        (heights, reports) = (heights + 1, reports + effects.counted.len());
        let now_s = since_start(ledger.now_us()).as_secs_f64();
        for (block, _) in &effects.counted {
            let trace = &mut traces.entry((block.shard, block.slot)).or_default().reports;
            let count = trace.last().map_or(0, |&(_, count)| count);
            trace.pop_if(|(at_s, _)| *at_s == now_s);
            trace.push((now_s, count + 1));
        }
        for open in effects.closed.iter().filter(|open| open.dispute().is_some()) {
            let trace = traces.entry((open.block.shard, open.block.slot)).or_default();
            trace.stages_s = stages_s(open, ledger.now_us());
            let refuting_us = ledger.rules().estimate_refuting(open.backed_estimate_us());
            trace.refuting_s = refuting_us as f64 / 1e6;
        }
        for open in effects.closed.iter().filter(|open| open.dispute().is_none()) {
            let has_liars = open.evidence.len() >= ledger.rules().backers.into();
            let_off += usize::from(open.class == Some(Class::Bad) && has_liars);
        }
        Vec::new()
    };
    let plan = Plan::new(scenario);
    let records = simulate_against(plan.clone(), args.timing.timing(), |_, _| {}, watch);
    let (disputed, undisputed): (Vec<BlockRecord>, Vec<_>) =
        records.blocks.iter().partition(|block| block.disputed_s.is_some());
    let traced = |it: BlockRecord| (it, traces.remove(&(it.shard, it.slot)).unwrap_or_default());
    let disputes = Vec::from_iter(disputed.into_iter().map(traced));
    Run {
        summary: Summary::of(&records),
        floors_s: args.floor.then(|| floors_s(&plan, &disputes)),
        disputes,
        undisputed_s: undisputed.iter().map(wait_s).collect(),
        heights,
        reports,
        let_off,
        lane_s: records.measurements.usage.iter().map(|usage| usage.busy_us as f64 / 1e6).sum(),
    }
}

fn floors_s(plan: &Plan, disputes: &[(BlockRecord, Trace)]) -> [f64; 2] {
    let demand = |(record, trace): &(BlockRecord, Trace)| {
        let block = plan.block(record.shard, record.slot)?;
        let most_s = if block.truth == Truth::Good { f64::INFINITY } else { trace.refuting_s };
        Some(Demand { block, work_s: block.work.as_secs_f64().min(most_s) })
    };
    [0.0, routine_share(plan)]
        .map(|share| floor_s(plan, disputes.iter().filter_map(demand).collect(), share))
}

fn wait_s(block: &BlockRecord) -> f64 {
    block.final_s.unwrap_or(f64::INFINITY) - block.submitted_s
}

fn percentiles(waits_s: impl Iterator<Item = f64>) -> String {
    let mut waits_s: Vec<f64> = waits_s.collect();
    waits_s.sort_by(f64::total_cmp);
    let at = |percent: usize| waits_s.get((waits_s.len() * percent).div_ceil(100).max(1) - 1);
    [50, 90, 99, 100].map(|percent| at(percent).map_or("-".into(), |s| format!("{s:.1}"))).join("/")
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let scenario = args.scenario.plan()?.scenario;
    let seeds = (scenario.seed..scenario.seed + args.seeds).into_par_iter();
    let runs: Vec<Run> =
        seeds.map(|seed| run(&args, Scenario { seed, ..scenario.clone() })).collect();
    let mut disputes: Vec<_> = runs.iter().flat_map(|run| &run.disputes).collect();
    disputes.sort_by(|(a, _), (b, _)| wait_s(b).total_cmp(&wait_s(a)));
    for &dispute @ (block, trace) in disputes.iter().take(args.slowest) {
        let age_s = |at_s: f64| at_s - block.submitted_s;
        let counts =
            trace.reports.iter().map(|&(at_s, count)| format!(" {:.2}:{count}", age_s(at_s)));
        let kind = if block.truth == Truth::Invalid { "invalid " } else { "" };
        println!(
            "{kind}{} ms at {:.1} s, {}. Reports by age:{}",
            block.work_ms,
            block.submitted_s,
            mean_ages(&[dispute]),
            counts.collect::<String>()
        );
    }
    let sum = |figure: fn(&Run) -> f64| runs.iter().map(figure).sum::<f64>();
    let seconds = args.seeds as f64 * scenario.duration.as_secs_f64();
    let by_seed = |p99: fn(&Run) -> Option<f64>| {
        let mut all: Vec<f64> = runs.iter().filter_map(p99).collect();
        all.sort_by(f64::total_cmp);
        all.last().map_or("-".into(), |worst| format!("{:.1}/{worst:.1}", all[all.len() / 2]))
    };
    println!(
        "{}: p99 of the median/worst seed: disputed={} undisputed={} longest={} runs={} entries={}",
        scenario.name,
        by_seed(|run| Some(run.summary.whole.disputed_wait_s?.p99)),
        by_seed(|run| Some(run.summary.whole.undisputed_wait_s?.p99)),
        by_seed(|run| run.summary.longest_wait_s),
        by_seed(|run| run.summary.executions_per_block),
        by_seed(|run| run.summary.entries_per_block),
    );
    if runs.iter().any(|run| run.summary.floods.is_some()) {
        println!(
            "  on shards that do not flood: disputed={} undisputed={}",
            by_seed(|run| Some(run.summary.without_floods().disputed_wait_s?.p99)),
            by_seed(|run| Some(run.summary.without_floods().undisputed_wait_s?.p99)),
        );
    }
    if args.floor {
        println!(
            "  floor={} beside_seats={}",
            by_seed(|run| Some(run.floors_s?[0])),
            by_seed(|run| Some(run.floors_s?[1])),
        );
    }
    println!("  ages of all disputes: {}", mean_ages(&disputes));
    println!("  of the slowest 5%: {}", mean_ages(&disputes[..disputes.len().div_ceil(20)]));
    let logged = |(block, trace): &&(BlockRecord, Trace)| Some(block.final_s? - trace.stages_s[0]);
    let opened = |(block, _): &&(BlockRecord, Trace)| Some(block.final_s? - block.disputed_s?);
    println!(
        "  pooled p50/p90/p99/max: disputed={} logged={} opened={} undisputed={} punished={}/{} \
         slashes={} unbacked={} let_off={} rejected={} broken={} busy_lanes={:.0} \
         reports/dispute={:.0} reports/s={:.0} heights/s={:.2}",
        percentiles(disputes.iter().map(|(block, _)| wait_s(block))),
        percentiles(disputes.iter().filter_map(logged)),
        percentiles(disputes.iter().filter_map(opened)),
        percentiles(runs.iter().flat_map(|run| run.undisputed_s.iter().copied())),
        sum(|run| run.summary.whole.bad_punished as f64),
        sum(|run| run.summary.whole.bad_blocks as f64),
        sum(|run| run.summary.slashes as f64),
        sum(|run| run.summary.whole.bad_unbacked as f64),
        sum(|run| run.let_off as f64),
        sum(|run| run.summary.whole.good_rejected as f64),
        runs.iter().filter(|run| !run.summary.promises_held).count(),
        sum(|run| run.lane_s) / seconds,
        disputes.iter().filter_map(|(_, trace)| Some(trace.reports.last()?.1 as f64)).sum::<f64>()
            / disputes.len().max(1) as f64,
        sum(|run| run.reports as f64) / seconds,
        sum(|run| run.heights as f64) / seconds,
    );
    Ok(())
}
