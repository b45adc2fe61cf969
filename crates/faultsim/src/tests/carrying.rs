//! Blocks with real bytes, which the nodes carry.

use super::{crash, plan};
use crate::{
    Millis, Outcome, Plan, Summary,
    cargo::Cargo,
    liar::Lies,
    load::Kind,
    network::{LineFault, Weather},
    plan::{Aftermath, FOR_GOOD, Fault, Traffic},
    run,
};

const LONG: Cargo = Cargo { lengths: &[400_000], only_holder: None, withheld_for: 0 };

fn recovers(plan: &Plan) -> Summary {
    let summary = run(plan).unwrap_or_else(|error| panic!("seed {} {error:#}", plan.seed));
    assert!(
        summary.outcome == Outcome::Recovered && summary.kept_copies_fetched > 0,
        "{summary:?}"
    );
    summary
}

#[test]
fn a_few_seeds_keep_every_promise_with_real_bytes() {
    for seed in [0, 6, 12] {
        assert!(recovers(&Plan::new(seed).with_data()).disputes > 0, "seed {seed}");
    }
}

/// The gang backs bad blocks. Seat 9 also serves garbage, 7 and 8 serve nothing, and 8 asks without end.
#[test]
fn one_honest_holder_feeds_disputes_beside_a_third_that_lies_about_the_bytes() {
    let weather = Weather { delay: 100, loss: 0.01, ..Weather::default() };
    let (mut bare, gang) = (plan(10, 20_000, vec![(0, Fault::Weather(weather))]), vec![7, 8, 9]);
    for &liar in &gang {
        bare.hosts[usize::from(liar)].lies = Some(Lies { tricks: Vec::new(), gang: gang.clone() });
    }
    let scenario = "traffic.work = '200ms'\n[[event]]\nat = '0s'\nkind = 'invalid-blocks'\n\
                    per_minute = 10\ngroup = 'liars'";
    bare.traffic = Traffic { scenario: scenario.into(), liars: gang, lasts: 15_000 };
    bare.last_backers = Some("liars");
    let before = run(&bare).unwrap();
    let summary = recovers(&Plan { cargo: Some(Cargo { only_holder: Some(0), ..LONG }), ..bare });
    let is_as_quick = summary.longest_wait_ms < before.longest_wait_ms + 5000;
    assert!(summary.disputes > 1 && is_as_quick, "{before:?}\n{summary:?}");
}

#[test]
fn blocks_wait_for_bytes_that_are_withheld_and_are_accepted_once_those_come() {
    let traffic = Traffic { scenario: "traffic.work = '200ms'".into(), ..Traffic::default() };
    // A slandered block is rejected only if its slanderer is among the first to run it.
    let last_blocks = [Kind::Covered, Kind::Good, Kind::Bad].map(|kind| (0, kind)).into();
    let cargo = Some(Cargo { withheld_for: 45_000, ..LONG });
    let slandered = Plan { traffic, cargo, ..plan(7, 20_000, Vec::new()) };
    for (plan, rejections) in
        [(Plan { last_blocks, ..slandered.clone() }, 2..=2), (slandered, 2..=3)]
    {
        let summary = recovers(&plan);
        assert!(rejections.contains(&summary.rejections), "two blocks are invalid: {summary:?}");
        // The last bytes come at most 45 s after the healing.
        assert!((40_000..48_000).contains(&summary.recovery_ms), "{summary:?}");
    }
}

#[test]
fn power_cuts_of_all_lose_no_bytes_of_an_accepted_block() {
    let cut = |(at, machine)| (at, crash(machine, Aftermath::PowerCut, 1000));
    let moments = [12_300, 50_100].into_iter().flat_map(|at| (0..5).map(move |it| (at, it)));
    recovers(&Plan { cargo: Some(LONG), ..plan(5, 60_000, moments.map(cut).collect()) });
}

#[test]
fn a_seed_with_an_election_at_its_end_gives_clients_their_bytes() {
    recovers(&Plan::new(45_000_001).with_data());
}

#[test]
fn seed_101_gives_a_client_its_bytes_over_a_line_of_512_kbit() {
    recovers(&Plan::new(101).timed_by(210).with_data());
}

/// Two shards send two blocks a second. At twelve copies of each, the lines could carry 1.4 at best.
fn surge(lasts: Millis) -> Plan {
    let (line, weather) =
        (LineFault::Thin { kbit_s: 3000, queue: 100 }, Weather { delay: 40, ..Weather::default() });
    let thin = (0..16).map(|machine| Fault::Line { machine, line, lasts: FOR_GOOD });
    let faults = thin.chain([Fault::Weather(weather)]).map(|fault| (2000, fault));
    let scenario = "traffic = { work = '10ms', hot_shards = 2, hot_slot = '1s' }".into();
    Plan {
        traffic: Traffic { scenario, liars: Vec::new(), lasts },
        cargo: Some(Cargo { lengths: &[300_000], ..LONG }),
        healed: (0..16).collect(),
        last_blocks: Vec::new(),
        ..plan(16, 2000, faults.collect())
    }
}

/// Lines that were kept full would have the last block wait for half a minute.
#[test]
#[should_panic(expected = "the lines held up verdicts or a node")]
fn known_issue_k82_a_minute_of_more_bytes_than_the_lines_carry_makes_nothing_late() {
    let Err(error) = run(&surge(60_000)) else { return };
    let cause = error.root_cause().to_string();
    let is_delay = ["late:", "no progress:"].iter().any(|it| cause.starts_with(it));
    assert!(!is_delay, "the lines held up verdicts or a node");
    panic!("{error:#}");
}
