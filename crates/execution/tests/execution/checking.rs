//! What a lane does before it signs a reading that it has reason to doubt.

use crate::bench::{Bench, SECOND, anchor, duty};
use lattice_execution::{Fault, Output, Runner};
use lattice_planner::{Anchor, Duty, DutyKind::*, Peers};
use lattice_protocol::{Finding, HexBytes, Reading};
use lattice_rules::Log2;

fn accepted() -> [Anchor; 4] {
    [anchor(0, 400_000), anchor(1, 120_000), anchor(2, 200_000), anchor(3, 300_000)]
}

/// One of these took twice as long for each unit, so units foretell nothing.
fn uneven() -> [Anchor; 4] {
    let mut anchors = accepted();
    anchors[0].length = anchors[0].length.map(|length| length + Log2::of(2));
    anchors
}

fn approved(duty: Duty, approvals: usize, terciles_us: [u64; 2]) -> Duty {
    Duty { peers: Peers { approvals, terciles_us: Some(terciles_us), ..Peers::default() }, ..duty }
}

fn opposed(duty: Duty, open_ended: usize) -> Duty {
    Duty { peers: Peers { open_ended, ..duty.peers }, ..duty }
}

fn seat(slot: u32, units: u64) -> Duty {
    Duty { depth_us: 3 * SECOND, reach_us: 3 * SECOND, ..duty(Check, slot, units) }
}

fn invalid(mut duty: Duty) -> Duty {
    duty.block.result = HexBytes([1; 32]);
    duty
}

#[track_caller]
fn assert_within(reading: Reading, factor: f64, true_us: u64) {
    let error = reading.estimate_us() as f64 / true_us as f64;
    assert!(reading.finding == Finding::Valid && error.max(1.0 / error) <= factor, "{reading:?}");
}

#[test]
fn a_reading_that_its_units_foretell_costs_nothing_more() {
    for duty in [duty(Back, 0, 500_000), approved(seat(0, 500_000), 3, [450_000, 520_000])] {
        let mut bench = Bench::anchored(&accepted(), &[duty]);
        bench.script().hidden = 1.25;
        assert_eq!((bench.only_reading().estimate_us(), bench.held_us), (625_000, 625_000));
        assert_eq!(bench.lane.figures().checked, 0);
    }
}

#[test]
fn a_change_of_speed_that_the_probe_hides_is_corrected_in_every_role() {
    let peers = |kind| approved(duty(kind, 0, 400_000), 3, [400_000; 2]);
    for anchors in [accepted(), uneven()] {
        for duty in [duty(Back, 0, 400_000), peers(Check), peers(Dispute)] {
            for hidden in [0.25, 0.45, 0.6, 1.6, 2.4] {
                let mut bench = Bench::anchored(&anchors, &[duty]);
                bench.script().hidden = hidden;
                assert_within(bench.only_reading(), 1.3, 400_000);
            }
        }
    }
}

#[test]
fn one_disturbed_run_is_outvoted() {
    for anchors in [accepted(), uneven()] {
        for factor in [0.4, 2.2, 5.0, 9.0] {
            let duty = approved(seat(0, 400_000), 25, [400_000; 2]);
            let mut bench = Bench::anchored(&anchors, &[duty]);
            bench.script().run_factors = vec![factor];
            assert_within(bench.only_reading(), 1.3, 400_000);
        }
    }
}

#[test]
fn a_throttle_that_the_probe_hides_makes_no_objection() {
    for anchors in [accepted(), uneven()] {
        let mut bench = Bench::anchored(&anchors, &[seat(0, 800_000)]);
        bench.script().hidden = 5.0;
        assert_within(bench.only_reading(), 1.3, 800_000);
    }
}

#[test]
fn an_objection_to_a_runaway_block_costs_the_shortest_anchor_and_no_second_run() {
    for anchors in [accepted(), uneven()] {
        let mut bench = Bench::anchored(&anchors, &[seat(0, u64::MAX)]);
        let reading = bench.only_reading();
        assert!(reading.finding == Finding::Unfinished && reading.estimate_us() >= 3 * SECOND);
        assert_eq!(bench.script().begun, [0, 1001]);
    }
}

