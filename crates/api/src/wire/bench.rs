//! Whom a verdict benched, retold from its reports.

pub use lattice_ledger::BenchCause;
use lattice_ledger::{Class, Sanction, sanctions};
use lattice_protocol::{Evidence, Finding, Reason, Role, Rules, ValidatorId, Verdict};
use lattice_rules::{Claim, judge};

/// An earlier protocol could open a dispute with no objection, and a witness then object first.
pub fn opener<'a>(rules: &Rules, reports: &'a [Evidence]) -> Option<&'a Evidence> {
    let first = reports.iter().find(|report| Claim::from(*report).is_objection(rules));
    first.filter(|report| report.role == Role::Checker)
}

/// Those whom this verdict benched (V2). Only a guarded report shows the block's class. Without
/// one, as in the verdicts of earlier protocols, only the slashed are certain.
pub fn benchings(rules: &Rules, verdict: &Verdict) -> Vec<Sanction> {
    if verdict.version() == 1 || !verdict.extension.is_empty() {
        return Vec::new();
    }
    let guarded = verdict.reports.iter().find(|report| report.reading().is_guarded());
    let class = guarded
        .filter(|_| verdict.reason != Some(Reason::Unavailable))
        .map(|report| if report.finding == Finding::Valid { Class::Short } else { Class::Bad });
    let claims: Vec<_> = verdict.reports.iter().map(Claim::from).collect();
    let opener = opener(rules, &verdict.reports).map(|report| report.validator);
    sanctions(rules, class, &claims, judge(rules, &verdict.reports).bounds, opener)
}

/// Why this verdict benched the validator.
pub fn bench_cause(rules: &Rules, verdict: &Verdict, validator: ValidatorId) -> Option<BenchCause> {
    let all = benchings(rules, verdict);
    all.iter().find(|sanction| sanction.validator == validator).map(|sanction| sanction.cause)
}
