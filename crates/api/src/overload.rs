//! Why blocks wait or are turned away: they come faster than their verdicts, or their shard is held.

use lattice_ledger::{Ledger, OWN_PLACES};
use std::time::Duration;

/// Half of P5's minute, and several times what a block takes with a third down.
const OLD_US: u64 = 30_000_000;
/// Longer than any `Retry-After`, so the warning does not flicker between a client's tries.
const LATELY: Duration = Duration::from_secs(15);

/// The shards of which bad blocks hold half of the places or more (E1). More lanes would not help them.
pub fn held_shards(ledger: &Ledger) -> impl Iterator<Item = u16> {
    let mut undisputed = vec![0; ledger.rules().shards.into()];
    for open in ledger.open_blocks().filter(|open| open.dispute().is_none()) {
        undisputed[usize::from(open.block.shard)] += 1;
    }
    let is_held = |&(shard, open): &(u16, usize)| {
        open <= OWN_PLACES / 2 && ledger.used_places(shard) >= open + OWN_PLACES / 2
    };
    (0..).zip(undisputed).filter(is_held).map(|(shard, _)| shard)
}

/// `turned_away` is how long ago this node last answered `busy` to a shard that was not held.
pub fn describe(ledger: &Ledger, turned_away: Option<Duration>) -> Option<String> {
    let findings = [crowding(ledger, turned_away), holds(ledger)];
    findings.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
}

fn holds(ledger: &Ledger) -> Option<String> {
    let mut held = held_shards(ledger);
    let shards = match (held.next()?, held.count()) {
        (first, 0) => format!("shard {first} is"),
        (first, more) => format!("shard {first} and {more} more are"),
    };
    Some(format!(
        "{shards} held for bad blocks, so new ones there wait or get 503: reach the producer"
    ))
}

fn crowding(ledger: &Ledger, turned_away: Option<Duration>) -> Option<String> {
    const ADVICE: &str = "send fewer or shorter ones, or add lanes";
    let undisputed = ledger.open_blocks().filter(|open| open.dispute().is_none());
    let oldest = undisputed.min_by_key(|open| open.logged_us);
    let oldest = oldest.filter(|open| open.logged_us + OLD_US < ledger.now_us()).map(|open| {
        let (block, seconds) = (open.reference, (ledger.now_us() - open.logged_us) / 1_000_000);
        format!("block {}/{} has waited {seconds} s", block.shard, block.slot)
    });
    let signs = [
        turned_away.filter(|ago| *ago < LATELY).map(|_| "new blocks get 503".into()),
        ledger.full_shard().map(|shard| format!("shard {shard} has used up its own places")),
    ];
    if signs == [None, None] {
        // A block can wait beside idle lanes, as when too few validators can get its data.
        return oldest.map(|oldest| {
            format!("{oldest}, and `lattice explain` says what for: if many wait, {ADVICE}")
        });
    }
    let signs = signs.into_iter().chain([oldest]).flatten().collect::<Vec<_>>().join(", ");
    Some(format!("blocks are coming faster than they get verdicts ({signs}): {ADVICE}"))
}
