//! What a lane signs when those who bear it out may all be liars.

use crate::{
    bench::{Bench, SECOND, duty, rounded},
    checking::{
        among, assert_within, backing, invalid, outvoted, overrun_at, report, seat, seconded,
        vouched,
    },
};
use lattice_execution::{Output, Runner};
use lattice_planner::{Agenda, Duty, DutyKind::Dispute, FRONT, Voice};
use lattice_protocol::{Finding, PassCause, Rules};
use lattice_rules::{Bounds, Span, refutes};

fn under(rules: Rules) -> Bench {
    let mut bench = Bench::seasoned();
    bench.lane.observe(Agenda { rules: Some(rules.into()), ..Agenda::default() });
    bench
}

fn network_of(validators: u16) -> Bench {
    under(Rules { validators, backers: 1, checkers: validators / 3, ..Rules::default() })
}

fn slash_factor() -> f64 {
    Rules::default().slash_factor.into()
}

/// Whether within a minute it signs a report that others who find this time could get slashed.
fn signs_against(mut bench: Bench, duty: Duty, true_us: u64) -> bool {
    let factor = Rules::default().slash_factor;
    bench.wait(60 * SECOND, &[duty]).into_iter().any(|output| {
        let Output::Report(_, reading) = output else { return false };
        let own_us = reading.estimate_us();
        reading.finding != Finding::Valid
            || refutes(own_us, true_us, factor)
            || refutes(true_us, own_us, factor)
    })
}

/// By chance eight forgers lead the order, and nearly half of the rest are forgers too.
fn lucky_forgers(forged_us: u64, true_us: u64) -> Vec<u64> {
    [&[forged_us; 8][..], &[true_us, forged_us].repeat(42), &[true_us; 4]].concat()
}

#[test]
fn an_outlier_whose_company_is_all_forgers_signs_what_the_honest_cannot_slash() {
    for (read_us, forged_us) in [(192_000, 200_000), (170_000, 170_000), (850_000, 850_000)] {
        let duty = among(seat(0, read_us), FRONT, &lucky_forgers(forged_us, 400_000));
        let (_, reading) = report(&mut Bench::seasoned(), duty);
        assert_within(reading, 1.85, 400_000);
        assert!(reading.time_us.abs_diff(read_us) <= 1, "{reading:?}");
    }
}

#[test]
fn so_does_a_witness() {
    for (read_us, forged_us) in [(192_000, 200_000), (170_000, 170_000), (850_000, 850_000)] {
        let witness = among(duty(Dispute, 0, read_us), FRONT, &lucky_forgers(forged_us, 400_000));
        assert_within(report(&mut Bench::seasoned(), witness).1, 1.85, 400_000);
    }
}

/// Some forgers are its company, and the rest claim three times as long, which is too far to lean to.
#[test]
fn liars_beyond_the_honest_camp_do_not_hide_it() {
    for (read_us, beyond_us) in [(175_000, 640_000), (900_000, 250_000)] {
        let voices = [&[read_us; 22][..], &[400_000; 21], &[beyond_us; 12]].concat();
        for duty in [seat(0, read_us), duty(Dispute, 0, read_us)] {
            let (_, reading) = report(&mut Bench::seasoned(), among(duty, FRONT, &voices));
            assert_within(reading, 1.85, 400_000);
        }
    }
}

/// It reads a block of 450 ms as 320 ms, and censors have let only seven honest voices through.
#[test]
fn liars_who_are_most_of_those_heard_cannot_draw_it_away_from_the_rest() {
    let mut duty = among(seat(0, 320_000), FRONT, &[&[450_000; 7][..], &[140_000; 89]].concat());
    let later = duty.peers.front.0[7..].iter_mut().enumerate();
    later.filter(|(at, _)| at % 3 > 0).for_each(|(_, voice)| *voice = Voice::Silent);
    assert_within(report(&mut Bench::seasoned(), duty).1, 1.65, 450_000);
}

/// Forgers lead the order of a block of 400 ms, as in one of 16,000, and no one else is heard yet.
fn signs_beside_forgers_alone(read_us: u64) -> bool {
    let mut duty = among(seat(0, read_us), FRONT, &[read_us; 14]);
    duty.peers.front.0[14..].fill(Voice::Silent);
    signs_against(Bench::with(&[]), duty, 400_000)
}