#[test]
fn a_witness_of_a_runaway_block_runs_nothing_more() {
    let duty = Duty { depth_us: 2_500_000, ..duty(Dispute, 0, u64::MAX) };
    let mut bench = Bench::anchored(&accepted(), &[approved(duty, 3, [500_000; 2])]);
    assert_eq!((bench.only_reading().finding, bench.held_us), (Finding::Unfinished, 2_500_000));
}

#[test]
fn liars_can_cost_a_lane_one_run_and_one_anchor_and_cannot_move_its_figure() {
    for anchors in [accepted(), uneven()] {
        for claim_us in [100_000, 1_000_000] {
            let duty = approved(seat(0, 400_000), 300, [claim_us; 2]);
            let mut bench = Bench::anchored(&anchors, &[duty]);
            assert_within(bench.only_reading(), 1.001, 400_000);
            assert_eq!(bench.script().begun, [0, 1001, 0]);
        }
    }
}

#[test]
fn liars_who_answer_first_cost_a_lane_that_meets_its_forecast_no_second_run() {
    let mut duty = approved(seat(0, 400_000), 14, [100_000; 2]);
    duty.peers.are_few = true;
    let mut bench = Bench::anchored(&accepted(), &[duty]);
    assert_within(bench.only_reading(), 1.001, 400_000);
    assert_eq!(bench.script().begun, [0]);
}

#[test]
fn liars_who_agree_with_an_outlier_do_not_spare_it_the_check() {
    for (anchors, terciles_us) in [(accepted(), [200_000; 2]), (uneven(), [200_000, 400_000])] {
        let mut bench = Bench::anchored(&anchors, &[approved(seat(0, 400_000), 3, terciles_us)]);
        bench.script().hidden = 0.5;
        assert_within(bench.only_reading(), 1.3, 400_000);
    }
}

#[test]
fn one_poisoned_anchor_is_outvoted() {
    for error in [Log2::of(3), -Log2::of(3)] {
        let mut anchors = [anchor(0, 400_000), anchor(1, 110_000), anchor(2, 400_000)];
        anchors[1].length = anchors[1].length.map(|length| length + error);
        let mut bench = Bench::anchored(&anchors, &[duty(Back, 0, 300_000)]);
        assert_within(bench.only_reading(), 1.01, 300_000);
    }
}

#[test]
fn an_invalid_block_is_reported_after_an_anchor_and_a_second_run() {
    let mut bench = Bench::anchored(&accepted(), &[invalid(seat(0, 300_000))]);
    assert_eq!(bench.only_reading().finding, Finding::Invalid);
    assert_eq!(bench.script().begun, [0, 1001, 0]);
}

#[test]
fn one_bad_anchor_silences_no_one() {
    let mut anchors = accepted();
    anchors[1].block.result = HexBytes([1; 32]);
    let mut bench = Bench::anchored(&anchors, &[invalid(seat(0, 300_000))]);
    assert_eq!(bench.only_reading().finding, Finding::Invalid);
}

#[test]
fn two_bad_anchors_silence_no_one_for_good() {
    let mut anchors = accepted();
    anchors[1..3].iter_mut().for_each(|anchor| anchor.block.result = HexBytes([1; 32]));
    let mut bench = Bench::anchored(&anchors, &[invalid(seat(0, 300_000))]);
    assert_eq!(bench.drain(), []);
    bench.assign(&[1, 2, 3, 4].map(|slot| seat(slot, 300_000)));
    assert!(!bench.drain().is_empty());
    assert_eq!(bench.lane.figures().fault, None);
}

#[test]
fn an_anchor_that_cannot_be_loaded_is_passed_over() {
    let mut bench = Bench::anchored(&accepted(), &[invalid(seat(0, 300_000))]);
    bench.script().missing = vec![1001];
    assert_eq!(bench.only_reading().finding, Finding::Invalid);
    assert_eq!(bench.script().begun, [0, 1001, 1002, 0]);
}

fn backing(units: u64) -> Duty {
    Duty { reach_us: 1_400_000, ..duty(Back, 0, units) }
}

