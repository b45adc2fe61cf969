//! The scheduler, on a scripted machine where a unit is a microsecond.

use crate::bench::{Bench, SECOND, duty, rounded};
use lattice_execution::{Output, Runner};
use lattice_ledger::{Band, Class};
use lattice_planner::{Agenda, Duty, DutyKind::*, Priority};
use lattice_protocol::{Finding, HexBytes, PassCause::*, Rules};

/// A bad block's dispute.
fn shallow(units: u64) -> Duty {
    let (class, band) = (Some(Class::Bad), Some(Band::Bad));
    Duty { depth_us: 2_500_000, reach_us: 3_750_000, class, band, ..duty(Dispute, 0, units) }
}

#[test]
fn a_backer_vouches_only_for_a_quick_valid_block() {
    let mut invalid = duty(Back, 2, 300_000);
    invalid.block.result = HexBytes([1; 32]);
    let duties = [duty(Back, 0, 300_000), duty(Back, 1, u64::MAX), invalid];
    let outputs = Bench::with(&duties).drain();
    assert!(
        matches!(outputs[0], Output::Reading(_, reading) if rounded(reading.estimate_us()) == 300_000)
    );
    assert!(outputs.contains(&Output::Pass(duties[1].reference, Refused)));
    assert!(outputs.contains(&Output::Pass(duties[2].reference, Refused)));
}

#[test]
fn an_endless_block_times_out_at_the_limit() {
    let mut bench = Bench::with(&[duty(Check, 0, u64::MAX)]);
    let reading = bench.only_reading();
    assert_eq!((reading.finding, rounded(reading.estimate_us())), (Finding::Timeout, 12 * SECOND));
    assert_eq!(rounded(bench.ran_us), 12 * SECOND);
}

#[test]
fn a_checker_keeps_its_progress_when_the_block_is_disputed() {
    let mut bench = Bench::with(&[duty(Check, 0, u64::MAX)]);
    bench.run_for(2 * SECOND);
    bench.assign(&[shallow(u64::MAX)]);
    let reading = bench.only_reading();
    assert_eq!((reading.finding, rounded(reading.estimate_us())), (Finding::Unfinished, 2_500_000));
    assert_eq!(rounded(bench.ran_us), 2_500_000);
}

#[test]
fn a_routine_check_interrupts_a_dispute_and_a_runaway_check() {
    for kind in [Dispute, Check] {
        let (long, short) = (duty(kind, 0, u64::MAX), duty(Check, 1, 300_000));
        let mut bench = Bench::with(&[long]);
        bench.run_for(4 * SECOND);
        bench.assign(&[long, short]);
        let outputs = bench.run_for(300_000);
        assert!(matches!(outputs[..], [Output::Reading(block, _)] if block == short.reference));
    }
}

#[test]
fn a_backer_that_passed_still_reports_in_the_dispute() {
    let mut bench = Bench::with(&[duty(Back, 0, 1_500_000)]);
    assert!(matches!(bench.drain()[..], [Output::Pass(_, Refused)]));
    bench.assign(&[duty(Dispute, 0, 1_500_000)]);
    assert_eq!(rounded(bench.only_reading().estimate_us()), 1_500_000);
}

#[test]
fn each_request_for_a_hello_gets_one() {
    let mut bench = Bench::with(&[]);
    let mut hellos = |hello_due| {
        bench.lane.observe(Agenda { hello_due, ..Agenda::default() });
        bench.drain().len()
    };
    assert_eq!([true, true, false, true].map(&mut hellos), [1, 0, 0, 1]);
}

#[test]
fn a_hello_that_is_under_way_does_not_stand_for_the_answer_to_a_roll_call() {
    let mut bench = Bench::with(&[]);
    let mut hellos = |called_us| {
        bench.lane.observe(Agenda { hello_due: true, called_us, ..Agenda::default() });
        bench.drain().len()
    };
    assert_eq!([None, Some(5), Some(5), Some(6)].map(&mut hellos), [1, 1, 0, 1]);
}

#[test]
fn under_new_keys_a_lane_votes_again_without_a_new_run() {
    let duties = vec![duty(Check, 0, 300_000), duty(Back, 1, u64::MAX)];
    let mut bench = Bench::with(&duties);
    let (votes, ran_us) = (bench.drain(), bench.ran_us);
    assert!(matches!(votes[..], [Output::Reading(..), Output::Pass(..)]));
    for again in [&votes[..], &[]] {
        bench.lane.observe(Agenda {
            duties: duties.clone(),
            keyed_us: Some(1),
            ..Agenda::default()
        });
        assert_eq!((&bench.drain()[..], bench.ran_us), (again, ran_us));
    }
}

