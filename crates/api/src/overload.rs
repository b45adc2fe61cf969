//! Why blocks wait or are turned away: they come faster than their verdicts, their shard is held, or
//! their data does not come.

use lattice_ledger::{Ledger, OWN_PLACES};
use std::time::Duration;

/// Half of P5's minute, and several times what a block takes with a third down.
const OLD_US: u64 = 30_000_000;
/// Longer than any `Retry-After`, so the warning does not flicker between a client's tries.
const LATELY: Duration = Duration::from_secs(15);

/// The shards of which bad blocks hold half of the places or more (E1). More lanes would not help them.
pub fn held_shards(ledger: &Ledger) -> impl Iterator<Item = u16> {
    (0..ledger.rules().shards).filter(|&shard| is_held(ledger, shard))
}

fn is_held(ledger: &Ledger, shard: u16) -> bool {
    let moving = ledger.open_blocks_of(shard).filter(|open| !open.waits_for_data());
    let open = moving.filter(|open| open.dispute().is_none()).count();
    open <= OWN_PLACES / 2
        && ledger.used_places(shard) >= open + OWN_PLACES / 2
        && !ledger.is_held_up_by_data(shard)
}

/// Whether the shard's own blocks are why it has no room.
pub fn is_own_fault(ledger: &Ledger, shard: u16) -> bool {
    let waiting = ledger.open_blocks_of(shard).filter(|open| open.waits_for_data());
    ledger.is_chain_held_up(shard)
        || ledger.is_over_quota(shard)
        || waiting.count() >= OWN_PLACES
        || (shard < ledger.rules().shards && is_held(ledger, shard))
}

/// Names the block that has waited for its data for longest, once that is long.
fn missing_data(ledger: &Ledger) -> Option<String> {
    let parked = ledger.open_blocks().filter(|open| open.waits_for_data());
    let oldest = parked.clone().min_by_key(|open| open.logged_us)?;
    let (block, waited_us) = (oldest.reference, ledger.now_us() - oldest.logged_us);
    let others = match parked.count() - 1 {
        0 => "",
        1 => ", and 1 more waits for its own",
        more => &format!(", and {more} more wait for theirs"),
    };
    (waited_us > OLD_US).then(|| {
        let (shard, slot, seconds) = (block.shard, block.slot, waited_us / 1_000_000);
        format!(
            "block {shard}/{slot} has waited {seconds} s for its data{others}: reach the producer"
        )
    })
}

/// `turned_away` is how long ago this node last answered `busy` to a shard that was not held.
/// `outage_us` is the length of an outage whose backlog may be left.
pub fn describe(
    ledger: &Ledger,
    turned_away: Option<Duration>,
    outage_us: Option<u64>,
) -> Option<String> {
    let findings = [crowding(ledger, turned_away, outage_us), holds(ledger), missing_data(ledger)];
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

fn crowding(
    ledger: &Ledger,
    turned_away: Option<Duration>,
    outage_us: Option<u64>,
) -> Option<String> {
    let (cause, advice) = match outage_us.map(|us| us / 1_000_000) {
        Some(seconds) => (
            &*format!("an outage of {seconds} s has left blocks waiting"),
            "give the backlog time to clear",
        ),
        None => (
            "blocks are coming faster than they get verdicts",
            "send fewer or shorter ones, or add lanes",
        ),
    };
    let undisputed = ledger.moving_blocks().filter(|open| open.dispute().is_none());
    let oldest = undisputed.min_by_key(|open| open.submitted_us());
    let oldest = oldest.filter(|open| ledger.age_us(open) > OLD_US).map(|open| {
        let (block, seconds) = (open.reference, (ledger.now_us() - open.logged_us) / 1_000_000);
        format!("block {}/{} has waited {seconds} s", block.shard, block.slot)
    });
    let signs = [
        turned_away.filter(|ago| *ago < LATELY).map(|_| "new blocks get 503".into()),
        ledger.full_shard().map(|shard| format!("shard {shard} has used up its places")),
    ];
    if signs == [None, None] {
        // A block can wait beside idle lanes, as when too few validators can run it.
        return oldest.map(|oldest| {
            format!("{oldest}, and `lattice explain` says what for: if many wait, {advice}")
        });
    }
    let signs = signs.into_iter().chain([oldest]).flatten().collect::<Vec<_>>().join(", ");
    Some(format!("{cause} ({signs}): {advice}"))
}
