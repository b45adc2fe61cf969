//! The audit must be able to fail: each test doctors the records of a run that kept its promises.

mod answers;
mod chains;
mod changes;
mod data;
mod keeping;
mod seats;

use super::{Promise::*, *};
use crate::{
    conduct::false_version,
    plan::{Plan, Truth},
    records::{Answer, Seen, Served, Sighting, Silence},
    scenario::{BuiltIn, Disk, EVERYONE, Event, Kind},
    sim::{Timing, simulate},
    summary::Summary,
};
use lattice_api::wire::CountedReport;
use lattice_protocol::{
    Alarm, Certificate, Decision, Digest, Evidence, Finality, Finding, Genesis, Header, Proof,
    Reading, Reason, Role, Secret, Verdict, VoteKind, merkle,
};
use std::{collections::BTreeMap, convert::Infallible, sync::LazyLock, time::Duration};

const QUORUM: u16 = 27;

static SMALL: LazyLock<Records> = LazyLock::new(|| {
    simulate(Plan::new(BuiltIn::find("small").unwrap().scenario()), Timing::default())
});

/// Signs and serves the verdicts, whatever they say, as a network of this many signers would.
fn serve(records: &mut Records, signers: u16) {
    let (seed, rules) = (records.plan.scenario.seed, records.plan.rules().clone());
    let genesis = Genesis::for_test(seed, rules, |_| String::new());
    let secrets: Vec<_> =
        (0..40).map(|validator| Secret::test_validator(seed, validator)).collect();
    let (network, mut frontier, mut tree) =
        (genesis.id(), merkle::Frontier::default(), BTreeMap::new());
    for verdict in &mut records.verdicts {
        let block = verdict.block();
        for report in &mut verdict.reports {
            let secret = &secrets[usize::from(report.validator)];
            report.signature = secret.sign(&network, report.report(block).message).signature;
        }
        frontier.push(verdict.leaf(), |subtree, hash| _ = tree.insert(subtree, hash));
    }
    let total = frontier.size();
    let header =
        Header { verdict_count: total, verdict_root: frontier.root(), ..Header::default() };
    let message = VoteKind::Finalize.message(header.version, &network, 0, 0, &header.digest());
    let votes: Vec<_> =
        (0..signers).zip(&secrets).map(|(id, key)| (id, key.vote(&message))).collect();
    let finality =
        Finality { header, parent_view: 0, certificate: Certificate::aggregate(&votes).unwrap() };
    let proof = |sequence| Proof {
        finality: finality.clone(),
        handovers: Vec::new(),
        path: merkle::path(sequence, total, |subtree| Ok::<_, Infallible>(tree[&subtree])).unwrap(),
    };
    let answer = |validator| Answer {
        at_s: records.measurements.end_s,
        validator,
        total,
        leaves: vec![(total - 1, records.verdicts.last().unwrap().leaf())],
        proof: Some(proof(total - 1)),
    };
    let sighting = |verdict: &Verdict| Sighting {
        at_s: 1.0,
        validator: 0,
        seen: Seen::Verdict(verdict.into()),
    };
    records.served = Some(Served {
        genesis,
        proofs: (0..total).map(proof).collect(),
        sightings: records.verdicts.iter().map(sighting).collect(),
        answers: (0..40).map(answer).collect(),
    });
}

/// What breaks if the whole network agrees on doctored verdicts.
fn broken_by_network(doctor: impl FnOnce(&mut Records)) -> Vec<Promise> {
    let mut records = SMALL.clone();
    doctor(&mut records);
    serve(&mut records, QUORUM);
    Audit::of(&records).broken()
}

/// What breaks if the records are doctored after they were signed.
fn broken_afterwards(doctor: impl FnOnce(&mut Vec<Verdict>, &mut Served)) -> Vec<Promise> {
    let mut records = SMALL.clone();
    serve(&mut records, QUORUM);
    doctor(&mut records.verdicts, records.served.as_mut().unwrap());
    Audit::of(&records).broken()
}

fn dispute(records: &mut Records, truth: Truth) -> &mut Verdict {
    let has_truth =
        |verdict: &Verdict| records.plan.block(verdict.shard, verdict.slot).unwrap().truth == truth;
    records.verdicts.iter_mut().find(|verdict| verdict.disputed && has_truth(verdict)).unwrap()
}

fn stop_everyone(records: &mut Records, at_s: u64, until_s: u64) {
    let (at, until) = (Duration::from_secs(at_s), Some(Duration::from_secs(until_s)));
    let kind = Kind::Crash { disk: Disk::Kept };
    records.plan.scenario.events.push(Event {
        at,
        until,
        group: Some(EVERYONE.into()),
        from: None,
        data_for: None,
        unstaked: false,
        lanes: None,
        kind,
    });
}