#[test]
fn the_default_factor_spares_a_machine_that_is_just_over_twice_off() {
    assert!(!signs_beside_forgers_alone(190_000) && !signs_beside_forgers_alone(860_000));
}

#[test]
fn a_lane_does_not_use_up_that_slack() {
    let duty = among(seat(0, 400_000), FRONT, &[610_000; 30]);
    assert_eq!(Bench::seasoned().wait(10 * SECOND, &[duty]), []);
}

/// Its test block may miss an upgrade too, and it would then be sure of a reading that is far off.
#[test]
fn a_lane_that_corrects_for_a_large_bias_needs_more_company() {
    let outputs_beside = |hidden, forgers: usize| {
        let mut bench = Bench::with(&[]);
        bench.script().hidden = hidden;
        bench.learn(1000..1040);
        let mut duty = among(seat(0, 164_000), FRONT, &vec![134_000; forgers]);
        duty.peers.front.0[forgers..].fill(Voice::Silent);
        bench.wait(15 * SECOND, &[duty]).len()
    };
    assert_eq!([outputs_beside(1.35, 10), outputs_beside(0.74, 10)], [0, 0]);
    assert_eq!([outputs_beside(1.35, 14), outputs_beside(1.0, 6)], [1, 1]);
}

/// No sample can rule this out.
#[test]
#[should_panic(expected = "forgers alone were company")]
fn known_issue_no_order_lets_forgers_be_an_outliers_only_company() {
    assert!(!signs_beside_forgers_alone(170_000), "forgers alone were company");
}

#[test]
fn where_no_lean_is_safe_from_both_camps_it_waits_and_runs_again() {
    let mut bench = Bench::seasoned();
    bench.script().run_factors = vec![0.45];
    let duty = among(seat(0, 400_000), FRONT, &lucky_forgers(125_000, 400_000)[4..]);
    assert_eq!(bench.wait(7 * SECOND, &[duty]), []);
    assert_within(report(&mut bench, duty).1, 1.5, 400_000);
}

#[test]
fn a_lane_in_the_front_leans_only_once_the_log_has_its_own_reading() {
    let (mut bench, voices) = (Bench::seasoned(), lucky_forgers(200_000, 400_000));
    let heard = among(seat(0, 200_000), 90, &voices);
    let mut unheard = heard;
    unheard.peers.front.0[90] = Voice::Silent;
    assert_eq!(bench.wait(10 * SECOND, &[unheard]), []);
    assert_eq!(bench.hints.iter().copied().map(rounded).collect::<Vec<_>>(), [200_000]);
    assert_within(report(&mut bench, heard).1, 1.65, 400_000);
}

#[test]
fn liars_cannot_draw_most_validators_away_from_one_who_has_signed() {
    let voices = lucky_forgers(400_000, 850_000);
    let beside = |read_us, voices: &[u64], signed_us| {
        let mut witness = among(duty(Dispute, 0, read_us), FRONT, voices);
        witness.peers.stakes = [50_000, signed_us, read_us, 2_900_000].into_iter().collect();
        report(&mut Bench::seasoned(), witness).1
    };
    for signed_us in [183_000, 201_000, 215_000, 240_000] {
        assert_within(beside(400_000, &voices, signed_us), slash_factor(), signed_us);
    }
    for signed_us in [879_000, 799_000, 750_000, 660_000] {
        assert_within(
            beside(400_000, &lucky_forgers(400_000, 190_000), signed_us),
            slash_factor(),
            signed_us,
        );
    }
    let mut few = under(Rules { validators: 120, ..Rules::default() });
    assert_within(report(&mut few, among(seat(0, 400_000), FRONT, &voices)).1, 1.001, 400_000);
}

/// Someone has signed 215 ms for this block of 400 ms, and the log has yet to show that.
#[test]
#[should_panic(expected = "it leaned away from an approval")]
fn known_issue_nor_can_they_from_one_whose_approval_is_on_its_way() {
    let witness = among(duty(Dispute, 0, 400_000), FRONT, &lucky_forgers(400_000, 850_000));
    assert!(!signs_against(Bench::seasoned(), witness, 215_000), "it leaned away from an approval");
}

