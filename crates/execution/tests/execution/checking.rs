//! When a lane signs at once, and when it waits, looks again or gives up.

use crate::bench::{Bench, SECOND, duty, front, rounded};
use lattice_execution::{Fault, Output, Runner};
use lattice_planner::{Agenda, Duty, DutyKind::*, FRONT, Peers, Voice};
use lattice_protocol::{Factor, Finding, HexBytes, PassCause::*, Reading, Rules};
use lattice_rules::{Bounds, Span};

const ENDLESS: u64 = u64::MAX;

pub fn seat(slot: u32, units: u64) -> Duty {
    let peers = Peers::default();
    Duty { depth_us: 3 * SECOND, reach_us: 3 * SECOND, peers, ..duty(Check, slot, units) }
}

pub fn backing(slot: u32, units: u64) -> Duty {
    Duty { reach_us: 1_400_000, peers: Peers::default(), ..duty(Back, slot, units) }
}

/// The whole sample has found the block's true time.
fn borne_out(duty: Duty) -> Duty {
    among(duty, FRONT, &[duty.block.units; 35])
}

/// So many others, from the first position on, find the block invalid.
pub fn seconded(mut duty: Duty, others: usize) -> Duty {
    let voices = duty.peers.front.0.iter_mut().take(others);
    voices.for_each(|voice| *voice = Span { lower_us: 12 * SECOND, upper_us: None }.into());
    duty
}

pub fn invalid(mut duty: Duty) -> Duty {
    duty.block.result = HexBytes([1; 32]);
    duty
}

/// Three backers have claimed this time.
pub fn vouched(duty: Duty, us: u64) -> Duty {
    let (front, seconding_margin) = (front(&[us; 3]), 3);
    Duty { peers: Peers { front, approvals: 3, seconding_margin, ..Peers::default() }, ..duty }
}

/// These positions have hinted that they ran out of time.
pub fn overrun_at(mut duty: Duty, positions: impl IntoIterator<Item = usize>) -> Duty {
    let voice = Span { lower_us: 3 * SECOND, upper_us: None }.into();
    positions.into_iter().for_each(|position| duty.peers.front.0[position] = voice);
    duty
}

/// A runaway block with three lying backers, and three checkers behind them who have found so.
fn runaway(slot: u32) -> Duty {
    overrun_at(vouched(seat(slot, ENDLESS), 300_000), 3..6)
}

pub fn among(duty: Duty, position: usize, times_us: &[u64]) -> Duty {
    Duty { position, peers: Peers { front: front(times_us), ..duty.peers }, ..duty }
}

fn noisy() -> Bench {
    let mut bench = Bench::with(&[]);
    bench.script().run_factors = [1.2, 0.83].repeat(20);
    bench.learn(1000..1040);
    bench
}

pub fn outvoted(duty: Duty, us: u64) -> Duty {
    Duty { peers: Peers { majority_us: Some([us; 2]), ..duty.peers }, ..duty }
}

fn opposed(duty: Duty, open_ended: usize) -> Duty {
    Duty { peers: Peers { open_ended, ..duty.peers }, ..duty }
}

