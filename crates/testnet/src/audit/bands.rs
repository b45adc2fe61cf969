//! What P6 rests on: a verdict's guarded reports lie in one band, so that none can refute another.
//! This shows a broken guard long before it costs anyone a stake.

use super::{about, is_lie, slashing::estimate_range};
use crate::records::Records;
use lattice_protocol::{Evidence, Finding, Rules, Verdict};

/// The mark is the top bit of the signed probe.
pub fn is_guarded(report: &Evidence) -> bool {
    report.probe_ns >> 31 == 1
}

/// A band holds either reports with no upper end, or approvals within the slashing factor.
fn flaw(rules: &Rules, verdict: &Verdict) -> Option<String> {
    let guarded = verdict.reports.iter().filter(|report| is_guarded(report));
    let (valid, open): (Vec<_>, Vec<_>) = guarded.partition(|it| it.finding == Finding::Valid);
    let estimates_us = || valid.iter().map(|report| estimate_range(rules, report).0);
    let (least_us, most_us) = estimates_us().min().zip(estimates_us().max())?;
    if let Some(other) = open.first() {
        Some(format!("guarded reports say both Valid and {:?}", other.finding))
    } else if most_us * 1000 > least_us * u128::from(rules.slash_factor.thousandths()) {
        Some(format!("guarded reports of {least_us} and {most_us} µs are not in one band"))
    } else if most_us > rules.overrun_us.into() {
        Some(format!("a guarded report of {most_us} µs is past overrun"))
    } else {
        None
    }
}

pub fn strays(records: &Records) -> Vec<String> {
    let breach = |verdict: &Verdict| {
        Some(about(verdict.shard, verdict.slot, flaw(&records.rules_of(verdict), verdict)?))
    };
    records.verdicts.iter().filter_map(breach).collect()
}

/// A lane that has lost its guard would otherwise show only once it is slashed.
pub fn unguarded(records: &Records) -> Vec<String> {
    let (plan, mut breaches) = (&records.plan, Vec::new());
    if records.served.as_ref().is_some_and(|served| served.genesis.version < 5) {
        return breaches;
    }
    for (block, verdict) in records.planned_verdicts() {
        let spared = verdict.reports.iter().filter(|it| !verdict.slashed.contains(&it.validator));
        let plain = spared.filter(|it| !is_guarded(it) && !is_lie(plan, block, it));
        breaches.extend(plain.map(|report| {
            let what = format!("honest {} has signed a plain report", report.validator);
            about(verdict.shard, verdict.slot, what)
        }));
    }
    breaches
}
