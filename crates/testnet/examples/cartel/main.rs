//! Simulates a third that lies in concert, with the producers of some shards, and prints one line
//! for each seed. It exits with 1 if an honest validator is slashed or a verdict breaks P1, P3 or P4.
//!
//! `cargo run --release -p lattice-testnet --example cartel -- --seats unable --work 800ms`
//!
//! `cargo run --release -p lattice-testnet --example cartel -- --draw --seeds 200`

mod draw;
mod liars;
mod replays;
mod tactic;
mod tally;

use clap::Parser;
use humantime::parse_duration;
use lattice_testnet::{
    audit::{Audit, Promise},
    plan::{Plan, Truth},
    scenario::Scenario,
    sim::{Timing, simulate_against},
};
use liars::{Liars, Memory};
use rayon::prelude::*;
use std::{process::ExitCode, time::Duration};
use tactic::Tactic;
use tally::Tally;

/// Set RAYON_NUM_THREADS to use fewer cores than all.
#[derive(Parser)]
struct Args {
    /// Each seed draws an attack on a small network, in place of all other options.
    #[arg(long)]
    draw: bool,
    #[command(flatten)]
    tactic: Tactic,
    #[arg(long, default_value_t = 900)]
    validators: u16,
    /// By default all that may be faulty.
    #[arg(long)]
    liars: Option<u16>,
    /// Which machines are theirs: random, fastest or slowest.
    #[arg(long, default_value = "random")]
    pick: String,
    /// As leaders they log only each other's entries, name the honest, and take their time.
    #[arg(long)]
    censor: bool,
    /// Every good block's length. By default they vary, as in scenarios.
    #[arg(long, value_parser = parse_duration)]
    work: Option<Duration>,
    /// The median of those varying lengths.
    #[arg(long, default_value = "300ms")]
    median: String,
    /// The workload: chain, or memory with its uneven units.
    #[arg(long, default_value = "chain")]
    workload: String,
    /// So many honest machines change their speed, in the second minute.
    #[arg(long, default_value_t = 0)]
    upgraded: u16,
    #[arg(long, default_value_t = 0.04)]
    jitter: f64,
    /// The share of machines that are 3 to 10 times off on blocks.
    #[arg(long, default_value_t = 0.0)]
    misfits: f64,
    /// The time between heights. By default the planner's pace.
    #[arg(long, value_parser = parse_duration)]
    height: Option<Duration>,
    /// The producers of so many shards are in the cartel.
    #[arg(long, default_value_t = 0)]
    producers: u16,
    /// The time between their blocks.
    #[arg(long, default_value = "5s")]
    their_slot: String,
    /// The length of their blocks.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    their_work: Duration,
    /// Only one in so many of their blocks is like that, and the rest are good.
    #[arg(long, default_value_t = 1)]
    one_in: u32,
    /// They keep their data from so many of the honest, the fastest first.
    #[arg(long, default_value_t = 0)]
    starved: u16,
    #[arg(long, default_value = "240s")]
    duration: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

impl Args {
    fn plan(&self, seed: u64) -> anyhow::Result<Plan> {
        let Self { validators, pick, jitter, misfits, producers, their_slot, duration, .. } = self;
        // The seats of `lattice genesis`, and as much routine work for each lane as at 900.
        let (backers, checkers) = (3.min(validators / 4), 30.min(validators / 3));
        let shards = (3 * validators / 2 / (backers + checkers)).min(40);
        let mut text = format!(
            "seed = {seed}\nduration = '{duration}'\nhardware = {{ jitter = {jitter}, misfits = {misfits} }}\n\
             network = {{ validators = {validators}, shards = {shards}, backers = {backers}, checkers = {checkers} }}\n\
             groups.liars = {{ count = {}, pick = '{pick}' }}\n",
            self.liars.unwrap_or(validators / 3).max(1)
        );
        let Self { median, workload, upgraded, .. } = self;
        text += &format!("traffic.work = '{median}'\ntraffic.workload = '{workload}'\n");
        if *producers > 0 {
            text +=
                &format!("traffic.hot_shards = {producers}\ntraffic.hot_slot = '{their_slot}'\n");
        }
        if *upgraded > 0 {
            text += &format!("groups.upgraded = {{ count = {upgraded} }}\n");
        }
        text += "[[event]]\nat = '0s'\nkind = 'slow-blocks'\nper_minute = 0.001\nwork = '30s'\n\
                 group = 'liars'\ndata_for = 'all'\n\
                 [[event]]\nat = '0s'\nkind = 'withhold'\ngroup = 'liars'\n";
        // Their lanes are silent, so this only tells the audit that their plain reports are lies.
        text += "[[event]]\nat = '0s'\nkind = 'misreport'\ngroup = 'liars'\nfactor = 1.001\n";
        if self.censor {
            text += "[[event]]\nat = '20s'\nkind = 'censor'\ngroup = 'liars'\n\
                     [[event]]\nat = '20s'\nkind = 'lag'\ngroup = 'liars'\ndelay = '300ms'\n";
        }
        if *upgraded > 0 {
            text += "[[event]]\nat = '60s'\nuntil = '120s'\nkind = 'hardware-change'\n\
                     group = 'upgraded'\nfactor = 0.6\n";
        }
        let mut plan = Plan::new(Scenario::parse(&text)?);
        for block in &mut plan.blocks {
            let is_theirs = block.shard < *producers && block.slot.is_multiple_of(self.one_in);
            if is_theirs && block.due >= Duration::from_secs(20) {
                (block.truth, block.work, block.spoiled_by) =
                    (Truth::Slow, self.their_work, Some(0));
            } else {
                block.work = self.work.unwrap_or(block.work);
            }
        }
        let mut fed: Vec<u16> =
            (0..*validators).filter(|id| !plan.groups["liars"].contains(id)).collect();
        let slowness = |id: &u16| plan.machines[usize::from(*id)].slowness;
        fed.sort_by(|a, b| slowness(a).total_cmp(&slowness(b)));
        plan.groups.insert("fed".into(), fed.split_off(self.starved.into()));
        plan.scenario.events[0].data_for = Some("fed".into());
        Ok(plan)
    }

