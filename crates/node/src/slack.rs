//! Short waits that save whole heights where links or disks are slow.
//!
//! Each step of a block's life is an entry that answers the last batch. Without these waits it just
//! misses the next batch, and takes a sync of its own. With them a height is two syncs, the signing
//! record and then the journal, and the lane answers during the first.

use crate::timers::{LONGEST_EXPECTED_SYNC, LONGEST_FOR_LANE, LONGEST_SUDDEN_SYNC, QUICK_SYNC};
use lattice_ordering::Delays;
use std::time::Duration;

/// Rises with a slow sync, and falls by a quarter with each quick one. A sync that takes far longer
/// than the last ones held a pause or a stall, which says nothing about the next.
pub fn expected_sync(so_far: Duration, took: Duration) -> Duration {
    let most = (2 * so_far).clamp(LONGEST_SUDDEN_SYNC, LONGEST_EXPECTED_SYNC);
    took.min(most).max(so_far * 3 / 4)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slack {
    /// From a batch's arrival to the notarize vote, so that the lane's answers go with that vote.
    pub for_lane: Duration,
    /// For messages that left together and arrive apart: the entries of the last voter before a
    /// proposal, and finalize votes before the next sync.
    pub for_stragglers: Duration,
    /// From a notarization to the finalize vote, whose sync would keep the next batch from the lane.
    pub for_proposal: Duration,
    /// The longest that an answer waits for a vote whose sync it can share.
    pub for_vote: Duration,
    /// Otherwise a batch is planned first, so that the lane works during the vote's syncs.
    pub votes_before_planning: bool,
}

impl Slack {
    pub fn of(delays: Delays) -> Self {
        if !delays.are_slow() {
            return Self { votes_before_planning: delays.sync <= QUICK_SYNC, ..Self::default() };
        }
        let view = delays.view();
        Self {
            for_lane: (view / 6).min(LONGEST_FOR_LANE),
            for_stragglers: view / 32,
            for_proposal: delays.sync / 4,
            for_vote: delays.sync * 3,
            votes_before_planning: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_syncs_that_stay_slow_are_expected_to_be_and_never_without_bound() {
        let after = |syncs_s: &[u64]| {
            let syncs = syncs_s.iter().copied().map(Duration::from_secs);
            syncs.fold(Duration::ZERO, expected_sync).as_millis()
        };
        assert_eq!([after(&[2]), after(&[600]), after(&[600, 0])], [2000, 2000, 1500]);
        assert_eq!([after(&[3, 3]), after(&[600; 9])], [3000, 5000]);
    }
}
