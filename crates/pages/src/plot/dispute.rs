//! A dispute's reports on a log axis, with the quantiles, the bounds, and who fell outside.

use super::{ACROSS, Mark, Plot, Scale, axis, band, colour, dots, horizontal, label, vertical};
use crate::view::{claim, duration};
use lattice_api::wire::word;
use lattice_protocol::{Evidence, Finding, Role, Rules};
use lattice_rules::{Bounds, Claim, judge};
use maud::{Markup, html};

/// Where the names of the rows begin, in the left margin.
const ROW_NAME: (f64, f64) = (0.0, -64.0);
const TOP: f64 = 50.0;
const ROW_PADDING: f64 = 11.0;
/// With more slashed than this in a row, their numbers would overlap.
const NAMED_PER_ROW: usize = 8;
const NAME_HEIGHT: f64 = 15.0;

const FINDINGS: [(Finding, Mark, &str, &str); 4] = [
    (Finding::Valid, Mark::Dot, colour::BLUE, "valid"),
    (Finding::Unfinished, Mark::Arrow, colour::TEAL, "unfinished: this long or longer"),
    (Finding::Timeout, Mark::Arrow, colour::AMBER, "timeout"),
    (Finding::Invalid, Mark::Cross, colour::PURPLE, "invalid"),
];

struct Point<'a> {
    report: &'a Evidence,
    at: (f64, f64),
    is_outside: bool,
}

/// The reports of one role, in log order from the top.
struct Row<'a> {
    name: &'static str,
    top: f64,
    bottom: f64,
    points: Vec<Point<'a>>,
}

/// Without a quorum of `reports` there are no bounds to draw.
pub fn dispute(rules: &Rules, reports: &[Evidence]) -> Plot {
    let judgement = judge(rules, reports);
    let scale = scale(rules, reports, judgement.bounds);
    let rows = rows(rules, reports, judgement.bounds, &scale);
    let bottom = rows.last().map_or(TOP, |row| row.bottom);
    let outside = judgement.slashed.len();
    let description = format!("{} estimates, {outside} outside the bounds", reports.len());
    let ticks = scale.ticks().into_iter().map(|us| (scale.at(us), duration(us as u64)));
    let ticks: Vec<_> = ticks.collect();
    let content = html! {
        @if let Some(bounds) = judgement.bounds { (zones(bounds, &scale, bottom)) }
        @for &(x, _) in &ticks { (vertical(x, (TOP, bottom + 4.0), colour::GRID)) }
        (axis(bottom + 18.0, &ticks))
        (horizontal(TOP, colour::GRID))
        @for row in &rows { (row.draw()) }
        @match judgement.bounds {
            Some(bounds) => (rulers(bounds, &scale, bottom)),
            None => (label(ROW_NAME, TOP - 10.0, "start", colour::MUTED, format!(
                "No bounds: {} reports, and a quorum is {}", reports.len(), rules.quorum()
            ))),
        }
        (label((50.0, 0.0), bottom + 36.0, "middle", colour::MUTED, "estimated run time, log scale"))
    };
    let legend = legend(rules, reports, outside);
    Plot { class: "dispute", height: bottom + 42.0, description, content, legend }
}

/// Shows every report, but for absurd ones, which are put at the edge.
fn scale(rules: &Rules, reports: &[Evidence], bounds: Option<Bounds>) -> Scale {
    let safe = bounds.into_iter().flat_map(|at| [Some(at.least_safe_us()), at.most_safe_us()]);
    let claimed = reports.iter().map(|report| Claim::from(report).span(rules).lower_us);
    let shown = claimed.chain(safe.flatten()).chain([rules.back_limit_us]);
    let (least, most) =
        shown.fold((u64::MAX, 0), |(least, most), us| (us.min(least), us.max(most)));
    let most = most.min(rules.check_limit_us * 100) as f64;
    Scale::logarithmic(least as f64 / 2.5..=most * 2.5, ACROSS)
}

fn rows<'a>(
    rules: &Rules,
    reports: &'a [Evidence],
    bounds: Option<Bounds>,
    scale: &Scale,
) -> Vec<Row<'a>> {
    let mut bottom = TOP;
    let row = |(role, name): (Role, &'static str)| {
        let members: Vec<_> = reports.iter().filter(|report| report.role == role).collect();
        let count = members.len() as f64;
        let spread = (count * NAME_HEIGHT).min(4.0 * count.sqrt() + 72.0).clamp(24.0, 190.0);
        let top = bottom;
        bottom += spread + 2.0 * ROW_PADDING;
        let point = |(index, report): (usize, &'a Evidence)| {
            let span = Claim::from(report).span(rules);
            let y = top + ROW_PADDING + spread * (index as f64 + 0.5) / count;
            let is_outside = bounds.is_some_and(|bounds| bounds.excludes(span).is_some());
            Point { report, at: (scale.at(span.lower_us as f64), y), is_outside }
        };
        Row { name, top, bottom, points: members.into_iter().enumerate().map(point).collect() }
    };
    [(Role::Backer, "Backers"), (Role::Checker, "Checkers"), (Role::Escalation, "The rest")]
        .map(row)
        .into()
}

