//! Clocks that are much further off than seeds draw them.

use super::plan;
use crate::{Plan, plan::Fault, run};
use rayon::prelude::*;

/// Three of four are up for five minutes.
fn heights(clocks_permille: [u64; 3]) -> u64 {
    let down = Fault::Pause { machine: 3, lasts: 300_000, clock_runs: true };
    let mut plan = Plan { last_blocks: Vec::new(), ..plan(4, 300_000, vec![(5000, down)]) };
    plan.hosts.iter_mut().zip(clocks_permille).for_each(|(host, it)| host.clock_permille = it);
    run(&plan).unwrap_or_else(|error| panic!("{clocks_permille:?}: {error:#}")).heights
}

#[test]
fn a_needed_voter_with_a_slow_clock_lengthens_no_height() {
    let clocks = [1000, 917, 800].map(|slow| [1000, slow, 1000]);
    let heights: Vec<_> = clocks.into_par_iter().chain([[917, 917, 1000]]).map(heights).collect();
    assert!(heights.iter().all(|&it| it > heights[0] * 2 / 3), "{heights:?}");
}

/// Heights grow until it has compared clocks, and take a while to shrink again.
#[test]
fn one_that_is_two_fifths_slow_costs_no_block_its_minute() {
    assert!(heights([1000, 600, 1000]) > 300);
}
