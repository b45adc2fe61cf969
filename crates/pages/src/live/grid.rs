//! The overview's grid: a row for each shard, and a square for each of its latest slots.

use super::{block_path, shard_path, shards::incomplete};
use lattice_api::{Api, History, Outline, limits::LATEST_OF_SHARD};
use lattice_ledger::Ledger;
use lattice_protocol::Decision;
use maud::{Markup, html};

/// All of 1,024 would be over a megabyte, each second.
const MOST_ROWS: usize = 48;

/// A class in the style sheet, and its meaning.
type Look = (&'static str, &'static str);
const ACCEPTED: Look = ("accepted", "accepted");
const UPHELD: Look = ("upheld", "accepted after a dispute");
const REJECTED: Look = ("rejected", "rejected");
const OPEN: Look = ("open", "open");
const DISPUTED: Look = ("disputed", "in dispute");

fn latest_slots(ledger: &Ledger, verdicts: &[Outline], shard: u16) -> Vec<(u32, Look)> {
    let closed = verdicts.iter().map(|verdict| match verdict.decision {
        Decision::Accept => (verdict.slot, if verdict.disputed { UPHELD } else { ACCEPTED }),
        Decision::Reject => (verdict.slot, REJECTED),
    });
    let open = ledger.open_blocks().filter(|open| open.reference.shard == shard);
    let open = open.map(|open| (open.reference.slot, open.dispute().map_or(OPEN, |_| DISPUTED)));
    let mut slots: Vec<_> = closed.chain(open).collect();
    slots.sort_by_key(|(slot, _)| *slot);
    slots.split_off(slots.len().saturating_sub(LATEST_OF_SHARD))
}

pub fn grid(api: &Api, history: &History) -> Markup {
    let mut shards = api.shards().list(history).shards;
    let count = shards.len();
    // A rejection can be quick, and must not drop out for that.
    shards.sort_by_key(|entry| entry.recent_rejections == 0);
    shards.truncate(MOST_ROWS);
    shards.sort_by_key(|entry| entry.shard);
    html! {
        @if count > MOST_ROWS {
            p.muted { "These are " (MOST_ROWS) " of " (count) " shards: those with rejections, and then those with the longest waits." }
        }
        div.shards { @for entry in shards {
            @let (shard, window) = (entry.shard, api.shards().window(history, entry.shard));
            div.shard data-key=(shard) {
                a.number href=(shard_path(shard)) title={"Shard " (shard)} { (shard) }
                @for (slot, (class, meaning)) in latest_slots(history.ledger(), &window.verdicts, shard) {
                    a class={"slot " (class)} href=(block_path(shard, slot))
                        title={(shard) "/" (slot) ": " (meaning)} {}
                }
                @if entry.state.is_some_and(|state| state.retired) { span.muted { "retired" } }
                @if !window.is_complete { (incomplete()) }
            }
        } }
        p.key.muted { @for (class, meaning) in [ACCEPTED, UPHELD, REJECTED, DISPUTED, OPEN] {
            span { span class={"slot " (class)} {} " " (meaning) }
        } }
        nav.pager { a href="/shards" { "All shards, by wait" } }
    }
}
