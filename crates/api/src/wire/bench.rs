//! Whom a verdict benched, retold from its reports.

pub use lattice_ledger::BenchCause;
use lattice_ledger::sanctions;
use lattice_protocol::{Reason, Role, Rules, ValidatorId, Verdict};
use lattice_rules::{Claim, judge};

/// Why this verdict benched the validator (V2). Grounds that today's protocol does not share are
/// not retold: all of protocol 1's and of a later one's, and protocol 2's for an opener.
pub fn bench_cause(rules: &Rules, verdict: &Verdict, validator: ValidatorId) -> Option<BenchCause> {
    if verdict.version() == 1 || !verdict.extension.is_empty() {
        return None;
    }
    let claims: Vec<_> = verdict.reports.iter().map(Claim::from).collect();
    let opener = claims.iter().find(|claim| claim.is_objection(rules));
    let may_be_unconfirmed = verdict.reason == Some(Reason::Disputed);
    let opener = opener.filter(|claim| claim.role == Role::Checker && may_be_unconfirmed);
    let bounds = judge(rules, &verdict.reports).bounds;
    let all = sanctions(rules, &claims, bounds, opener.map(|claim| claim.validator));
    all.iter().find(|sanction| sanction.validator == validator).map(|sanction| sanction.cause)
}
