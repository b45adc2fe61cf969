//! What a lane says of a block (N6).

use crate::bench::{Bench, SECOND, duty, rounded};
use lattice_execution::{Fault, Output, Runner};
use lattice_ledger::{Band, Class};
use lattice_planner::{Agenda, Duty, DutyKind::*, Priority};
use lattice_protocol::{Finding, HexBytes, PassCause::*, Reading, Rules};

const LOW: Band = Band::Short { low_us: 100_000, high_us: 220_000 };
const HIGH: Band = Band::Short { low_us: 500_000, high_us: 1_100_000 };

fn within(band: Band, units: u64) -> Duty {
    let class = Some(if band == Band::Bad { Class::Bad } else { Class::Short });
    let depth_us = 3 * SECOND;
    Duty { class, band: Some(band), depth_us, reach_us: depth_us, ..duty(Dispute, 0, units) }
}

/// A seat on a block that has yet to get its vote.
fn unvoted(units: u64) -> Duty {
    Duty { may_pass: true, depth_us: 1_400_000, reach_us: 1_400_000, ..duty(Check, 0, units) }
}

fn invalid(duty: Duty) -> Duty {
    Duty {
        block: lattice_protocol::Block { result: HexBytes([1; 32]), ..duty.block.block() }.into(),
        ..duty
    }
}

fn only_report(bench: &mut Bench, duty: Duty) -> Reading {
    let (_, Output::Report(_, report)) = bench.answer(duty) else { panic!("no report") };
    assert!(report.is_guarded() && duty.band.unwrap().holds(&Rules::default(), report));
    assert_eq!(bench.wait(5 * SECOND, &[duty]), [], "it said more");
    report.unmarked()
}

#[test]
fn for_a_short_band_it_corrects_only_its_ratio_to_the_nearest_edge_and_counts_that() {
    for (band, units, estimate_us) in
        [(HIGH, 700_000, 700_000), (HIGH, 50_000, 500_000), (LOW, 2_900_000, 220_000)]
    {
        let mut bench = Bench::with(&[duty(Check, 0, units)]);
        let reading = bench.only_reading();
        let report = only_report(&mut bench, within(band, units));
        assert_eq!(Reading { ratio_ppm: reading.ratio_ppm, ..report }, reading);
        assert!(report.estimate_us().abs_diff(estimate_us) < 1000, "{report:?}");
        let figures = bench.lane.figures();
        let counts = [figures.readings, figures.guarded, figures.corrected];
        assert_eq!(counts, [1, 1, (units != estimate_us).into()]);
        assert_eq!(bench.script().begun, [0]);
    }
}

#[test]
fn a_witness_that_finds_the_band_fixed_sends_only_its_report() {
    let mut bench = Bench::with(&[]);
    assert_eq!(rounded(only_report(&mut bench, within(HIGH, 700_000)).time_us), 700_000);
}

#[test]
fn one_that_does_not_approve_gives_its_reading_and_abstains() {
    for (duty, finding) in [
        (within(HIGH, 3_500_000), Finding::Unfinished),
        (invalid(within(HIGH, 700_000)), Finding::Invalid),
    ] {
        let mut bench = Bench::with(&[]);
        let outputs = bench.wait(30 * SECOND, &[duty]);
        assert!(matches!(outputs[..], [Output::Reading(_, it)] if it.finding == finding));
        assert_eq!(bench.script().begun, [0, 0]);
    }
}

#[test]
fn unless_the_band_is_agreed_and_so_it_is_asked_to_run_on() {
    let duty = Duty { depth_us: 12 * SECOND, reach_us: 12 * SECOND, ..within(HIGH, 3_500_000) };
    assert_eq!(rounded(only_report(&mut Bench::with(&[]), duty).time_us), 3_500_000);
}

#[test]
fn unless_a_second_run_shows_the_first_to_be_a_fluke() {
    let mut bench = Bench::with(&[]);
    bench.script().run_factors = vec![6.0];
    let outputs = bench.wait(SECOND, &[within(HIGH, 700_000)]);
    let [Output::Reading(..), Output::Report(_, report)] = outputs[..] else { panic!() };
    assert_eq!(rounded(report.time_us), 700_000);
}

#[test]
fn for_a_bad_band_it_corrects_nothing_and_signs_a_valid_run_as_unfinished() {
    for (duty, finding, time_us) in [
        (within(Band::Bad, 700_000), Finding::Unfinished, 700_000),
        (within(Band::Bad, u64::MAX), Finding::Unfinished, 3 * SECOND),
        (invalid(within(Band::Bad, 700_000)), Finding::Invalid, 700_000),
    ] {
        let mut bench = Bench::with(&[]);
        let report = only_report(&mut bench, duty);
        assert_eq!((report.finding, rounded(report.estimate_us())), (finding, time_us));
        assert_eq!((bench.lane.figures().corrected, bench.script().begun.len()), (0, 1));
    }
}

