//! Liars who object to good blocks, withhold their reports, and leave out those of the honest.

use super::{deadlines::assert_not_late, plan, with_two_liars};
use crate::{
    Millis, Plan,
    keys::Keys,
    liar::Trick,
    network::Weather,
    plan::{Fault, Traffic},
    run,
    world::run_patiently,
};
use lattice_ordering::Ticket;
use lattice_protocol::Secret;
use rayon::prelude::*;
use std::ops::Range;

/// A term takes 12 s where a round trip takes 2.8 s, if it fails.
const TERMS_A_MINUTE: usize = 5;
/// The censors' six terms, and six for the block itself.
const LONGEST_WAIT_OF_SEED_0: Millis = 12 * 6000;

/// A dispute's window holds only five or six terms of such heights.
fn on_slow_heights(trick: Trick, seed: u64) -> Plan {
    let scenario = "traffic.work = '200ms'
        event = [{ at = '0s', kind = 'false-timeouts', group = 'liars', per_minute = 6, silent = true }]";
    let traffic = Traffic { scenario: scenario.into(), liars: vec![1, 2], lasts: 30_000 };
    let far = Fault::Weather(Weather { delay: 1000, jitter: 100, ..Weather::default() });
    let slow = with_two_liars(plan(7, 1000, vec![(1000, far)]), trick);
    Plan { seed, traffic, may_be_late: true, last_blocks: Vec::new(), ..slow }
}

/// Whether liars hold the best ticket of every term for one of the first two minutes. That follows
/// from the keys alone, so no node can bring it about.
fn do_liars_win_a_minute(plan: &Plan) -> bool {
    let committee = Keys::of(plan).committee;
    let is_theirs = |term: usize| {
        let draw = |seat| {
            let secret = Secret::test_validator(plan.seed, seat);
            Ticket::draw(&committee, committee.id(), seat, &secret, term as u64)
        };
        let best =
            (0..plan.validators).filter_map(draw).reduce(|a, b| if a.beats(&b) { a } else { b });
        best.is_some_and(|best| plan.is_liar(best.holder))
    };
    let terms = Vec::from_iter((1..=2 * TERMS_A_MINUTE).map(is_theirs));
    terms.windows(TERMS_A_MINUTE).any(|minute| !minute.contains(&false))
}

fn assert_right_on_slow_heights(trick: Trick, seeds: Range<u64>) {
    let disputes = seeds.clone().into_par_iter().map(|seed| {
        let summary = run(&on_slow_heights(trick, seed));
        let summary = summary.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(summary.rejections, 0, "seed {seed}: a good block was rejected");
        summary.disputes
    });
    assert!(disputes.sum::<u64>() >= seeds.end - seeds.start);
}

#[test]
fn those_who_log_nothing_get_no_good_block_rejected() {
    assert_right_on_slow_heights(Trick::Censor, 0..16);
}

/// Keeps the known issue from hiding a halt or a wrong verdict.
#[test]
fn the_right_verdicts_come_once_the_censors_terms_are_over() {
    let summary = run_patiently(&on_slow_heights(Trick::Censor, 0)).unwrap();
    assert_eq!(summary.rejections, 0);
    assert!(summary.longest_wait_ms < LONGEST_WAIT_OF_SEED_0, "{summary:?}");
}

#[test]
fn nor_do_those_who_leave_out_only_its_reports() {
    assert_right_on_slow_heights(Trick::Sift, 0..64);
}

#[test]
fn censors_who_win_most_terms_of_a_minute_on_slow_heights_delay_no_block() {
    let mut plan = Plan { may_be_late: false, ..on_slow_heights(Trick::Censor, 0) };
    plan.traffic.lasts = 40_000;
    assert_not_late(&plan, "censors");
}

/// They win six terms in a row, as two of seven do from about one term in 2,000.
#[test]
#[should_panic(expected = "censors made verdicts late")]
fn known_issue_k16_censors_who_win_every_term_of_a_minute_delay_no_block() {
    let farther = Fault::Weather(Weather { delay: 1400, jitter: 100, ..Weather::default() });
    let faults = vec![(1000, farther)];
    let mut plan = Plan { may_be_late: false, faults, ..on_slow_heights(Trick::Censor, 0) };
    plan.traffic.lasts = 40_000;
    assert!(do_liars_win_a_minute(&plan));
    assert_not_late(&plan, "censors");
}
