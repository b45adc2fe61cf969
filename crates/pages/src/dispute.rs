//! A closed dispute in words: why it opened, why it ended as it did, and who paid for what.

use crate::{
    plot,
    view::{claim, counted, duration, headings, ratio, stake_lost},
};
use lattice_api::wire::{benchings, opener, uncertain_benchings, word};
use lattice_ledger::{BenchCause, Sanction};
use lattice_protocol::{
    Alarm, Decision, Evidence, Finding, Reason, Role, Rules, ValidatorId, Verdict,
};
use lattice_rules::{Bounds, Claim, Side, judge, refutes};
use maud::{Markup, Render, html};

/// A verdict can slash hundreds. Beyond this many, the rest are only named.
const ROWS: usize = 40;

pub struct Dispute<'a> {
    rules: &'a Rules,
    verdict: &'a Verdict,
    claims: Vec<Claim>,
    bounds: Option<Bounds>,
    /// The verdict does not show whether it benched these.
    uncertain: Vec<ValidatorId>,
    /// Writes a validator's number, as a link where it has a page.
    name: fn(ValidatorId) -> Markup,
}

impl<'a> Dispute<'a> {
    pub fn new(rules: &'a Rules, verdict: &'a Verdict, name: fn(ValidatorId) -> Markup) -> Self {
        let claims = verdict.reports.iter().map(Claim::from).collect();
        let bounds = judge(rules, &verdict.reports).bounds;
        Self { rules, verdict, claims, bounds, uncertain: Vec::new(), name }
    }

    /// For a verdict that protocol 5 may have reached.
    pub fn unnoted(self, may_be: bool) -> Self {
        if may_be {
            Self { uncertain: uncertain_benchings(self.rules, self.verdict), ..self }
        } else {
            self
        }
    }

    pub fn report_of(&self, validator: ValidatorId) -> Option<&'a Evidence> {
        self.verdict.reports.iter().find(|report| report.validator == validator)
    }

    /// Why a report was slashed, if it was.
    pub fn slashed_for(&self, report: &Evidence) -> Option<String> {
        let bounds = self.bounds?;
        let span = Claim::from(report).span(self.rules);
        Some(match bounds.excludes(span)? {
            Side::TooLow => {
                let is_against = |claim: &Claim| {
                    refutes(claim.span(self.rules).lower_us, span.lower_us, bounds.factor)
                };
                let invalid = self.count(|claim| claim.finding == Finding::Invalid);
                if 2 * invalid > self.count(is_against) {
                    format!("called the block valid, and {invalid} found it invalid")
                } else {
                    format!("too low: a quorum put it at {} or more", duration(bounds.low_us))
                }
            }
            Side::TooHigh => {
                let what = match report.finding {
                    Finding::Invalid => "called the block invalid",
                    _ => "too high",
                };
                format!("{what}: a quorum found it valid within {}", duration(bounds.high_us?))
            }
        })
    }

    /// Whether it slashed or benched this validator.
    pub fn goes_against(&self, validator: ValidatorId) -> bool {
        self.verdict.slashed.contains(&validator)
            || self.benched().iter().any(|sanction| sanction.validator == validator)
    }

    /// Those benched without a slash.
    fn benched(&self) -> Vec<Sanction> {
        let mut all = benchings(self.rules, self.verdict);
        all.retain(|it| it.slash.is_none() && !self.uncertain.contains(&it.validator));
        all
    }

    fn count(&self, is_counted: impl Fn(&Claim) -> bool) -> usize {
        self.claims.iter().filter(|claim| is_counted(claim)).count()
    }

    fn findings(&self) -> String {
        let invalid = self.count(|claim| claim.finding == Finding::Invalid);
        let valid = self.count(|claim| claim.finding == Finding::Valid);
        let parts = [
            (invalid, "found it invalid"),
            (self.claims.len() - invalid - valid, "stopped before it finished"),
            (valid, "called it valid"),
        ];
        let parts = parts.into_iter().filter(|&(count, _)| count > 0);
        let parts: Vec<_> = parts.map(|(count, what)| format!("{count} {what}")).collect();
        format!(
            "Of {} that reported, {}.",
            counted(self.claims.len(), "validator"),
            parts.join(", ")
        )
    }

    fn ending(&self) -> String {
        let Self { rules, verdict, .. } = *self;
        let is_slashed = |claim: &Claim| verdict.slashed.contains(&claim.validator);
        let backers = self.count(|claim| claim.role == Role::Backer && is_slashed(claim));
        let objectors = self.count(|claim| claim.is_objection(rules) && !is_slashed(claim));
        let overrun = duration(rules.overrun_us);
        match verdict.decision {
            Decision::Accept => {
                "It was accepted, since no backer was refuted and no objection stood.".into()
            }
            _ if verdict.is_orphan() => {
                "No objection stood, but it was rejected, since it could not be next in its chain."
                    .into()
            }
            _ if verdict.reason == Some(Reason::Unavailable) => {
                "It was rejected, since too many validators could not run it.".into()
            }
            _ if verdict.alarm == Some(Alarm::NoQuorum) => {
                format!("It was rejected, since fewer than {} reported in time.", rules.quorum())
            }
            _ if backers > 0 => {
                format!("It was rejected, since a quorum refuted {}.", counted(backers, "backer"))
            }
            _ if objectors > 0 => format!(
                "It was rejected, since no quorum refuted {}, though none refuted its backers either.",
                counted(objectors, "objection")
            ),
            _ => format!("It was rejected, since too few found it valid within {overrun}."),
        }
    }

    /// `columns` and `cells` go on after those that describe the report.
    fn table<T>(
        &self,
        class: &str,
        columns: &[&str],
        rows: &[(&Evidence, T)],
        cells: impl Fn(&Evidence, &T) -> Markup,
    ) -> Markup {
        let (shown, rest) = rows.split_at(rows.len().min(ROWS));
        html! {
            @if !rows.is_empty() {
                table class=(class) {
                    (headings(columns))
                    tbody { @for (report, row) in shown {
                        tr {
                            td { ((self.name)(report.validator)) " " span.muted { (word(&report.role)) } }
                            td { (claim(report)) " " span.muted.wide { "at ratio " (ratio(report.ratio_ppm)) } }
                            (cells(report, row))
                        }
                    } }
                }
            }
            @if !rest.is_empty() {
                p.muted { "And " (rest.len()) " more:" @for (report, _) in rest { " " ((self.name)(report.validator)) } }
            }
        }
    }
}