#[test]
fn five_voices_bring_no_objection_however_long_it_waits() {
    assert_eq!(Bench::with(&[]).wait(60 * SECOND, &[seconded(invalid(seat(0, 300_000)), 5)]), []);
}

#[test]
fn a_witness_that_two_fifths_contradict_lets_the_others_report_first() {
    let witness = |voices: &[u64]| among(duty(Dispute, 0, 195_000), FRONT, voices);
    let contested = witness(&lucky_forgers(200_000, 400_000));
    assert_eq!(report(&mut Bench::seasoned(), contested).0, 8);
    let usual = witness(&[200_000, 200_000, 400_000].repeat(32));
    assert_eq!(report(&mut Bench::seasoned(), usual).0, 0);
}

#[test]
fn a_lean_costs_a_good_block_no_vouch() {
    let duty = among(backing(0, 900_000), FRONT, &lucky_forgers(900_000, 2 * SECOND));
    let estimate_us = report(&mut Bench::seasoned(), duty).1.estimate_us();
    assert!((990_000..=SECOND).contains(&estimate_us), "{estimate_us}");
}

#[test]
fn while_censors_keep_the_honest_out_a_wait_does_not_lower_the_need() {
    let mut duty = among(seat(0, 190_000), FRONT, &[190_000; FRONT]);
    let later = duty.peers.front.0[3..].iter_mut().enumerate();
    later.filter(|(at, _)| at % 3 < 2).for_each(|(_, voice)| *voice = Voice::Silent);
    assert_eq!(report(&mut Bench::seasoned(), duty).0, 23);
}

#[test]
fn half_of_a_front_that_no_one_contradicts_needs_no_margin() {
    let mut duty = among(seat(0, 400_000), FRONT, &[400_000; FRONT]);
    duty.peers.front.0.iter_mut().step_by(2).for_each(|voice| *voice = Voice::Silent);
    assert_eq!(report(&mut Bench::seasoned(), duty).0, 12);
}

#[test]
fn in_a_small_network_a_lane_signs_at_once_on_the_word_of_more_than_can_lie() {
    for (validators, liars) in [(4, 1), (7, 2)] {
        let mut bench = network_of(validators);
        let copied = |others: usize| among(backing(0, 133_000), 0, &vec![133_000; 1 + others]);
        assert_eq!(bench.wait(60 * SECOND, &[copied(liars)]), []);
        assert_eq!(report(&mut bench, copied(liars + 1)).0, 0);
    }
}

/// One of four is down. Either of the others may be the liar.
#[test]
fn a_bare_quorum_that_is_split_meets_where_neither_side_can_slash() {
    for own_us in [133_000, 434_000] {
        let duty = among(seat(0, own_us), 0, &[own_us, 133_000, 434_000]);
        let (waited_s, reading) = report(&mut network_of(4), duty);
        [133_000, 434_000].into_iter().for_each(|us| assert_within(reading, 1.95, us));
        assert_eq!(waited_s, 4);
    }
}

#[test]
fn one_of_a_bare_quorum_that_refuses_a_short_block_does_not_stop_the_other_two() {
    let duty = among(backing(0, 300_000), 0, &[300_000, 300_000, 1_400_000]);
    assert_within(report(&mut network_of(4), duty).1, 1.001, 300_000);
}

#[test]
fn liars_and_two_low_readings_among_seven_do_not_silence_the_other_three() {
    let voices = [620_000, 200_000, 200_000, 380_000, 400_000, 600_000, 640_000];
    let duty = outvoted(among(seat(0, 620_000), 0, &voices), 400_000);
    assert_within(report(&mut network_of(7), duty).1, 1.001, 620_000);
}

#[test]
fn where_invalid_has_no_more_company_than_can_lie_a_lane_passes() {
    let mut duty = seconded(among(invalid(seat(0, 300_000)), 2, &[300_000; 2]), 1);
    let pass = Output::Pass(duty.reference, PassCause::Unavailable);
    for (height_s, due_s) in [(0, 20), (3, 11), (5, 8)] {
        duty.peers.step_us = height_s * SECOND;
        assert_eq!(network_of(4).answer(duty), (due_s * SECOND, pass));
    }
}

