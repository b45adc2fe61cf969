//! Whom the ledger flags, with the real planner and lanes.

use lattice_protocol::Work;
use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate_with},
};
use rayon::prelude::*;
use std::collections::BTreeSet;

/// By validator: its counts at the end, and every flag that it has had.
fn run(setting: &str, seed: u64) -> (Plan, Vec<(Work, BTreeSet<&'static str>)>) {
    let plan = Plan::new(Scenario { seed, ..Scenario::parse(setting).unwrap() });
    let mut seen = vec![<(Work, BTreeSet<_>)>::default(); plan.rules().validators.into()];
    simulate_with(
        plan.clone(),
        Timing::default(),
        |_, _| {},
        |ledger, _| {
            for ((last, flags), work) in seen.iter_mut().zip(ledger.all_work()) {
                flags.extend(work.flags());
                *last = work;
            }
        },
    );
    (plan, seen)
}

fn assert_flags(setting: &str, seeds: u64) {
    (1..=seeds).into_par_iter().for_each(|seed| {
        let (plan, seen) = run(setting, seed);
        for (id, (work, ever)) in (0..).zip(seen) {
            let is_in = |group| plan.groups.get(group).is_some_and(|it| it.contains(&id));
            let due =
                [("idle", "idle"), ("liars", "often-refuted")].into_iter().filter(|it| is_in(it.0));
            assert!(
                due.map(|it| it.1).eq(ever.clone()),
                "seed {seed}, validator {id}: {ever:?}, {work}\n{:?}\n{setting}",
                plan.machines[usize::from(id)]
            );
        }
    });
}

/// The slowest machines begin about twice as slow as the median.
#[test]
fn the_idle_and_the_lying_are_flagged_and_machines_five_times_slower_never() {
    for (network, each) in [
        ("validators = 7, shards = 2, slot = '2s', backers = 1, checkers = 2", 1),
        ("validators = 10, shards = 2, slot = '2s', backers = 2, checkers = 3", 1),
        ("validators = 30, shards = 3, slot = '2s', backers = 3, checkers = 10", 3),
        ("validators = 100, shards = 8", 8),
    ] {
        let setting = format!(
            "duration = '4m'
            network = {{ {network} }}
            hardware.jitter = 0.12
            traffic.work = '550ms'
            groups.idle.count = {each}
            groups.liars.count = {each}
            groups.slow = {{ count = {each}, pick = 'slowest' }}
            event = [
                {{ at = '0s', kind = 'withhold', group = 'idle' }},
                {{ at = '0s', kind = 'misreport', group = 'liars', factor = 0.15, unstaked = true }},
                {{ at = '0s', until = '5s', kind = 'hardware-change', group = 'slow', factor = 2.8 }},
            ]"
        );
        assert_flags(&setting, 4);
    }
}

#[test]
fn so_is_a_whole_third_that_understates_every_block() {
    let setting = "duration = '4m'
        network = { validators = 100, shards = 8 }
        hardware.jitter = 0.12
        traffic.work = '550ms'
        groups.liars.count = 33
        event = [{ at = '0s', kind = 'misreport', group = 'liars', factor = 0.15, unstaked = true }]";
    assert_flags(setting, 4);
}

/// Their ratios are about 9, 15 and 40. Beyond ten, a reading is no vote (E3).
#[test]
fn a_slow_machine_that_no_block_waits_for_clears_itself_with_late_readings() {
    [3.5, 6.0, 16.0].into_par_iter().for_each(|factor| {
        let setting = format!(
            "duration = '8m'
            network = {{ validators = 7, shards = 2, slot = '2s', backers = 1, checkers = 2 }}
            traffic.work = '2s'
            groups.slow = {{ count = 1, pick = 'slowest' }}
            event = [{{ at = '0s', until = '5s', kind = 'hardware-change', group = 'slow', factor = {factor:?} }}]"
        );
        let (plan, seen) = run(&setting, 1);
        let (work, ever) = &seen[usize::from(plan.groups["slow"][0])];
        assert!(ever.is_empty() && work.late_readings > work.readings, "{factor}: {ever:?}, {work}");
    });
}