fn everyone_does(plan: &mut Plan, kind: Kind) {
    let event = Event {
        at: Duration::ZERO,
        until: None,
        group: Some(EVERYONE.into()),
        from: None,
        data_for: None,
        unstaked: false,
        lanes: None,
        kind,
    };
    plan.scenario.events.push(event);
}

#[test]
fn undoctored_records_pass() {
    assert_eq!(broken_by_network(|_| ()), []);
}

#[test]
fn p1_a_liar_within_the_factor_is_slashed() {
    let slash_at = |claim_us| {
        broken_by_network(|records| {
            everyone_does(&mut records.plan, Kind::Misreport { factor: 0.5 });
            for report in &mut dispute(records, Truth::Invalid).reports {
                report.finding = Finding::Valid;
                report.estimate_us = if report.role == Role::Backer { claim_us } else { 1_000_000 };
                (report.time_us, report.ratio_ppm) = (report.estimate_us, 1_000_000);
            }
        })
    };
    assert_eq!(slash_at(500_000), [P1]);
    assert_eq!(slash_at(499_999), []);
}

#[test]
fn p2_one_signer_too_few() {
    let mut records = SMALL.clone();
    serve(&mut records, QUORUM - 1);
    assert_eq!(Audit::of(&records).broken(), [P2]);
}

#[test]
fn p2_a_verdict_changes_disappears_or_lacks_its_proof() {
    assert_eq!(
        broken_afterwards(|verdicts, _| verdicts[0].decision = Decision::Reject),
        [P2, P3, P7]
    );
    assert_eq!(broken_afterwards(|verdicts, _| _ = verdicts.pop()), [P2]);
    assert_eq!(broken_afterwards(|_, served| _ = served.proofs.pop()), [P2]);
    assert_eq!(broken_by_network(|records| _ = records.verdicts.pop()), [P2]);
}

#[test]
fn p2_a_node_once_announced_another_verdict() {
    let broken = broken_afterwards(|_, served| {
        let Seen::Verdict(verdict) = &mut served.sightings[3].seen else { panic!() };
        verdict.slashed.push(39);
    });
    assert_eq!(broken, [P2]);
}

#[test]
fn p2_one_node_differs_lags_or_is_mute() {
    assert_eq!(
        broken_afterwards(|_, served| served.answers[7].leaves[0].1 = Digest::default()),
        [P2]
    );
    assert_eq!(broken_afterwards(|_, served| served.answers[7].total -= 1), [P2]);
    assert_eq!(broken_afterwards(|_, served| _ = served.answers.remove(7)), [P2]);
}

#[test]
fn p2_no_node_comes_back_from_a_fault_outside_the_scenario() {
    let mut records = SMALL.clone();
    serve(&mut records, QUORUM);
    let until_s = records.measurements.end_s;
    let silence = |validator| Silence { validator, from_s: 30.0, until_s };
    records.measurements.silences = (0..40).map(silence).collect();
    records.served.as_mut().unwrap().answers.truncate(1);
    assert_eq!(Audit::of(&records).broken(), []);
    records.served.as_mut().unwrap().answers.clear();
    assert_eq!(Audit::of(&records).broken(), [P2]);
}

#[test]
fn p2_one_node_has_another_past_behind_the_same_last_verdict() {
    let mut fork = SMALL.clone();
    fork.verdicts[0].closed_us += 1;
    serve(&mut fork, QUORUM);
    let answer = fork.served.unwrap().answers.remove(7);
    assert_eq!(broken_afterwards(|_, served| served.answers[7] = answer), [P2]);
}

#[test]
fn p3_accepted_with_a_backer_slashed_or_an_objector_spared() {
    assert_eq!(
        broken_by_network(|r| dispute(r, Truth::Slow).decision = Decision::Accept),
        [P3, P7]
    );
    assert_eq!(broken_by_network(|r| dispute(r, Truth::Good).slashed.clear()), [P3]);
}

#[test]
fn p3_a_checker_that_stops_at_overrun_has_objected_but_not_in_protocol_1() {
    let breaches = |estimate_us, penalties| {
        let mut records = SMALL.clone();
        let verdict = dispute(&mut records, Truth::Good);
        let report = verdict.reports.iter_mut().find(|r| r.finding == Finding::Timeout).unwrap();
        (report.finding, report.estimate_us) = (Finding::Unfinished, estimate_us);
        (verdict.slashed, verdict.penalties) = (Vec::new(), penalties);
        Audit::of(&records).breach_count(P3)
    };
    assert_eq!([3_000_000, 2_999_999].map(|us| breaches(us, Some(Vec::new()))), [1, 0]);
    assert_eq!(breaches(3_000_000, None), 0);
}

