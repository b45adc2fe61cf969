//! When a lane signs at once, and when it waits, looks again or gives up.

use crate::bench::{Bench, SECOND, duty, front, rounded};
use lattice_execution::{Fault, Output, Runner};
use lattice_planner::{Duty, DutyKind::*, FRONT, Peers};
use lattice_protocol::{Factor, Finding, HexBytes, PassCause::*, Reading};
use lattice_rules::Bounds;

const ENDLESS: u64 = u64::MAX;

fn seat(slot: u32, units: u64) -> Duty {
    let peers = Peers::default();
    Duty { depth_us: 3 * SECOND, reach_us: 3 * SECOND, peers, ..duty(Check, slot, units) }
}

fn backing(slot: u32, units: u64) -> Duty {
    Duty { reach_us: 1_400_000, peers: Peers::default(), ..duty(Back, slot, units) }
}

fn invalid(mut duty: Duty) -> Duty {
    duty.block.result = HexBytes([1; 32]);
    duty
}

/// Three backers have just claimed this time.
fn vouched(bench: &Bench, duty: Duty, us: u64) -> Duty {
    let (front, backed_us) = (front(&[us; 3]), bench.now_us);
    let peers = Peers { front, approvals: 3, backed_us, asked_us: backed_us, ..Peers::default() };
    Duty { peers, ..duty }
}

fn among(duty: Duty, position: usize, times_us: &[u64]) -> Duty {
    Duty { position, peers: Peers { front: front(times_us), ..duty.peers }, ..duty }
}

fn noisy() -> Bench {
    let mut bench = Bench::with(&[]);
    bench.script().run_factors = [1.2, 0.83].repeat(20);
    bench.learn(1000..1040);
    bench
}

fn outvoted(duty: Duty, us: u64) -> Duty {
    Duty { peers: Peers { majority_us: Some([us; 2]), ..duty.peers }, ..duty }
}

fn opposed(duty: Duty, open_ended: usize) -> Duty {
    Duty { peers: Peers { open_ended, ..duty.peers }, ..duty }
}