impl Row<'_> {
    fn draw(&self) -> Markup {
        let middle = ((self.top + self.bottom) / 2.0).round();
        let radius = if self.points.len() > 100 { 2.2 } else { 3.5 };
        let found = |finding| {
            self.points.iter().filter(move |point| point.report.finding == finding).map(|p| p.at)
        };
        html! {
            (horizontal(self.bottom, colour::GRID))
            g font-weight="600" { (label(ROW_NAME, middle - 2.0, "start", colour::INK, self.name)) }
            (label(ROW_NAME, middle + 13.0, "start", colour::MUTED, self.points.len()))
            @for (finding, mark, colour, _) in FINDINGS {
                @if finding != Finding::Valid { (tails(colour, found(finding))) }
                (dots(mark, colour, radius, found(finding)))
            }
            (self.outsiders())
        }
    }

    fn outsiders(&self) -> Markup {
        let outside: Vec<_> = self.points.iter().filter(|point| point.is_outside).collect();
        let is_named = outside.len() <= NAMED_PER_ROW;
        let mut name_y = self.top;
        html! {
            @for Point { report, at: (x, y), .. } in outside {
                g.outside {
                    title { "Validator " (report.validator) ", " (word(&report.role)) ": " (claim(report)) }
                    (dots(Mark::Ring, colour::RED, if is_named { 7.0 } else { 4.0 }, [(*x, *y)]))
                    @if is_named {
                        @let () = name_y = (y + 4.0).max(name_y + NAME_HEIGHT - 2.0).round();
                        @let (dx, anchor) = if *x > 85.0 { (-12.0, "end") } else { (12.0, "start") };
                        (label((*x, dx), name_y, anchor, colour::RED, format!("#{}", report.validator)))
                    }
                }
            }
        }
    }
}

/// A report without an upper end stands for everything to its right.
fn tails(colour: &str, points: impl Iterator<Item = (f64, f64)>) -> Markup {
    let path: String = points.map(|(x, y)| format!("M{x} {y:.0}H100")).collect();
    html! {
        @if !path.is_empty() {
            svg viewBox="0 0 100 1" height="1" preserveAspectRatio="none" overflow="visible" {
                path d=(path) stroke=(colour) stroke-width="2" opacity="0.1" {}
            }
        }
    }
}

fn zones(bounds: Bounds, scale: &Scale, bottom: f64) -> Markup {
    let too_low = (ACROSS.0, scale.at(bounds.least_safe_us() as f64));
    let too_high = bounds.most_safe_us().map(|us| (scale.at(us as f64), ACROSS.1));
    html! {
        @for zone in [too_low].into_iter().chain(too_high) {
            (band(zone, (TOP, bottom), colour::RED_WASH))
        }
    }
}

/// The quantiles are named on one line and the bounds below, back to back, so no text is crossed.
fn rulers(bounds: Bounds, scale: &Scale, bottom: f64) -> Markup {
    let ruler = |class: &str, us: u64, is_upper: bool, words: &str| {
        let is_bound = class == "bound";
        let (y, colour) = if is_bound { (38.0, colour::RED) } else { (18.0, colour::INK) };
        let x = scale.at(us as f64);
        let goes_right = if is_upper { x < 78.0 } else { x < 12.0 };
        let (dx, anchor) = if goes_right { (6.0, "start") } else { (-6.0, "end") };
        html! {
            g class=(class) stroke-dasharray=[(!is_bound).then_some("4 3")] {
                (vertical(x, (y - 10.0, bottom), colour))
                (label((x, dx), y, anchor, colour, html! { tspan.wide { (words) " " } (duration(us)) }))
            }
        }
    };
    html! {
        (ruler("bound", bounds.least_safe_us(), false, "slashed below"))
        (ruler("quantile", bounds.low_us, false, "low quantile"))
        @if let Some(us) = bounds.most_safe_us() { (ruler("bound", us, true, "slashed above")) }
        @match bounds.high_us {
            Some(us) => (ruler("quantile", us, true, "high quantile")),
            None => g.wide { (label((ACROSS.1, 0.0), 18.0, "end", colour::MUTED, "high quantile ∞")) },
        }
    }
}

fn legend(
    rules: &Rules,
    reports: &[Evidence],
    outside: usize,
) -> Vec<(Mark, &'static str, String)> {
    let found = |finding| reports.iter().filter(|report| report.finding == finding).count();
    let entries = FINDINGS.map(|(finding, mark, colour, name)| {
        let note = format!(": counts as {} or longer", duration(rules.check_limit_us));
        let note = if finding.is_objection() { &note } else { "" };
        (mark, colour, format!("{name}{note}"), found(finding))
    });
    let entries = entries.into_iter().chain([(
        Mark::Ring,
        colour::RED,
        "outside the bounds".into(),
        outside,
    )]);
    let present = entries.filter(|&(.., count)| count > 0);
    present.map(|(mark, colour, name, count)| (mark, colour, format!("{count} {name}"))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Signature, ValidatorId};

    fn valid(validator: ValidatorId, role: Role, estimate_us: u64) -> Evidence {
        let (finding, signature) = (Finding::Valid, Signature::default());
        let (time_us, ratio_ppm, probe_ns) = (estimate_us, 1_000_000, 1);
        Evidence { validator, role, finding, estimate_us, time_us, ratio_ppm, probe_ns, signature }
    }

    #[test]
    fn absurd_estimates_and_empty_disputes_stay_on_the_canvas() {
        let mut reports: Vec<_> = (0..898).map(|v| valid(v, Role::Escalation, 300_000)).collect();
        reports.extend([valid(898, Role::Backer, 0), valid(899, Role::Checker, u64::MAX)]);
        let unanimous: Vec<_> = (0..900).map(|v| valid(v, Role::Checker, u64::MAX)).collect();
        for (reports, outside) in [(&reports[..], 2), (&unanimous, 0), (&[], 0)] {
            let svg = dispute(&Rules::default(), reports).file();
            assert_eq!(svg.matches(r#"class="outside""#).count(), outside);
            assert!(!svg.contains("NaN") && !svg.contains("inf"));
            // Only a label's offset may be negative.
            let mut negative = svg.match_indices(r#"="-"#).map(|(at, _)| &svg[at - 3..at]);
            assert!(negative.all(|name| [" dx", " dy"].contains(&name)), "{svg}");
        }
    }
}
