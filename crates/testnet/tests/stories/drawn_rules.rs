//! The promises, under rules drawn from the whole range that a new network may have.

use lattice_ledger::{Class, Effects, Ledger};
use lattice_protocol::{Alarm, Factor, Rules};
use lattice_testnet::{
    plan::Plan,
    records::Records,
    scenario::Scenario,
    sim::{Timing, simulate, simulate_with},
    summary::Summary,
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// A third of the draws lie on each end of the range, where limits are wrong if anywhere.
fn between(rng: &mut ChaCha8Rng, least: u64, most: u64) -> u64 {
    let inside = rng.random_range((least as f64).ln()..=(most.max(least) as f64).ln()).exp() as u64;
    *[least, most, inside].choose(rng).unwrap()
}

fn draw(rng: &mut ChaCha8Rng, least_factor: u64) -> Rules {
    let validators = *[4, 7, 13, 40].choose(rng).unwrap();
    let mut rules = Rules {
        validators,
        shards: 2,
        backers: between(rng, 1, validators.into()) as u16,
        checkers: (validators / 3).max(1),
        slash_factor: Factor::from_thousandths(between(rng, least_factor, 6000) as u32),
        back_limit_us: between(rng, 10, 5500) * 1000,
        ..Rules::default()
    };
    rules.floor_us = between(rng, 10_000, rules.back_limit_us);
    rules.overrun_us = between(rng, rules.refuting_us(), 12_000_000);
    rules.depth_us = between(rng, rules.refuting_us(), 12_000_000);
    rules.check_limit_us = between(rng, rules.depth_us.max(rules.overrun_us), 44_000_000);
    rules.window_us = between(rng, rules.depth_us * 9 / 4 + 4_000_000, 50_000_000);
    rules
}

/// One dispute of each kind, on lanes that have little else to do.
fn scenario(rules: &Rules, seed: u64) -> Scenario {
    let (work_us, slow_us) = (rules.back_limit_us / 4, (2 * rules.overrun_us).max(4_000_000));
    let text = format!(
        r#"seed = {seed}
        duration = "180s"
        network = {{ validators = {}, shards = 2, slot = "20s", backers = 1, checkers = 1 }}
        traffic.work = "{work_us}us"
        groups.liar = {{ count = 1 }}
        event = [
            {{ at = "0s", until = "60s", kind = "invalid-blocks", per_minute = 1 }},
            {{ at = "60s", until = "120s", kind = "slow-blocks", per_minute = 1, work = "{slow_us}us" }},
            {{ at = "120s", kind = "false-timeouts", group = "liar", per_minute = 1 }},
        ]"#,
        rules.validators
    );
    Scenario { rules: rules.clone(), ..Scenario::parse(&text).unwrap() }
}

fn runs() -> impl Iterator<Item = (Rules, Records)> {
    (0..400).map(|seed| {
        // The first draws discard factors under 2, and so never lie on that end.
        let least_factor = if seed < 300 { 1600 } else { 2000 };
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let rules = std::iter::repeat_with(|| draw(&mut rng, least_factor))
            .find(|it| it.validate().is_ok());
        let rules = rules.expect("the draws never end");
        let records = simulate(Plan::new(scenario(&rules, seed)), Timing::default());
        (rules, records)
    })
}

#[test]
fn every_promise_holds_and_every_dispute_has_its_quorum() {
    for (rules, records) in runs() {
        let summary = Summary::of(&records);
        assert!(summary.promises_held && summary.whole.good_rejected == 0, "{rules:?} {summary}");
        let starved = records.verdicts.iter().find(|it| it.alarm == Some(Alarm::NoQuorum));
        assert_eq!(starved, None, "{rules:?}");
    }
}

#[test]
fn every_lying_backer_is_punished_under_any_rules() {
    for (rules, records) in runs() {
        let is_free = records.verdicts.iter().any(|it| it.alarm == Some(Alarm::Inconclusive));
        assert!(!is_free, "lying backers went free with everyone up, under {rules:?}");
    }
}

/// The draws above stop at an `overrun` of 12 s, and have as many checkers as `lattice genesis` gives.
fn draw_at_the_limits(rng: &mut ChaCha8Rng) -> Rules {
    let mut rules = draw(rng, 2000);
    rules.validators = *[rules.validators, rules.validators, 100, 900].choose(rng).unwrap();
    rules.checkers = between(rng, 1, 30) as u16;
    let longest_us = 23_500_000u64.saturating_sub(rules.back_limit_us + rules.depth_us);
    rules.overrun_us = between(rng, rules.refuting_us(), longest_us);
    rules.check_limit_us = rules.check_limit_us.max(rules.overrun_us);
    rules
}

#[test]
fn so_it_is_with_the_longest_overrun_and_the_fewest_checkers() {
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draws = std::iter::repeat_with(|| draw_at_the_limits(&mut rng));
        let rules = draws.find(|it| it.validate().is_ok()).expect("the draws never end");
        let watch = |_: &Ledger, effects: &Effects| {
            for (open, verdict) in effects.closed.iter().zip(&effects.verdicts) {
                let has_liars = open.class == Some(Class::Bad) && !open.backers.is_empty();
                // Beside a whole lying third a slash takes the slowest lane, and the minute comes first.
                let wait_us = verdict.disputed_us.map_or(0, |us| verdict.closed_us - us);
                let is_hasty = verdict.slashed.is_empty()
                    && wait_us < Rules::slowest_answer_us(rules.depth_us);
                assert!(!(has_liars && is_hasty), "seed {seed}: {rules:?} {verdict:?}");
            }
        };
        let plan = Plan::new(scenario(&rules, seed));
        let summary = Summary::of(&simulate_with(plan, Timing::default(), |_, _| {}, watch));
        assert!(summary.promises_held && summary.whole.good_rejected == 0, "{rules:?} {summary}");
    }
}

/// At 1.6 this slashes an honest validator on one seed in 2,000, and at 1.8 on one in 10,000.
#[test]
fn the_least_slash_factor_spares_four_noisy_validators() {
    let text = "duration = '3m'
        network = { validators = 4, shards = 2, backers = 1, checkers = 1 }
        hardware.jitter = 0.12
        traffic = { work = '500ms', workload = 'memory' }
        groups.o = { count = 1 }
        event = [
            { at = '10s', kind = 'false-timeouts', group = 'o', per_minute = 5 },
            { at = '10s', kind = 'misreport', group = 'o', factor = 0.7 },
        ]";
    let scenario = Scenario::parse(text).unwrap();
    let with = |it| Rules { slash_factor: Factor::from_thousandths(it), ..scenario.rules.clone() };
    let rules = (1001..).map(with).find(|rules| rules.validate().is_ok()).unwrap();
    for seed in 1..=2000 {
        let scenario = Scenario { seed, rules: rules.clone(), ..scenario.clone() };
        let summary = Summary::of(&simulate(Plan::new(scenario), Timing::default()));
        assert!(summary.promises_held, "{rules:?} {summary}");
    }
}
