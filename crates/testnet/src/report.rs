//! `report.html`: a run's figures, waits and disputes in one file that needs no script or network.

mod disputes;
mod waits;

use crate::{
    audit::Audit,
    records::{Records, Silence},
    summary::Summary,
};
use lattice_api::wire::ranges;
use lattice_pages::view::{STYLE, counted, document, figures};
use maud::{Markup, PreEscaped, html};
use std::{collections::BTreeSet, ops::Range};

/// The plot has them all.
const MOST_OUTAGES: usize = 20;
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:";

pub fn render(records: &Records, summary: &Summary) -> String {
    let Summary { scenario, validators, shards, duration_s, seed, .. } = summary;
    let source = if records.served.is_some() { "real processes" } else { "simulated" };
    let head = html! {
        meta http-equiv="Content-Security-Policy" content=(POLICY);
        style { (PreEscaped(STYLE)) }
    };
    let body = html! {
        header {
            h1 { (scenario) }
            (state_badge(summary.promises_held, "promises held", "promises broken"))
            span.muted {
                (validators) " validators (" (source) "), " (counted((*shards).into(), "shard")) ", "
                (duration_s) " s, seed " (seed)
            }
        }
        main {
            section #headline { (headline(summary)) (mishaps(records, summary)) }
            section #waits { h2 { "Waits and faults over time" } (waits::plot(records)) }
            div.columns {
                section #promises { h2 { "Promises" } (promises(&summary.promises)) }
                section #figures { h2 { "Figures" } (table(summary)) }
            }
            section #disputes { h2 { "Disputes" } (disputes::list(records)) }
        }
    };
    document(&format!("{scenario} · Lattice run"), head, body).into_string()
}

fn state_badge(is_good: bool, good: &str, bad: &str) -> Markup {
    html! { span.badge.good[is_good].bad[!is_good] { (if is_good { good } else { bad }) } }
}

fn headline(summary: &Summary) -> Markup {
    let whole = &summary.whole;
    let p99 = |waits: Option<crate::summary::Waits>| {
        waits.map_or("–".into(), |waits| format!("{:.1} s", waits.p99))
    };
    figures(&[
        ("Dispute to verdict, p99", p99(whole.dispute_wait_s)),
        ("Undisputed block, p99", p99(whole.undisputed_wait_s)),
        ("Verdicts", format!("{} of {}", whole.verdicts, whole.blocks)),
        ("Bad blocks punished", format!("{} of {}", whole.bad_punished, whole.bad_blocks)),
        ("Good blocks rejected", whole.good_rejected.to_string()),
        ("Honest slashed", summary.honest_slashed.to_string()),
    ])
}

/// What the waits in the headline leave out, or owe to something outside the protocol.
fn mishaps(records: &Records, summary: &Summary) -> Markup {
    let unfinished = || records.blocks.iter().filter(|block| block.final_s.is_none());
    let disputed = unfinished().filter(|block| block.disputed_s.is_some()).count();
    html! {
        @if unfinished().next().is_some() {
            p #unfinished .status.bad {
                b { (counted(unfinished().count(), "block")) " had no verdict when the run ended" }
                @if disputed > 0 { ", " (disputed) " of them in dispute" }
                ". The waits above leave them out."
            }
        }
        @if summary.outage_s + summary.unexcused_outage_s > 0.0 {
            p.notice { "There was no quorum for " (summary.time_without_quorum()) "." }
            ul #outages { @for outage in records.observed_outages().into_iter().take(MOST_OUTAGES) {
                li { (describe(records, outage)) }
            } }
        }
        @if summary.nodes_silent > 0 {
            p.notice {
                (counted(summary.nodes_silent, "validator"))
                " did not answer for a time, without a cause in the scenario."
            }
        }
    }
}

/// Like "From 10.2 s to 40.1 s, while validators 0-3 were silent."
fn describe(records: &Records, outage: Range<f64>) -> String {
    let overlaps = |it: &Silence| it.from_s < outage.end && outage.start < it.until_s;
    let silent = records.unplanned_silences().into_iter().filter(overlaps).map(|it| it.validator);
    let cause = match BTreeSet::from_iter(silent) {
        silent if silent.is_empty() => "as the scenario planned".into(),
        silent if silent.len() == 1 => format!("while validator {} was silent", ranges(&silent)),
        silent => format!("while validators {} were silent", ranges(&silent)),
    };
    format!("From {:.1} s to {:.1} s, {cause}.", outage.start, outage.end)
}

fn promises(audit: &Audit) -> Markup {
    html! {
        table { @for check in &audit.0 {
            tr {
                td { (format!("{:?}", check.promise)) }
                td { (state_badge(check.held, "held", "broken")) }
                td {
                    (check.promise.gist())
                    @for breach in &check.breaches { p.muted { (breach) } }
                    @if check.breach_count > check.breaches.len() {
                        p.muted { "And " (check.breach_count - check.breaches.len()) " more." }
                    }
                }
            }
        } }
    }
}

fn table(summary: &Summary) -> Markup {
    html! {
        table { @for (name, value) in summary.rows() { tr { td.muted { (name) } td { (value) } } } }
    }
}
