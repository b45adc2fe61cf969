//! Wording and HTML shared by the live page and the run report. `maud` escapes all text.

use crate::plot;
use lattice_api::wire::word;
use lattice_protocol::{Alarm, Decision, Evidence, Finding, Rules, Verdict};
use lattice_rules::{Claim, Side, judge};
use maud::{Markup, html};

pub const STYLE: &str = include_str!("../assets/style.css");

/// A verdict can slash hundreds. Beyond this many, its JSON has the rest.
const SLASHED_ROWS: usize = 40;

/// To about three digits, without trailing zeros.
pub fn duration(us: u64) -> String {
    let rounded =
        |value: f64, digits: i32| (value * 10f64.powi(digits)).round() / 10f64.powi(digits);
    match us {
        0..9_950 => format!("{} ms", rounded(us as f64 / 1e3, 1)),
        9_950..999_500 => format!("{} ms", rounded(us as f64 / 1e3, 0)),
        999_500..10_000_000 => format!("{} s", rounded(us as f64 / 1e6, 2)),
        _ => format!("{} s", rounded(us as f64 / 1e6, 1)),
    }
}

pub fn ratio(ppm: u32) -> String {
    format!("{:.2}", f64::from(ppm) / 1e6)
}

pub fn decision_badge(decision: Decision) -> Markup {
    match decision {
        Decision::Accept => html! { span.badge.good { "accepted" } },
        Decision::Reject => html! { span.badge.bad { "rejected" } },
    }
}

pub fn alarm_badge(alarm: Option<Alarm>) -> Markup {
    html! { @if let Some(alarm) = alarm { span.badge.warn { (word(&alarm)) } } }
}

pub fn headings(names: &[&str]) -> Markup {
    html! { thead { tr { @for name in names { th { (name) } } } } }
}

/// Labelled numbers, side by side.
pub fn figures(figures: &[(&str, String)]) -> Markup {
    html! { dl.figures { @for (name, value) in figures { div { dt { (name) } dd { (value) } } } } }
}

/// What a report says of the run time.
pub fn claim(report: &Evidence) -> String {
    match report.finding {
        Finding::Valid => duration(report.estimate_us),
        Finding::Unfinished => format!("over {}", duration(report.estimate_us)),
        Finding::Timeout | Finding::Invalid => word(&report.finding),
    }
}

/// A closed dispute: the plot of its reports, and who was slashed for what.
pub fn dispute(rules: &Rules, verdict: &Verdict) -> Markup {
    let bounds = judge(rules, &verdict.reports).bounds;
    let side = |report| bounds?.excludes(Claim::from(report).span(rules));
    let slashed = verdict.reports.iter().filter_map(|report| Some((report, side(report)?)));
    html! {
        figure { (plot::dispute(rules, &verdict.reports)) }
        @match verdict.alarm {
            Some(Alarm::NoQuorum) => p {
                "Fewer than " (rules.quorum()) " validators reported in time, so the block is "
                "rejected and no one is slashed."
            },
            Some(Alarm::Inconclusive) => p {
                "The reports neither clear the block nor refute its backers, so it is rejected "
                "and no one is slashed."
            },
            None if verdict.slashed.is_empty() => p { "Every report lies within the bounds." },
            None => table.slashed {
                (headings(&["Slashed", "Role", "Reported", "Ratio", "Why"]))
                tbody { @for (report, side) in slashed.take(SLASHED_ROWS) {
                    tr {
                        td { "Validator " (report.validator) }
                        td { (word(&report.role)) }
                        td { (claim(report)) }
                        td { (ratio(report.ratio_ppm)) }
                        td { @match side {
                            Side::TooLow => { "too low: loses " (rules.low_penalty_percent) },
                            Side::TooHigh => { "too high: loses " (rules.high_penalty_percent) },
                        } "% of its stake" }
                    }
                } }
            },
        }
        @if verdict.slashed.len() > SLASHED_ROWS {
            p.muted { "And " (verdict.slashed.len() - SLASHED_ROWS) " more." }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_read_naturally_at_every_size() {
        let written = [0, 1_250, 412_345, 999_600, 2_500_000, 12_040_000].map(duration);
        assert_eq!(written, ["0 ms", "1.3 ms", "412 ms", "1 s", "2.5 s", "12 s"]);
    }
}
