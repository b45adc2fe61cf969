//! Every verdict and every dispute, in pages from the newest back.

use super::{Clock, Content, block_link, frame, search::no_page};
use crate::view::{alarm_badge, decision_badge, duration, headings};
use axum::{extract::State, http::Uri, response::Response};
use lattice_api::{
    Api, DisputeQuery, Found, History, Query,
    wire::{ErrorBody, verdict_cause},
};
use lattice_protocol::{ValidatorId, Verdict};
use maud::{Markup, html};
use serde::Deserialize;

pub const ROWS: usize = 25;

#[derive(Deserialize)]
pub struct Paging {
    /// The page lists sequences below this.
    pub before: Option<u64>,
}

pub async fn verdicts(
    State(api): State<Api>,
    uri: Uri,
    paging: Result<Query<Paging>, ErrorBody>,
) -> Response {
    let Ok(Query(Paging { before })) = paging else { return no_page(&api, &uri) };
    let content = api.history().and_then(|history| page_of_verdicts(&api, &history, before));
    frame(&api, "History", content)
}

fn page_of_verdicts(
    api: &Api,
    history: &History,
    before: Option<u64>,
) -> Result<Content, ErrorBody> {
    let total = history.verdict_count();
    let end = before.map_or(total, |before| before.min(total));
    let start = end.saturating_sub(ROWS as u64);
    let verdicts = (start..end).rev().map(|sequence| history.verdict(sequence));
    let verdicts: Vec<_> = verdicts.collect::<Result<_, _>>()?;
    Ok(Content::live(html! {
        // Several come every second, so a list that followed them could not be read.
        section #history data-pinned=[(end > 0).then(|| format!("?before={end}"))] {
            h2 { "Verdicts, " (total) " in all" }
            @if verdicts.is_empty() { p.muted { "None." } } @else { (table(&Clock::new(api, history), &verdicts)) }
            nav.pager {
                @if end < total {
                    a href="/history" { "Newest" }
                    a #newer href={"?before=" (total.min(end + ROWS as u64))} { "Newer" }
                }
                @if start > 0 { a #older href={"?before=" (start)} { "Older" } }
            }
        }
    }))
}

pub async fn disputes(
    State(api): State<Api>,
    uri: Uri,
    paging: Result<Query<Paging>, ErrorBody>,
) -> Response {
    let Ok(Query(Paging { before })) = paging else { return no_page(&api, &uri) };
    let content = api.history().and_then(|history| {
        let list = |verdicts: &[Verdict]| table(&Clock::new(&api, &history), verdicts);
        let list = paged_disputes(&api, &history, before, None, list)?;
        Ok(Content::live(html! { section #disputes { h2 { "Closed disputes" } (list) } }))
    });
    frame(&api, "Disputes", content)
}

/// One page of disputes as `list` draws them, and links to the others.
pub fn paged_disputes(
    api: &Api,
    history: &History,
    before: Option<u64>,
    slashing: Option<ValidatorId>,
    list: impl Fn(&[Verdict]) -> Markup,
) -> Result<Markup, ErrorBody> {
    let query = DisputeQuery { before: before.unwrap_or(u64::MAX), slashing, limit: ROWS + 1 };
    let mut found = api.disputes(history, query)?;
    let older = found.disputes.get(ROWS).map(|verdict| verdict.sequence + 1);
    found.disputes.truncate(ROWS);
    Ok(html! {
        (findings(&found, list))
        nav.pager {
            @if before.is_some() { a href="?" { "Newest" } }
            @if let Some(before) = older { a #older href={"?before=" (before)} { "Older" } }
        }
    })
}

pub fn findings(found: &Found<Verdict>, list: impl Fn(&[Verdict]) -> Markup) -> Markup {
    html! {
        @if !found.disputes.is_empty() { (list(&found.disputes)) }
        @if !found.unsearched.is_empty() {
            p.muted { "Still searching " (found.unsearched.end) " older verdicts…" }
        } @else if found.disputes.is_empty() { p.muted { "None." } }
    }
}

pub fn table(clock: &Clock, verdicts: &[Verdict]) -> Markup {
    html! {
        table {
            (headings(&["Block", "Verdict", "Slashed", "Took, in log time", "Closed"]))
            tbody { @for verdict in verdicts {
                tr data-key=(verdict.sequence) {
                    td { (block_link(verdict.shard, verdict.slot)) " " span.muted.wide { "verdict " (verdict.sequence) } }
                    td title=(verdict_cause(verdict)) { (decision_badge(verdict.decision)) " " (alarm_badge(verdict.alarm)) }
                    td { @if verdict.disputed { (verdict.slashed.len()) } @else { span.muted { "no dispute" } } }
                    td.brief { (duration(verdict.closed_us - verdict.logged_us)) }
                    td.brief { (clock.ago(verdict.closed_us)) }
                }
            } }
        }
    }
}