#[test]
fn p3_too_few_reports_must_mean_a_rejection_an_alarm_and_no_slash() {
    let with_too_few = |decision, alarm, slashes: bool| {
        broken_by_network(|records| {
            let verdict = dispute(records, Truth::Invalid);
            verdict.reports.truncate(usize::from(QUORUM) - 1);
            verdict.slashed.retain(|_| slashes);
            (verdict.decision, verdict.alarm) = (decision, alarm);
        })
    };
    assert_eq!(with_too_few(Decision::Reject, Some(Alarm::NoQuorum), false), []);
    assert_eq!(with_too_few(Decision::Accept, Some(Alarm::NoQuorum), false), [P3, P7]);
    assert_eq!(with_too_few(Decision::Reject, Some(Alarm::NoQuorum), true), [P3]);
    assert_eq!(with_too_few(Decision::Reject, None, false), [P3]);
}

#[test]
fn p4_a_backer_reports_again_in_the_escalation() {
    let broken = broken_by_network(|records| {
        let reports = &mut dispute(records, Truth::Good).reports;
        reports.push(Evidence { role: Role::Escalation, ..reports[0] });
    });
    assert_eq!(broken, [P4]);
}

#[test]
fn p4_a_counted_report_is_not_the_signed_one() {
    assert_eq!(broken_by_network(|r| dispute(r, Truth::Good).reports[0].estimate_us += 1), [P4]);
    let forge = |verdicts: &mut Vec<Verdict>, _: &mut Served| {
        verdicts.iter_mut().find(|verdict| verdict.disputed).unwrap().reports[0].probe_ns += 1;
    };
    assert_eq!(broken_afterwards(forge), [P2, P4]);
}

#[test]
fn p3_and_p4_cover_the_reports_on_an_undisputed_block() {
    let announce = |seen: fn(CountedReport) -> Seen| {
        broken_afterwards(|verdicts, served| {
            let (shard, slot) = (verdicts[0].shard, verdicts[0].slot);
            let (role, finding) = (Role::Checker, Finding::Invalid);
            let report = CountedReport {
                height: 1,
                shard,
                slot,
                validator: 5,
                role,
                finding,
                estimate_us: 1,
                ratio_ppm: 1,
                guarded: false,
            };
            served.sightings[0].seen = seen(report);
        })
    };
    assert_eq!(announce(Seen::Objection), [P3]);
    assert_eq!(announce(Seen::Recount), [P4]);
}

#[test]
fn p5_a_verdict_is_late_unless_there_was_no_quorum() {
    let final_at = |final_s, outage: fn(&mut Records)| {
        broken_by_network(|records| {
            (records.blocks[0].final_s, records.measurements.end_s) = (final_s, 100.0);
            outage(records);
        })
    };
    fn cut_off(records: &mut Records, count: u16) {
        let silence = |validator| Silence { validator, from_s: 80.0, until_s: 99.0 };
        records.measurements.silences = (0..count).map(silence).collect();
        stop_everyone(records, 60, 81);
    }
    assert_eq!(final_at(Some(60.0), |_| ()), []);
    assert_eq!(final_at(Some(60.1), |_| ()), [P5]);
    assert_eq!(final_at(None, |_| ()), [P5]);
    assert_eq!(final_at(Some(70.0), |records| stop_everyone(records, 58, 69)), []);
    assert_eq!(final_at(Some(70.0), |records| stop_everyone(records, 60, 69)), [P5]);
    assert_eq!(final_at(Some(99.0), |records| cut_off(records, 14)), []);
    assert_eq!(final_at(Some(99.0), |records| cut_off(records, 13)), [P5]);
}

#[test]
fn p5_gives_an_outages_backlog_a_minute_from_the_heal() {
    let is_late = |submitted_s: f64, finals_s: &[f64]| {
        let mut records = SMALL.clone();
        stop_everyone(&mut records, 80, 90);
        stop_everyone(&mut records, 100, 110);
        for (block, &final_s) in records.blocks.iter_mut().zip(finals_s) {
            (block.submitted_s, block.final_s) = (submitted_s, Some(final_s));
        }
        records.measurements.end_s = 400.0;
        Audit::of(&records).broken().contains(&P5)
    };
    assert!(!is_late(105.0, &[160.0, 170.0]));
    assert!(is_late(105.0, &[160.0, 170.1]));
}

