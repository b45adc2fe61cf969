//! Blocks that an earlier protocol left open, at any age and with a third still down.

use crate::harness::*;
use lattice_frozen::{
    Inheritance,
    protocol_2::{self as old, Bequest},
};
use lattice_protocol::{Decision::*, *};
use lattice_rules::Log2;

const UPGRADE_US: u64 = 1000 * SECOND;
const AGES_S: [u64; 4] = [0, 19, 49, 400];

fn networks() -> [Rules; 4] {
    [rules(4, 1, 1), rules(10, 2, 3), rules(100, 3, 30), rules(900, 3, 30)]
}

fn evidence(validator: ValidatorId, role: Role, reading: Reading) -> Evidence {
    Evidence::new(&signed(Report { validator, block: block(0, 0).reference(), reading }), role)
}

fn vouches(rules: &Rules) -> Vec<Evidence> {
    (0..rules.backers).map(|backer| evidence(backer, Role::Backer, valid(400))).collect()
}

/// One open block with these reports. The last opens a dispute if it objects.
fn inherit(rules: &Rules, age_s: u64, evidence: Vec<Evidence>) -> Bequest {
    let mut old = Bequest::new(rules);
    let (probe, logged_us) = (Log2::of(PROBE_NS.into()), UPGRADE_US - age_s * SECOND);
    let objection = evidence.last().filter(|last| last.finding.is_objection());
    old.open_blocks.push(old::OpenBlock {
        block: block(0, 0),
        logged_us,
        is_backed: evidence.len() >= rules.backers.into(),
        dispute: objection.map(|it| old::Dispute {
            number: 0,
            opener: Some(it.validator),
            opened_us: logged_us,
        }),
        evidence,
        passed: Vec::new(),
        reference_probe: Some(probe),
    });
    old.ratios.reference =
        Some(old::Reference { probe, started_us: 0, reviewed_us: 0, adrift: false });
    old.validators.iter_mut().for_each(|it| it.greeted_us = Some(0));
    Bequest { now_us: UPGRADE_US, beacon: Digest::of(&[&age_s.to_be_bytes()]), ..old }
}

/// The highest seats, a bare quorum, come back over ten seconds and report the truth.
fn carry_on(old: Bequest, truth: Reading) -> (Decision, Vec<ValidatorId>) {
    let (rules, logged_us) = (old.rules.clone(), old.open_blocks[0].logged_us);
    let mut net = Net::cold(rules.clone());
    net.ledger = Inheritance::from(old).into();
    let up = (0..rules.validators).rev().take(rules.quorum());
    let verdict = (0..60).find_map(|second| {
        let back = up.clone().filter(|validator| 3 + validator % 10 <= second);
        let reports = back.map(|validator| report(validator, block(0, 0).reference(), truth));
        net.after(SECOND, &reports.collect::<Vec<_>>()).verdicts.pop()
    });
    let verdict = verdict.expect("a verdict within a minute");
    assert_eq!(verdict.logged_us, logged_us);
    (verdict.decision, verdict.slashed)
}

#[test]
fn a_good_block_is_accepted_however_long_it_had_waited() {
    for (rules, age_s) in networks().iter().flat_map(|rules| AGES_S.map(|age| (rules, age))) {
        for reports in 0..=usize::from(rules.backers) {
            let old = inherit(rules, age_s, vouches(rules)[..reports].to_vec());
            assert_eq!(carry_on(old, valid(400)), (Accept, vec![]), "{rules:?} {age_s} {reports}");
        }
    }
}

#[test]
fn a_dispute_finds_its_liars_however_little_of_its_window_was_left() {
    for (rules, age_s) in networks().iter().flat_map(|rules| AGES_S.map(|age| (rules, age))) {
        let objection =
            |by| [vouches(rules), vec![evidence(by, Role::Checker, timeout())]].concat();
        let true_one = inherit(rules, age_s, objection(rules.validators - 1));
        let backers = Vec::from_iter(0..rules.backers);
        assert_eq!(carry_on(true_one, overrun()), (Reject, backers), "{rules:?} {age_s}");
        let false_one = inherit(rules, age_s, objection(rules.backers));
        assert_eq!(
            carry_on(false_one, valid(400)),
            (Accept, vec![rules.backers]),
            "{rules:?} {age_s}"
        );
    }
}

/// Protocol 1 counted them toward its margin.
#[test]
fn old_approvals_above_overrun_neither_pass_a_block_nor_cost_their_authors() {
    let rules = rules(100, 3, 30);
    let approvals = (20..100).map(|checker| evidence(checker, Role::Checker, valid(4200)));
    let old = inherit(&rules, 5, vouches(&rules).into_iter().chain(approvals).collect());
    assert_eq!(carry_on(old, overrun()), (Reject, vec![0, 1, 2]));
}

/// A new genesis may not have such rules, but an old one cannot be changed.
#[test]
fn rules_that_only_a_release_allowed_still_give_verdicts() {
    let hour_us = 3600 * SECOND;
    let slow = Rules { check_limit_us: hour_us, depth_us: hour_us, ..rules(10, 2, 3) };
    for rules in [Rules { overrun_us: u64::MAX, ..slow.clone() }, Rules { window_us: 1, ..slow }] {
        assert!(rules.validate().is_err());
        assert_eq!(carry_on(inherit(&rules, 0, Vec::new()), valid(400)), (Accept, vec![]));
    }
}