#[test]
fn before_a_bad_blocks_dispute_it_reports_only_an_objection() {
    let undisputed = |units| Duty { kind: Check, ..within(Band::Bad, units) };
    assert_eq!(
        rounded(only_report(&mut Bench::with(&[]), undisputed(u64::MAX)).time_us),
        3 * SECOND
    );
    let mut bench = Bench::with(&[undisputed(2_500_000)]);
    assert_eq!(bench.only_reading().finding, Finding::Valid);
    assert_eq!(only_report(&mut bench, within(Band::Bad, 2_500_000)).finding, Finding::Unfinished);
}

#[test]
fn after_a_restart_its_report_follows_from_the_logged_reading_with_no_run() {
    let logged = Some(Bench::with(&[duty(Check, 0, 300_000)]).only_reading());
    for band in [HIGH, Band::Bad] {
        let mut bench = Bench::with(&[Duty { logged, ..duty(Check, 0, 300_000) }]);
        assert_eq!(bench.drain(), []);
        let unasked = Duty { logged, priority: Priority::IfBegun, ..within(band, 300_000) };
        assert_eq!(Some(only_report(&mut bench, unasked).time_us), logged.map(|it| it.time_us));
        assert_eq!((bench.script().begun.len(), bench.lane.figures().executions), (0, 0));
    }
}

#[test]
fn but_not_from_one_that_stopped_short_of_the_disputes_depth() {
    let shallow = Duty { depth_us: 3 * SECOND, reach_us: 3 * SECOND, ..duty(Check, 0, u64::MAX) };
    let logged = Some(Bench::with(&[shallow]).only_reading());
    let deep = Duty { logged, depth_us: 5 * SECOND, ..within(Band::Bad, u64::MAX) };
    assert_eq!(rounded(only_report(&mut Bench::with(&[]), deep).time_us), 5 * SECOND);
}

#[test]
fn after_lost_batches_it_says_what_each_branch_needs_from_its_one_run() {
    let mut bench = Bench::with(&[]);
    only_report(&mut bench, within(LOW, 300_000));
    only_report(&mut bench, within(HIGH, 300_000));
    let (_, Output::Reading(_, reading)) = bench.answer(unvoted(300_000)) else { panic!() };
    assert_eq!((rounded(reading.estimate_us()), reading.is_guarded()), (300_000, false));
    only_report(&mut bench, within(Band::Bad, 300_000));
    assert_eq!(bench.script().begun, [0]);
}

#[test]
fn it_passes_at_the_near_limit_and_runs_on_once_the_log_has_that() {
    for (units, finding, time_us) in
        [(1_900_000, Finding::Valid, 1_900_000), (u64::MAX, Finding::Unfinished, 3 * SECOND)]
    {
        let (mut bench, seat) = (Bench::with(&[]), unvoted(units));
        assert_eq!(bench.wait(5 * SECOND, &[seat]), [Output::Pass(seat.reference, Refused)]);
        assert_eq!(rounded(bench.ran_us), 1_400_000);
        bench.assign(&[Duty { may_pass: false, depth_us: 3 * SECOND, ..seat }]);
        let reading = bench.only_reading();
        assert_eq!((reading.finding, rounded(bench.ran_us)), (finding, time_us));
    }
}

#[test]
fn one_wrong_result_is_a_pass_and_only_a_second_like_it_a_reading() {
    for (seat, flips, finding) in
        [(invalid(unvoted(300_000)), 0, Finding::Invalid), (unvoted(300_000), 1, Finding::Valid)]
    {
        let mut bench = Bench::with(&[]);
        bench.script().flips = flips;
        assert_eq!(bench.wait(5 * SECOND, &[seat]), [Output::Pass(seat.reference, Refused)]);
        assert_eq!(bench.script().begun, [0]);
        bench.assign(&[Duty { may_pass: false, ..seat }]);
        assert_eq!(bench.only_reading().finding, finding);
        let figures = bench.lane.figures();
        assert_eq!((figures.checked, figures.misexecuted, figures.fault), (1, flips.into(), None));
    }
}

fn assert_gives_up(bench: &mut Bench, duty: Duty, fault: Fault) {
    assert_eq!(bench.answer(duty).1, Output::Pass(duty.reference, Unavailable));
    assert_eq!(bench.lane.figures().fault, Some(fault));
}

#[test]
fn results_that_never_repeat_are_no_reading() {
    let mut bench = Bench::with(&[]);
    bench.script().flips = u32::MAX;
    assert_gives_up(&mut bench, duty(Check, 0, 300_000), Fault::Unrepeatable);
}

