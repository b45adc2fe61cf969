//! A few seeds, and plans written out for faults that seeds seldom draw.

mod carrying;
mod censors;
mod clocks;
mod deadlines;
mod halts;
mod hardships;
mod histories;
mod kept_seeds;
mod lost_folders;
mod lost_records;
mod open_seeds;
mod reforms;
mod regressions;
mod resizing;
mod shared_queue;
mod spares;

use crate::{
    Millis, Plan,
    address::Site,
    keys::Keys,
    liar::{Lies, Trick},
    load::Load,
    plan::{Aftermath, Crash, Fault, Moment, Style, Traffic},
    process::{Operator, Process},
    run,
};
use std::time::Duration;

/// Honest machines with true clocks. The lowest numbers are healed.
pub(crate) fn plan(validators: u16, heal_at: Millis, faults: Vec<(Millis, Fault)>) -> Plan {
    Plan { heal_at, faults, ..Plan::calm(validators) }
}

pub(crate) fn crash(machine: usize, aftermath: Aftermath, down_for: Millis) -> Fault {
    Fault::Crash(machine, Crash { moment: Moment::Now, aftermath, down_for })
}

fn with_two_liars(mut plan: Plan, trick: Trick) -> Plan {
    let gang = vec![1, 2];
    for &liar in &gang {
        plan.hosts[usize::from(liar)].lies = Some(Lies { tricks: vec![trick], gang: gang.clone() });
    }
    plan.healed = (0..plan.hosts.len()).filter(|&index| plan.hosts[index].lies.is_none()).collect();
    plan
}

#[test]
fn a_few_seeds_keep_every_promise() {
    for seed in [3, 6, 12] {
        let summary = run(&Plan::new(seed)).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert!(summary.disputes > 0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn a_few_seeds_keep_every_promise_with_blocks_that_name_their_parents() {
    for seed in [3, 6, 12] {
        let plan = Plan::new(seed).with_links();
        let summary = run(&plan).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert!(summary.disputes > 0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn a_seed_always_gives_the_same_trace() {
    let [first, again, other] = [31, 31, 25].map(|seed| run(&Plan::new(seed)).unwrap());
    assert_eq!(first, again);
    assert_ne!(first.trace, other.trace);
}

#[test]
fn a_hello_that_was_not_heard_for_a_minute_is_said_again() {
    let mut plan = plan(18, 70_000, Vec::new());
    let last = 17;
    plan.healed = (0..12).map(|step| (last + step) % 18).collect();
    let cut = (0..18).map(|peer| (last, peer)).collect();
    plan.faults = vec![(2000, Fault::Partition { cut, lasts: 70_000 })];
    assert!(run(&plan).unwrap().verdicts > 0);
}

#[test]
fn a_node_that_sleeps_from_its_hello_until_it_is_absent_says_hello_again() {
    let mut plan = plan(7, 90_000, Vec::new());
    let sleeper = 5;
    plan.healed = (0..5).map(|step| (sleeper + step) % 7).collect();
    // Its hello has left by then, and is not logged yet.
    plan.faults = vec![(4450, Fault::Pause { machine: sleeper, lasts: 80_000, clock_runs: true })];
    assert!(run(&plan).unwrap().verdicts > 0);
}

#[test]
fn slow_censors_cannot_hold_the_log_for_long() {
    let plan = with_two_liars(plan(7, 60_000, Vec::new()), Trick::Dawdle);
    let longest_ms = run(&plan).unwrap().longest_term_ms;
    assert!((800..2950).contains(&longest_ms), "{longest_ms}");
}

#[test]
fn minutes_of_heights_that_a_liar_kept_from_finality_become_final_at_the_healing() {
    let power_cut = |machine, down_for| crash(machine, Aftermath::PowerCut, down_for);
    let faults = vec![(10_000, power_cut(0, Millis::MAX)), (120_000, power_cut(1, 2000))];
    let mut plan = Plan { style: Style::Chaos, ..plan(4, 240_000, faults) };
    plan.hosts[3].lies = Some(Lies { tricks: vec![Trick::NeverFinalize], gang: vec![3] });
    let summary = run(&plan).unwrap();
    // Past two snapshot heights, and far more than a node keeps ledgers for.
    assert!(summary.longest_leap > 128, "{summary:?}");
}

#[test]
fn one_double_signer_past_the_fault_budget_forks_the_log_and_the_checks_see_it() {
    let error = run(&with_two_liars(plan(4, 120_000, Vec::new()), Trick::DoubleSign)).unwrap_err();
    let error = format!("{error:#}");
    assert!(error.contains("fork:") || error.contains("contradicts an earlier"), "{error}");
}

#[test]
fn nodes_with_different_geneses_tell_their_operators_why() {
    let mut nodes = [0, 1].map(|me| {
        let keys = Keys::new(me.into(), 4);
        let load = Load::new(&plan(4, 0, Vec::new()), &keys);
        Process::start(&keys, &load, Operator::first(&keys, me), <_>::default(), None, [0; 32])
            .unwrap()
    });
    for turn in 0..100 {
        let (from, to) = (turn % 2, 1 - turn % 2);
        nodes[from].run_for(Duration::from_millis(10));
        for (_, _, datagram) in nodes[from].cable.outgoing.try_iter() {
            nodes[to].cable.incoming.try_send((Site::First.of(from as u16), datagram)).unwrap();
        }
    }
    for (node, other) in nodes.iter().zip([1, 0]) {
        let refusal = node.handle.refusal().unwrap();
        assert!(
            refusal.starts_with(&format!("validator {other} has another genesis")),
            "{refusal}"
        );
        assert!(!node.handle.is_ready());
    }
}
