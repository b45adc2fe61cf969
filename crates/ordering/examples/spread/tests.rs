use crate::{
    Setting,
    report::{Report, View, median},
    world::run,
};
use clap::Parser;
use std::time::Duration;

const BATCH_BYTES: usize = 500_000;

/// Whole copies would take nine batches of the leader's line, and seven of a relay's.
fn full_batches_among_64(options: &str) -> Report {
    let line = format!("spread --validators 64 --batch 500 --views 6 {options}");
    let report = run(Setting::parse_from(line.split_whitespace()));
    assert_eq!((report.0.len(), report.failed()), (6, 0), "{report}");
    report
}

#[test]
fn no_uplink_carries_more_than_a_few_copies_of_a_full_batch() {
    for options in ["", "--fault dead"] {
        let report = full_batches_among_64(options);
        assert!(report.usual(|view| view.of_leader().bytes_out) < 2 * BATCH_BYTES, "{report}");
        assert!(report.usual(View::busiest_relay) < 3 * BATCH_BYTES, "{report}");
        assert!(median(report.times()) < Duration::from_millis(500), "{report}");
    }
}

#[test]
fn a_third_that_relays_falsely_and_keeps_asking_costs_no_view() {
    let report = full_batches_among_64("--fault lying");
    assert!(median(report.times()) < Duration::from_millis(1500), "{report}");
}

/// Pieces of the usual length would take over a second.
#[test]
fn a_little_loss_costs_no_repairs_in_a_row() {
    let report = full_batches_among_64("--loss 0.05");
    assert!(median(report.times()) < Duration::from_millis(800), "{report}");
}

/// From a leader on the largest continent, the farthest is 140 ms away. Two crossings would show.
#[test]
fn a_proposal_crosses_between_continents_once() {
    let line = "spread --validators 60 --batch 60 --views 8 --continents --loss 0.001";
    let report = run(Setting::parse_from(line.split_whitespace()));
    assert!(report.failed() == 0 && report.spread(99) < Duration::from_millis(190), "{report}");
}

#[test]
fn a_third_that_is_nearest_to_every_leader_and_relays_nothing_costs_no_view() {
    let report = full_batches_among_64("--continents --fault surrounding");
    assert!(median(report.times()) < Duration::from_millis(1500), "{report}");
}