#[test]
fn p5_gives_a_backlog_no_more_than_its_minute_however_long_the_outage() {
    let is_late = |submitted_s, taken_s, final_s| {
        let mut records = SMALL.clone();
        stop_everyone(&mut records, 100, 200);
        let block = &mut records.blocks[0];
        (block.submitted_s, block.taken_s, block.final_s) =
            (submitted_s, Some(taken_s), Some(final_s));
        records.measurements.end_s = 400.0;
        Audit::of(&records).broken().contains(&P5)
    };
    assert!(!is_late(150.0, 250.0, 260.0) && is_late(150.0, 250.0, 260.1));
    assert!(!is_late(150.0, 210.0, 260.0) && is_late(150.0, 210.0, 260.1));
    // New blocks keep their minute.
    assert!(!is_late(201.0, 250.0, 261.0) && is_late(201.0, 250.0, 261.1));
}

#[test]
fn p3_a_reason_does_not_fit_its_verdict() {
    let blames = |truth, reason| {
        broken_by_network(|records| dispute(records, truth).reason = Some(reason)) == [P3]
    };
    assert!(blames(Truth::Good, Reason::Disputed), "an acceptance has none");
    assert!(blames(Truth::Slow, Reason::Refused) && blames(Truth::Slow, Reason::Unavailable));
    assert!(!blames(Truth::Slow, Reason::Disputed));
    assert_eq!(broken_by_network(|records| dispute(records, Truth::Slow).reason = None), [P3]);
}

#[test]
fn p5_a_verdict_is_reached_without_a_quorum() {
    assert_eq!(broken_by_network(|records| stop_everyone(records, 10, 25)), [P5]);
}

/// Whether P6 breaks once `doctor` has changed the first slashed report on a block of this truth.
fn is_blamed(truth: Truth, doctor: impl FnOnce(&mut Evidence, &mut Plan)) -> bool {
    let (mut records, mut plan) = (SMALL.clone(), SMALL.plan.clone());
    let Verdict { reports, slashed, .. } = dispute(&mut records, truth);
    let report = reports.iter_mut().find(|report| slashed.contains(&report.validator)).unwrap();
    doctor(report, &mut plan);
    report.estimate_us = report.reading().estimate_us();
    Audit::of(&Records { plan, ..records }).broken().contains(&P6)
}

#[test]
fn p6_excuses_the_planned_vouch_in_any_role_and_no_other_report() {
    for role in [Role::Backer, Role::Checker, Role::Escalation] {
        let off_by = |us| {
            is_blamed(Truth::Slow, |report, _| {
                *report = Evidence { role, time_us: report.time_us + us, ..*report };
            })
        };
        assert_eq!([0, 1, 1000, 20_000].map(off_by), [false, true, true, true], "{role:?}");
    }
}

#[test]
fn p6_a_lying_backer_is_excused_on_its_own_block_only() {
    let mut records = SMALL.clone();
    let vouch = dispute(&mut records, Truth::Slow).reports[0];
    for truth in [Truth::Good, Truth::Invalid] {
        let mut records = records.clone();
        let verdict = dispute(&mut records, truth);
        verdict.reports.insert(0, vouch);
        verdict.slashed = vec![vouch.validator];
        assert_eq!(Audit::of(&records).breach_count(P6), 1, "{truth:?}");
    }
}

#[test]
fn p6_a_false_objector_is_excused_only_for_its_made_up_report_in_its_span() {
    assert!(!is_blamed(Truth::Good, |_, _| ()));
    assert!(is_blamed(Truth::Good, |report, _| report.time_us += 1));
    assert!(is_blamed(Truth::Good, |report, _| report.finding = Finding::Invalid));
    assert!(is_blamed(Truth::Good, |_, plan| {
        plan.scenario.events.iter_mut().for_each(|event| event.until = Some(event.at));
    }));
}

#[test]
fn p6_a_group_excuses_a_measured_report_only_if_it_scales_it() {
    let blamed_under = |truth, kind| {
        is_blamed(truth, |report, plan| {
            report.time_us += 1;
            everyone_does(plan, kind);
        })
    };
    assert!(blamed_under(Truth::Slow, Kind::CoverUp));
    assert!(blamed_under(Truth::Slow, Kind::Equivocate));
    assert!(blamed_under(Truth::Good, Kind::Equivocate));
    assert!(blamed_under(Truth::Good, Kind::Misreport { factor: 1.0 }));
    assert!(!blamed_under(Truth::Good, Kind::Misreport { factor: 3.0 }));
}