impl Render for Dispute<'_> {
    fn render(&self) -> Markup {
        let Self { rules, verdict, .. } = *self;
        let slashed = verdict.reports.iter();
        let slashed: Vec<_> =
            slashed.filter_map(|report| Some((report, self.slashed_for(report)?))).collect();
        let benched = self.benched().into_iter();
        let benched: Vec<_> = benched
            .filter_map(|each| Some((self.report_of(each.validator)?, each.cause)))
            .collect();
        html! {
            p.story {
                (opening(rules, &verdict.reports, self.name)) " " (self.findings()) " " (self.ending()) " "
                @match slashed.len() {
                    0 => "No one was slashed",
                    count => { "The verdict slashed and benched " (counted(count, "validator")) },
                }
                @if !benched.is_empty() { "; " (benched.len()) " went to the bench and kept their stake" }
                "."
                @if !self.uncertain.is_empty() {
                    " Protocol 5 may have judged it, so the verdict does not show whether these were benched:"
                    @for &validator in &self.uncertain { " " ((self.name)(validator)) }
                    "."
                }
            }
            (plot::dispute(rules, &verdict.reports))
            (self.table("slashed", &["Slashed", "Reported", "Why", "Stake lost"], &slashed, |report, why| {
                html! { td { (why) } td { (stake_lost(verdict, report.validator)) } }
            }))
            (self.table("benched", &["Benched only", "Reported", "Why"], &benched, |_, cause| {
                html! { td { (benched_for(*cause)) } }
            }))
        }
    }
}

/// Why a dispute with these reports opened.
pub fn opening(rules: &Rules, reports: &[Evidence], name: fn(ValidatorId) -> Markup) -> Markup {
    html! {
        "The dispute opened because "
        @match opener(rules, reports) {
            None => "too few checkers approved the block, though none had objected.",
            Some(report) => {
                "a checker, validator " (name(report.validator)) ", "
                @match report.finding {
                    Finding::Invalid => "reported that the block's result is wrong.",
                    Finding::Timeout => "reported that the block timed out.",
                    _ => { "reported that the block was still running after " (duration(report.estimate_us)) "." },
                }
            },
        }
    }
}

