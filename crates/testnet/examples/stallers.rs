//! Simulates a stalling third against good blocks, and prints one line for each seed.
//!
//! `cargo run --release -p lattice-testnet --example stallers -- --work 800ms --targets bursts --percent 40`

use clap::Parser;
use lattice_protocol::Decision;
use lattice_testnet::{plan::Plan, scenario::Scenario, stalling::Tactic};
use std::{ops::Range, time::Duration};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    tactic: Tactic,
    #[arg(long, default_value_t = 900)]
    validators: u16,
    /// How many of the faulty third are down instead.
    #[arg(long, default_value_t = 0)]
    down: u16,
    /// Which machines are the stallers': random, fastest or slowest.
    #[arg(long, default_value = "random")]
    pick: String,
    /// As leaders, the stallers drop the entries of this share of the others.
    #[arg(long)]
    censor_percent: Option<u16>,
    /// They also make their heights as slow as they can without losing their terms.
    #[arg(long)]
    lag: bool,
    /// Every block's length. By default they vary, as in scenarios.
    #[arg(long, value_parser = humantime::parse_duration)]
    work: Option<Duration>,
    #[arg(long, default_value = "420s")]
    duration: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

impl Args {
    fn seeds(&self) -> Range<u64> {
        self.seed..self.seed + self.seeds
    }

    fn plan(&self, seed: u64) -> anyhow::Result<Plan> {
        let Self { validators, down, pick, duration, .. } = self;
        let mut sized = Scenario::parse("duration = '1s'")?;
        sized.resize(*validators)?;
        let (rules, stallers) = (sized.rules, (validators / 3).saturating_sub(*down));
        let mut text = format!(
            "seed = {seed}\nduration = '{duration}'\n\
             network = {{ validators = {validators}, shards = {}, backers = {}, checkers = {} }}\n\
             groups.stallers = {{ count = {stallers}, pick = '{pick}' }}\n",
            rules.shards, rules.backers, rules.checkers
        );
        if *down > 0 {
            text += &format!("groups.down = {{ count = {down}, pick = '{pick}' }}\n");
            text += "[[event]]\nat = '20s'\nkind = 'crash'\ngroup = 'down'\n";
        }
        if self.censor_percent.is_some() {
            text += "[[event]]\nat = '20s'\nkind = 'censor'\ngroup = 'stallers'\n";
        }
        if self.lag {
            text += "[[event]]\nat = '20s'\nkind = 'lag'\ngroup = 'stallers'\ndelay = '1200ms'\n";
        }
        let mut plan = Plan::new(Scenario::parse(&text)?);
        let is_spared = |id: &u16| self.censor_percent.is_some_and(|share| id * 37 % 100 >= share);
        plan.spared_by_censors = (0..*validators).filter(is_spared).collect();
        plan.blocks.iter_mut().for_each(|block| block.work = self.work.unwrap_or(block.work));
        Ok(plan)
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    for seed in args.seeds() {
        let plan = args.plan(seed)?;
        let stallers = plan.groups["stallers"].clone();
        let records = args.tactic.simulate(plan, &stallers, |_, _| {});
        let verdicts = &records.verdicts;
        let rejected = verdicts.iter().filter(|v| v.decision == Decision::Reject).count();
        let disputed = verdicts.iter().filter(|v| v.disputed).count();
        let mut waits_us: Vec<u64> = verdicts.iter().map(|v| v.closed_us - v.logged_us).collect();
        waits_us.sort_unstable();
        let [median, p99, longest] = [50, 99, 100]
            .map(|percent| waits_us[(waits_us.len() - 1) * percent / 100] as f64 / 1e6);
        println!(
            "seed {seed}: {rejected} of {} rejected, {disputed} disputed; \
             waits {median:.1} s median, {p99:.1} s p99, {longest:.1} s at most",
            verdicts.len()
        );
    }
    Ok(())
}
