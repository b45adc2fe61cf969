//! Liars who object to good blocks, withhold their reports, and leave out those of the honest.

use super::{plan, with_two_liars};
use crate::{
    Plan,
    liar::Trick,
    network::Weather,
    plan::{Fault, Traffic},
    run,
};
use rayon::prelude::*;

/// A dispute's window holds only two or three terms of such heights.
fn assert_right_on_slow_heights(trick: Trick, seeds: u64) {
    let scenario = "traffic.work = '200ms'
        event = [{ at = '0s', kind = 'false-timeouts', group = 'liars', per_minute = 6, silent = true }]";
    let traffic = Traffic { scenario: scenario.into(), liars: vec![1, 2], lasts: 30_000 };
    let far = Fault::Weather(Weather { delay: 1000, jitter: 100, ..Weather::default() });
    let slow = with_two_liars(plan(7, 1000, vec![(1000, far)]), trick);
    let slow = Plan { traffic, may_be_late: true, last_blocks: Vec::new(), ..slow };
    let disputes = (0..seeds).into_par_iter().map(|seed| {
        let summary = run(&Plan { seed, ..slow.clone() });
        let summary = summary.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(summary.rejections, 0, "seed {seed}: a good block was rejected");
        summary.disputes
    });
    assert!(disputes.sum::<u64>() >= seeds);
}

#[test]
fn those_who_log_nothing_get_no_good_block_rejected() {
    assert_right_on_slow_heights(Trick::Censor, 16);
}

#[test]
fn nor_do_those_who_leave_out_only_its_reports() {
    assert_right_on_slow_heights(Trick::Sift, 64);
}
