//! An executor's errors.

use crate::bench::{Bench, SECOND, duty};
use lattice_execution::{Fault, Output, Runner};
use lattice_planner::DutyKind::*;

#[test]
fn a_block_whose_data_comes_late_is_answered_in_every_role() {
    for kind in [Back, Check, Dispute] {
        let duties = [duty(kind, 0, 300_000)];
        let mut bench = Bench::with(&duties);
        bench.script().missing = vec![0];
        assert_eq!(bench.wait(8 * SECOND, &duties), []);
        assert_eq!(bench.script().begun.len(), 8);
        bench.script().missing.clear();
        assert!(matches!(bench.wait(2 * SECOND, &duties)[..], [Output::Report(..)]));
        assert_eq!(bench.lane.figures().withheld, 0);
    }
}

#[test]
fn other_blocks_run_while_one_waits() {
    let duties = [duty(Check, 0, 300_000), duty(Check, 1, 300_000)];
    let mut bench = Bench::with(&duties);
    bench.script().missing = vec![0];
    assert!(matches!(bench.drain()[..], [Output::Report(block, _)] if block.slot == 1));
}

#[test]
fn lasting_errors_mean_silence_until_the_answer_cannot_count_and_are_then_shown() {
    let duties = [duty(Check, 0, u64::MAX)];
    let mut bench = Bench::with(&duties);
    bench.script().errors = u32::MAX;
    assert_eq!(bench.wait(50 * SECOND, &duties), []);
    bench.assign(&[]);
    let figures = bench.lane.figures();
    assert_eq!((figures.withheld, figures.fault), (1, Some(Fault::Executor)));
}
