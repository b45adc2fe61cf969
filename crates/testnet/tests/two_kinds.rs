//! Small networks in which some processors take far longer on the blocks than their probes foretell.

use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate},
    summary::Summary,
};
use std::time::Duration;

/// So many validators, of which some are down and some are misfits, check blocks of 0.6 s.
fn summary(seed: u64, [validators, down, misfits]: [usize; 3], misfit: f64) -> Summary {
    let crash = format!(
        "groups.down = {{ count = {down} }}
        event = [{{ at = '5s', kind = 'crash', group = 'down' }}]"
    );
    let text = format!(
        "seed = {seed}
        duration = '3m'
        network = {{ validators = {validators}, shards = 1, slot = '7s', backers = 1, checkers = 2 }}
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

/// Three would vouch and three refuse, and two liars could fill either camp.
#[test]
#[should_panic(expected = "good blocks were rejected")]
fn known_issue_nor_does_an_even_split_of_six_cost_a_good_block() {
    for seed in 1..=12 {
        let summary = summary(seed, [7, 1, 3], 3.2);
        assert_eq!(summary.honest_slashed, 0, "{summary}");
        assert!(summary.whole.good_rejected == 0, "good blocks were rejected\n{summary}");
    }
}
