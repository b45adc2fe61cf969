//! What a height of routine blocks costs a leader and a voter, step by step (`journal/cost-of-a-vouch.md`).
//!
//!     cargo run --release -p lattice-planner --example height -- VALIDATORS BLOCKS_A_SECOND

use lattice_ledger::{Chance, Ledger};
use lattice_planner::{Planner, Pool};
use lattice_protocol::*;
use std::{
    collections::BTreeMap,
    error::Error,
    hint::black_box,
    time::{Duration, Instant},
};

const SHARDS: u16 = 341;
const STEP_US: u64 = 250_000;
const WARM_UP_HEIGHTS: u64 = 20;
const HEIGHTS: u64 = 40;
/// Each step counts with its least time, which leaves out a busy host's interruptions.
const PASSES: usize = 3;

#[derive(Default)]
struct Steps(BTreeMap<&'static str, Duration>);

impl Steps {
    fn time<T>(&mut self, name: &'static str, mut step: impl FnMut() -> T) -> T {
        let mut pass = || {
            let began = Instant::now();
            (black_box(step()), began.elapsed())
        };
        let passes = (0..PASSES).map(|_| pass());
        let (outcome, least) = passes.min_by_key(|it| it.1).expect("there are passes");
        *self.0.entry(name).or_default() += least;
        outcome
    }
}

/// Between 0 and 1,000, and the same in every run.
fn noise(parts: [u64; 3]) -> u64 {
    let digest = Digest::of(&[parts.map(u64::to_be_bytes).as_flattened()]);
    u64::from_be_bytes(*digest.0.first_chunk().expect("a digest is longer")) % 1000
}

/// Those who have been asked answer two to four heights after the block.
fn lines(ledger: &Ledger, planner: &Planner, validator: ValidatorId) -> Vec<(BlockRef, Reading)> {
    let asked = ledger.open_blocks().filter(|open| planner.was_asked(open, validator));
    let line = |open: &lattice_ledger::OpenBlock| {
        let luck = noise([validator.into(), open.block.shard.into(), open.block.slot.into()]);
        let (time_us, probe_ns) = (130_000 + 40 * luck, 990_000 + 20 * luck as u32);
        let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm: 1_000_000, probe_ns };
        let is_done = ledger.now_us() >= open.logged_us + STEP_US * (1 + luck / 450);
        (is_done && !open.has_answered(validator)).then_some((open.reference, reading))
    };
    asked.filter_map(line).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, validators, rate] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give the number of validators, and the blocks a second".into());
    };
    let (validators, rate): (u16, u64) = (validators.parse()?, rate.parse()?);
    let rules = Rules { validators, shards: SHARDS, checkers: 32, ..Rules::default() };
    rules.validate()?;
    let committee = Committee::new(Genesis::for_test(0, rules.clone(), |_| String::new()))?;
    let network = committee.id();
    let secrets = Vec::from_iter((0..validators).map(|id| Secret::test_validator(0, id)));
    let producers = Vec::from_iter((0..SHARDS).map(|shard| Secret::test_producer(0, shard)));
    let (mut ledger, mut planner) = (Ledger::new(&rules), Planner::default());
    let (mut steps, mut counts) = (Steps::default(), [0; 3]);
    for height in 0..WARM_UP_HEIGHTS + HEIGHTS {
        if height == WARM_UP_HEIGHTS {
            (steps, counts) = <_>::default();
        }
        let (mut alone, mut briefs) = (Vec::new(), Vec::new());
        for (validator, secret) in (0..).zip(&secrets) {
            let lines = lines(&ledger, &planner, validator);
            let sheet = secret.sign(network, Sheet { validator, front: None, lines });
            briefs.push(BriefSheet::of(&sheet, 0, |_| true));
            if height == 0 {
                let (seen_us, count) = (0, 10.try_into()?);
                let hello = Hello { validator, seen_us, probe_ns: 1_000_000 };
                alone.push((validator, Entry::Hello(secret.sign(network, hello))));
                let lanes = Lanes { validator, seen_us, count, executor: <_>::default() };
                alone.push((validator, Entry::Lanes(secret.sign(network, lanes))));
            }
        }
        let due = |height: u64| height.saturating_sub(1) * STEP_US * rate / 1_000_000;
        for nth in due(height)..due(height + 1) {
            let (shard, slot) = ((nth % u64::from(SHARDS)) as u16, nth as u32 / u32::from(SHARDS));
            let block =
                Block { shard, slot, units: 1, salt: <_>::default(), result: <_>::default() };
            let block = producers[usize::from(shard)].sign(network, block);
            alone.push((shard % validators, Entry::Block(block.into())));
        }

        let pool = || {
            let mut pool = Pool::default();
            alone.iter().for_each(|&(peer, entry)| pool.add(peer, vec![entry]));
            briefs.iter().for_each(|brief| pool.add_brief(brief.validator, brief.clone()));
            pool.read_briefs(&ledger);
            pool
        };
        let mut pools = [(); PASSES].map(|()| pool());
        let pool = steps.time("1 leader: reading sheets", pool);
        steps.time("2 leader: one look at its pace", || {
            planner.pace(&pool, &ledger, <_>::default())
        });
        let mut pools = pools.iter_mut();
        let room = planner.batch_room(&ledger);
        let batch = steps.time("3 leader: choosing", || {
            pools.next().expect("one for each pass").select(&ledger, &planner, room, |_, _| true)
        });
        let are_signed = || committee.verify_with_sheets(&batch.entries, &batch.sheets);
        assert!(steps.time("4 all: signatures", are_signed));
        let vouches = batch.sheets.iter().flat_map(|sheet| sheet.message.entries());
        let entries = Vec::from_iter(batch.entries.iter().copied().chain(vouches));
        let beacon = Digest::of(&[&height.to_be_bytes()]);
        let chance = Chance { beacon, term: height / 4, starts_term: height.is_multiple_of(4) };
        let (next, effects) = steps.time("5 all: ledger", || {
            let mut next = ledger.clone();
            let effects = next.apply(height * STEP_US, chance, &entries, planner.skipped());
            (next, effects)
        });
        ledger = next;
        planner = steps.time("6 all, after the vote: plan", || {
            let mut next = planner.clone();
            next.follow(&ledger, &effects);
            next
        });
        let signatures = batch.entries.len() + batch.sheets.len();
        let these = [effects.verdicts.len(), effects.vouches, signatures];
        counts.iter_mut().zip(these).for_each(|(sum, count)| *sum += count as u64);
    }
    let [verdicts, vouches, signatures] = counts.map(|sum| sum / HEIGHTS);
    println!("A height has {verdicts} verdicts, {vouches} vouches and {signatures} signatures.");
    println!("{:32} {:>6} {:>11}", "step", "ms", "µs a vouch");
    for (name, took) in steps.0 {
        let took_us = took.as_secs_f64() * 1e6 / HEIGHTS as f64;
        println!("{name:32} {:6.2} {:11.2}", took_us / 1e3, took_us / vouches as f64);
    }
    Ok(())
}
