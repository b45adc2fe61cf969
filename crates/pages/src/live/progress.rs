//! What open blocks wait for, and how long each step took.

use super::{Clock, Content, block_link, clock::Waiting, frame, validator_link};
use crate::view::{duration, headings};
use axum::{extract::State, response::Response};
use lattice_api::{
    Api, History,
    wire::{Class, Progress, Step, word},
};
use lattice_protocol::ValidatorId;
use maud::{Markup, html};

/// Of a list of validators, so many are named.
const NAMED: usize = 60;
/// An overloaded network has thousands open.
const ROWS: usize = 200;

pub async fn page(State(api): State<Api>) -> Response {
    let content = api.history().map(|history| {
        let waiting = Clock::new(&api, &history).waiting(&history);
        Content::live(html! {
            section #waiting {
                h2 { "Open blocks, oldest first" }
                (oldest(&api, &history, &waiting, ROWS))
                @if let more @ 1.. = waiting.len().saturating_sub(ROWS) {
                    p.muted { "And " (more) " more. Each " a href="/shards" { "shard" } "'s page lists all of its own." }
                }
            }
        })
    });
    frame(&api, "Open blocks", content)
}

pub fn oldest(api: &Api, history: &History, waiting: &[Waiting], count: usize) -> Markup {
    html! {
        @if waiting.is_empty() { p.muted { "None." } } @else {
            table {
                (headings(&["Block", "Step", "Has", "Needs", "Waited"]))
                tbody { @for it in waiting.iter().take(count) {
                    tr data-key={(it.shard) "/" (it.slot)} {
                        td { (block_link(it.shard, it.slot)) }
                        @if let Some(progress) = it.open.map(|open| api.progress_of_open(history, open)) {
                            td title=(progress.summary) { (progress.standing()) }
                            td { (progress.has.unwrap_or(0)) }
                            td { (need(&progress)) }
                        } @else {
                            td title="It was sent to this node, and waits for a leader or for room." { "not logged yet" }
                            td { "–" }
                            td { "a place" }
                        }
                        td.brief { (duration(it.wait_us)) }
                    }
                } }
            }
        }
    }
}

fn need(progress: &Progress) -> String {
    match (progress.needs, progress.step) {
        _ if progress.waits_for.is_some() => "its data".into(),
        (needs @ 1.., _) => format!("{needs} more"),
        (0, Step::Disputed) => "the last reports".into(),
        _ if progress.class == Some(Class::Bad) => "an objection, or time".into(),
        (0, Step::Backing) => "its tie broken".into(),
        _ => "time".into(),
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
