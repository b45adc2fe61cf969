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
        let (mut last, mut prev) = (0, None::<lattice_ledger::Ledger>); // TRACE
        let records = args.tactic.simulate(plan, &stallers, |l, e| { // TRACE
            use lattice_ledger::{Phase::*, Answer::*}; // TRACE
            if std::env::var_os("TRACE").is_none() { return; } // TRACE
            let c = |s: &[lattice_ledger::Seat]| [true, false].map(|liar| [Reported, Passed, Awaited, Lapsed].map(|x| s.iter().filter(|s| s.answer == x && stallers.contains(&s.validator) == liar).count())); // TRACE
            for v in e.verdicts.iter().filter(|v| v.decision == Decision::Reject) { if let Some(o) = prev.as_ref().and_then(|p| p.open_block(v.shard, v.slot)) { let age = |t: u64| (t - o.logged_us) / 1_000_000; // TRACE
                println!("REJ t={} age={} start={:?} backed={:?} backers={:?} checkers={:?} rounds={:?}", l.now_us()/1000000, age(l.now_us()), o.backers.first().map(|s| age(s.drawn_us)), o.checkers.first().map(|s| age(s.drawn_us)), c(&o.backers), c(&o.checkers), o.checkers.chunk_by(|a,b| a.drawn_us==b.drawn_us).map(|r| (age(r[0].drawn_us), r.len())).collect::<Vec<_>>()); } } // TRACE
            prev = Some(l.clone()); // TRACE
            thread_local! { static ACC: std::cell::RefCell<Vec<std::sync::Arc<lattice_ledger::OpenBlock>>> = Default::default(); } // TRACE
            ACC.with_borrow_mut(|acc| { acc.extend(e.accepted.iter().cloned()); // TRACE
            if l.now_us() > last + 10_000_000 { last = l.now_us(); let p = |p| l.open_blocks().filter(|o| o.phase == p).count(); // TRACE
                let sum = |f: &dyn Fn(&lattice_ledger::OpenBlock) -> usize| acc.iter().map(|o| f(o)).sum::<usize>() / acc.len().max(1); // TRACE
                let skip = |liar| { let s: Vec<_> = acc.iter().flat_map(|o| &o.checkers).filter(|s| stallers.contains(&s.validator) == liar).collect(); 100 * s.iter().filter(|s| s.unsuspected_weight.is_none()).count() / s.len().max(1) }; // TRACE
                println!("t={} q={} b={} c={} absent={} done={} backers={} hv={} checkers={} ha={} skipped liar={}% honest={}% back_ms={}", last/1000000, p(Queued), p(Backing), p(Checking), l.validators().iter().filter(|v| v.absent.is_some()).count(), acc.len(), sum(&|o| o.backers.len()), sum(&|o| c(&o.backers)[1][0]), sum(&|o| o.checkers.len()), sum(&|o| c(&o.checkers)[1][0]), skip(true), skip(false), sum(&|o| (o.checkers[0].drawn_us - o.backers[0].drawn_us) as usize / 1000)); acc.clear(); } }); // TRACE
        }); // TRACE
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