#[test]
fn neither_a_noisy_run_nor_a_stale_ratio_makes_a_backer_pass_on_a_good_block() {
    for anchors in [&accepted()[..], &uneven(), &[]] {
        let mut bench = Bench::anchored(anchors, &[backing(800_000)]);
        bench.script().run_factors = vec![1.6];
        assert_within(bench.only_reading(), 1.01, 800_000);
    }
    let mut bench = Bench::anchored(&accepted(), &[backing(800_000)]);
    bench.script().hidden = 1.35;
    assert_within(bench.only_reading(), 1.2, 800_000);
}

#[test]
fn a_pass_on_an_overlong_block_takes_a_second_run_only_if_narrow_and_not_foretold() {
    for (anchors, units, runs) in
        [(accepted(), 1_100_000, 1), (uneven(), 1_100_000, 2), (uneven(), 1_500_000, 1)]
    {
        let mut bench = Bench::anchored(&anchors, &[backing(units)]);
        assert_eq!(bench.drain(), [Output::Pass(backing(units).reference)]);
        assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 0).count(), runs);
    }
}

#[test]
fn a_flipped_bit_is_no_objection() {
    for anchors in [&accepted()[..], &[]] {
        let mut bench = Bench::anchored(anchors, &[opposed(seat(0, 300_000), 9)]);
        bench.script().flips = 1;
        assert_within(bench.only_reading(), 1.01, 300_000);
        assert_eq!((bench.lane.figures().misexecuted, bench.lane.figures().fault), (1, None));
    }
}

#[test]
fn a_flipped_bit_is_mended_even_where_a_majority_has_approved() {
    let mut bench = Bench::anchored(&accepted(), &[approved(seat(0, 300_000), 451, [300_000; 2])]);
    bench.script().flips = 1;
    assert_within(bench.only_reading(), 1.01, 300_000);
}

#[test]
fn only_a_machine_that_has_never_erred_takes_ten_objections_for_a_check() {
    for (flips, runs) in [(0, 1), (1, 2)] {
        let mut bench = Bench::anchored(&accepted(), &[seat(0, 300_000)]);
        bench.script().flips = flips;
        bench.drain();
        bench.assign(&[opposed(invalid(duty(Dispute, 1, 300_000)), 10)]);
        assert_eq!(bench.only_reading().finding, Finding::Invalid);
        assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 1).count(), runs);
    }
}

#[test]
fn results_that_never_repeat_mean_silence() {
    let mut bench = Bench::with(&[seat(0, 300_000)]);
    bench.script().flips = u32::MAX;
    assert_eq!((bench.drain(), bench.lane.figures().fault), (vec![], Some(Fault::Unrepeatable)));
}

#[test]
fn a_wrong_executor_stays_silent_and_says_why_until_it_is_mended() {
    let duties = [seat(0, 300_000), opposed(duty(Dispute, 1, 300_000), 50), duty(Back, 2, 300_000)];
    let mut bench = Bench::anchored(&accepted(), &duties);
    bench.script().is_wrong = true;
    assert_eq!(bench.drain(), [Output::Pass(duties[2].reference)]);
    let figures = bench.lane.figures();
    assert_eq!((figures.withheld, figures.fault), (2, Some(Fault::Unreproduced)));
    bench.script().is_wrong = false;
    bench.assign(&[seat(3, 300_000)]);
    assert_eq!((bench.only_reading().finding, bench.lane.figures().fault), (Finding::Valid, None));
}

#[test]
fn an_executor_far_slower_than_its_probe_stays_silent() {
    let mut bench = Bench::anchored(&accepted(), &[seat(0, 300_000)]);
    bench.script().hidden = 100.0;
    assert_eq!((bench.drain(), bench.lane.figures().fault), (vec![], Some(Fault::Unreproduced)));
}

#[test]
fn an_untested_machine_holds_its_objection_until_a_block_is_accepted() {
    let young = [Duty { logged_us: 60 * SECOND, ..seat(0, 300_000) }];
    let mut bench = Bench::with(&young);
    bench.script().is_wrong = true;
    assert_eq!(bench.wait(5 * SECOND, &young), []);
    bench.anchors.add(anchor(0, 10_000));
    assert_eq!(bench.wait(30 * SECOND, &young), []);
    assert_eq!(bench.lane.figures().fault, Some(Fault::Unreproduced));
}