/// The seconds that the lane waits, and its report.
#[track_caller]
fn report(bench: &mut Bench, duty: Duty) -> (u64, Reading) {
    match bench.answer(duty) {
        (waited_us, Output::Report(_, reading)) => (waited_us.div_ceil(SECOND), reading),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn assert_within(reading: Reading, factor: f64, true_us: u64) {
    let error = reading.estimate_us() as f64 / true_us as f64;
    assert!(reading.finding == Finding::Valid && error.max(1.0 / error) <= factor, "{reading:?}");
}

#[track_caller]
fn assert_gives_up(bench: &mut Bench, duty: Duty, fault: Fault) {
    assert_eq!(bench.answer(duty).1, Output::Pass(duty.reference, Unavailable));
    // One stray time is not yet shown as a fault.
    let shown = bench.lane.figures().fault;
    assert!(shown == Some(fault) || fault == Fault::Unsteady, "{shown:?}");
}

#[test]
fn a_steady_machine_runs_a_block_once_and_signs_at_once_with_company_or_as_a_backer() {
    let mut bench = Bench::seasoned();
    let accompanied = vouched(&bench, seat(0, 400_000), 300_000);
    for duty in [accompanied, backing(1, 400_000)] {
        let (waited_s, reading) = report(&mut bench, duty);
        assert_within(reading, 1.001, 400_000);
        assert_eq!(waited_s, 0);
    }
    assert_eq!(bench.script().begun, [0, 1]);
    assert!(bench.hints.is_empty());
}

#[test]
fn a_checker_waits_for_a_vouch_but_not_for_ever() {
    assert_eq!(report(&mut Bench::seasoned(), seat(0, 400_000)).0, 2);
}

#[test]
fn an_unsure_backer_hints_and_signs_the_same_once_the_first_positions_agree() {
    for mut bench in [Bench::with(&[]), noisy()] {
        let first = among(backing(0, 400_000), 0, &[]);
        assert_eq!(bench.wait(3 * SECOND, &[first]), []);
        let (waited_s, reading) = report(&mut bench, among(first, 0, &[500_000; 11]));
        assert_within(reading, 1.03, 400_000);
        assert_eq!((waited_s, &bench.hints[..]), (0, &[reading.estimate_us()][..]));
        assert_eq!(bench.script().begun, [0]);
    }
}

#[test]
fn later_positions_hint_only_once_they_have_waited_in_vain() {
    let mut bench = noisy();
    let later = among(seat(0, 400_000), 30, &[]);
    bench.wait(SECOND, &[later]);
    assert!(bench.hints.is_empty());
    bench.wait(SECOND, &[later]);
    assert_eq!(bench.hints.iter().copied().map(rounded).collect::<Vec<_>>(), [400_000]);
}

#[test]
fn forgers_who_copy_an_outlier_are_no_company_beside_the_honest() {
    let mut bench = noisy();
    bench.script().run_factors = vec![0.48];
    let front = [200_000, 200_000, 400_000, 400_000, 400_000, 400_000].repeat(16);
    let duty = among(seat(0, 400_000), 50, &front);
    assert_eq!(bench.wait(30 * SECOND, &[duty]), []);
}

#[test]
fn between_two_camps_an_unsure_lane_leans_toward_the_one_that_could_slash_it() {
    let signed_us = |bench: &mut Bench, time_us, camps: [u64; 2]| {
        report(bench, among(seat(0, time_us), FRONT, &camps.repeat(48))).1.estimate_us()
    };
    for (time_us, camps, least_us, most_us) in [
        (195_000, [200_000, 400_000], 225_000, 240_000),
        (280_000, [200_000, 400_000], 275_000, 285_000),
        (410_000, [400_000, 200_000], 335_000, 370_000),
    ] {
        let signed_us = signed_us(&mut noisy(), time_us, camps);
        assert!((least_us..most_us).contains(&signed_us), "{time_us} became {signed_us}");
    }
    assert!(signed_us(&mut Bench::seasoned(), 410_000, [400_000, 200_000]).abs_diff(410_000) < 410);
    // Leaning toward either would put it within reach of the other.
    let front = [280_000, 110_000, 280_000, 480_000].repeat(24);
    assert_within(report(&mut noisy(), among(seat(0, 280_000), FRONT, &front)).1, 1.03, 280_000);
}

#[test]
fn a_camp_that_trails_in_the_order_moves_no_one() {
    let front = [400_000, 400_000, 200_000].repeat(32);
    let (waited_s, reading) = report(&mut noisy(), among(seat(0, 400_000), FRONT, &front));
    assert_within(reading, 1.03, 400_000);
    assert_eq!(waited_s, 0);
}

#[test]
fn a_little_company_does_not_settle_a_great_doubt_while_a_camp_could_slash() {
    let waited_s = |other_us| {
        let front = [&[200_000; 3][..], &[other_us, 200_000].repeat(40)].concat();
        report(&mut Bench::with(&[]), among(seat(0, 200_000), FRONT, &front)).0
    };
    let (harmless_s, threatened_s) = (waited_s(315_000), waited_s(480_000));
    assert!(harmless_s <= 7 && threatened_s >= 12, "{harmless_s} s and {threatened_s} s");
}

#[test]
fn an_unsure_lane_without_company_signs_in_the_end_after_a_second_run() {
    let mut bench = noisy();
    assert_eq!(report(&mut bench, seat(0, 400_000)).0, 15);
    assert_eq!(bench.script().begun, [0, 0]);
}

#[test]
fn a_very_noisy_machine_or_one_with_a_cold_first_test_block_approves_in_company() {
    let (mut wild, mut cold) = (Bench::with(&[]), Bench::with(&[]));
    wild.script().run_factors = [1.8, 0.55].repeat(20);
    wild.learn(1000..1040);
    assert_eq!(report(&mut wild, duty(Check, 0, 400_000)).0, 0);
    cold.script().hidden = 0.25;
    assert_within(report(&mut cold, backing(0, 1_600_000)).1, 1.01, 400_000);
    assert_eq!(report(&mut cold, among(seat(1, 1_600_000), 20, &[400_000; 10])).0, 0);
}

#[test]
fn a_lone_approval_of_a_block_that_may_be_overlong_gives_others_time_to_object() {
    let mut bench = Bench::seasoned();
    let duty = vouched(&bench, seat(0, 2_900_000), 2_900_000);
    assert_eq!(report(&mut bench, duty).0, 7);
}

#[test]
fn liars_who_cover_for_a_runaway_block_delay_its_witnesses_by_two_seconds_at_most() {
    for (objections, runs) in [(0, 2), (10, 1)] {
        let mut bench = Bench::seasoned();
        let mut duty = opposed(vouched(&bench, seat(0, ENDLESS), 300_000), objections);
        (duty.peers.approvals, duty.peers.approved_us) = (300, Some(300_000));
        assert_eq!((report(&mut bench, duty).0, bench.script().begun.len()), (2, runs));
    }
}

#[test]
fn accepted_blocks_correct_a_bias_that_the_probe_hides_and_none_is_run_again() {
    for hidden in [0.7, 1.4] {
        let mut bench = Bench::seasoned();
        bench.script().hidden = hidden;
        bench.script().missing = (1000..1040).collect();
        bench.learn(0..3);
        assert_within(report(&mut bench, duty(Check, 9, 500_000)).1, 1.05, 500_000);
        assert_eq!(bench.script().begun, [9]);
    }
}

#[test]
fn false_lengths_move_an_estimate_by_less_than_half() {
    let mut bench = Bench::seasoned();
    for slot in 0..100 {
        let forged = vouched(&bench, seat(slot, 500_000), 500_000);
        assert_within(report(&mut bench, forged).1, 1.45, 500_000);
        bench.lengths.add(forged.reference, Some(lattice_rules::Log2::of_fraction(1, 10)));
    }
}

#[test]
fn lying_backers_cost_a_wait_and_one_more_run_and_cannot_move_the_figure() {
    for claim_us in [100_000, 1_000_000] {
        let mut bench = Bench::seasoned();
        let duty = vouched(&bench, seat(0, 400_000), claim_us);
        let (waited_s, reading) = report(&mut bench, duty);
        assert_within(reading, 1.001, 400_000);
        assert_eq!((waited_s, &bench.script().begun[..]), (5, &[0, 0][..]));
    }
}

#[test]
fn liars_cannot_take_checks_to_a_tenth() {
    let mut bench = Bench::seasoned();
    for slot in 0..1000 {
        let duty = vouched(&bench, seat(slot, 500_000), 100_000);
        report(&mut bench, duty);
    }
    let figures = bench.lane.figures();
    assert!((7..10).contains(&(100 * figures.check_us / figures.busy_us)), "{figures:?}");
}

#[test]
fn a_lane_that_waits_signs_as_soon_as_company_comes_and_does_other_work_meanwhile() {
    let mut bench = Bench::seasoned();
    let (doubted, other) = (vouched(&bench, seat(0, 400_000), 100_000), backing(1, 400_000));
    bench.assign(&[doubted, other]);
    assert!(matches!(bench.drain()[..], [Output::Report(block, _)] if block.slot == 1));
    let confirmed = vouched(&bench, doubted, 350_000);
    assert_eq!(report(&mut bench, confirmed).0, 0);
    assert_eq!(bench.script().begun, [0, 1]);
}

#[test]
fn one_disturbed_run_is_outvoted_by_the_next() {
    for factor in [0.4, 2.5, 5.0, 9.0] {
        let mut bench = Bench::seasoned();
        bench.script().run_factors = vec![factor];
        let mut duty = vouched(&bench, seat(0, 400_000), 400_000);
        duty.peers.approved_us = Some(400_000);
        assert_within(report(&mut bench, duty).1, 1.01, 400_000);
    }
}

#[test]
fn a_first_backer_waits_for_company_if_its_probe_or_its_test_block_shows_a_change() {
    for (slowness, hidden) in [(0.6, 1.0), (1.0, 0.6), (1.0, 1.7)] {
        let mut bench = Bench::seasoned();
        bench.script().slowness = slowness;
        bench.script().hidden = hidden;
        assert_eq!(bench.wait(2 * SECOND, &[among(backing(0, 400_000), 0, &[])]), []);
        assert_eq!(bench.hints.len(), 1);
    }
}

#[test]
fn no_backer_waits_on_a_block_that_is_far_under_the_floor() {
    assert_eq!(report(&mut Bench::with(&[]), backing(0, 20_000)).0, 0);
    let mut bench = Bench::seasoned();
    bench.script().slowness = 0.6;
    assert_eq!(report(&mut bench, backing(0, 20_000)).0, 0);
}

#[test]
fn a_lane_that_two_disturbed_runs_have_misled_looks_again_later() {
    let mut bench = Bench::seasoned();
    bench.script().run_factors = vec![2.5, 2.5];
    let duty = outvoted(duty(Dispute, 0, 200_000), 200_000);
    assert_within(report(&mut bench, duty).1, 1.01, 200_000);
}

#[test]
fn a_lane_that_a_majority_contradicts_never_signs_unless_its_report_is_safe() {
    let mut bench = Bench::seasoned();
    let dispute = |slot| outvoted(duty(Dispute, slot, 700_000), 400_000);
    assert_eq!(bench.wait(60 * SECOND, &[dispute(0)]), []);
    assert_gives_up(&mut bench, invalid(dispute(1)), Fault::Contradicted);
    let mut needed = dispute(2);
    let factor = Factor::try_from(2.0).unwrap();
    needed.peers.safe = Some(Bounds { low_us: 400_000, high_us: Some(400_000), factor });
    assert_within(report(&mut bench, needed).1, 1.001, 700_000);
}

#[test]
fn a_sound_machine_objects_to_a_runaway_block_at_once_after_one_run() {
    let mut bench = Bench::seasoned();
    let duty = vouched(&bench, seat(0, ENDLESS), 300_000);
    let (waited_s, reading) = report(&mut bench, duty);
    assert_eq!((waited_s, reading.finding), (0, Finding::Unfinished));
    assert!(reading.estimate_us() >= 3 * SECOND);
    assert_eq!((bench.script().begun.len(), bench.lane.figures().check_us < 20_000), (1, true));
}

#[test]
fn a_machine_whose_speed_swings_still_objects_to_a_runaway_block() {
    let mut bench = Bench::seasoned();
    bench.script().probe_swing = Some(1.5);
    bench.learn(0..20);
    let duty = vouched(&bench, seat(30, ENDLESS), 300_000);
    let (waited_s, reading) = report(&mut bench, duty);
    assert!(waited_s <= 2 && reading.finding == Finding::Unfinished, "{waited_s} {reading:?}");
}

#[test]
fn a_slowdown_that_the_probe_hides_makes_no_objection() {
    for is_untestable in [false, true] {
        let mut bench = Bench::seasoned();
        bench.script().hidden = 5.0;
        bench.script().is_untestable = is_untestable;
        let duty = vouched(&bench, seat(0, 800_000), 800_000);
        assert_eq!(bench.wait(SECOND, &[duty]), []);
        assert_gives_up(&mut bench, outvoted(duty, 800_000), Fault::Unsteady);
    }
}

#[test]
fn an_executor_without_a_test_block_objects_once_the_checkers_have_had_their_time() {
    let mut bench = Bench::seasoned();
    bench.script().is_untestable = true;
    let duty = vouched(&bench, seat(0, ENDLESS), 300_000);
    assert_eq!(report(&mut bench, duty).0, 2);
}

#[test]
fn a_report_that_cannot_be_slashed_needs_no_check() {
    let mut bench = Bench::with(&[]);
    bench.script().tests = 0;
    let duty = opposed(invalid(duty(Dispute, 0, 300_000)), 301);
    let (waited_s, reading) = report(&mut bench, duty);
    assert_eq!((waited_s, reading.finding, bench.script().tests), (0, Finding::Invalid, 0));
}

#[test]
fn an_invalid_block_takes_two_runs_unless_ten_object_and_the_machine_has_never_erred() {
    for (flips, objections, runs) in [(0, 9, 2), (0, 10, 1), (1, 10, 2)] {
        let mut bench = Bench::seasoned();
        bench.script().flips = flips;
        bench.answer(seat(0, 300_000));
        let duty = opposed(invalid(duty(Dispute, 1, 300_000)), objections);
        let (waited_s, reading) = report(&mut bench, duty);
        assert_eq!((waited_s, reading.finding), (0, Finding::Invalid));
        assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 1).count(), runs);
    }
}

