//! One shard's page: its waits, open blocks, verdicts and alarms.

use super::{
    Clock, Content, alarms, frame,
    history::{Paging, table},
    progress::oldest,
    search::{missing_shard, no_page},
    shard_path,
    shards::{HOW_TIMED, badges, rejections, wait},
};
use crate::view::figures;
use axum::{extract::State, http::Uri, response::Response};
use lattice_api::{
    Api, History, Path, Query,
    limits::LATEST_OF_SHARD,
    wire::{ErrorBody, ShardEntry},
};
use lattice_protocol::Verdict;
use maud::{Markup, html};

pub async fn page(
    State(api): State<Api>,
    uri: Uri,
    path: Result<Path<u16>, ErrorBody>,
    paging: Result<Query<Paging>, ErrorBody>,
) -> Response {
    let (Ok(Path(shard)), Ok(Query(Paging { before }))) = (path, paging) else {
        return no_page(&api, &uri);
    };
    if let Some(missing) = missing_shard(&api, shard) {
        return missing;
    }
    let content = api.history().and_then(|history| {
        let (detail, clock) = (api.shards().detail(&history, shard)?, Clock::new(&api, &history));
        let mut waiting = clock.waiting(&history);
        waiting.retain(|it| it.shard == shard);
        let timed = clock.shards(&history, &waiting).into_iter().find(|entry| entry.shard == shard);
        Ok(Content::live(html! {
            section #shard { (heading(timed.as_ref().unwrap_or(&detail.entry))) }
            section #waiting { h2 { "Open blocks, oldest first" } (oldest(&api, &history, &waiting, usize::MAX)) }
            section #history { h2 { "Verdicts" } (verdicts(&history, &clock, shard, before)?) }
            section #alarms {
                h2 { "Its alarms" }
                (alarms::table(&clock, detail.alarms.iter().flatten()))
                p.muted { "A node keeps the network's last 256. Those about all shards are in the " a href="/#alarms" { "overview" } "." }
            }
        }))
    });
    frame(&api, &format!("Shard {shard}"), content)
}

fn heading(entry: &ShardEntry) -> Markup {
    let state = entry.state.unwrap_or_default();
    html! {
        h2 { "Shard " (entry.shard) " " (badges(entry)) }
        @if state.retired { p { "It is retired, and takes no new blocks." } }
        @if let Some(head) = state.head {
            p #head {
                "Its blocks form a chain, whose head is in slot " (head.slot) " with the result "
                code { (head.result) } ". " a href="/v1/heads" { "The proof" } " has the head of the latest snapshot."
            }
        }
        @if state.held { p { "Its bad blocks hold its places, so new ones wait or get 503." } }
        (figures(&[
            ("Median wait", wait(entry.median_wait_us)),
            ("Longest wait", wait(entry.longest_wait_us)),
            ("Rejected", rejections(entry)),
            ("Open blocks", state.open_blocks.to_string()),
        ]))
        p.muted {
            "Waits are of its last " (LATEST_OF_SHARD) " verdicts. " (HOW_TIMED) " "
            a href={"/v1/shards/" (entry.shard)} { "JSON, in log time" }
        }
    }
}

fn verdicts(
    history: &History,
    clock: &Clock,
    shard: u16,
    before: Option<u64>,
) -> Result<Markup, ErrorBody> {
    let among = 0..before.unwrap_or(u64::MAX);
    let (mut verdicts, is_complete) =
        history.latest_of_shard::<Verdict>(shard, among, LATEST_OF_SHARD + 1)?;
    let older = verdicts.get(LATEST_OF_SHARD).map(|verdict| verdict.sequence + 1);
    verdicts.truncate(LATEST_OF_SHARD);
    Ok(html! {
        @if !verdicts.is_empty() { (table(clock, &verdicts)) }
        @if !is_complete { p.muted { "This node has yet to fetch or index older verdicts." } }
        @else if verdicts.is_empty() { p.muted { "None." } }
        nav.pager {
            @if before.is_some() { a href=(shard_path(shard)) { "Newest" } }
            @if let Some(before) = older { a #older href={"?before=" (before)} { "Older" } }
        }
    })
}
