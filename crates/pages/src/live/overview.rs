//! The front page: progress, disputes, alarms, shards and ratios.

use super::{
    Clock, Content, alarms, block_link, changes, frame, grid::grid, history, progress::oldest,
    validator_link, validators::flags,
};
use crate::{
    plot::{self, colour},
    view::{duration, figures, ratio},
};
use axum::{extract::State, response::Response};
use lattice_api::{
    Api, DisputeQuery, Found, History,
    wire::{ErrorBody, Status, ValidatorEntry, word},
};
use lattice_protocol::{Rules, Verdict};
use maud::{Markup, html};

const ROWS: usize = 10;

pub async fn page(State(api): State<Api>) -> Response {
    let content = api.history().map(|history| {
        let (ledger, status) = (history.ledger(), api.status());
        let validators = ValidatorEntry::all(ledger);
        let clock = Clock::new(&api, &history);
        let query = DisputeQuery { before: u64::MAX, slashing: None, limit: ROWS };
        let closed = api.disputes(&history, query);
        let listed = closed.as_ref().map_or(&[][..], |found| &found.disputes);
        let body = html! {
            section #progress { (progress(&history, &status, &ValidatorEntry::among(&validators, status.validator))) }
            (changes::notice(ledger))
            section #open { h2 { "Open disputes" } div.steady { (open_disputes(&api, &history, &clock)) } }
            section #waiting {
                h2 { "Oldest open blocks" }
                div.steady { (oldest(&api, &history, &clock.waiting(&history), ROWS / 2)) }
                nav.pager { a href="/blocks" { "All open blocks" } }
            }
            div.columns {
                section #closed { h2 { "Recent disputes" } (closed_disputes(&closed, &clock)) }
                section #alarms { h2 { "Alarms" } (alarms::table(&clock, ledger.alarms().iter().rev().take(ROWS))) }
            }
            section #shards { h2 { "Recent verdicts by shard" } (grid(&api, &history, listed)) }
            section #ratios {
                h2 { "Ratios" }
                p.muted {
                    "How much slower each machine is than the reference machine. "
                    a href="/validators" { "See the table." }
                }
                (plot::ratios(&validators, status.validator))
            }
        };
        Content::live(body)
    });
    frame(&api, "Overview", content)
}

fn progress(history: &History, status: &Status, own: &ValidatorEntry) -> Markup {
    let unknown = || "–".to_owned();
    let headroom = status.margin.map(|margin| format!("{:.2}×", margin.headroom));
    html! {
        (figures(&[
            ("Final height", status.height.to_string()),
            ("Verdicts", status.verdict_count.to_string()),
            ("Open blocks", status.open_blocks.to_string()),
            ("Own ratio", own.ratio_ppm.map_or_else(unknown, ratio)),
            ("Own headroom", headroom.unwrap_or_else(unknown)),
        ]))
        @if let Some(margin) = status.margin.filter(|margin| margin.warning) {
            p.notice {
                "This validator's estimate for block " (block_link(margin.shard, margin.slot))
                " was far from the others', on the " (word(&margin.side)) " side."
                @match history.find(margin.shard, margin.slot) {
                    Ok(Some(it)) if it.slashed.contains(&own.validator) => " It was slashed for its report on that block.",
                    Ok(Some(_)) => " That costs no stake.",
                    _ => {}
                }
            }
        }
        @for flag in flags(own) { p.notice { "This validator, " (validator_link(own.validator)) ", is flagged: " (flag) "." } }
    }
}

fn open_disputes(api: &Api, history: &History, clock: &Clock) -> Markup {
    let ledger = history.ledger();
    let mut disputes: Vec<_> =
        ledger.open_blocks().filter_map(|open| Some((open, open.dispute()?))).collect();
    disputes.sort_by_key(|(_, dispute)| dispute.number);
    let now_us = ledger.now_us();
    html! {
        @if disputes.is_empty() { p.muted { "None." } } @else {
            table {
                thead { tr {
                    th { "Block" }
                    th.wide { "Toward the quorum" }
                    @for name in ["Reports", "Open for", "Window left"] { th { (name) } }
                } }
                tbody { @for (open, dispute) in disputes {
                    @let (rules, reports) = (ledger.rules_of(open), open.evidence.len());
                    tr data-key=(dispute.number) {
                        td { (block_link(open.reference.shard, open.reference.slot)) }
                        td.wide { (quorum_bar(rules, reports)) }
                        td.brief { (reports) " in, " (rules.quorum()) " needed" }
                        td.brief { (duration(clock.since_us(dispute.opened_us))) }
                        td.brief { (duration(dispute.deadline_us.saturating_sub(now_us))) }
                    }
                    @if reports >= rules.quorum() {
                        tr.remark.muted data-key={(dispute.number) " remark"} {
                            td colspan="5" { (api.progress_of_open(history, open).summary) }
                        }
                    }
                } }
            }
        }
    }
}

/// The whole bar is all validators, and the mark is the quorum.
fn quorum_bar(rules: &Rules, reports: usize) -> Markup {
    let share =
        |count: usize| format!("{:.1}%", 100.0 * count as f64 / f64::from(rules.validators));
    let fill = if reports >= rules.quorum() { colour::TEAL } else { colour::AMBER };
    html! {
        svg.quorum aria-hidden="true" {
            rect y="2" width="100%" height="10" rx="3" fill=(colour::GRID) {}
            rect y="2" width=(share(reports)) height="10" rx="3" fill=(fill) {}
            rect x=(share(rules.quorum())) width="2" height="14" fill=(colour::INK) {}
        }
    }
}

fn closed_disputes(closed: &Result<Found<Verdict>, ErrorBody>, clock: &Clock) -> Markup {
    html! {
        @match closed {
            Ok(found) => (history::findings(found, |list| history::table(clock, list))),
            Err(error) => p.muted { "They cannot be listed: " (error) "." },
        }
        nav.pager { a href="/disputes" { "All disputes" } }
    }
}
