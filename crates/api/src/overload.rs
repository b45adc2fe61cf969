//! Signs that blocks come faster than they get their verdicts.

use lattice_ledger::Ledger;
use std::time::Duration;

/// Half of P5's minute, and several times what a block takes with a third down.
const OLD_US: u64 = 30_000_000;
/// Longer than any `Retry-After`, so the warning does not flicker between a client's tries.
const LATELY: Duration = Duration::from_secs(15);

/// `turned_away` is how long ago this node last answered a block with `busy`.
pub fn describe(ledger: &Ledger, turned_away: Option<Duration>) -> Option<String> {
    let undisputed = ledger.open_blocks().filter(|open| open.dispute().is_none());
    let oldest = undisputed.min_by_key(|open| open.logged_us);
    let oldest = oldest.filter(|open| open.logged_us + OLD_US < ledger.now_us()).map(|open| {
        let (block, seconds) = (open.reference, (ledger.now_us() - open.logged_us) / 1_000_000);
        format!("block {}/{} has waited {seconds} s", block.shard, block.slot)
    });
    let signs = [
        turned_away.filter(|ago| *ago < LATELY).map(|_| "new blocks get 503".into()),
        ledger.full_shard().map(|shard| format!("shard {shard} has no place left")),
        oldest,
    ];
    let signs: Vec<String> = signs.into_iter().flatten().collect();
    (!signs.is_empty()).then(|| {
        format!(
            "blocks are coming faster than they get verdicts ({}): send fewer or shorter ones, or add lanes",
            signs.join(", ")
        )
    })
}
