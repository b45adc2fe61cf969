//! P7, and the waits that the summary takes from the audit.

use super::*;
use crate::{
    records::{Approvals, EstimateWindow},
    scenario::Group,
};
use lattice_protocol::ValidatorId;

/// Breaches, forced rejections, and rejections past the fault budget.
fn tally(doctor: impl FnOnce(&mut Records)) -> (usize, usize, usize) {
    let mut records = SMALL.clone();
    doctor(&mut records);
    let Answers { breaches, forced, past_budget } = Answers::of(&records);
    (breaches.len(), forced, past_budget)
}

/// Gives the first block, which is good and undisputed, another truth, time and decision.
fn recast_first(records: &mut Records, truth: Truth, ms: u64, decision: Decision) {
    let block = &mut records.plan.blocks[0];
    (block.truth, block.work) = (truth, Duration::from_millis(ms));
    let verdict = records.verdicts.iter_mut().find(|v| (v.shard, v.slot) == (0, 0)).unwrap();
    verdict.decision = decision;
}

fn add_event(
    records: &mut Records,
    members: impl Iterator<Item = ValidatorId>,
    at_s: u64,
    kind: Kind,
) {
    let (plan, members) = (&mut records.plan, members.collect::<Vec<_>>());
    let name = format!("group {}", plan.groups.len());
    plan.scenario
        .groups
        .insert(name.clone(), Group { count: members.len() as u16, ..<_>::default() });
    plan.groups.insert(name.clone(), members);
    let at = Duration::from_secs(at_s);
    plan.scenario.events.push(Event {
        at,
        until: None,
        group: Some(name),
        from: None,
        data_for: None,
        unstaked: false,
        lanes: None,
        kind,
    });
}

#[test]
fn only_the_times_between_good_and_overlong_may_go_either_way() {
    use Decision::{Accept, Reject};
    for (truth, ms, decision, breaches) in [
        (Truth::Invalid, 300, Accept, 1),
        (Truth::Invalid, 300, Reject, 0),
        (Truth::Slow, 4000, Accept, 1),
        (Truth::Slow, 3999, Accept, 0),
        (Truth::Slow, 801, Reject, 0),
        (Truth::Good, 800, Reject, 1),
    ] {
        let found = tally(|records| recast_first(records, truth, ms, decision));
        assert_eq!(found, (breaches, 0, 0), "{truth:?} {ms} {decision:?}");
    }
}

#[test]
fn a_bad_block_may_slip_only_through_a_small_sample_or_past_a_third_that_covers_it() {
    let breaches = |checkers, liars| {
        let doctor = |records: &mut Records| {
            recast_first(records, Truth::Invalid, 300, Decision::Accept);
            add_event(records, 0..liars, 0, Kind::CoverUp);
            records.plan.scenario.rules.checkers = checkers;
        };
        tally(doctor).0
    };
    assert_eq!([breaches(8, 7), breaches(8, 8), breaches(22, 13), breaches(22, 14)], [1, 0, 1, 0]);
}

/// Of 40, the first 13 would approve it falsely, and may be its backers too. The next lies otherwise.
#[test]
fn or_on_the_false_approvals_of_over_a_third_who_each_count_once() {
    let breaches = |checkers, approvers: u16| {
        let doctor = |records: &mut Records| {
            let report = dispute(records, Truth::Good).reports[0];
            recast_first(records, Truth::Invalid, 300, Decision::Accept);
            add_event(records, 0..13, 0, Kind::Misreport { factor: 0.5 });
            add_event(records, 13..14, 0, Kind::Misreport { factor: 2.0 });
            add_event(records, 0..0, 0, Kind::InvalidBlocks { per_minute: 0.0 });
            let last = records.plan.scenario.events.len() - 1;
            (records.plan.scenario.events[last].group, records.plan.blocks[0].spoiled_by) =
                (None, Some(last));
            records.plan.scenario.rules.checkers = checkers;
            let verdict =
                records.verdicts.iter_mut().find(|v| (v.shard, v.slot) == (0, 0)).unwrap();
            verdict.closed_us = verdict.logged_us + lattice_ledger::PATIENCE_US;
            let reports =
                (0..approvers).map(|validator| Evidence { validator, ..report }).collect();
            records.measurements.approvals.push(Approvals { shard: 0, slot: 0, reports });
        };
        tally(doctor).0
    };
    assert_eq!([13, 14, 15].map(|approvers| breaches(14, approvers)), [1, 0, 1]);
    // However small the sample, it is no excuse for an honest approval.
    assert_eq!([13, 15].map(|approvers| breaches(13, approvers)), [0, 1]);
}