#[test]
fn a_flipped_bit_is_no_objection_and_no_refusal() {
    let dispute = outvoted(duty(Dispute, 0, 300_000), 300_000);
    for duty in [opposed(seat(0, 300_000), 9), backing(0, 300_000), dispute] {
        let mut bench = Bench::seasoned();
        bench.script().flips = 1;
        assert_within(report(&mut bench, duty).1, 1.01, 300_000);
        assert_eq!((bench.lane.figures().misexecuted, bench.lane.figures().fault), (1, None));
    }
}

#[test]
fn results_that_never_repeat_are_no_objection() {
    let mut bench = Bench::seasoned();
    bench.script().flips = u32::MAX;
    assert_gives_up(&mut bench, seat(0, 300_000), Fault::Unrepeatable);
}

#[test]
fn a_wrong_executor_passes_in_every_role_and_says_why_until_it_is_mended() {
    let mut bench = Bench::seasoned();
    bench.script().is_wrong = true;
    for duty in [opposed(duty(Dispute, 0, 300_000), 50), seat(1, 300_000), backing(2, 300_000)] {
        assert_gives_up(&mut bench, duty, Fault::Unreproduced);
    }
    bench.script().is_wrong = false;
    assert_within(report(&mut bench, seat(3, 300_000)).1, 1.01, 300_000);
    assert_eq!(bench.lane.figures().fault, None);
}

