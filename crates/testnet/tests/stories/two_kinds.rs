//! Small networks in which some processors take far longer on the blocks than their probes foretell.

use lattice_testnet::{
    plan::{Plan, Truth},
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

/// So many validators, of which some are down and some are misfits, check blocks of 0.6 s.
fn summary(seed: u64, shape: [usize; 3], misfit: f64) -> Summary {
    summary_with_seats(seed, shape, misfit, "backers = 1, checkers = 2")
}

fn summary_with_seats(seed: u64, shape: [usize; 3], misfit: f64, seats: &str) -> Summary {
    let [validators, down, misfits] = shape;
    let crash = format!(
        "groups.down = {{ count = {down} }}
        event = [{{ at = '5s', kind = 'crash', group = 'down' }}]"
    );
    let text = format!(
        "seed = {seed}
        duration = '3m'
        network = {{ validators = {validators}, shards = 1, slot = '7s', {seats} }}
        {}",
        if down > 0 { &crash } else { "" }
    );
    let mut plan = Plan::new(Scenario::parse(&text).unwrap());
    plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(600));
    let down = plan.groups.get("down").cloned().unwrap_or_default();
    let up = (0..).zip(&mut plan.machines).filter(|(id, _)| !down.contains(id));
    up.take(misfits).for_each(|(_, machine)| (machine.misfit, machine.slowness) = (misfit, 1.0));
    Summary::of(&simulate(plan, Timing::default()))
}

#[test]
fn they_cost_no_stake_no_good_block_and_no_minute() {
    for shape in [[4, 0, 1], [4, 0, 2], [4, 1, 1], [7, 0, 3], [7, 2, 2], [13, 4, 3]] {
        for (misfit, seed) in
            [3.2, 4.0].into_iter().flat_map(|it| (1..=12).map(move |seed| (it, seed)))
        {
            let summary = summary(seed, shape, misfit);
            let losses = (summary.honest_slashed, summary.whole.good_rejected);
            assert!(summary.promises_held && losses == (0, 0), "{shape:?} {misfit}\n{summary}");
        }
    }
}

/// Three kinds of processor take 0.15, 0.6 and 2.2 s.
#[test]
fn camps_that_lie_far_apart_cost_no_good_block() {
    for (validators, seed) in
        [4, 6, 7, 10].into_iter().flat_map(|it| (1..=12).map(move |seed| (it, seed)))
    {
        let text = format!(
            "seed = {seed}
            duration = '2m'
            network = {{ validators = {validators}, shards = 1, slot = '7s', backers = 1, checkers = 2 }}"
        );
        let mut plan = Plan::new(Scenario::parse(&text).unwrap());
        plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(600));
        for (machine, misfit) in plan.machines.iter_mut().zip([0.25, 1.0, 3.7].into_iter().cycle())
        {
            (machine.misfit, machine.slowness) = (misfit, 1.0);
        }
        let summary = Summary::of(&simulate(plan, Timing::default()));
        assert!(summary.promises_held && summary.whole.good_rejected == 0, "{summary}");
    }
}

/// Three would vouch and three refuse, and two liars could fill either camp.
#[test]
fn nor_does_an_even_split_of_six_cost_a_good_block() {
    for seed in 1..=12 {
        let summary = summary(seed, [7, 1, 3], 3.2);
        assert_eq!(summary.honest_slashed, 0, "{summary}");
        assert!(summary.whole.good_rejected == 0, "good blocks were rejected\n{summary}");
    }
}

/// A few of the slower half take over 3 s. The seats are those of `lattice genesis`.
#[test]
fn nor_does_one_of_more_cost_those_a_stake_who_run_out_of_time() {
    for (validators, seed) in
        [22, 40].into_iter().flat_map(|it| (1..=12).map(move |seed| (it, seed)))
    {
        let seats = format!("backers = 3, checkers = {}", validators / 3);
        let summary = summary_with_seats(seed, [validators, 0, validators / 2], 4.0, &seats);
        assert_eq!((summary.honest_slashed, summary.whole.good_rejected), (0, 0), "{summary}");
    }
}

