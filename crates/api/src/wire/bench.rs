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

/// Those whom this verdict benched (V2). Protocol 1's grounds and a later one's are not retold.
pub fn benchings(rules: &Rules, verdict: &Verdict) -> Vec<Sanction> {
    if verdict.version() == 1 || !verdict.has_known_rule() {
        return Vec::new();
    }
    let reports = &verdict.reports;
    let opener = opener(rules, reports).map(|report| report.validator);
    let is_spared = verdict.reason == Some(Reason::Unavailable);
    // A verdict names neither its protocol nor its class, but a guarded report shows both. So does
    // a lack of backers, whom only a short block's dispute without a band can lack.
    let class = match reports.iter().find(|report| report.reading().is_guarded()) {
        Some(report) if report.finding != Finding::Valid => Class::Bad,
        None if reports.iter().any(|report| report.role == Role::Backer) => {
            return of_an_earlier_protocol(rules, reports, opener.filter(|_| !is_spared));
        }
        _ => Class::Short,
    };
    let claims: Vec<_> = reports.iter().map(Claim::from).collect();
    sanctions(rules, (!is_spared).then_some(class), &claims, judge(rules, reports).bounds, opener)
}

fn of_an_earlier_protocol(
    rules: &Rules,
    reports: &[Evidence],
    opener: Option<ValidatorId>,
) -> Vec<Sanction> {
    let sanction = |(validator, slash, cause)| {
        let cause = match cause {
            lattice_frozen::BenchCause::Unconfirmed => BenchCause::Unconfirmed,
            lattice_frozen::BenchCause::Backer => BenchCause::Backer,
            lattice_frozen::BenchCause::Witness => BenchCause::Witness,
            lattice_frozen::BenchCause::Objector => BenchCause::Objector,
        };
        Sanction { validator, slash, cause }
    };
    lattice_frozen::benchings(rules, reports, opener).map(sanction).collect()
}

/// Why this verdict benched the validator.
pub fn bench_cause(rules: &Rules, verdict: &Verdict, validator: ValidatorId) -> Option<BenchCause> {
    let all = benchings(rules, verdict);
    all.iter().find(|sanction| sanction.validator == validator).map(|sanction| sanction.cause)
}

/// The ledger benches them if over a third voted against the block, but a verdict keeps no votes.
#[test]
#[should_panic(expected = "the benching is not retold")]
fn known_issue_backers_are_shown_as_benched_though_a_third_lacked_the_data() {
    use crate::fixtures::{valid, verdict};
    let objection = Evidence {
        finding: Finding::Invalid,
        probe_ns: 1 | 1 << 31,
        ..valid(1, Role::Checker, 300_000)
    };
    assert!(objection.reading().is_guarded());
    let reports = vec![valid(0, Role::Backer, 300_000), objection];
    let verdict = Verdict { reason: Some(Reason::Unavailable), reports, ..verdict(0, 2) };
    let cause = bench_cause(&Rules::default(), &verdict, 0);
    assert_eq!(cause, Some(BenchCause::Backer), "the benching is not retold");
}