/// It may have lapsed and come back between two agendas.
#[test]
fn a_lane_votes_again_on_a_block_that_is_logged_anew() {
    let first = duty(Check, 0, 300_000);
    let mut bench = Bench::with(&[first]);
    let vote = bench.only_reading();
    bench.assign(&[Duty { logged_us: first.logged_us + 1, ..first }]);
    assert_eq!(bench.drain(), [Output::Reading(first.reference, vote)]);
}

#[test]
fn only_a_block_that_will_end_within_reach_runs_past_the_depth() {
    for (units, expected) in [
        (3_700_000, (Finding::Unfinished, 3_700_000)),
        (3_800_000, (Finding::Unfinished, 2_500_000)),
    ] {
        let reading = Bench::with(&[shallow(units)]).only_reading();
        assert_eq!((reading.finding, rounded(reading.estimate_us())), expected);
    }
}

#[test]
fn a_run_past_a_lowered_depth_is_reported_at_once() {
    let mut bench = Bench::with(&[duty(Dispute, 0, u64::MAX)]);
    bench.run_for(5 * SECOND);
    bench.assign(&[shallow(u64::MAX)]);
    assert_eq!(
        (rounded(bench.only_reading().estimate_us()), rounded(bench.ran_us)),
        (5 * SECOND, 5 * SECOND)
    );
}

#[test]
fn calls_are_served_in_order_whatever_their_rank() {
    let on_call = |priority, slot| Duty { priority, ..duty(Dispute, slot, 500_000) };
    let (runaway, booked) = (duty(Check, 1, 5 * SECOND), on_call(Priority::Booked, 2));
    let mut bench = Bench::with(&[runaway]);
    bench.run_for(3 * SECOND);
    let (spare, urgent) = (on_call(Priority::Spare, 0), on_call(Priority::Urgent, 4));
    bench.assign(&[spare, runaway, booked, duty(Check, 3, 500_000), urgent]);
    let slot = |output| match output {
        Output::Reading(block, _) => block.slot,
        other => panic!("{other:?}"),
    };
    assert_eq!(bench.drain().into_iter().map(slot).collect::<Vec<_>>(), [4, 3, 1, 2, 0]);
}

/// The stretch in which it changes counts at the mean of the two speeds.
#[test]
fn hardware_that_changes_in_mid_execution_still_vouches_after_one_run() {
    let changes = [(0.25, 200_000), (4.0, 200_000), (4.0, 600_000), (2.0, 0)];
    for (kind, (slowness, change_at_us)) in
        changes.into_iter().flat_map(|it| [(Back, it), (Check, it)])
    {
        let mut bench = Bench::with(&[duty(kind, 0, 800_000)]);
        bench.run_for(change_at_us);
        bench.script().slowness = slowness;
        let answer = bench.answer(duty(kind, 0, 800_000));
        let (waited_us, Output::Reading(_, reading)) = answer else { panic!("no reading") };
        assert!((700_000..=900_000).contains(&reading.estimate_us()), "{reading:?}");
        assert_eq!((waited_us, bench.script().begun.len()), (0, 1));
    }
}

#[test]
fn a_passing_throttle_is_no_timeout() {
    let mut bench = Bench::with(&[duty(Check, 0, 5 * SECOND)]);
    bench.run_for(SECOND);
    bench.script().slowness = 8.0;
    bench.run_for(10 * SECOND);
    bench.script().slowness = 1.0;
    let (_, Output::Reading(_, reading)) = bench.answer(duty(Check, 0, 5 * SECOND)) else {
        panic!("no reading")
    };
    assert_eq!(reading.finding, Finding::Valid);
    assert!(reading.estimate_us().abs_diff(5 * SECOND) < SECOND, "{reading:?}");
}

#[test]
fn time_that_a_later_slice_shows_to_be_noise_is_not_reported_up_to_a_fifth_of_the_run() {
    for (burst_us, read_us) in [(120_000, 500_000), (600_000, 880_000)] {
        let mut bench = Bench::with(&[duty(Check, 0, 500_000)]);
        bench.script().burst_us = burst_us;
        assert!(bench.only_reading().estimate_us().abs_diff(read_us) < 1000, "{burst_us}");
    }
}

#[test]
fn a_wild_probe_changes_nothing() {
    let mut bench = Bench::with(&[duty(Check, 0, 300_000)]);
    bench.run_for(1);
    bench.script().wild_probes = 1;
    assert_eq!(rounded(bench.only_reading().estimate_us()), 300_000);
    assert_eq!(bench.lane.figures().repeated, 0);
}

fn early(units: u64) -> Duty {
    Duty { kind: HeadStart, priority: Priority::Early, ..shallow(units) }
}