/// The block takes 4 s. Two liars approve it, and two honest machines hint that they ran out of time.
#[test]
fn one_machine_that_misjudges_an_overlong_block_does_not_approve_it_with_the_liars() {
    let beside = |other_us| {
        let voices = [2_900_000, 2_700_000, 2_700_000, 3 * SECOND, other_us];
        among(seat(0, 2_900_000), 0, &voices)
    };
    let mut bench = network_of(7);
    assert_eq!(bench.wait(60 * SECOND, &[beside(3 * SECOND)]), []);
    assert_within(report(&mut bench, beside(2_950_000)).1, 1.001, 2_900_000);
}

/// Liars who report far too high set R3's bounds while few others have reported.
#[test]
fn an_outvoted_lane_corrects_its_ratio_only_toward_most_voices() {
    let voices = [2_900_000, 2_900_000, 2_900_000, 800_000, 800_000, 800_000, 800_000];
    let mut duty = outvoted(among(seat(0, 800_000), FRONT, &voices), 2_900_000);
    let factor = Rules::default().slash_factor;
    duty.peers.safe = Some(Bounds { low_us: 2_900_000, high_us: Some(800_000), factor });
    assert_eq!(Bench::seasoned().wait(60 * SECOND, &[duty]), []);
}

#[test]
fn waits_shrink_with_a_short_window_but_only_in_a_dispute() {
    let waited_s = |window_us, duty: Duty| {
        let mut bench = under(Rules { window_us, ..Rules::default() });
        report(&mut bench, among(duty, FRONT, &[400_000; 3])).0
    };
    let witness = duty(Dispute, 0, 400_000);
    let windows_us = [50 * SECOND, 35 * SECOND, 35 * SECOND / 3];
    assert_eq!(windows_us.map(|us| waited_s(us, witness)), [9, 9, 3]);
    assert_eq!(windows_us.map(|us| waited_s(us, seat(0, 400_000))), [9; 3]);
}

#[test]
fn a_lane_puts_off_its_test_block_only_while_many_others_agree_closely() {
    let tests_beside = |voices: &[u64]| {
        let mut bench = Bench::seasoned();
        for slot in 0..10 {
            report(&mut bench, among(seat(slot, 400_000), FRONT, voices));
        }
        bench.script().tests
    };
    assert_eq!(tests_beside(&[420_000; 14]), 0);
    assert_eq!([tests_beside(&[420_000; 13]), tests_beside(&[520_000; 30])], [10; 2]);
}

/// Of four, one read the block as 130 ms, and approved it beside a liar's copy of its hint while
/// this lane was unheard. The liar has now objected, and the third has reported.
fn last_of_four(units: u64) -> Duty {
    let voices = [130_000, 12 * SECOND, units, units];
    let mut duty = among(Duty { depth_us: 3 * SECOND, ..duty(Dispute, 0, units) }, 3, &voices);
    let factor = Rules::default().slash_factor;
    duty.peers.safe = Some(Bounds { low_us: units, high_us: Some(units), factor });
    duty.peers.barely_safe = duty.peers.safe;
    duty.peers.stakes = [130_000].into_iter().collect();
    duty
}

#[test]
fn a_lane_does_not_help_to_slash_one_whom_liars_may_have_lured() {
    let mut early = last_of_four(600_000);
    early.peers.barely_safe = early.peers.safe.map(|safe| Bounds { low_us: 130_000, ..safe });
    let (_, reading) = report(&mut network_of(4), early);
    assert_within(reading, slash_factor(), 130_000);
    assert_eq!(rounded(reading.time_us), 600_000);
    assert_within(report(&mut network_of(4), last_of_four(400_000)).1, slash_factor(), 130_000);
}

/// The liar has hinted near enough to both sides, and will object once this lane has approved.
#[test]
fn nor_does_it_before_the_dispute() {
    let mut duty = among(seat(0, 1_400_000), 3, &[435_000, 750_000, 1_366_000]);
    let factor = Rules::default().slash_factor;
    duty.peers.barely_safe = Some(Bounds { low_us: 435_000, high_us: Some(435_000), factor });
    duty.peers.stakes = [435_000].into_iter().collect();
    assert_within(report(&mut network_of(4), duty).1, slash_factor(), 435_000);
}

