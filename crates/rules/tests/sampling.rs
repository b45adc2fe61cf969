use lattice_protocol::{Digest, Role, Rules};
use lattice_rules::sampling::{APPROVAL_WEIGHT, Draw, Margin, margin, silence_weight};

/// The exact chance that some prefix of a random order reaches the margin, if every colluder
/// approves and every honest checker is silent.
fn chance_of_passing(rules: &Rules, absent: usize) -> f64 {
    let colluders = usize::from(rules.validators) - rules.quorum();
    let honest = rules.quorum() - absent;
    let (approval, silence) = (usize::from(APPROVAL_WEIGHT), silence_weight(rules, absent));
    let needed = |silent| usize::from(rules.checkers) * approval + silent * usize::from(silence);
    // `reach[a]` is the chance of a prefix with `a` approvals and `silent` silent seats.
    let mut reach = vec![0.0; colluders + 2];
    reach[0] = 1.0;
    let mut passed = 0.0;
    for silent in 0..=honest {
        for approvals in 0..=colluders {
            let chance = std::mem::take(&mut reach[approvals]);
            if approvals * approval >= needed(silent) {
                passed += chance;
                continue;
            }
            let left = (colluders - approvals + honest - silent).max(1) as f64;
            reach[approvals + 1] += chance * (colluders - approvals) as f64 / left;
            reach[approvals] = chance * (honest - silent) as f64 / left;
        }
    }
    passed
}

#[test]
fn a_third_passes_a_bad_block_too_rarely_to_matter() {
    for validators in [100, 900, 2000] {
        let rules = Rules { validators, ..Rules::default() };
        let counting_everyone = chance_of_passing(&rules, 0);
        assert!(counting_everyone <= 0.5f64.powi(30));
        for out in (0..=usize::from(validators / 3)).step_by(3) {
            let second = chance_of_passing(&rules, out);
            assert!(counting_everyone + second < 6.5e-9, "{out} of {validators} suspects");
            // With openers left out of both walks, the sum is at most twice the worse.
            assert!(validators > 900 || 2.0 * second < 6.5e-9, "{out} of {validators} left out");
        }
    }
    let rules = Rules::default();
    for suspects in [0, 45, 150, 225, 300] {
        let weight = f64::from(silence_weight(&rules, suspects)) / f64::from(APPROVAL_WEIGHT);
        let chance = chance_of_passing(&rules, suspects);
        let either = chance + if suspects > 0 { chance_of_passing(&rules, 0) } else { 0.0 };
        println!(
            "{suspects} suspects: weight {weight}, their walk {chance:.1e}, either {either:.1e}"
        );
    }
}

#[test]
fn any_prefix_may_hold_the_margin() {
    let rules = Rules { checkers: 2, ..Rules::default() };
    let (yes, silent) = (None, Some(APPROVAL_WEIGHT));
    assert_eq!(margin(rules.checkers, [yes, yes, silent, silent]), Margin::Reached);
    assert_eq!(margin(rules.checkers, [silent, yes, yes, yes]), Margin::Reached);
    assert_eq!(margin(rules.checkers, [silent, yes, yes]), Margin::ShortBy(APPROVAL_WEIGHT.into()));
    assert_ne!(margin(rules.checkers, [Some(APPROVAL_WEIGHT + 1), yes, yes, yes]), Margin::Reached);
}

#[test]
fn draws_are_even() {
    let take = |nth, count| {
        let eligible = (0..10).map(|validator| validator != 7).collect();
        Draw::new(Role::Checker, 0, nth, &Digest::default()).take(count, eligible)
    };
    let mut everyone = take(0, 99);
    everyone.sort();
    assert_eq!(everyone, [0, 1, 2, 3, 4, 5, 6, 8, 9]);

    let mut seats = [0; 10];
    (0..3000).flat_map(|nth| take(nth, 3)).for_each(|drawn| seats[usize::from(drawn)] += 1);
    assert!(everyone.iter().all(|&v| (900..1100).contains(&seats[usize::from(v)])), "{seats:?}");
}
