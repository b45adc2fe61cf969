//! How soon new orders skip a quarter of the validators, who all die at once.

use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate_with, since_start},
    summary::Summary,
};

/// The seconds until a list in use names nine-tenths of them, and whether a toss had brought it.
fn skipped_after(seed: u64, further_event: &str) -> (f64, bool) {
    let text = format!(
        "duration = '50s'
        network = {{ validators = 300, shards = 20, slot = '1s' }}
        traffic.work = '150ms'
        groups = {{ lost.count = 75, liars.count = 20 }}
        event = [{{ at = '20s', kind = 'crash', group = 'lost' }}, {further_event}]"
    );
    let plan = Plan::new(Scenario { seed, ..Scenario::parse(&text).unwrap() });
    let (lost, mut first) = (plan.groups["lost"].clone(), None);
    let records = simulate_with(
        plan,
        Timing::default(),
        |_, _| {},
        |ledger, _| {
            let named =
                ledger.lists_in_use().map(|list| lost.iter().filter(|&&id| list.skips(id)).count());
            if named.iter().any(|&count| 10 * count >= 9 * lost.len()) {
                let after_s = since_start(ledger.now_us()).as_secs_f64() - 20.0;
                first.get_or_insert((after_s, ledger.toss_in_force().is_some()));
            }
        },
    );
    let summary = Summary::of(&records);
    assert!(summary.promises_held, "{summary}");
    first.expect("they are skipped in the end")
}

#[test]
fn a_toss_skips_them_within_six_seconds() {
    for seed in 1..4 {
        let (after_s, by_a_toss) = skipped_after(seed, "");
        assert!(after_s < 6.0 && by_a_toss, "seed {seed}: {after_s} s");
    }
}

#[test]
fn liars_who_withhold_their_coins_only_make_that_take_as_long_as_it_would_without_tosses() {
    for seed in 1..4 {
        let (after_s, _) = skipped_after(seed, "{ at = '0s', kind = 'censor', group = 'liars' }");
        assert!(after_s < 20.0, "seed {seed}: {after_s} s");
    }
}

#[test]
fn busy_lanes_get_the_help_of_the_returned_before_a_list_has_aged() {
    let text = "duration = '70s'
        network = { validators = 300, shards = 26, slot = '2s' }
        groups.lost = { count = 75, pick = 'fastest' }
        event = [{ at = '5s', until = '45s', kind = 'partition', group = 'lost' }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let (lost, mut by_a_toss) = (plan.groups["lost"].clone(), false);
    simulate_with(
        plan,
        Timing::default(),
        |_, _| {},
        |ledger, _| {
            let [_, aged, tossed] =
                ledger.lists_in_use().map(|list| lost.iter().filter(|&&id| list.skips(id)).count());
            let has_healed = since_start(ledger.now_us()).as_secs() >= 45;
            by_a_toss |= has_healed && ledger.toss_in_force().is_some() && aged > 60 && tossed < 38;
        },
    );
    assert!(by_a_toss);
}
