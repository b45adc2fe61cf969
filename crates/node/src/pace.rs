//! The least time from one proposal to the next. Only the leader keeps to it.

use lattice_ledger::{Ledger, OpenBlock};
use std::time::Duration;

/// Most of a validator's work is by the height, and most of a block's wait is execution, so a
/// faster pace costs much and gains little.
const USUAL: Duration = Duration::from_millis(650);
/// A lone dispute waits mostly for heights. This divides its stragglers' second evenly.
const BRISK: Duration = Duration::from_millis(500);
/// An older dispute waits for lanes, and several leave no CPU to spare.
const BRISK_FOR_US: u64 = 4_000_000;

pub fn pace(ledger: &Ledger) -> Duration {
    let mut disputes = ledger.open_blocks().filter_map(OpenBlock::dispute);
    match (disputes.next(), disputes.next()) {
        (Some(lone), None) if ledger.now_us() < lone.opened_us + BRISK_FOR_US => BRISK,
        _ => USUAL,
    }
}