/// Of seven, two liars copy its hint, two lanes read 4.6 times as long, and two are unheard. Once a
/// liar has reported that time too, the others have company and may sign before L9 has its reports.
#[test]
#[should_panic(expected = "it signed on the liars' word")]
fn known_issue_no_bare_quorum_lets_liars_lure_an_approval() {
    let duty = among(backing(0, 130_000), 0, &[130_000, 130_000, 130_000, 600_000, 600_000]);
    assert!(!signs_against(network_of(7), duty, 600_000), "it signed on the liars' word");
}

/// Of seven, an honest backer has vouched at 570 ms. A liar and a quick processor have approved far lower.
#[test]
fn nor_does_it_spare_a_low_approval_at_the_cost_of_a_higher_one() {
    let voices = [570_000, 101_000, 215_000, 470_000, 790_000, 790_000];
    let mut duty = among(duty(Dispute, 0, 790_000), FRONT, &voices);
    let factor = Rules::default().slash_factor;
    duty.peers.barely_safe = Some(Bounds { low_us: 101_000, high_us: Some(215_000), factor });
    duty.peers.stakes = [101_000].into_iter().collect();
    assert_within(report(&mut network_of(7), duty).1, slash_factor(), 101_000);
    duty.peers.stakes = [101_000, 570_000].into_iter().collect();
    assert_eq!(network_of(7).wait(60 * SECOND, &[duty]), []);
}

/// Of seven, a liar has approved at 145 ms. Another has hinted that, and an honest lane 300 ms.
#[test]
#[should_panic(expected = "it gave up")]
fn known_issue_a_liars_low_approval_does_not_make_the_rest_give_up() {
    let voices = [145_000, 145_000, 300_000, 700_000, 700_000, 700_000];
    let mut duty = among(seat(0, 700_000), FRONT, &voices);
    duty.peers.stakes = [145_000].into_iter().collect();
    assert!(matches!(network_of(7).answer(duty).1, Output::Report(..)), "it gave up");
}

#[test]
fn where_that_would_risk_its_own_stake_it_stays_out() {
    assert_eq!(network_of(4).wait(60 * SECOND, &[last_of_four(600_000)]), []);
}

#[test]
fn liars_who_lead_an_order_do_not_make_a_wrong_executor_object_before_the_honest_are_heard() {
    let mut bench = Bench::seasoned();
    bench.script().is_outdated = true;
    let mut duty = seconded(seat(0, 300_000), 13);
    duty.peers.front.0[13..].fill(Voice::Silent);
    assert_eq!(bench.wait(20 * SECOND, &[duty]), []);
}

/// No sample can rule this out. It takes an order that liars get for one block in 8,000.
#[test]
#[should_panic(expected = "liars alone made it object")]
fn known_issue_no_order_lets_liars_second_a_wrong_executor() {
    let bench = Bench::seasoned();
    bench.script().is_outdated = true;
    let mut duty = seconded(seat(0, 300_000), 14);
    duty.peers.front.0[14..].fill(Voice::Silent);
    assert!(!signs_against(bench, duty, 300_000), "liars alone made it object");
}

/// A block of 0.9 s takes this processor over 3 s, as neither its probe nor its test block shows.
fn objects_beside(mut bench: Bench, duty: Duty) -> bool {
    bench.script().run_factors = vec![3.5; 9];
    bench.wait(60 * SECOND, &[duty]).iter().any(|it| matches!(it, Output::Report(..)))
}

fn objects(bench: Bench, approvers: usize) -> bool {
    objects_beside(bench, among(seat(0, 900_000), FRONT, &vec![900_000; approvers]))
}

#[test]
fn a_processor_that_a_block_does_not_suit_does_not_object_alone_among_few() {
    for (validators, approvers) in [(4, 1), (4, 2), (7, 3), (17, 1)] {
        assert!(!objects(network_of(validators), approvers), "{approvers} of {validators}");
    }
}

#[test]
fn nor_among_more_where_an_honest_validator_must_have_approved() {
    assert!(!objects(network_of(18), 7) && !objects(network_of(40), 14));
}

/// Lying backers lead the order, and no honest checker has been heard.
#[test]
fn nor_does_such_a_processor_object_where_only_backers_are_heard() {
    assert!(!objects(Bench::seasoned(), 3), "it objected alone");
}