pub fn benched_for(cause: BenchCause) -> &'static str {
    match cause {
        BenchCause::Backer => "backed a block, and the other validators contradicted it",
        BenchCause::Objector => "objected to a block, and the other validators contradicted it",
        BenchCause::Unconfirmed => "opened a dispute that too few others bore out",
        BenchCause::Witness => "gave a report that a quorum refuted",
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Digest, Signature};

    /// The page's HTML for 9 validators, who report in this order. Witnesses' reports may be guarded.
    fn told(reports: &[(Role, Finding, u64, u16)], is_guarded: bool) -> String {
        told_as(reports, is_guarded, false)
    }

    fn told_as(reports: &[(Role, Finding, u64, u16)], is_guarded: bool, is_old: bool) -> String {
        let rules = Rules { validators: 9, ..Rules::default() };
        let each = reports.iter().flat_map(|&report| vec![report; report.3.into()]);
        let evidence = |(validator, (role, finding, ms, _)): (_, (_, _, u64, _))| Evidence {
            validator,
            role,
            finding,
            estimate_us: ms * 1000,
            time_us: ms * 1000,
            ratio_ppm: 1_000_000,
            probe_ns: if is_guarded && role == Role::Escalation { 1 << 31 | 1 } else { 1 },
            signature: Signature::default(),
        };
        let reports: Vec<_> = (0..).zip(each).map(evidence).collect();
        let judgement = judge(&rules, &reports);
        let verdict = Verdict {
            sequence: 0,
            shard: 0,
            slot: 0,
            digest: Digest::default(),
            decision: judgement.decision,
            slashed: judgement.slashed,
            penalties: Some(Vec::new()),
            reason: None,
            extension: Default::default(),
            alarm: judgement.alarm,
            disputed: true,
            logged_us: 0,
            disputed_us: Some(1),
            closed_us: 2,
            reports,
        };
        Dispute::new(&rules, &verdict, |validator| html! { (validator) })
            .unnoted(is_old)
            .render()
            .into_string()
    }

    #[test]
    fn the_class_says_who_is_benched_where_no_one_is_slashed() {
        use {Finding::*, Role::*};
        let benched = |finding| {
            let reports = [
                (Backer, Valid, 500, 1),
                (Checker, Invalid, 500, 1),
                (Escalation, finding, 500, 1),
            ];
            let html = told(&reports, true);
            ["backed a block", "objected to a block"].map(|why| html.contains(why))
        };
        assert_eq!([Unfinished, Valid].map(benched), [[true, false], [false, true]]);
    }

    #[test]
    fn an_old_dispute_names_no_one_as_benched_whom_its_verdict_does_not_show() {
        let reports =
            [(Role::Backer, Finding::Valid, 500, 1), (Role::Checker, Finding::Timeout, 12_000, 1)];
        let html = told_as(&reports, false, true);
        assert!(html.contains("whether these were benched: 0 1."), "{html}");
        assert!(!html.contains("went to the bench") && !html.contains("Benched only"), "{html}");
    }

    #[test]
    fn each_kind_of_dispute_has_its_own_story() {
        use {Finding::*, Role::*};
        let backer = (Backer, Valid, 500, 1);
        let cases: [(&[_], &[_]); 5] = [
            (
                &[backer, (Checker, Unfinished, 3000, 1), (Escalation, Unfinished, 1600, 7)],
                &[
                    "1, reported that the block was still running after 3 s",
                    "too low: a quorum put it at 1.6 s",
                ],
            ),
            (
                &[backer, (Checker, Invalid, 500, 1), (Escalation, Valid, 500, 7)],
                &[
                    "It was accepted",
                    "called the block invalid: a quorum found it valid within 500 ms",
                ],
            ),
            (
                &[backer, (Checker, Invalid, 500, 1), (Escalation, Invalid, 500, 4)],
                &[
                    "no quorum refuted 5 objections",
                    "No one was slashed; 1 went to the bench",
                    "backed a block",
                ],
            ),
            (
                &[backer, (Checker, Timeout, 12_000, 1)],
                &["timed out", "fewer than 6 reported", "opened a dispute that"],
            ),
            (
                &[backer, (Escalation, Valid, 500, 8)],
                &["too few checkers approved", "No one was slashed."],
            ),
        ];
        for (reports, phrases) in cases {
            let html = told(reports, false);
            phrases.iter().for_each(|phrase| assert!(html.contains(phrase), "{phrase}: {html}"));
        }
    }
}