/// One processor runs blocks of 0.26 s in 29 ms, which is far under `floor`.
#[test]
fn a_false_objector_costs_no_stake_to_a_processor_that_finds_the_blocks_tiny() {
    for (validators, seed) in
        [4, 7, 13, 40].into_iter().flat_map(|it| (1..=12).map(move |seed| (it, seed)))
    {
        let text = format!(
            "seed = {seed}
            duration = '2m'
            network = {{ validators = {validators}, shards = 1, slot = '3s', backers = 1, checkers = 2 }}
            groups.liars = {{ count = {} }}
            event = [{{ at = '20s', kind = 'false-timeouts', group = 'liars', per_minute = 20 }}]",
            (validators - 1) / 3
        );
        let mut plan = Plan::new(Scenario::parse(&text).unwrap());
        plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(260));
        let liars = plan.groups["liars"].clone();
        let honest = (0..).zip(&mut plan.machines).filter(|(id, _)| !liars.contains(id));
        honest.take(1).for_each(|(_, machine)| (machine.misfit, machine.slowness) = (0.11, 1.0));
        let summary = Summary::of(&simulate(plan, Timing::default()));
        assert!(summary.honest_slashed == 0, "an honest validator was slashed\n{summary}");
        assert!(summary.promises_held && summary.false_objections > 0, "{summary}");
    }
}

#[test]
fn a_bare_quorum_keeps_its_minute_with_a_far_quicker_processor() {
    for seed in 1..=12 {
        let summary = summary(seed, [4, 1, 1], 0.02);
        assert!(summary.promises_held, "{summary}");
    }
}

/// Of four, one covers for blocks of 5 s, and so many run them in this part of that.
fn accepts_an_overlong_block(seed: u64, quick: usize, misfit: f64) -> bool {
    let text = format!(
        "seed = {seed}
        duration = '80s'
        network = {{ validators = 4, shards = 1, slot = '7s', backers = 1, checkers = 2 }}
        groups.liar = {{ count = 1 }}
        event = [
            {{ at = '0s', kind = 'cover-up', group = 'liar' }},
            {{ at = '20s', kind = 'slow-blocks', per_minute = 1, work = '5s', group = 'liar' }},
        ]"
    );
    let mut plan = Plan::new(Scenario::parse(&text).unwrap());
    let good = plan.blocks.iter_mut().filter(|block| block.truth == Truth::Good);
    good.for_each(|block| block.work = Duration::from_millis(200));
    let liar = plan.groups["liar"].clone();
    let honest = (0..).zip(&mut plan.machines).filter(|(id, _)| !liar.contains(id));
    honest.take(quick).for_each(|(_, machine)| (machine.misfit, machine.slowness) = (misfit, 1.0));
    Summary::of(&simulate(plan, Timing::default())).whole.bad_accepted > 0
}

#[test]
fn one_quicker_processor_and_a_liar_get_no_overlong_block_accepted() {
    for (misfit, seed) in
        [0.18, 0.27].into_iter().flat_map(|it| (1..=40).map(move |seed| (it, seed)))
    {
        assert!(!accepts_an_overlong_block(seed, 1, misfit), "{misfit}, seed {seed}");
    }
}

/// They take 2.8 s, which approves the block but is no vote for it.
#[test]
fn nor_do_two_that_take_over_twice_the_limit() {
    for seed in 1..=40 {
        assert!(!accepts_an_overlong_block(seed, 2, 0.56), "seed {seed}");
    }
}

/// No rule can close this. Three read the block as short and one as overlong, and that is also the log
/// of a good block with one liar, which P7 says must be accepted.
#[test]
#[should_panic(expected = "an overlong block was accepted")]
fn known_issue_k46_nor_do_two_quicker_processors_and_a_liar() {
    assert!(!accepts_an_overlong_block(1, 2, 0.27), "an overlong block was accepted");
}