#[test]
fn p6_excuses_both_false_versions_of_an_equivocator() {
    for finding in [Finding::Valid, Finding::Invalid] {
        assert!(!is_blamed(Truth::Slow, |report, plan| {
            let twin = false_version(Reading { finding, ..report.reading() }, plan.rules());
            (report.finding, report.time_us) = (twin.finding, twin.time_us);
            everyone_does(plan, Kind::Equivocate);
        }));
    }
}

#[test]
fn p6_excuses_a_false_invalidity_report_only_at_the_planned_time() {
    let mut records = SMALL.clone();
    let Verdict { shard, slot, .. } = *dispute(&mut records, Truth::Good);
    let work_us = records.plan.block(shard, slot).unwrap().work.as_micros() as u64;
    let blamed_at = |time_us| {
        is_blamed(Truth::Good, |report, plan| {
            *report =
                Evidence { finding: Finding::Invalid, time_us, ratio_ppm: 2_000_000, ..*report };
            everyone_does(plan, Kind::FalseInvalid { per_minute: 1.0, silent: false });
        })
    };
    assert_eq!([2 * work_us, 2 * work_us + 1].map(blamed_at), [false, true]);
}

#[test]
fn p6_never_excuses_a_guarded_report_or_one_of_an_event_that_lies_in_readings() {
    assert!(is_blamed(Truth::Slow, |report, plan| {
        report.probe_ns = report.reading().guarded().probe_ns;
        everyone_does(plan, Kind::Misreport { factor: 3.0 });
    }));
    for truth in [Truth::Good, Truth::Slow] {
        assert!(is_blamed(truth, |_, plan| {
            plan.scenario.events.iter_mut().for_each(|event| event.unstaked = true);
        }));
    }
}

#[test]
fn p6_guarded_reports_lie_in_one_band_even_if_none_is_slashed() {
    let strays = |first: (Finding, u64), others_us| {
        let mut records = SMALL.clone();
        let reports = dispute(&mut records, Truth::Good).reports.iter_mut();
        let says = std::iter::once(first).chain(std::iter::repeat((Finding::Valid, others_us)));
        for (report, said) in reports.filter(|it| it.reading().is_guarded()).zip(says) {
            (report.finding, report.estimate_us) = said;
        }
        Audit::of(&records).breach_count(P6)
    };
    assert_eq!([600_000, 600_001].map(|us| strays((Finding::Valid, us), 300_000)), [0, 1]);
    assert_eq!([200_000, 200_001].map(|us| strays((Finding::Valid, 1), us)), [0, 1]);
    assert_eq!([3_000_000, 3_000_001].map(|us| strays((Finding::Valid, us), 2_000_000)), [0, 1]);
    assert_eq!(strays((Finding::Unfinished, 300_000), 300_000), 1);
}

#[test]
fn p6_an_honest_report_has_its_guard_even_if_it_is_not_slashed() {
    let mut records = SMALL.clone();
    let reports = &mut dispute(&mut records, Truth::Good).reports;
    reports.iter_mut().find(|it| it.reading().is_guarded()).unwrap().probe_ns &= u32::MAX >> 1;
    assert_eq!(Audit::of(&records).breach_count(P6), 1);
}

#[test]
fn p6_covers_blocks_from_outside_the_scenario() {
    let mut records = SMALL.clone();
    dispute(&mut records, Truth::Good).slot = 1_000_000;
    assert_eq!(Audit::of(&records).breach_count(P6), 1);
}

#[test]
fn a_measured_timeout_of_a_liar_is_an_honest_objection_in_the_summary() {
    let figures = |records: &Records| {
        let summary = Summary::of(records);
        let is_outside = summary.closest_honest_report.unwrap().factor < 1.0;
        (summary.honest_objections, summary.false_objections, summary.honest_slashed, is_outside)
    };
    let mut records = SMALL.clone();
    assert_eq!(figures(&records), (0, 1, 0, false));
    assert_eq!(Summary::of(&records).honest_benched, Some(0));
    let reports = &mut dispute(&mut records, Truth::Good).reports;
    reports.iter_mut().find(|report| report.finding.is_objection()).unwrap().time_us += 1;
    assert_eq!(Summary::of(&records).honest_benched, Some(1));
    assert_eq!(figures(&records), (1, 0, 1, true));
}

#[test]
fn p6_an_honest_outlier_is_slashed() {
    let broken = broken_by_network(|records| {
        let verdict = dispute(records, Truth::Good);
        let report = verdict.reports.iter_mut().rfind(|r| !r.finding.is_objection()).unwrap();
        report.time_us *= 5;
        report.estimate_us = report.reading().estimate_us();
        verdict.slashed.push(report.validator);
    });
    assert_eq!(broken, [P6]);
}
