//! The shards, ranked by wait.

use super::{Clock, Content, frame, shard_path};
use crate::view::{counted, duration};
use axum::{extract::State, response::Response};
use lattice_api::{Api, limits::LATEST_OF_SHARD, wire::ShardEntry};
use maud::{Markup, html};

pub const HOW_TIMED: &str = "Outages count, and so does the wait before logging if the block was \
                             sent to this node.";

/// All are on one page, since the ranking changes between two requests.
pub async fn page(State(api): State<Api>) -> Response {
    let content = api.history().map(|history| {
        let clock = Clock::new(&api, &history);
        let shards = clock.shards(&history, &clock.waiting(&history));
        Content::live(html! {
            section #ranking {
                h2 { (counted(shards.len(), "shard")) ", the longest wait first" }
                p.muted {
                    "The figures cover each shard's last " (LATEST_OF_SHARD) " verdicts. " (HOW_TIMED)
                    " An open block ranks with its wait so far, and idle or retired shards come last."
                }
                (table(&clock, &shards))
                nav.pager { a href="/v1/shards" { "JSON, in log time" } }
            }
        })
    });
    frame(&api, "Shards", content)
}

fn table(clock: &Clock, shards: &[ShardEntry]) -> Markup {
    html! {
        table {
            thead { tr {
                @for name in ["Shard", "Longest wait", "Median wait", "Oldest open block", "Rejected"] { th { (name) } }
                @for name in ["Open blocks", "Last verdict"] { th.wide { (name) } }
            } }
            tbody { @for entry in shards {
                @let state = entry.state.unwrap_or_default();
                tr data-key=(entry.shard) {
                    td { a href=(shard_path(entry.shard)) { (entry.shard) } " " (badges(entry)) }
                    td.brief { (wait(entry.longest_wait_us)) }
                    td.brief { (wait(entry.median_wait_us)) }
                    td.brief { (wait(state.open_wait_us)) }
                    td.brief { (rejections(entry)) }
                    td.wide { (state.open_blocks) }
                    td.wide { (entry.last_closed_us.map_or("–".into(), |at_us| clock.ago(at_us))) }
                }
            } }
        }
    }
}

pub fn wait(wait_us: Option<u64>) -> String {
    wait_us.map_or("–".into(), duration)
}

pub fn rejections(entry: &ShardEntry) -> String {
    format!("{} of {}", entry.recent_rejections, entry.recent_verdicts)
}

pub fn badges(entry: &ShardEntry) -> Markup {
    let state = entry.state.unwrap_or_default();
    html! {
        @if state.retired { span.badge title="It takes no new blocks." { "retired" } " " }
        @if state.held { span.badge.bad title="Bad blocks hold its places, so new ones wait." { "held" } " " }
        @if state.recent_alarms > 0 { span.badge.warn { (counted(state.recent_alarms, "alarm")) } " " }
        @if !entry.complete { (incomplete()) }
    }
}

pub fn incomplete() -> Markup {
    let cause = "This node has yet to fetch, index or repair some verdicts.";
    html! { span.badge.warn title=(cause) { "incomplete" } }
}