#[test]
fn nor_on_the_word_of_liars_further_down_the_order() {
    let mut duty = vouched(seat(0, 900_000), 900_000);
    duty.peers.front.0[3..].fill(Voice::Silent);
    assert!(!objects_beside(Bench::seasoned(), overrun_at(duty, (5..FRONT).step_by(3))));
    assert!(!objects_beside(Bench::seasoned(), overrun_at(duty, 50..70)));
}

/// About half read the block at 0.6 s. The others will come down to meet them, unless they object too.
#[test]
fn nor_beside_others_of_its_kind_that_refuse_or_end_in_time() {
    for (validators, slow, quick) in [(10, 4, 5), (13, 6, 6), (22, 10, 11)] {
        let voices = [vec![2_600_000; slow], vec![600_000; quick]].concat();
        let mut duty = among(seat(0, 900_000), FRONT, &voices);
        assert!(!objects_beside(network_of(validators), duty), "{validators}");
        duty.peers.front.0[..slow].fill(Span { lower_us: 1_400_000, upper_us: None }.into());
        assert!(!objects_beside(network_of(validators), duty), "{validators}");
    }
}

/// Liars lead the order and back the block, one more seconds it, and no honest checker is heard.
#[test]
#[should_panic(expected = "it objected on a liar's word")]
fn known_issue_nor_does_it_on_one_liars_word_in_a_storm() {
    let mut duty = vouched(seat(0, 900_000), 900_000);
    duty.peers.front.0[3..].fill(Voice::Silent);
    let mut duty = overrun_at(duty, [50]);
    assert!(!objects_beside(Bench::seasoned(), duty), "it needs no storm");
    duty.peers.seconding_margin = 0;
    assert!(!objects_beside(Bench::seasoned(), duty), "it objected on a liar's word");
}

/// Of seven, one has vouched beside two liars' copies of its hint. A liar's report has given the rest company.
#[test]
fn the_slower_half_of_a_tie_does_not_help_to_slash_the_first_who_vouched() {
    let voices = [600_000, 600_000, 2_600_000, 2_600_000, 2_600_000, 2_600_000];
    let mut duty = among(seat(0, 2_600_000), FRONT, &voices);
    duty.peers.stakes = [600_000].into_iter().collect();
    assert!(!signs_against(network_of(7), duty, 600_000));
}

#[test]
fn liars_cannot_draw_a_reading_of_an_overlong_block_under_overrun() {
    let voices = [1_400_000, 1_400_000, 3_100_000, 4_400_000];
    let outputs =
        network_of(7).wait(60 * SECOND, &[among(duty(Dispute, 0, 4_400_000), 6, &voices)]);
    for output in outputs {
        let Output::Report(_, reading) = output else { panic!("{output:?}") };
        assert_within(reading, 1.001, 4_400_000);
    }
}

#[test]
fn a_witness_beside_those_who_stopped_early_claims_only_that_the_block_is_overlong() {
    let witness = duty(Dispute, 0, 4_400_000);
    let reading = report(&mut network_of(7), among(witness, FRONT, &[4_400_000; 3])).1;
    assert_within(reading, 1.001, 4_400_000);
    let reading =
        report(&mut network_of(7), Duty { peers: seconded(seat(0, 0), 3).peers, ..witness }).1;
    assert_eq!((reading.finding, rounded(reading.time_us)), (Finding::Unfinished, 4_400_000));
}

/// Of four, a liar has backed a runaway block. The others' objections came from the bench.
#[test]
fn an_objector_among_few_does_not_wait_for_those_who_have_refused() {
    let mut duty = among(seat(0, 20 * SECOND), 3, &[300_000]);
    duty.peers.front.0[1..3].fill(Span { lower_us: 1_400_000, upper_us: None }.into());
    let outputs = network_of(4).wait(25 * SECOND, &[duty]);
    assert!(matches!(outputs[..], [Output::Pass(..)]), "{outputs:?}");
}

#[test]
fn a_benched_objector_among_few_hints_before_it_signs() {
    let mut duty = overrun_at(among(seat(0, 20 * SECOND), 2, &[300_000]), [1]);
    duty.peers.would_hear_only_a_pass = true;
    let mut bench = network_of(4);
    assert_eq!(bench.wait(SECOND, &[duty]), []);
    assert!(matches!(bench.hints[..], [us] if us >= 3 * SECOND), "{:?}", bench.hints);
    duty.peers.would_hear_only_a_pass = false;
    let (waited_s, reading) = report(&mut bench, duty);
    assert_eq!((waited_s, reading.finding), (0, Finding::Unfinished));
}

