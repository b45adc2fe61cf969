//! Whom a verdict benched, retold from its reports.

use crate::v7::{BenchCause, Class, Sanction, sanctions::sanctions};
use crate::verdict::Claim;
use crate::verdict::judge;
use lattice_protocol::{Evidence, Finding, Note, Reason, Role, Rules, ValidatorId, Verdict};

/// An earlier protocol could open a dispute with no objection, and a witness then object first.
pub(crate) fn opener<'a>(rules: &Rules, reports: &'a [Evidence]) -> Option<&'a Evidence> {
    let first = reports.iter().find(|report| Claim::from(*report).is_objection(rules));
    first.filter(|report| report.role == Role::Checker)
}

/// Those whom this verdict benched (V2). Protocol 1's grounds and a later one's are not retold.
pub(crate) fn benchings(rules: &Rules, verdict: &Verdict) -> Vec<Sanction> {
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
            crate::BenchCause::Unconfirmed => BenchCause::Unconfirmed,
            crate::BenchCause::Backer => BenchCause::Backer,
            crate::BenchCause::Witness => BenchCause::Witness,
            crate::BenchCause::Objector => BenchCause::Objector,
        };
        Sanction { validator, slash, cause }
    };
    crate::benchings(rules, reports, opener).map(sanction).collect()
}
