//! Whom a verdict benched, retold from its reports.

use crate::{BenchCause, Class, Sanction, sanctions::sanctions};
use lattice_protocol::{
    Evidence, Finding, Genesis, Handover, Header, Note, Reason, Release, Role, Rules, ValidatorId,
    Verdict,
};
use lattice_rules::{Claim, judge};
use std::collections::BTreeSet;

/// It benched by a block's class, and noted that in no verdict.
const UNNOTED_PROTOCOL: u16 = 5;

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
    let noted =
        [Class::Short, Class::Bad].into_iter().find(|&it| verdict.extension.has(note_of(it)));
    let is_spared = verdict.reason == Some(Reason::Unavailable);
    // Few verdicts name their class, and none its protocol, but a guarded report shows both. So does
    // a lack of backers, whom only a short block's dispute without a band can lack.
    let class = match reports.iter().find(|report| report.reading().is_guarded()) {
        Some(report) if report.finding != Finding::Valid => Class::Bad,
        None if noted.is_none() && reports.iter().any(|report| report.role == Role::Backer) => {
            return of_an_earlier_protocol(rules, reports, opener.filter(|_| !is_spared));
        }
        _ => Class::Short,
    };
    let claims: Vec<_> = reports.iter().map(Claim::from).collect();
    sanctions(
        rules,
        noted.or((!is_spared).then_some(class)),
        &claims,
        judge(rules, reports).bounds,
        opener,
    )
}

/// Whether protocol 5 may have reached a verdict that came `after` this handover, and `by` this header.
pub fn may_be_unnoted(genesis: &Genesis, after: Option<&Handover>, by: &Header) -> bool {
    let earliest = after.map_or(genesis.version, |it| {
        Release::named_by(&it.changes).map_or(0, |next| next.protocol).max(it.header.version)
    });
    (earliest.min(by.version)..=by.version).contains(&UNNOTED_PROTOCOL)
}

/// Those of whom [`benchings`] may be wrong, either way, if the verdict [`may_be_unnoted`].
pub fn uncertain_benchings(rules: &Rules, verdict: &Verdict) -> Vec<ValidatorId> {
    if verdict.version() == 1 || !verdict.extension.is_empty() {
        return Vec::new();
    }
    let reports = &verdict.reports;
    let guarded = reports.iter().find(|report| report.reading().is_guarded());
    let classes = match guarded.map(|report| report.finding) {
        Some(Finding::Valid) => return Vec::new(),
        _ if verdict.reason == Some(Reason::Unavailable) => [None, Some(Class::Bad)],
        Some(_) => return Vec::new(),
        None => [Some(Class::Short), Some(Class::Bad)],
    };
    let claims = Vec::from_iter(reports.iter().map(Claim::from));
    let (bounds, opener) = (judge(rules, reports).bounds, opener(rules, reports));
    let ids = |all: Vec<Sanction>| BTreeSet::from_iter(all.iter().map(|it| it.validator));
    let retold = ids(benchings(rules, verdict));
    let wrong = classes.map(|class| {
        &ids(sanctions(rules, class, &claims, bounds, opener.map(|it| it.validator))) ^ &retold
    });
    Vec::from_iter(&wrong[0] | &wrong[1])
}

fn note_of(class: Class) -> Note {
    match class {
        Class::Short => Note::Short,
        Class::Bad => Note::Bad,
    }
}

/// A verdict keeps no votes, so without a lane's report or a quorum it may not show the `class` by which
/// it benched. Only then is that noted.
pub(crate) fn note_class(rules: &Rules, verdict: &mut Verdict, class: Option<Class>) {
    let Some(class) = class else { return };
    let benched = |it: &Verdict| Vec::from_iter(benchings(rules, it).iter().map(|it| it.validator));
    let noted =
        Verdict { extension: verdict.extension.clone().and(note_of(class)), ..verdict.clone() };
    if benched(&noted) != benched(verdict) {
        *verdict = noted;
    }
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