#[test]
fn a_head_start_is_reported_only_in_the_dispute_and_then_before_any_other_work() {
    for units in [u64::MAX, 2_500_000] {
        let mut bench = Bench::with(&[early(units)]);
        assert_eq!(bench.drain(), []);
        bench.assign(&[
            duty(Check, 1, 300_000),
            Duty { priority: Priority::IfBegun, ..shallow(units) },
        ]);
        let turn = bench.lane.turn().unwrap();
        let Some(Output::Report(_, reading)) = turn.output else { panic!("{turn:?}") };
        assert_eq!(
            (reading.finding, rounded(reading.estimate_us())),
            (Finding::Unfinished, 2_500_000)
        );
        assert_eq!(turn.hold_us, 0);
    }
}

#[test]
fn a_head_start_goes_on_if_the_dispute_is_deeper() {
    let mut bench = Bench::with(&[early(u64::MAX)]);
    bench.drain();
    bench.assign(&[Duty { depth_us: 4 * SECOND, reach_us: 6 * SECOND, ..shallow(u64::MAX) }]);
    assert_eq!(
        (rounded(bench.only_reading().estimate_us()), rounded(bench.ran_us)),
        (4 * SECOND, 4 * SECOND)
    );
}

#[test]
fn a_head_start_waits_for_booked_work_and_goes_before_spare_work() {
    for (priority, reports) in [(Priority::Booked, 1), (Priority::Spare, 0)] {
        let other = Duty { priority, ..duty(Dispute, 1, 300_000) };
        assert_eq!(Bench::with(&[early(u64::MAX), other]).run_for(300_000).len(), reports);
    }
}

#[test]
fn a_held_reading_stays_true_when_the_hardware_changes() {
    for slowness in [0.25, 1.2, 4.0] {
        let mut bench = Bench::with(&[early(2 * SECOND)]);
        bench.drain();
        bench.script().slowness = slowness;
        bench.assign(&[shallow(2 * SECOND)]);
        assert_eq!(rounded(bench.only_reading().estimate_us()), 2 * SECOND);
    }
}

#[test]
fn a_lane_that_is_not_asked_finishes_a_run_but_begins_none() {
    let unasked = Duty { priority: Priority::IfBegun, ..shallow(u64::MAX) };
    let mut bench = Bench::with(&[unasked]);
    assert_eq!((bench.drain(), rounded(bench.ran_us)), (vec![], 0));
    bench.assign(&[early(u64::MAX)]);
    bench.run_for(SECOND);
    bench.assign(&[unasked]);
    assert_eq!(
        (rounded(bench.only_reading().estimate_us()), rounded(bench.ran_us)),
        (2_500_000, 2_500_000)
    );
}

#[test]
fn a_lane_goes_by_the_rules_that_come_with_its_duties() {
    let (mut bench, duties) = (Bench::with(&[]), vec![duty(Dispute, 0, u64::MAX)]);
    let rules = Some(Rules { check_limit_us: 13 * SECOND, ..Rules::default() }.into());
    bench.lane.observe(Agenda { duties, rules, now_us: bench.now_us, ..Agenda::default() });
    assert_eq!(bench.only_reading().finding, Finding::Unfinished, "12 s is no timeout here");
}

#[test]
fn a_machine_too_slow_to_count_passes() {
    let duty = duty(Check, 0, 300_000);
    let mut bench = Bench::with(&[duty]);
    bench.script().slowness = 11.0;
    assert_eq!(bench.drain(), [Output::Pass(duty.reference, Unavailable)]);
    assert_eq!(bench.lane.figures().fault, Some(lattice_execution::Fault::Ratio));
}

#[test]
fn a_lane_that_is_drawn_after_its_head_start_keeps_its_run() {
    let mut bench = Bench::with(&[early(2 * SECOND)]);
    bench.drain();
    bench.assign(&[duty(Check, 0, 2 * SECOND)]);
    assert_eq!(
        (rounded(bench.only_reading().estimate_us()), rounded(bench.ran_us)),
        (2 * SECOND, 2 * SECOND)
    );
}

#[test]
fn a_failed_head_start_says_nothing_and_does_not_cost_the_report() {
    let mut bench = Bench::with(&[early(300_000)]);
    bench.script().fatal = vec![0];
    assert_eq!(bench.drain(), []);
    bench.script().fatal.clear();
    bench.assign(&[shallow(300_000)]);
    assert_eq!(
        (rounded(bench.only_reading().time_us), bench.lane.figures().withheld),
        (300_000, 0)
    );
}

#[test]
fn a_long_run_takes_few_probes() {
    let mut bench = Bench::with(&[]);
    bench.answer(duty(Dispute, 0, 10 * SECOND));
    assert!(bench.script().probes <= 15, "{}", bench.script().probes);
}