/// The seconds that the lane waits, and its report.
#[track_caller]
pub fn report(bench: &mut Bench, duty: Duty) -> (u64, Reading) {
    match bench.answer(duty) {
        (waited_us, Output::Report(_, reading)) => (waited_us.div_ceil(SECOND), reading),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
pub fn assert_within(reading: Reading, factor: f64, true_us: u64) {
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
fn a_steady_machine_runs_a_block_once_and_signs_at_once_in_company() {
    let mut bench = Bench::seasoned();
    for duty in [seat(0, 400_000), backing(1, 400_000)] {
        let (waited_s, reading) = report(&mut bench, among(duty, FRONT, &[300_000; 6]));
        assert_within(reading, 1.001, 400_000);
        assert_eq!(waited_s, 0);
    }
    assert_eq!(bench.script().begun, [0, 1]);
    assert!(bench.hints.is_empty());
}

#[test]
fn however_sure_and_however_long_it_waits_a_lane_only_hints_without_company() {
    let against: [&[u64]; 3] = [&[], &[0, 434_000], &[0, 434_000, 133_000, 434_000]];
    for (duty, times_us) in [seat(0, 133_000), backing(0, 133_000)]
        .into_iter()
        .flat_map(|duty| against.map(|it| (duty, it)))
    {
        for mut bench in [Bench::seasoned(), noisy()] {
            assert_eq!(bench.wait(60 * SECOND, &[among(duty, 0, times_us)]), []);
            assert_eq!(bench.hints.len(), 1);
        }
    }
}

#[test]
fn little_company_is_enough_after_a_wait_but_not_for_a_lane_in_great_doubt() {
    let duty = among(seat(0, 400_000), FRONT, &[400_000; 3]);
    assert_eq!(report(&mut Bench::seasoned(), duty).0, 9);
    assert_eq!(Bench::with(&[]).wait(60 * SECOND, &[duty]), []);
}

#[test]
fn an_unsure_backer_hints_and_signs_the_same_once_the_first_positions_agree() {
    for mut bench in [Bench::with(&[]), noisy()] {
        let first = among(backing(0, 400_000), 0, &[]);
        assert_eq!(bench.wait(3 * SECOND, &[first]), []);
        let (waited_s, reading) = report(&mut bench, among(first, 0, &[500_000; 15]));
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
    assert_within(report(&mut bench, duty).1, 1.45, 400_000);
    let mut hasty = noisy();
    assert_eq!(hasty.wait(60 * SECOND, &[among(seat(0, 192_000), 50, &front)]), []);
}

#[test]
fn an_evenly_split_front_delays_a_report_and_does_not_move_it() {
    for time_us in [150_000, 400_000] {
        let mut bench = Bench::seasoned();
        let duty = among(seat(0, time_us), FRONT, &[150_000, 400_000, 400_000, 150_000].repeat(24));
        let (waited_s, reading) = report(&mut bench, duty);
        assert_within(reading, 1.001, time_us);
        assert_eq!((waited_s, &bench.script().begun[..]), (12, &[0, 0][..]));
    }
}

#[test]
fn an_outvoted_backer_passes_in_the_end_so_that_a_tie_can_be_broken() {
    let duty = among(backing(0, 133_000), FRONT, &[434_000; 60]);
    assert_eq!(
        Bench::seasoned().answer(duty),
        (20 * SECOND, Output::Pass(duty.reference, Refused))
    );
}

#[test]
fn an_outvoted_lane_that_is_still_needed_signs_the_nearest_estimate_that_cannot_be_slashed() {
    let factor = Factor::try_from(2.0).unwrap();
    for (time_us, safe_us) in [(133_000, 217_000), (1_300_000, 868_000)] {
        let mut duty = outvoted(seat(0, time_us), 434_000);
        let bounds = Bounds { low_us: 434_000, high_us: Some(434_000), factor };
        duty.peers.safe = Some(bounds);
        let (waited_s, reading) = report(&mut Bench::seasoned(), duty);
        assert!((217_000..=868_000).contains(&reading.estimate_us()), "{reading:?}");
        assert_within(reading, 1.001, safe_us);
        assert_eq!((waited_s, rounded(reading.time_us)), (20, rounded(time_us)));
    }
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
    let front = [&[200_000; 3][..], &[480_000, 200_000].repeat(40)].concat();
    let mut bench = Bench::with(&[]);
    assert!(report(&mut bench, among(seat(0, 200_000), FRONT, &front)).0 >= 12);
    assert_eq!(bench.script().begun, [0, 0]);
}

#[test]
fn beside_a_harmless_camp_it_waits_less() {
    let front = [&[200_000; 3][..], &[315_000, 200_000].repeat(40)].concat();
    let waited_s = report(&mut Bench::with(&[]), among(seat(0, 200_000), FRONT, &front)).0;
    assert!(waited_s >= 6, "the liars may have been most of those who had spoken");
    assert!(waited_s <= 7, "it waited long beside a harmless camp: {waited_s} s");
}

#[test]
fn a_very_noisy_machine_or_one_with_a_cold_first_test_block_approves_in_company() {
    let (mut wild, mut cold) = (Bench::with(&[]), Bench::with(&[]));
    wild.script().run_factors = [1.8, 0.55].repeat(20);
    wild.learn(1000..1040);
    assert_eq!(report(&mut wild, duty(Check, 0, 400_000)).0, 0);
    cold.script().hidden = 0.25;
    assert_within(
        report(&mut cold, among(backing(0, 1_600_000), 20, &[400_000; 14])).1,
        1.01,
        400_000,
    );
    assert_eq!(report(&mut cold, among(seat(1, 1_600_000), 20, &[400_000; 14])).0, 0);
}

#[test]
fn a_lone_approval_of_a_block_that_may_be_overlong_gives_others_time_to_object() {
    let mut bench = Bench::seasoned();
    let duty = vouched(seat(0, 2_900_000), 2_900_000);
    assert_eq!(report(&mut bench, duty).0, 9);
    assert_eq!(report(&mut bench, among(seat(1, 2_900_000), FRONT, &[2_900_000; 6])).0, 4);
}

#[test]
fn liars_who_cover_for_a_runaway_block_do_not_delay_those_whom_the_front_bears_out() {
    for objections in [0, 10] {
        let mut bench = Bench::seasoned();
        let covered = among(seat(0, ENDLESS), FRONT, &[300_000; 35]);
        let honest = (3..35).filter(|position| position % 3 > 0);
        let mut duty = opposed(overrun_at(covered, honest), objections);
        duty.peers.approvals = 300;
        assert_eq!((report(&mut bench, duty).0, bench.script().begun.len()), (0, 1));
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
        let forged = borne_out(seat(slot, 500_000));
        assert_within(report(&mut bench, forged).1, 1.45, 500_000);
        bench.lengths.add(forged.reference, Some(lattice_rules::Log2::of_fraction(1, 10)));
    }
}

#[test]
fn lying_backers_cost_a_wait_and_one_more_run_and_move_the_figure_by_a_lean_at_most() {
    for (claim_us, lean) in [(100_000, 1.001), (1_000_000, 1.31)] {
        let mut bench = Bench::seasoned();
        let front = [&[claim_us; 3][..], &[400_000; 7]].concat();
        let (waited_s, reading) = report(&mut bench, among(seat(0, 400_000), FRONT, &front));
        assert_within(reading, lean, 400_000);
        assert_eq!((waited_s, &bench.script().begun[..]), (11, &[0, 0][..]));
    }
}

#[test]
fn liars_cannot_take_checks_to_a_tenth() {
    let mut bench = Bench::seasoned();
    let front = [&[100_000; 3][..], &[500_000; 7]].concat();
    for slot in 0..1000 {
        report(&mut bench, among(seat(slot, 500_000), FRONT, &front));
    }
    let figures = bench.lane.figures();
    assert!((7..10).contains(&(100 * figures.check_us / figures.busy_us)), "{figures:?}");
}

#[test]
fn a_lane_that_waits_signs_as_soon_as_company_comes_and_does_other_work_meanwhile() {
    let mut bench = Bench::seasoned();
    let (doubted, other) = (vouched(seat(0, 400_000), 100_000), borne_out(backing(1, 400_000)));
    bench.assign(&[doubted, other]);
    assert!(matches!(bench.drain()[..], [Output::Report(block, _)] if block.slot == 1));
    let confirmed = among(doubted, FRONT, &[350_000; 6]);
    assert_eq!(report(&mut bench, confirmed).0, 0);
    assert_eq!(bench.script().begun, [0, 1]);
}

#[test]
fn one_disturbed_run_is_outvoted_by_the_next() {
    for factor in [0.4, 2.5, 5.0, 9.0] {
        let mut bench = Bench::seasoned();
        bench.script().run_factors = vec![factor];
        let duty = vouched(seat(0, 400_000), 400_000);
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
fn an_upgrade_that_the_probe_misses_does_not_leave_a_stale_bias() {
    let mut bench = Bench::with(&[]);
    bench.script().hidden = 1.35;
    bench.learn(1000..1040);
    bench.script().hidden = 0.81;
    let duty = among(seat(0, 800_000), FRONT, &[600_000; 35]);
    assert_within(report(&mut bench, duty).1, 1.001, 648_000);
}

#[test]
fn a_reading_far_under_the_floor_needs_company_like_any_other() {
    for tiny in [backing(0, 20_000), duty(Check, 0, 20_000)] {
        let mut bench = Bench::seasoned();
        assert_eq!(bench.wait(7 * SECOND, &[among(tiny, 0, &[])]), []);
        assert_eq!(bench.hints.len(), 1);
        let mut bench = Bench::seasoned();
        assert_eq!(bench.wait(7 * SECOND, &[among(tiny, 0, &[100_000; 2])]), []);
        assert_eq!(report(&mut Bench::with(&[]), among(tiny, 0, &[100_000; 7])).0, 0);
    }
}

#[test]
fn only_the_first_few_hint_at_it_until_they_are_overdue_or_opposed() {
    let hints = |position, seconds, first_us: Option<u64>| {
        let mut tiny = among(duty(Check, 0, 20_000), position, first_us.as_slice());
        tiny.peers.front.0[usize::from(first_us.is_some())..].fill(Voice::Silent);
        tiny.peers.step_us = 600_000;
        let mut bench = Bench::seasoned();
        assert_eq!(bench.wait(seconds * SECOND, &[tiny]), []);
        bench.hints.len()
    };
    assert_eq!([hints(6, 1, None), hints(7, 11, None), hints(7, 13, None)], [1, 0, 1]);
    assert_eq!([hints(7, 5, Some(100_000)), hints(7, 7, Some(100_000))], [0, 1]);
    assert_eq!(hints(7, 1, Some(260_000)), 1);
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
fn a_seconded_machine_objects_to_a_runaway_block_at_once_after_one_run() {
    let mut bench = Bench::seasoned();
    let checked_us = bench.lane.figures().check_us;
    let (waited_s, reading) = report(&mut bench, runaway(0));
    assert_eq!((waited_s, reading.finding), (0, Finding::Unfinished));
    assert!(reading.estimate_us() >= 3 * SECOND);
    let check_us = bench.lane.figures().check_us - checked_us;
    assert_eq!((bench.script().begun.len(), check_us < 20_000), (1, true));
}

/// The block is good, and no honest checker has been heard yet. Three liars second any objection.
#[test]
fn a_machine_that_spins_once_objects_only_in_company() {
    for (spin_us, noisy_runs, units) in [(3 * SECOND, 0, 150_000), (0, u32::MAX, ENDLESS)] {
        let mut bench = Bench::seasoned();
        let duty = overrun_at(vouched(seat(0, units), 150_000), 3..6);
        bench.script().spin_us = spin_us;
        bench.script().noisy_runs = noisy_runs;
        for output in bench.wait(10 * SECOND, &[duty]) {
            let Output::Report(_, reading) = output else { panic!("{output:?}") };
            assert_within(reading, 1.01, 150_000);
        }
    }
    let mut bench = Bench::seasoned();
    bench.script().noisy_runs = u32::MAX;
    let (waited_s, reading) = report(&mut bench, among(seat(0, ENDLESS), FRONT, &[3 * SECOND; 14]));
    assert_eq!((waited_s, reading.finding), (0, Finding::Unfinished));
}

#[test]
fn a_machine_whose_speed_swings_still_objects_to_a_runaway_block() {
    let mut bench = Bench::seasoned();
    bench.script().probe_swing = Some(1.5);
    bench.learn(0..20);
    let (waited_s, reading) = report(&mut bench, runaway(30));
    assert!(waited_s <= 2 && reading.finding == Finding::Unfinished, "{waited_s} {reading:?}");
}

#[test]
fn a_slowdown_that_the_probe_hides_makes_no_objection() {
    for is_untestable in [false, true] {
        let mut bench = Bench::seasoned();
        bench.script().hidden = 5.0;
        bench.script().is_untestable = is_untestable;
        let duty = vouched(seat(0, 800_000), 800_000);
        assert_eq!(bench.wait(SECOND, &[duty]), []);
        assert_gives_up(&mut bench, outvoted(duty, 800_000), Fault::Unsteady);
    }
}

#[test]
fn an_executor_without_a_test_block_objects_once_it_is_seconded() {
    let mut bench = Bench::seasoned();
    bench.script().is_untestable = true;
    assert_eq!(bench.wait(2 * SECOND, &[vouched(seat(0, ENDLESS), 300_000)]), []);
    assert_eq!(report(&mut bench, runaway(0)).0, 0);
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
        bench.answer(borne_out(seat(0, 300_000)));
        let duty = seconded(opposed(invalid(duty(Dispute, 1, 300_000)), objections), 30);
        let (waited_s, reading) = report(&mut bench, duty);
        assert_eq!((waited_s, reading.finding), (0, Finding::Invalid));
        assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 1).count(), runs);
    }
}

#[test]
fn a_flipped_bit_is_no_objection_and_no_refusal() {
    let dispute = outvoted(duty(Dispute, 0, 300_000), 300_000);
    for duty in [opposed(seat(0, 300_000), 9), backing(0, 300_000), dispute].map(borne_out) {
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
    assert_within(report(&mut bench, borne_out(seat(3, 300_000))).1, 1.01, 300_000);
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
fn an_executor_that_is_wrong_on_one_block_twice_alike_does_not_object_alone() {
    let mut bench = Bench::seasoned();
    bench.script().is_outdated = true;
    let duty = vouched(seat(0, 300_000), 300_000);
    assert_eq!(bench.wait(60 * SECOND, &[duty]), []);
}

#[test]
fn where_no_block_has_been_right_yet_an_objection_waits_only_for_company() {
    for (others, due_s) in [(6, 14), (14, 0)] {
        let duty = seconded(invalid(seat(0, 300_000)), others);
        let (waited_s, reading) = report(&mut Bench::with(&[]), duty);
        assert_eq!((waited_s, reading.finding), (due_s, Finding::Invalid));
    }
}

#[test]
fn one_noisy_run_makes_no_backer_refuse_a_good_block() {
    let mut bench = Bench::seasoned();
    bench.script().run_factors = vec![1.7];
    assert_within(report(&mut bench, borne_out(backing(0, 800_000))).1, 1.01, 800_000);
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
    let covered = vouched(seat(0, ENDLESS), 300_000);
    bench.assign(&[covered]);
    bench.run_for(4 * SECOND);
    bench.now_us += 10 * SECOND;
    bench.assign(&[covered]);
    bench.run_for(SECOND);
    assert_eq!(bench.script().begun, [0, 0], "no repeat is under way");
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
    assert!(report(&mut bench, borne_out(backing(50, 400_000))).1.estimate_us() > 500_000);
    assert!(report(&mut bench, borne_out(backing(51, 800_000))).1.estimate_us() <= SECOND);
}

/// Seven validators give a block three seats, and two of them may lie.
#[test]
fn liars_who_copy_an_outlier_in_a_small_network_are_no_company() {
    let rules = Rules { validators: 7, backers: 1, checkers: 2, ..Rules::default() };
    let mut bench = Bench::seasoned();
    bench.lane.observe(Agenda { rules: Some(rules.into()), ..Agenda::default() });
    let outputs = bench.wait(SECOND, &[among(backing(0, 133_000), 0, &[133_000; 3])]);
    assert!(outputs.is_empty(), "it signed on the word of those who may all be liars");
}

#[test]
fn one_liar_cannot_make_a_wrong_executor_object() {
    let mut bench = Bench::seasoned();
    bench.script().is_outdated = true;
    let duty = seconded(among(seat(0, 300_000), FRONT, &[300_000; 8]), 1);
    assert!(bench.wait(10 * SECOND, &[duty]).is_empty(), "one liar's hint made it object");
}

/// Censors keep most honest voices out, and the forgers are two-thirds of the rest.
#[test]
fn forgers_beside_a_few_honest_voices_are_no_split() {
    let mut duty = among(seat(0, 150_000), FRONT, &[315_000, 150_000, 315_000].repeat(32));
    duty.peers.front.0[24..].iter_mut().step_by(3).for_each(|voice| *voice = Voice::Silent);
    duty.peers.front.0[26..].iter_mut().step_by(3).for_each(|voice| *voice = Voice::Silent);
    let outputs = Bench::with(&[]).wait(30 * SECOND, &[duty]);
    assert!(outputs.is_empty(), "it took the forgers for one side of a split");
}

const REFUSAL: Span = Span { lower_us: 1_400_000, upper_us: None };

/// A backer at the first position of a network of so many, and what the next positions have said.
fn backer_among(validators: u16, time_us: u64, others: &[Voice]) -> (Bench, Duty) {
    let rules = Rules { validators, backers: 1, checkers: 2, ..Rules::default() };
    let mut bench = Bench::seasoned();
    bench.lane.observe(Agenda { rules: Some(rules.into()), ..Agenda::default() });
    let mut duty = Duty { position: 0, ..backing(0, time_us) };
    duty.peers.front.0[1..=others.len()].copy_from_slice(others);
    (bench, duty)
}

fn exactly(us: u64) -> Voice {
    Span { lower_us: us, upper_us: Some(us) }.into()
}

/// They may have found the block any number of times longer than the limit.
#[test]
fn those_who_refuse_a_block_are_no_company_for_its_approval() {
    for (validators, refusals) in [(4, 2), (4, 3), (7, 6), (900, FRONT - 1)] {
        for time_us in [600_000, 800_000, 900_000, 950_000] {
            let (mut bench, duty) =
                backer_among(validators, time_us, &vec![REFUSAL.into(); refusals]);
            let (_, answer) = bench.answer(duty);
            assert_eq!(answer, Output::Pass(duty.reference, Refused), "{validators}, {time_us}");
        }
    }
}

#[test]
fn a_bare_quorum_answers_though_one_of_it_cannot_run_the_block() {
    let (mut bench, duty) = backer_among(4, 300_000, &[exactly(300_000), Voice::Unable]);
    let outputs = bench.wait(10 * SECOND, &[duty]);
    let [Output::Report(_, reading)] = outputs[..] else { panic!("no report: {outputs:?}") };
    assert_within(reading, 1.001, 300_000);
}

#[test]
fn those_who_cannot_run_a_block_are_no_company_for_its_approval() {
    let others = [exactly(133_000), exactly(600_000), Voice::Unable, Voice::Unable];
    let (mut bench, duty) = backer_among(7, 133_000, &others);
    assert_eq!(bench.wait(30 * SECOND, &[duty]), [Output::Pass(duty.reference, Refused)]);
}

/// One of four is down, and one has objected before the backing.
#[test]
fn two_of_a_bare_quorum_that_cannot_slash_each_other_do_not_refuse_a_good_block() {
    for (own_us, other_us) in [(290_000, 445_000), (445_000, 290_000)] {
        let (mut bench, duty) = backer_among(4, own_us, &[REFUSAL.into(), exactly(other_us)]);
        assert_within(report(&mut bench, duty).1, 1.001, own_us);
    }
}

/// Two of six are down, one has objected before the backing, and one reads twice too high.
#[test]
fn three_of_a_bare_quorum_meet_though_the_fourth_gives_no_time() {
    let times_us = [248_000, 280_000, 606_000];
    for own in 0..3 {
        let mut others = times_us.map(exactly);
        others[own] = REFUSAL.into();
        let (mut bench, duty) = backer_among(6, times_us[own], &others);
        let (_, reading) = report(&mut bench, duty);
        assert_within(reading, 1.61, times_us[if own == 2 { 0 } else { 2 }]);
    }
}

#[test]
fn two_of_four_vouch_though_two_other_processors_refuse() {
    let others = [REFUSAL.into(), exactly(620_000), REFUSAL.into()];
    let (mut bench, duty) = backer_among(4, 600_000, &others);
    assert_within(report(&mut bench, duty).1, 1.001, 600_000);
}

#[test]
fn three_of_six_vouch_once_a_slower_processor_has_seen_the_block_end() {
    let beside = |third| {
        let others = [exactly(620_000), exactly(480_000), REFUSAL.into(), REFUSAL.into(), third];
        backer_among(7, 600_000, &others)
    };
    let (mut bench, duty) = beside(exactly(2_800_000));
    assert_within(report(&mut bench, duty).1, 1.001, 600_000);
    let (mut bench, duty) = beside(REFUSAL.into());
    assert_eq!(bench.answer(duty).1, Output::Pass(duty.reference, Refused));
}

/// Three of thirteen are down, so all five of the quicker half are needed. Two lie over twice apart.
#[test]
#[should_panic(expected = "the tie was not broken")]
fn known_issue_an_even_split_is_broken_however_the_quicker_half_differs() {
    let others = [644, 575, 662, 330, 2260, 2000, 2280, 1900, 2400].map(|ms| exactly(ms * 1000));
    let (mut bench, duty) = backer_among(13, 750_000, &others);
    assert!(matches!(bench.answer(duty).1, Output::Report(..)), "the tie was not broken");
}

/// Two of six are down. Either pair could be the liars, and no time is safe from both.
#[test]
#[should_panic(expected = "it refused a good block")]
fn known_issue_a_block_that_all_find_short_is_not_refused_however_far_apart_they_are() {
    for (own_us, others_us) in [(600_000, 150_000), (150_000, 600_000)] {
        let (mut bench, duty) =
            backer_among(6, own_us, &[own_us, others_us, others_us].map(exactly));
        assert!(matches!(bench.answer(duty).1, Output::Report(..)), "it refused a good block");
    }
}

/// These are also the voices of an overlong block that suits this processor, beside a liar.
#[test]
#[should_panic(expected = "the tie was not broken")]
fn known_issue_an_even_split_is_broken_however_long_the_slower_half_takes() {
    let overrun = Span { lower_us: 3 * SECOND, upper_us: None }.into();
    let (mut bench, duty) = backer_among(4, 750_000, &[exactly(750_000), overrun, overrun]);
    assert!(matches!(bench.answer(duty).1, Output::Report(..)), "the tie was not broken");
}

/// The block takes 4 s, and suits this processor. A liar has vouched for it.
#[test]
fn a_quick_processor_and_a_liar_do_not_outvote_one_objector_while_another_still_runs() {
    let overrun = Span { lower_us: 3 * SECOND, upper_us: None }.into();
    let beside = |last| backer_among(4, 950_000, &[exactly(900_000), overrun, last]);
    let (mut bench, early) = beside(Voice::Silent);
    assert_eq!(bench.wait(11 * SECOND, &[early]), []);
    assert_eq!(bench.answer(beside(overrun).1).1, Output::Pass(early.reference, Refused));
}

#[test]
fn the_last_of_a_bare_quorum_does_not_run_a_block_that_the_rest_have_refused() {
    let (mut bench, mut duty) = backer_among(4, ENDLESS, &[REFUSAL.into(); 2]);
    duty.peers.have_all_refused = true;
    assert_eq!(bench.answer(duty), (0, Output::Pass(duty.reference, Refused)));
    assert!(bench.script().begun.is_empty());
}

#[test]
fn a_backer_that_refused_a_finished_run_counts_it_once_it_is_asked_to_check() {
    let (mut bench, refused) = (Bench::seasoned(), invalid(backing(0, 300_000)));
    assert_eq!(bench.answer(refused).1, Output::Pass(refused.reference, Refused));
    let check = seconded(invalid(seat(0, 300_000)), 30);
    assert_eq!(report(&mut bench, check).1.finding, Finding::Invalid);
    assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 0).count(), 2);
}