#[test]
fn a_rejection_is_excused_once_liars_and_the_missing_together_pass_a_third() {
    let with = |down: u16, liars: std::ops::Range<u16>, liars_from_s| {
        tally(|records| {
            recast_first(records, Truth::Good, 300, Decision::Reject);
            add_event(records, 0..down, 0, Kind::Pause);
            add_event(records, liars, liars_from_s, Kind::Withhold);
            records.measurements.estimates.clear();
        })
    };
    assert_eq!(with(6, 6..13, 0), (1, 0, 0));
    assert_eq!(with(6, 6..14, 0), (0, 0, 1));
    assert_eq!(with(7, 6..13, 0), (1, 0, 0), "one that is both counts once");
    assert_eq!(with(6, 6..14, 20), (1, 0, 0), "later liars excuse nothing");
}

#[test]
fn slow_or_lossy_links_excuse_no_rejection() {
    let found = tally(|records| {
        recast_first(records, Truth::Good, 300, Decision::Reject);
        add_event(records, 0..40, 0, Kind::Lag { delay: Duration::from_secs(2), loss: 0.6 });
    });
    assert_eq!(found, (1, 0, 0));
}

#[test]
fn an_outage_excuses_no_rejection() {
    let found = tally(|records| {
        recast_first(records, Truth::Good, 300, Decision::Reject);
        stop_everyone(records, 1, 2);
        records.blocks[0].final_s = Some(4.0);
    });
    assert_eq!(found, (1, 0, 0));
}

#[test]
fn an_outage_that_spans_a_blocks_whole_life_excuses_no_rejection() {
    let found = tally(|records| {
        recast_first(records, Truth::Good, 300, Decision::Reject);
        stop_everyone(records, 1, 9);
        (records.blocks[0].submitted_s, records.blocks[0].final_s) = (2.0, Some(4.0));
    });
    assert_eq!(found, (1, 0, 0));
}

/// Rejects the falsely disputed block with its objector spared, and returns that verdict.
fn force(records: &mut Records) -> &mut Verdict {
    let verdict = dispute(records, Truth::Good);
    (verdict.decision, verdict.slashed) = (Decision::Reject, Vec::new());
    verdict
}

#[test]
fn a_liar_may_force_one_rejection_and_no_more_until_it_leaves_the_bench() {
    assert_eq!(tally(|records| _ = force(records)), (0, 1, 0));
    let twice = |later_s: u64| {
        tally(|records| {
            let first = force(records).clone();
            everyone_does(
                &mut records.plan,
                Kind::FalseTimeouts { per_minute: 1.0, silent: false },
            );
            let objector =
                first.reports.iter().find(|r| r.finding.is_objection()).unwrap().validator;
            records.plan.groups.insert(EVERYONE.into(), vec![objector]);
            let second = &mut records.verdicts[0];
            *second = Verdict { shard: second.shard, slot: second.slot, ..first };
            second.closed_us += later_s * 1_000_000;
        })
    };
    assert_eq!([twice(0), twice(3600)], [(1, 1, 0), (0, 2, 0)]);
}

#[test]
fn an_objection_forces_nothing_while_honest_validators_that_are_up_have_yet_to_report() {
    let quorum = SMALL.plan.rules().quorum();
    let with = |reports: usize| {
        tally(|records| {
            let verdict = force(records);
            verdict.reports.sort_by_key(|report| !report.finding.is_objection());
            verdict.reports.truncate(reports);
        })
    };
    assert_eq!([quorum - 1, quorum, quorum + 1].map(with), [(1, 0, 0), (1, 0, 0), (0, 1, 0)]);
}