    /// Its line, and whether it did no more than noise beside a third of liars can.
    fn attack(&self, seed: u64) -> anyhow::Result<(String, bool)> {
        if self.draw {
            let words = draw::attack(seed);
            let args = Self::try_parse_from(["cartel"].into_iter().chain(words.split(' ')))?;
            return args.attack(seed).map(|(line, is_safe)| (format!("{line} | {words}"), is_safe));
        }
        let plan = self.plan(seed)?;
        let liars = Liars::new(self.tactic, &plan);
        let (mut memory, mut tally) = (Memory::default(), Tally::default());
        let records = simulate_against(
            plan.clone(),
            Timing { height_interval: self.height, ..Timing::default() },
            |ledger, entry| liars.tamper(ledger, entry),
            |ledger, planner, effects| {
                tally.note(&plan, ledger, effects);
                liars.answers(&mut memory, ledger, planner, effects)
            },
        );
        let (broken, line) = (Audit::of(&records).broken(), tally.line(&records, self.producers));
        let is_safe = tally.unexplained == 0
            && broken.iter().all(|promise| matches!(promise, Promise::P5 | Promise::P7));
        Ok((format!("seed {seed}: broken {broken:?} | {line}"), is_safe))
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let run = |seed| {
        let (line, is_safe) = args.attack(seed)?;
        println!("{line}");
        Ok(is_safe)
    };
    let seeds = (args.seed..args.seed + args.seeds).into_par_iter();
    let safe = seeds.map(run).collect::<anyhow::Result<Vec<_>>>()?;
    Ok(if safe.contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

#[test]
fn no_drawn_attack_slashes_an_honest_validator() {
    let args = Args::parse_from(["cartel", "--draw"]);
    for seed in 0..100 {
        let (line, is_safe) = args.attack(seed).unwrap();
        assert!(is_safe, "{line}");
    }
}