#[test]
fn a_wrong_executor_that_starts_in_an_old_dispute_waits_for_the_others() {
    let dispute =
        |approvals| [opposed(approved(duty(Dispute, 0, 300_000), approvals, [300_000; 2]), 1)];
    let mut bench = Bench::with(&dispute(40));
    bench.script().is_wrong = true;
    assert_eq!(bench.wait(5 * SECOND, &dispute(40)), []);
    assert_eq!(bench.wait(20 * SECOND, &dispute(500)), []);
    assert_eq!(bench.lane.figures().fault, Some(Fault::Contradicted));
}

#[test]
fn an_outlier_in_a_new_network_waits_for_an_anchor_and_is_then_corrected() {
    let young = [Duty { logged_us: 60 * SECOND, ..approved(seat(0, 400_000), 3, [400_000; 2]) }];
    let mut bench = Bench::with(&young);
    bench.script().hidden = 0.5;
    assert_eq!(bench.wait(SECOND, &young), []);
    bench.anchors.add(anchor(0, 200_000));
    bench.now_us += SECOND;
    bench.assign(&young);
    assert_within(bench.only_reading(), 1.3, 400_000);
}

#[test]
fn where_no_block_is_ever_accepted_an_objection_is_only_delayed() {
    let young = [Duty { logged_us: 60 * SECOND, ..invalid(seat(0, 300_000)) }];
    let mut bench = Bench::with(&young);
    assert_eq!(bench.wait(7 * SECOND, &young), []);
    assert_eq!(bench.wait(SECOND, &young).len(), 1);
}

#[test]
fn only_a_majority_can_talk_a_lane_out_of_an_objection() {
    for (approvals, reports) in [(450, 1), (451, 0)] {
        let duty = approved(invalid(duty(Dispute, 0, 300_000)), approvals, [300_000; 2]);
        assert_eq!(Bench::anchored(&accepted(), &[duty]).drain().len(), reports);
    }
}

/// A lane that has seen its probes swing by this factor for a while.
fn swinging(factor: f64) -> Bench {
    let warm_up: Vec<Duty> = (10..50).map(|slot| seat(slot, 300_000)).collect();
    let mut bench = Bench::anchored(&accepted(), &warm_up);
    bench.script().probe_swing = Some(factor);
    bench.drain();
    bench
}

#[test]
fn probes_that_always_scatter_are_not_taken_for_new_hardware() {
    let mut bench = swinging(1.2);
    let repeated = bench.lane.figures().repeated;
    bench.assign(&[seat(0, 300_000)]);
    assert_within(bench.only_reading(), 1.3, 300_000);
    assert_eq!(bench.lane.figures().repeated, repeated);
}

#[test]
fn on_a_noisy_machine_two_outliers_that_agree_are_not_enough() {
    let mut bench = swinging(1.1);
    bench.script().run_factors = vec![2.0, 1.0, 2.0];
    bench.assign(&[seat(0, 300_000)]);
    assert_within(bench.only_reading(), 1.3, 300_000);
}

#[test]
fn a_block_that_really_is_far_from_its_units_is_reported_on_a_noisy_machine_too() {
    let mut bench = swinging(1.1);
    bench.script().run_factors = [2.0, 1.0, 2.0].repeat(4);
    bench.assign(&[seat(0, 300_000)]);
    assert_within(bench.only_reading(), 1.1, 600_000);
}

#[test]
fn a_machine_whose_speed_swings_wildly_is_silent_until_it_calms() {
    let mut bench = swinging(1.5);
    bench.assign(&[seat(0, 300_000)]);
    assert_eq!((bench.drain(), bench.lane.figures().fault), (vec![], Some(Fault::Unsteady)));
    bench.script().probe_swing = None;
    bench.assign(&(1..10).map(|slot| seat(slot, 300_000)).collect::<Vec<_>>());
    assert!(!bench.drain().is_empty() && bench.lane.figures().fault.is_none());
}
