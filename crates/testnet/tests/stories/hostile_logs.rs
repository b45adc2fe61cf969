//! A lying leader's batches and lists must not crash the planner, which every node runs on them.

#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;

use harness::*;
use lattice_planner::{BatchRoom, Planner, Pool};
use lattice_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

fn pick<T: Copy>(rng: &mut ChaCha8Rng, among: &[T]) -> T {
    *among.choose(rng).unwrap()
}

fn wild_reading(rng: &mut ChaCha8Rng) -> Reading {
    use Finding::*;
    Reading {
        finding: pick(rng, &[Valid, Valid, Unfinished, Timeout, Invalid]),
        time_us: pick(rng, &[0, 1, 99_000, SECOND, 3 * SECOND, 29 * SECOND, 1 << 44, u64::MAX]),
        ratio_ppm: pick(rng, &[0, 100_000, 1_000_000, 10_000_000, u32::MAX]),
        probe_ns: pick(rng, &[0, 1, PROBE_NS, u32::MAX]),
    }
}

/// The first third are liars. The others tell the truth, or cannot run the block.
fn entry(rng: &mut ChaCha8Rng, net: &Net) -> Entry {
    let validators = net.ledger.rules().validators;
    let validator = rng.random_range(0..validators);
    let open: Vec<_> = net.ledger.open_blocks().map(|open| open.reference).collect();
    let Some(&about) = open.choose(rng).filter(|_| rng.random_bool(0.97)) else {
        let slot = rng.random_range(0..500);
        let block = block(rng.random_range(0..4), pick(rng, &[slot, u32::MAX - slot]));
        return Entry::Block(signed(Block { units: pick(rng, &[0, u64::MAX]), ..block }));
    };
    match (validator < validators / 3, rng.random_range(0..12)) {
        (_, 0) => unable(validator, about),
        (false, 1..=6) => read(validator, about, valid(400)),
        (false, _) => report(validator, about, valid(400).guarded()),
        (true, 1) => pass(validator, about),
        (true, 2) => net.hello(validator, wild_reading(rng).probe_ns),
        (true, 3) => net.lanes(validator, pick(rng, &[1, 64])),
        (true, 4) => {
            let estimate_us = pick(rng, &[0, 1, 400_000, u32::MAX]);
            let cause = PassCause::Unsure { estimate_us };
            Entry::Pass(signed(Pass { validator, block: about, cause }))
        }
        (true, 5 | 6) => read(validator, about, wild_reading(rng)),
        (true, 7) => report(validator, about, wild_reading(rng).guarded()),
        (true, _) => report(validator, about, wild_reading(rng)),
    }
}

#[test]
fn any_log_gives_a_plan_and_a_batch() {
    for seed in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let validators = pick(rng, &[4, 6, 7, 13, 31, 100]);
        let rules = rules(validators, 3.min(validators / 4), 30.min(validators / 3));
        let (mut net, mut planner) = (Net::cold(Rules { shards: 3, ..rules }), Planner::default());
        for height in 0..300 {
            let mut batch = || -> Vec<_> {
                (0..rng.random_range(0..2 * validators)).map(|_| entry(rng, &net)).collect()
            };
            let (entries, offered) = (batch(), batch());
            net.skipped = (0..validators).map(|_| rng.random_range(0..validators + 2)).collect();
            let effects = match height {
                5 => net.greet(validators / 3..validators),
                _ => net.after(pick(rng, &[0, 1, SECOND / 3, SECOND / 3, 10 * SECOND]), &entries),
            };
            planner.follow(&net.ledger, &effects);
            assert!(planner.skipped().len() <= usize::from(validators / 3));
            for duty in (0..validators).flat_map(|id| planner.agenda(&net.ledger, id).duties) {
                assert!(duty.depth_us <= duty.reach_us, "seed {seed}: {duty:?}");
                assert!(duty.reach_us <= rules.check_limit_us, "seed {seed}: {duty:?}");
            }
            let mut pool = Pool::default();
            pool.add(0, offered);
            assert!(
                planner.pace(&pool, &net.ledger, Duration::from_secs(10)) < Duration::from_secs(1)
            );
            assert!(
                pool.select(&net.ledger, &planner, BatchRoom::of(20), |_, _| true).entries.len()
                    <= 20
            );
        }
        assert!(net.ledger.verdict_count() > 0, "seed {seed}");
    }
}
