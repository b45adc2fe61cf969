//! Motions that are pending, and the handovers so far.

use super::{
    Clock, Content, frame,
    history::{Paging, ROWS},
    search::no_page,
    validator_link,
};
use crate::view::counted;
use axum::{extract::State, http::Uri, response::Response};
use lattice_api::{
    Api, History, Query,
    wire::{ErrorBody, MotionEntry, Stage, describe_change},
};
use lattice_ledger::Ledger;
use lattice_protocol::{Change, Rules};
use maud::{Markup, html};
use std::cmp::Reverse;

pub async fn page(
    State(api): State<Api>,
    uri: Uri,
    paging: Result<Query<Paging>, ErrorBody>,
) -> Response {
    let Ok(Query(Paging { before })) = paging else { return no_page(&api, &uri) };
    let content = api.history().and_then(|history| {
        Ok(Content::live(html! {
            section #pending { h2 { "Pending" } (pending(history.ledger())) }
            section #handovers { h2 { "Past changes" } (past(&Clock::new(&api, &history), &history, before)?) }
        }))
    });
    frame(&api, "Changes", content)
}

/// A line for the front page.
pub fn notice(ledger: &Ledger) -> Markup {
    let count = MotionEntry::count(ledger);
    html! {
        @if count > 0 {
            p #motions { a href="/changes" { (counted(count, "motion")) " pending" } ", to change seats, keys, shards, stakes or rules." }
        }
    }
}

fn list(changes: &[Change], before: &Rules) -> Markup {
    let changes = changes.iter().filter(|change| !change.is_index());
    html! { ul.changes { @for change in changes { li { (describe_change(change, before)) } } } }
}

fn pending(ledger: &Ledger) -> Markup {
    let mut motions: Vec<_> = MotionEntry::all(ledger).collect();
    // The passed ones keep their order.
    motions.sort_by_key(|entry| match &entry.stage {
        Stage::Passed { .. } => Reverse(usize::MAX),
        Stage::Open { approvals, .. } => Reverse(approvals.len()),
    });
    html! {
        @if motions.is_empty() { p.muted { "None." } }
        @for entry @ MotionEntry { id, motion, stage } in motions.iter().take(ROWS) {
            div data-key=(id) {
                p {
                    "By validator " (validator_link(motion.validator)) ": "
                    strong { (stage.describe(ledger.rules().quorum(), ledger.now_us())) }
                    br; code.muted { (id) }
                }
                (list(&motion.changes, &entry.rules_before(&motions, ledger.rules())))
            }
        }
        @if motions.len() > ROWS {
            p.muted { "And " (motions.len() - ROWS) " more, which " code { "lattice pending" } " lists." }
        }
    }
}

fn past(clock: &Clock, history: &History, before: Option<u64>) -> Result<Markup, ErrorBody> {
    let succession = history.succession();
    let end = succession.current().era().min(before.unwrap_or(u64::MAX));
    let start = end.saturating_sub(ROWS as u64);
    let shown = succession.handovers(start..end).collect::<Result<Vec<_>, _>>()?;
    Ok(html! {
        @if end == 0 { p.muted { "None: the genesis file is still in force." } }
        @for handover in shown.iter().rev() {
            @let header = handover.header;
            div data-key=(handover.era()) {
                p {
                    strong { "Era " (handover.era() + 1) } " began after height " (header.height) ", "
                    (clock.ago(header.time_us))
                }
                (list(&handover.changes, succession.rules_at(header.time_us)))
            }
        }
        nav.pager {
            @if before.is_some() { a href="?" { "Newest" } }
            @if start > 0 { a #older href={"?before=" (start)} { "Older" } }
        }
    })
}
