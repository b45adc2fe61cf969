//! What open blocks wait for, and how long each step took.

use super::{Content, block_link, frame, validator_link};
use crate::view::{duration, headings};
use axum::{extract::State, response::Response};
use lattice_api::{
    Api, History,
    wire::{Progress, Step, word},
};
use lattice_protocol::ValidatorId;
use maud::{Markup, html};

/// Of a list of validators, so many are named.
const NAMED: usize = 60;
/// An overloaded network has thousands open.
const ROWS: usize = 200;

pub async fn page(State(api): State<Api>) -> Response {
    let content = api.history().map(|history| {
        Content::live(html! {
            section #waiting {
                h2 { "Open blocks, oldest first" }
                (oldest(&api, &history, None, ROWS))
                @if let more @ 1.. = history.ledger().open_blocks().len().saturating_sub(ROWS) {
                    p.muted { "And " (more) " more. Each " a href="/shards" { "shard" } "'s page lists all of its own." }
                }
            }
        })
    });
    frame(&api, "Open blocks", content)
}

/// Of one shard, or of all.
pub fn oldest(api: &Api, history: &History, shard: Option<u16>, count: usize) -> Markup {
    let mut open: Vec<_> = history.ledger().open_blocks().collect();
    open.retain(|open| shard.is_none_or(|shard| open.block.shard == shard));
    open.sort_by_key(|open| open.logged_us);
    html! {
        @if open.is_empty() { p.muted { "None." } } @else {
            table {
                (headings(&["Block", "Step", "Has", "Needs", "Open for"]))
                tbody { @for it in open.iter().take(count).map(|it| api.progress_of_open(history, it)) {
                    tr data-key={(it.shard) "/" (it.slot)} {
                        td { (block_link(it.shard, it.slot)) }
                        td title=(it.summary) { (it.standing()) }
                        td { (it.has.unwrap_or(0)) }
                        td { @if it.waits_for.is_some() { "its data" } @else if it.step == Step::Backing && it.needs == 0 { "its tie broken" } @else { (it.needs) " more" } }
                        td.brief { (duration(it.age_us)) }
                    }
                } }
            }
        }
    }
}

pub fn timeline(progress: &Progress) -> Markup {
    html! {
        section #timeline {
            h2 { "Timeline" }
            table {
                (headings(&["Step", "After, by this node's clock"]))
                tbody { @for moment in &progress.timeline {
                    tr { td { (word(&moment.milestone)) } td { (duration(progress.since_sent_us(moment.after_us))) } }
                } }
            }
            @for remark in progress.remarks() { p.muted { (remark) } }
            @if !progress.backers.is_empty() { p #backers { "It was backed by" (named(&progress.backers)) } }
            @if !progress.checkers.is_empty() { p #checkers { "It was checked by" (named(&progress.checkers)) } }
            @if !progress.awaits.is_empty() {
                p #awaited {
                    @if progress.step == Step::Final { "Its sample had no answer from" } @else { "It awaits" }
                    (named(&progress.awaits))
                }
            }
        }
    }
}

/// The end of a sentence.
fn named(validators: &[ValidatorId]) -> Markup {
    let (named, rest) = validators.split_at(validators.len().min(NAMED));
    html! {
        @if validators.len() == 1 { " validator" } @else { " validators" }
        @for &validator in named { " " (validator_link(validator)) }
        @if !rest.is_empty() { " and " (rest.len()) " more" } "."
    }
}