#[test]
fn an_executor_that_fails_its_test_block_passes_in_every_role_until_it_is_mended() {
    let mut bench = Bench::with(&[]);
    bench.script().is_wrong = true;
    for (slot, kind) in (0..).zip([Dispute, Check, Back]) {
        assert_gives_up(&mut bench, duty(kind, slot, 300_000), Fault::Unreproduced);
    }
    bench.script().is_wrong = false;
    bench.assign(&[duty(Check, 3, 300_000)]);
    assert_eq!((bench.only_reading().finding, bench.lane.figures().fault), (Finding::Valid, None));
}

#[test]
fn a_lane_that_keeps_being_outvoted_shows_whether_results_or_times_are_the_cause() {
    for (is_outdated, fault) in [(true, Fault::Contradicted), (false, Fault::Unsteady)] {
        let mut bench = Bench::with(&[duty(Check, 0, 2_500_000)]);
        bench.script().is_outdated = is_outdated;
        bench.drain();
        let faults = [true, false].map(|is_outvoted| {
            bench.lane.observe(Agenda { is_outvoted, ..Agenda::default() });
            bench.lane.figures().fault
        });
        assert_eq!(faults, [Some(fault), None]);
    }
}

/// Its block is expected to be disputed, and its backers are refuted at 1.8 s.
fn expected(duty: Duty) -> Duty {
    Duty { early_depth_us: Some(1_800_000), ..duty }
}

fn head_start(units: u64) -> Duty {
    expected(Duty { depth_us: 1_800_000, reach_us: 2_700_000, ..duty(HeadStart, 0, units) })
}

fn findings(outputs: &[Output]) -> Vec<(bool, Finding, u64)> {
    let finding = |output: &Output| match output {
        Output::Reading(_, it) | Output::Report(_, it) => {
            assert_eq!(it.is_guarded(), matches!(output, Output::Report(..)));
            (it.is_guarded(), it.finding, rounded(it.estimate_us()))
        }
        _ => panic!("{output:?}"),
    };
    outputs.iter().map(finding).collect()
}

#[test]
fn a_head_start_reports_once_for_the_band_that_its_run_points_to() {
    for (duty, finding, estimate_us) in [
        (head_start(u64::MAX), Finding::Unfinished, 1_800_000),
        (head_start(2_500_000), Finding::Unfinished, 2_500_000),
        (head_start(700_000), Finding::Valid, 700_000),
        (invalid(head_start(700_000)), Finding::Invalid, 700_000),
    ] {
        let mut bench = Bench::with(&[]);
        assert_eq!(findings(&bench.wait(5 * SECOND, &[duty])), [(true, finding, estimate_us)]);
        assert_eq!((bench.lane.figures().corrected, bench.script().begun.len()), (0, 1));
    }
}

#[test]
fn a_seat_gives_its_vote_first_and_reports_again_only_if_it_has_missed_the_band() {
    let mut bench = Bench::with(&[]);
    let said = findings(&bench.wait(5 * SECOND, &[expected(unvoted(700_000))]));
    assert_eq!(said, [false, true].map(|is_report| (is_report, Finding::Valid, 700_000)));
    assert_eq!(bench.wait(5 * SECOND, &[expected(within(HIGH, 700_000))]), []);
    only_report(&mut bench, expected(within(LOW, 700_000)));
    assert_eq!(bench.script().begun, [0]);
}

#[test]
fn a_run_that_refutes_no_backer_is_only_a_pass() {
    let seat = expected(unvoted(u64::MAX));
    assert_eq!(Bench::with(&[]).wait(5 * SECOND, &[seat]), [Output::Pass(seat.reference, Refused)]);
}

#[test]
fn one_that_has_reported_early_passes_if_the_log_has_lost_the_backer() {
    let mut bench = Bench::with(&[head_start(u64::MAX)]);
    assert!(matches!(bench.drain()[..], [Output::Report(..)]));
    let seat = unvoted(u64::MAX);
    assert_eq!(bench.wait(5 * SECOND, &[expected(seat)]), []);
    assert_eq!(bench.wait(5 * SECOND, &[seat]), [Output::Pass(seat.reference, Refused)]);
}

#[test]
fn one_that_has_reported_early_runs_on_if_it_is_asked_for_an_objection() {
    let mut bench = Bench::with(&[head_start(u64::MAX)]);
    bench.drain();
    let opener = expected(Duty { kind: Check, ..within(Band::Bad, u64::MAX) });
    assert_eq!(rounded(only_report(&mut bench, opener).time_us), 3 * SECOND);
    assert_eq!(bench.script().begun, [0]);
}

#[test]
fn an_executor_that_fails_its_test_block_reports_nothing_early() {
    let mut bench = Bench::with(&[]);
    bench.script().is_wrong = true;
    assert_eq!(bench.wait(5 * SECOND, &[head_start(300_000)]), []);
}