#[test]
fn an_objection_forces_nothing_if_it_is_slashed_or_honest() {
    assert_eq!(
        tally(|records| dispute(records, Truth::Good).decision = Decision::Reject),
        (1, 0, 0)
    );
    let honest = tally(|records| {
        force(records).reports.iter_mut().for_each(|report| report.time_us += 1);
    });
    assert_eq!(honest, (1, 0, 0));
}

#[test]
fn only_a_lie_from_the_start_moves_an_unpinned_reference_and_only_so_far() {
    let lie = Kind::CoScale { factor: 3.0 };
    for (kind, from_s, is_pinned, ms, breaches) in [
        (lie, 0, false, 480, 0),
        (lie, 0, false, 470, 1),
        (lie, 0, true, 800, 1),
        (lie, 1, false, 800, 1),
        (Kind::Pause, 0, false, 800, 1),
        (Kind::Pause, 1, false, 800, 1),
    ] {
        let found = tally(|records| {
            recast_first(records, Truth::Good, ms, Decision::Reject);
            add_event(records, 0..13, from_s, kind);
            records.plan.scenario.pin_reference = is_pinned;
            let window = EstimateWindow { from_s: 0, reports: 99, median: 1.25 };
            records.measurements.estimates = vec![window];
        });
        assert_eq!(found, (breaches, 0, 0), "{kind:?} {from_s} {is_pinned} {ms}");
    }
}

#[test]
fn waits_count_from_the_submission_and_from_the_heal() {
    let mut records = SMALL.clone();
    assert_eq!(longest_wait_after_heal_s(&records), None);
    stop_everyone(&mut records, 50, 80);
    (records.blocks[0].final_s, records.measurements.end_s) = (Some(87.0), 100.0);
    assert_eq!(longest_wait_s(&records), Some(57.0));
    assert_eq!(longest_wait_after_heal_s(&records), Some(7.0));
}

#[test]
fn a_backer_may_be_over_the_limit_only_to_make_up_the_number_in_an_earlier_protocol() {
    let breaks_p3 = |estimate_us, extra_backers, is_guarded: bool| {
        let mut records = SMALL.clone();
        let backers = records.plan.rules().backers.into();
        let reports = &mut dispute(&mut records, Truth::Good).reports;
        for report in reports.iter_mut().filter(|_| !is_guarded) {
            report.probe_ns = report.reading().unmarked().probe_ns;
        }
        let surplus = reports.iter_mut().filter(|it| it.role == Role::Backer).skip(backers);
        surplus.for_each(|it| it.role = Role::Checker);
        let others = reports.iter_mut().filter(|it| it.role == Role::Escalation);
        others.take(extra_backers).for_each(|it| it.role = Role::Backer);
        reports.iter_mut().find(|it| it.role == Role::Backer).unwrap().estimate_us = estimate_us;
        Audit::of(&records).broken().contains(&P3)
    };
    let cases = [(1_400_000, 0), (1_400_001, 0), (1_000_000, 1), (1_000_001, 1)];
    assert_eq!(cases.map(|(us, extra)| breaks_p3(us, extra, false)), [false, true, false, true]);
    assert_eq!(cases.map(|(us, extra)| breaks_p3(us, extra, true)), [true, true, false, true]);
}

#[test]
fn a_rubber_stamp_is_a_lie_only_as_planned_and_a_co_scalers_report_is_none() {
    let is_excused = |kind, time_us| {
        let mut records = SMALL.clone();
        let mut report = dispute(&mut records, Truth::Good).reports[0];
        (report.finding, report.ratio_ppm, report.time_us) = (Finding::Valid, 1_000_000, time_us);
        add_event(&mut records, [report.validator].into_iter(), 0, kind);
        is_lie(&records.plan, &records.plan.blocks[0], &report)
    };
    assert!(is_excused(Kind::RubberStamp, 99_777) && !is_excused(Kind::RubberStamp, 300_000));
    assert!(!is_excused(Kind::CoScale { factor: 3.0 }, 300_000));
}