/// So many liars lead the order of a block of 700 ms and hint 193 ms. The rest of the front is honest.
fn behind_liars(liars: usize) -> Duty {
    let voices = [vec![193_000; liars], vec![700_000; FRONT - liars]].concat();
    among(backing(0, 700_000), FRONT, &voices)
}

#[test]
fn liars_who_are_most_of_a_sample_do_not_turn_a_vouch_into_a_refusal() {
    let mut duty = behind_liars(70);
    duty.peers.refusals = Rules::default().faulty();
    assert_eq!(Bench::seasoned().wait(60 * SECOND, &[duty]), []);
    duty.peers.refusals += 1;
    assert_eq!(Bench::seasoned().answer(duty).1, Output::Pass(duty.reference, PassCause::Refused));
}

#[test]
fn nor_do_they_hold_it_up_for_ever_by_hints_alone() {
    let mut duty = behind_liars(56);
    duty.peers.answered = u128::MAX << 56;
    let (waited_s, reading) = report(&mut Bench::seasoned(), duty);
    assert_within(reading, 1.001, 700_000);
    assert_eq!(waited_s, 30);
}

/// Here the lane may be the outlier, and its camp the liars.
#[test]
fn a_larger_camp_that_has_begun_to_sign_is_no_bluff() {
    let mut duty = behind_liars(56);
    duty.peers.answered = 0xff;
    assert_eq!(Bench::seasoned().wait(60 * SECOND, &[duty]), []);
}

/// No sample can rule this out. It takes 52 positions, which liars get for one block in 140,000.
#[test]
#[should_panic(expected = "it never vouched")]
fn known_issue_no_order_lets_liars_outvote_a_good_block() {
    let mut duty = behind_liars(56);
    duty.peers.front.0[..56].fill(Span { lower_us: 1_400_000, upper_us: None }.into());
    (duty.peers.answered, duty.peers.refusals) = ((1 << 56) - 1, Rules::default().faulty());
    let outputs = Bench::seasoned().wait(60 * SECOND, &[duty]);
    assert!(matches!(outputs[..], [Output::Report(..)]), "it never vouched");
}

/// What a lane reports behind liars who claim 0.8 s, so many voices of 2.7 s, and the rest at `overrun`.
fn across_overrun(read_us: u64, liars: usize, in_time: usize) -> Option<Finding> {
    let voices = [vec![800_000; liars], vec![2_700_000; in_time]].concat();
    let mut duty = overrun_at(among(seat(0, read_us), FRONT, &voices), voices.len()..FRONT);
    // Liars lead the order, though not without a gap, and all are mixed behind them.
    duty.peers.front.0.swap(7, liars);
    let rest = duty.peers.front.0[16..].to_vec();
    (0..80).for_each(|at| duty.peers.front.0[16 + at] = rest[at * 33 % 80]);
    match Bench::seasoned().wait(60 * SECOND, &[duty])[..] {
        [] => None,
        [Output::Report(_, reading)] => Some(reading.finding),
        ref outputs => panic!("{outputs:?}"),
    }
}

#[test]
fn the_larger_part_of_a_camp_that_overrun_cuts_in_two_goes_first() {
    let findings =
        |liars, in_time| [2_700_000, 3_300_000].map(|us| across_overrun(us, liars, in_time));
    assert_eq!(findings(45, 32), [Some(Finding::Valid), None]);
    assert_eq!(findings(45, 19), [None, Some(Finding::Unfinished)]);
    assert_eq!([findings(55, 26), findings(55, 15)], [[None; 2]; 2]);
}

#[test]
fn those_who_ran_out_of_time_are_no_camp_for_a_reading_far_under_overrun() {
    let voices = [vec![400_000; 45], vec![1_800_000; 32]].concat();
    let duty = overrun_at(among(seat(0, 1_800_000), FRONT, &voices), 77..FRONT);
    assert_eq!(Bench::seasoned().wait(60 * SECOND, &[duty]), []);
}
