//! P1, P3, P4 and P6: what each verdict says, against the reports that it carries.

use super::{about, bands::is_guarded, is_lie};
use crate::records::{Records, Seen};
use lattice_protocol::{
    Alarm, Decision, Evidence, Finding, Reason, Role, Rules, ValidatorId, Verdict,
};
use std::collections::{BTreeMap, BTreeSet};

fn report_of(verdict: &Verdict, validator: ValidatorId) -> Option<&Evidence> {
    verdict.reports.iter().find(|report| report.validator == validator)
}

/// A checker that stops at `overrun` reports a timeout too, though by another name.
pub fn objects(rules: &Rules, role: Role, finding: Finding, estimate_us: u64) -> bool {
    let overran = finding == Finding::Unfinished && estimate_us >= rules.overrun_us;
    matches!(finding, Finding::Timeout | Finding::Invalid) || (role == Role::Checker && overran)
}

/// In protocol 1, whose verdicts have no penalties, `unfinished` was never an objection.
pub fn is_objection(rules: &Rules, verdict: &Verdict, report: &Evidence) -> bool {
    objects(rules, report.role, report.finding, report.estimate_us)
        && (verdict.penalties.is_some() || report.finding != Finding::Unfinished)
}

/// The least and the most that the reporter's estimate can be, in microseconds.
pub(super) fn estimate_range(rules: &Rules, report: &Evidence) -> (u128, u128) {
    let (estimate, endless) = (report.estimate_us.max(rules.floor_us).into(), u64::MAX.into());
    match report.finding {
        Finding::Valid => (estimate, estimate),
        Finding::Unfinished => (estimate, endless),
        Finding::Timeout | Finding::Invalid => (rules.check_limit_us.into(), endless),
    }
}

/// P1. An estimate without an upper end gets the benefit of the doubt.
pub fn slashed_though_close(records: &Records) -> Vec<String> {
    let are_close = |rules: &Rules, a: &Evidence, b: &Evidence| {
        let factor = u128::from(rules.slash_factor.thousandths());
        let (a, b) = (estimate_range(rules, a), estimate_range(rules, b));
        a.0 * 1000 <= b.1 * factor && b.0 * 1000 <= a.1 * factor
    };
    let mut breaches = Vec::new();
    for verdict in &records.verdicts {
        let rules = &records.rules_of(verdict);
        for own in verdict.slashed.iter().filter_map(|&slashed| report_of(verdict, slashed)) {
            let close = verdict.reports.iter().filter(|other| are_close(rules, own, other)).count();
            if close >= rules.quorum() {
                let validator = own.validator;
                let what = format!("{validator} is slashed within the factor of {close} estimates");
                breaches.push(about(verdict.shard, verdict.slot, what));
            }
        }
    }
    breaches
}

/// P3.
pub fn wrong_decisions(records: &Records) -> Vec<String> {
    let objector = |seen: &Seen| match seen {
        Seen::Objection(report) => Some(((report.shard, report.slot), report.validator)),
        _ => None,
    };
    let first_objectors: BTreeMap<_, _> = records.seen().filter_map(objector).collect();
    let gives_reasons = match &records.served {
        Some(served) => served.genesis.version >= 3,
        None => records.verdicts.iter().any(|verdict| verdict.reason.is_some()),
    };
    let flaw = |verdict: &Verdict| {
        let rules = &records.rules_of(verdict);
        let quorum = rules.quorum();
        let is_slashed = |report: &&Evidence| verdict.slashed.contains(&report.validator);
        let reports = || verdict.reports.iter();
        // An orphan's dispute has found for it, so that must be as sound as an acceptance.
        let is_accepted =
            verdict.decision == Decision::Accept || (verdict.is_orphan() && verdict.disputed);
        let reporters = reports().map(|report| report.validator).collect::<BTreeSet<_>>().len();
        let objectors = reports().filter(|r| is_objection(rules, verdict, r)).map(|r| &r.validator);
        let mut objectors = objectors.chain(first_objectors.get(&(verdict.shard, verdict.slot)));
        let lacks_quorum = verdict.disputed && reporters < quorum;
        if is_accepted && reports().filter(is_slashed).any(|report| report.role == Role::Backer) {
            Some("accepted, though a backer is slashed")
        } else if is_accepted && objectors.any(|objector| !verdict.slashed.contains(objector)) {
            Some("accepted, though an objector is not slashed")
        } else if lacks_quorum && is_accepted {
            Some("accepted on the reports of less than a quorum")
        } else if reporters < quorum && !verdict.slashed.is_empty() {
            Some("it slashes on the reports of less than a quorum")
        } else if lacks_quorum && verdict.alarm != Some(Alarm::NoQuorum) {
            Some("less than a quorum reported, and no alarm says so")
        } else if !has_fitting_backers(rules, verdict) {
            Some("a backer is over back_limit, though no supporter had to stand in")
        } else if !has_fitting_reason(verdict, lacks_quorum, gives_reasons) {
            Some("its reason does not fit it")
        } else {
            None
        }
    };
    let breach = |verdict: &Verdict| Some(about(verdict.shard, verdict.slot, flaw(verdict)?));
    records.verdicts.iter().filter_map(breach).collect()
}