#[test]
fn an_outdated_executor_holds_its_objections_until_accepted_blocks_show_it_up() {
    let mut bench = Bench::with(&[]);
    bench.script().is_outdated = true;
    for duty in [seat(0, 300_000), seat(1, 300_000)] {
        assert_eq!(bench.wait(7 * SECOND, &[duty]), []);
        bench.lengths.add(duty.reference, None);
    }
    assert_gives_up(&mut bench, seat(2, 300_000), Fault::Unreproduced);
}

#[test]
fn where_no_block_has_been_right_yet_an_objection_is_only_delayed() {
    let (waited_s, reading) = report(&mut Bench::with(&[]), invalid(seat(0, 300_000)));
    assert_eq!((waited_s, reading.finding), (8, Finding::Invalid));
}

#[test]
fn one_noisy_run_makes_no_backer_refuse_a_good_block() {
    let mut bench = Bench::seasoned();
    bench.script().run_factors = vec![1.7];
    assert_within(report(&mut bench, backing(0, 800_000)).1, 1.01, 800_000);
}

#[test]
fn a_backer_refuses_a_runaway_block_after_one_run() {
    let (mut bench, duty) = (Bench::seasoned(), backing(0, ENDLESS));
    assert_eq!(bench.answer(duty), (0, Output::Pass(duty.reference, Refused)));
    assert_eq!(bench.script().begun, [0]);
}

#[test]
fn a_repeat_is_not_dropped_for_a_run_that_falls_short_of_a_new_depth() {
    let mut bench = Bench::seasoned();
    let mut covered = vouched(&bench, seat(0, ENDLESS), 300_000);
    covered.peers.approved_us = Some(300_000);
    bench.assign(&[covered]);
    bench.run_for(4 * SECOND);
    let deeper = Duty { depth_us: 5 * SECOND, reach_us: 5 * SECOND, ..duty(Dispute, 0, ENDLESS) };
    assert!(report(&mut bench, opposed(deeper, 301)).1.estimate_us() >= 5 * SECOND);
}

#[test]
fn what_liars_have_taught_a_backer_does_not_deny_a_good_block_its_vouch() {
    let mut bench = Bench::seasoned();
    for slot in 0..40 {
        let duty = duty(Check, slot, 300_000);
        bench.answer(duty);
        bench.lengths.add(duty.reference, Some(lattice_rules::Log2::of_fraction(40, 100)));
    }
    assert!(report(&mut bench, backing(50, 400_000)).1.estimate_us() > 500_000);
    assert!(report(&mut bench, backing(51, 800_000)).1.estimate_us() <= SECOND);
}
