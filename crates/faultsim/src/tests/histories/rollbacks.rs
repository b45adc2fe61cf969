//! The first of the sweep in `plan/rollbacks.rs`, and the seed that led to it.

use crate::{Outcome, Plan, Summary, run};

#[track_caller]
fn passed(seed: u64) -> Summary {
    run(&Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"))
}

#[test]
fn seed_20252189_replaces_nothing_final() {
    passed(20_252_189);
}

#[test]
fn each_kind_of_witness_keeps_every_final_header() {
    for seed in (90_000_000..).take(9) {
        assert_eq!(passed(seed).verdicts_given_up, 0, "seed {seed}");
    }
}

#[test]
fn none_of_them_stops_a_network_that_has_only_lost_power() {
    for seed in (91_000_000..).take(9) {
        assert_eq!(passed(seed).outcome, Outcome::Recovered, "seed {seed}");
    }
}