/// Before reports were guarded, supporters stood in to make up the number if they were more than can lie.
fn has_fitting_backers(rules: &Rules, verdict: &Verdict) -> bool {
    let near_us = (rules.back_limit_us * 7 / 5).min(rules.overrun_us);
    let supports = |it: &&Evidence| it.finding == Finding::Valid && it.estimate_us <= near_us;
    let backers: Vec<_> = verdict.reports.iter().filter(|it| it.role == Role::Backer).collect();
    let may_stand_in = !verdict.reports.iter().any(is_guarded)
        && backers.len() == usize::from(rules.backers)
        && verdict.reports.iter().filter(supports).count() > rules.faulty();
    backers.iter().all(|it| supports(it) && (may_stand_in || it.estimate_us <= rules.back_limit_us))
}

/// The records of earlier protocols give no reasons.
fn has_fitting_reason(verdict: &Verdict, lacks_quorum: bool, gives_reasons: bool) -> bool {
    match (verdict.decision, verdict.reason) {
        (decision, reason) if verdict.is_orphan() => (decision, reason) == (Decision::Reject, None),
        (Decision::Accept, reason) => reason.is_none(),
        (Decision::Reject, None) => !gives_reasons,
        (_, Some(Reason::Refused)) => !verdict.disputed,
        (_, Some(Reason::Unavailable)) => !verdict.disputed || lacks_quorum,
        (_, Some(Reason::Unchecked)) => verdict.alarm == Some(Alarm::Unchecked),
        (_, Some(Reason::Disputed)) => verdict.disputed,
    }
}

/// P4.
pub fn miscounted_reports(records: &Records) -> Vec<String> {
    let succession = records.served.as_ref().and_then(|served| served.succession().ok());
    let recount = |seen: &Seen| match seen {
        Seen::Recount(r) => {
            Some(about(r.shard, r.slot, format!("{} is counted twice", r.validator)))
        }
        _ => None,
    };
    let mut breaches: Vec<_> = records.seen().filter_map(recount).collect();
    for verdict in &records.verdicts {
        let mut counted = BTreeSet::new();
        for report in &verdict.reports {
            let flaw = if !counted.insert(report.validator) {
                "is counted twice"
            } else if report.estimate_us != report.reading().estimate_us() {
                "is counted with another estimate than it signed"
            } else if succession
                .as_ref()
                .is_some_and(|keys| keys.signer_of(verdict, report).is_none())
            {
                "is counted with a report that it did not sign"
            } else {
                continue;
            };
            let what = format!("{} {flaw}", report.validator);
            breaches.push(about(verdict.shard, verdict.slot, what));
        }
    }
    breaches
}

/// P6. Honest is whoever did not lie about that block, and nobody lies about another client's.
pub fn honest_slashed(records: &Records) -> Vec<String> {
    let (plan, mut breaches) = (&records.plan, Vec::new());
    for verdict in &records.verdicts {
        let block = plan.block(verdict.shard, verdict.slot);
        for &validator in &verdict.slashed {
            let what = match report_of(verdict, validator) {
                Some(report) if block.is_some_and(|block| is_lie(plan, block, report)) => continue,
                Some(Evidence { finding, estimate_us, .. }) => {
                    let ms = estimate_us / 1000;
                    let work = block.map(|block| format!(", of {} ms", block.work.as_millis()));
                    let work = work.unwrap_or_default();
                    format!("honest {validator} is slashed: {finding:?} at {ms} ms{work}")
                }
                None => format!("{validator} is slashed, and made no report"),
            };
            breaches.push(about(verdict.shard, verdict.slot, what));
        }
    }
    breaches
}
