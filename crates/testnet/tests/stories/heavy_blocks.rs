//! P7 against attacks that cost nothing and aim at the lanes' capacity, at full size.

use lattice_protocol::Decision;
use lattice_testnet::{
    plan::Plan,
    records::Records,
    scenario::Scenario,
    sim::{Timing, simulate},
    stalling::{Backing, Release, Tactic, Targets},
};
use std::time::Duration;

const ATTACK_FROM: Duration = Duration::from_secs(20);

/// How many blocks were accepted and rejected, from this shard on.
fn decisions(records: &Records, first_shard: u16) -> [usize; 2] {
    let verdicts = || records.verdicts.iter().filter(|verdict| verdict.shard >= first_shard);
    [Decision::Accept, Decision::Reject].map(|it| verdicts().filter(|v| v.decision == it).count())
}

/// Three minutes of the heaviest blocks that P7 covers, against 300 stallers.
fn assert_all_accepted(pick: &str, events: &str, targets: Targets, percent: u64, release: Release) {
    let groups = format!("groups.stallers = {{ count = 300, pick = '{pick}' }}");
    let scenario = format!("seed = 1\nduration = '180s'\n{groups}\nevent = [{events}]");
    let mut plan = Plan::new(Scenario::parse(&scenario).unwrap());
    plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(800));
    let stallers = plan.groups["stallers"].clone();
    let records = Tactic { targets, percent, release, backing: Backing::Hold }.simulate(
        plan,
        &stallers,
        |_, _| {},
    );
    assert_eq!(decisions(&records, 0), [1200, 0]);
}

#[test]
fn a_third_that_stalls_until_the_honest_suffice_rejects_no_heavy_block() {
    assert_all_accepted("random", "", Targets::Seats, 100, Release::Drawn);
}

#[test]
fn nor_does_the_fastest_third_by_answering_last() {
    assert_all_accepted("fastest", "", Targets::Seats, 100, Release::Late);
}

#[test]
fn nor_does_a_third_that_stalls_only_while_it_is_not_suspected() {
    assert_all_accepted("random", "", Targets::Unsuspected, 100, Release::Late);
}

#[test]
fn nor_does_a_third_that_also_censors() {
    let censor = "{ at = '20s', kind = 'censor', group = 'stallers' }";
    assert_all_accepted("random", censor, Targets::Seats, 100, Release::Late);
}

#[test]
fn nor_do_censors_who_stretch_their_terms_and_stall_only_while_not_suspected() {
    let censor = "{ at = '20s', kind = 'censor', group = 'stallers' }, \
        { at = '20s', kind = 'lag', group = 'stallers', delay = '1200ms' }";
    assert_all_accepted("random", censor, Targets::Unsuspected, 100, Release::Late);
}

#[test]
fn half_the_shards_flooding_with_a_third_down_reject_none_of_the_others() {
    const FLOODERS: u16 = 20;
    let scenario = "seed = 2\nduration = '90s'\nnetwork.slot = '3s'\n\
        groups.down = { count = 300 }\nevent = [{ at = '5s', kind = 'crash', group = 'down' }]";
    let mut plan = Plan::new(Scenario::parse(scenario).unwrap());
    for block in &mut plan.blocks {
        if block.shard < FLOODERS && block.due >= ATTACK_FROM {
            block.work = Duration::from_secs(1);
        } else if (block.slot + u32::from(block.shard)) % 2 == 1 {
            // Never sent, which leaves the usual block every 6 s.
            block.due = Duration::from_secs(100_000);
        }
    }
    assert_eq!(decisions(&simulate(plan, Timing::default()), FLOODERS), [300, 0]);
}

#[test]
fn nor_does_a_third_of_them_at_twelve_times_the_pace() {
    const FLOODERS: u16 = 13;
    let scenario = "seed = 3\nduration = '120s'\nnetwork.slot = '500ms'\n\
        groups.down = { count = 300 }\nevent = [{ at = '5s', kind = 'crash', group = 'down' }]";
    let mut plan = Plan::new(Scenario::parse(scenario).unwrap());
    for block in &mut plan.blocks {
        if block.shard < FLOODERS && block.due >= ATTACK_FROM {
            block.work = Duration::from_secs(1);
        } else if (block.slot + u32::from(block.shard)) % 12 != 0 {
            block.due = Duration::from_secs(100_000);
        }
    }
    let records = simulate(plan, Timing::default());
    assert_eq!(decisions(&records, FLOODERS), [540, 0]);
    let others = records.verdicts.iter().filter(|verdict| verdict.shard >= FLOODERS);
    assert!(others.map(|verdict| verdict.closed_us - verdict.logged_us).max() < Some(35_000_000));
}

#[test]
fn a_third_that_answers_first_with_a_tiny_estimate_does_not_make_the_honest_run_blocks_twice() {
    let scenario = "seed = 4\nduration = '60s'\ngroups.liars = { count = 300 }";
    let mut plan = Plan::new(Scenario::parse(scenario).unwrap());
    plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(800));
    let (liars, backing) = (plan.groups["liars"].clone(), Backing::Understate);
    let tactic = Tactic { targets: Targets::Seats, percent: 0, release: Release::Late, backing };
    let records = tactic.simulate(plan, &liars, |_, _| {});
    assert_eq!(decisions(&records, 0), [400, 0]);
    let usage = || records.measurements.usage.iter();
    let checks_us: u64 = usage().map(|each| each.check_us).sum();
    let busy_us: u64 = usage().map(|each| each.busy_us).sum();
    assert!(checks_us < busy_us / 10, "{checks_us} of {busy_us}");
}
