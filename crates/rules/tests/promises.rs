//! P1, P3 and P4, each checked by its own words and without the rule's quantiles.

use lattice_protocol::{Alarm, Decision, Factor, Finding, Role, Rules};
use lattice_rules::{Claim, judge};
use proptest::{prelude::*, test_runner::RngSeed};

/// Clustered and on the edges of the factor, so that every outcome is common.
fn estimate() -> impl Strategy<Value = u64> {
    prop_oneof![
        8 => 300_000..700_000u64,
        2 => (0..8u32, 0..3u64).prop_map(|(power, nudge)| (93_750 << power) - 1 + nudge),
        1 => 0..30_000_000u64,
        1 => Just(u64::MAX),
    ]
}

fn dispute() -> impl Strategy<Value = (Rules, Vec<Claim>)> {
    let factor = prop_oneof![Just(2000), 1001..4000u32];
    (4..14u16, factor, 1..40u32).prop_flat_map(|(validators, factor, agreement)| {
        let slash_factor = Factor::from_thousandths(factor);
        let rules = Rules { validators, slash_factor, ..Rules::default() };
        let role = prop_oneof![
            1 => Just(Role::Backer), 2 => Just(Role::Checker), 5 => Just(Role::Escalation),
        ];
        let finding = prop_oneof![
            agreement => Just(Finding::Valid),
            2 => Just(Finding::Unfinished),
            2 => Just(Finding::Timeout),
            2 => Just(Finding::Invalid),
        ];
        let claim = (0..validators, role, finding, estimate()).prop_map(
            |(validator, role, finding, estimate_us)| Claim {
                validator,
                role,
                finding,
                estimate_us,
            },
        );
        (Just(rules), prop::collection::vec(claim, 0..5 * usize::from(validators)))
    })
}

fn first_versions(claims: &[Claim]) -> Vec<Claim> {
    let is_first = |&(index, claim): &(usize, &Claim)| {
        claims[..index].iter().all(|earlier| earlier.validator != claim.validator)
    };
    claims.iter().enumerate().filter(is_first).map(|(_, claim)| *claim).collect()
}

fn config() -> ProptestConfig {
    let rng_seed = RngSeed::Fixed(1);
    ProptestConfig { cases: 4000, rng_seed, failure_persistence: None, ..Default::default() }
}

proptest! {
    #![proptest_config(config())]

    /// Those who did not report may have any estimate, so they are given the most helpful one.
    #[test]
    fn p1_within_the_factor_of_two_thirds_is_never_slashed((rules, claims) in dispute()) {
        let slashed = judge(&rules, claims.iter().copied()).slashed;
        let counted = first_versions(&claims);
        let validators = usize::from(rules.validators);
        let factor = u128::from(rules.slash_factor.thousandths());
        let estimate = |claim: &Claim| u128::from(
            if claim.finding.is_objection() { rules.check_limit_us } else { claim.estimate_us }
        );
        let near = |a: u128, b: u128| a.max(b) * 1000 <= a.min(b) * factor;
        for claim in &counted {
            let reported = counted.iter().filter(|other| near(estimate(claim), estimate(other)));
            if 3 * (reported.count() + validators - counted.len()) >= 2 * validators {
                prop_assert!(!slashed.contains(&claim.validator));
            }
        }
        prop_assert!(slashed.iter().all(|v| counted.iter().any(|claim| claim.validator == *v)));
    }

    #[test]
    fn p3_acceptance_spares_the_backers_and_slashes_every_objector((rules, claims) in dispute()) {
        let judgement = judge(&rules, claims.iter().copied());
        let counted = first_versions(&claims);
        if judgement.decision == Decision::Accept {
            for claim in &counted {
                let slashed = judgement.slashed.contains(&claim.validator);
                prop_assert!(!(claim.role == Role::Backer && slashed));
                prop_assert!(slashed || !claim.finding.is_objection());
                let overran = claim.finding == Finding::Unfinished && claim.estimate_us >= rules.overrun_us;
                prop_assert!(slashed || !(overran && claim.role == Role::Checker));
            }
            let in_time = |c: &&Claim| c.finding == Finding::Valid && c.estimate_us <= rules.overrun_us;
            prop_assert!(2 * counted.iter().filter(in_time).count() > rules.validators.into());
        }
        let too_few = 3 * counted.len() < 2 * usize::from(rules.validators);
        prop_assert_eq!(judgement.alarm == Some(Alarm::NoQuorum), too_few);
        if too_few {
            prop_assert_eq!((judgement.decision, judgement.slashed), (Decision::Reject, vec![]));
        }
    }

    #[test]
    fn p4_only_first_versions_matter((rules, claims) in dispute()) {
        let reordered = first_versions(&claims).into_iter().rev();
        prop_assert_eq!(judge(&rules, claims), judge(&rules, reordered));
    }

    /// Closing a dispute early can therefore never slash someone whom waiting would have spared.
    #[test]
    fn further_reports_lift_no_slash((rules, claims) in dispute(), cut: prop::sample::Index) {
        let early = judge(&rules, claims[..cut.index(claims.len() + 1)].iter().copied());
        let full = judge(&rules, claims);
        prop_assert!(early.slashed.iter().all(|validator| full.slashed.contains(validator)));
    }
}
