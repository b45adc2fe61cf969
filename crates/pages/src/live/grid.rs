//! The overview's grid: a row for each shard, and a square for each of its latest slots and disputes.

use super::{block_path, shard_path, shards::incomplete};
use lattice_api::{Api, History, Outline, limits::LATEST_OF_SHARD};
use lattice_ledger::Ledger;
use lattice_protocol::{Decision, Verdict};
use maud::{Markup, html};
use std::collections::BTreeMap;

/// All of 1,024 would be over a megabyte, each second.
const MOST_ROWS: usize = 48;

/// A class in the style sheet, and its meaning.
type Look = (&'static str, &'static str);
const ACCEPTED: Look = ("accepted", "accepted");
const UPHELD: Look = ("upheld", "accepted after a dispute");
const REJECTED: Look = ("rejected", "rejected");
const OPEN: Look = ("open", "open");
const DISPUTED: Look = ("disputed", "in dispute");

fn closed_slot(verdict: &Outline) -> (u32, Look) {
    match verdict.decision {
        Decision::Accept => (verdict.slot, if verdict.disputed { UPHELD } else { ACCEPTED }),
        Decision::Reject => (verdict.slot, REJECTED),
    }
}

/// The slots that keep their squares however many follow, each with its shard.
fn disputed_slots(ledger: &Ledger, listed: &[Verdict]) -> Vec<(u16, (u32, Look))> {
    let open = ledger.open_blocks().filter(|open| open.dispute().is_some());
    let open = open.map(|open| (open.block.shard, (open.block.slot, DISPUTED)));
    open.chain(listed.iter().map(|it| (it.shard, closed_slot(&it.clone().into())))).collect()
}

fn row(
    ledger: &Ledger,
    verdicts: &[Outline],
    disputed: &[(u16, (u32, Look))],
    shard: u16,
) -> BTreeMap<u32, Look> {
    let open = ledger.open_blocks().filter(|open| open.block.shard == shard);
    let open = open.map(|open| (open.block.slot, OPEN));
    let latest = BTreeMap::from_iter(verdicts.iter().map(closed_slot).chain(open));
    let disputed = disputed.iter().filter(|(it, _)| *it == shard).map(|&(_, slot)| slot);
    let mut row = BTreeMap::new();
    for (slot, look) in disputed.chain(latest.into_iter().rev()) {
        if row.len() < LATEST_OF_SHARD {
            row.entry(slot).or_insert(look);
        }
    }
    row
}

/// `listed` are the closed disputes that the page lists.
pub fn grid(api: &Api, history: &History, listed: &[Verdict]) -> Markup {
    let mut shards = api.shards().list(history).shards;
    let (count, disputed) = (shards.len(), disputed_slots(history.ledger(), listed));
    // A dispute or a rejection can be quick, and must not drop out for that.
    shards.sort_by_cached_key(|entry| {
        (disputed.iter().all(|(shard, _)| *shard != entry.shard), entry.recent_rejections == 0)
    });
    shards.truncate(MOST_ROWS);
    shards.sort_by_key(|entry| entry.shard);
    html! {
        @if count > MOST_ROWS {
            p.muted { "These are " (MOST_ROWS) " of " (count) " shards: those with disputes or rejections, and then those with the longest waits." }
        }
        div.shards { @for entry in shards {
            @let (shard, window) = (entry.shard, api.shards().window(history, entry.shard));
            div.shard data-key=(shard) {
                a.number href=(shard_path(shard)) title={"Shard " (shard)} { (shard) }
                @for (slot, (class, meaning)) in row(history.ledger(), &window.verdicts, &disputed, shard) {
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
        p.muted { "A row has its shard's latest slots, and keeps those of the disputes above." }
        nav.pager { a href="/shards" { "All shards, by wait" } }
    }
}
