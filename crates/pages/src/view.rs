//! Wording and HTML shared by the live page and the run report. `maud` escapes all text.

use lattice_api::wire::{PenaltyEntry, alarm_cause, word};
use lattice_protocol::{Alarm, Decision, Evidence, Finding, ValidatorId, Verdict};
use maud::{DOCTYPE, Markup, html};

pub const STYLE: &str = include_str!("../assets/style.css");

/// A whole page. `head` brings its style, and any script or policy.
pub fn document(title: &str, head: Markup, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                (head)
                title { (title) }
                link rel="icon" href="data:,";
            }
            body { (body) }
        }
    }
}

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

/// A longer time, roughly.
pub fn span(us: u64) -> String {
    match us / 1_000_000 {
        seconds @ 0..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds @ 7200..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// `noun` has a regular plural.
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn thousands(amount: u64) -> String {
    match amount / 1000 {
        0 => amount.to_string(),
        more => format!("{},{:03}", thousands(more), amount % 1000),
    }
}

pub fn stake_lost(verdict: &Verdict, validator: ValidatorId) -> Markup {
    html! {
        @match PenaltyEntry::new(verdict, validator).lost {
            None => span.muted { "not recorded" },
            Some(0) => "none was left",
            Some(lost) => (thousands(lost)),
        }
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
    html! { @if let Some(alarm) = alarm { span.badge.warn title=(alarm_cause(alarm.into())) { (word(&alarm)) } } }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_read_naturally_at_every_size() {
        let written = [0, 1_250, 412_345, 999_600, 2_500_000, 12_040_000].map(duration);
        assert_eq!(written, ["0 ms", "1.3 ms", "412 ms", "1 s", "2.5 s", "12 s"]);
    }
}
