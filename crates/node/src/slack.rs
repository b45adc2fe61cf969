//! Short waits that save whole heights where links or disks are slow.
//!
//! Each step of a block's life is an entry that answers the last batch. Without these waits it just
//! misses the next batch, and takes a sync of its own. With them a height is two syncs, the signing
//! record and then the journal, and the lane answers during the first.

use crate::timers::LONGEST_FOR_LANE;
use lattice_ordering::Delays;
use std::time::Duration;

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
}

impl Slack {
    pub fn of(delays: Delays) -> Self {
        if !delays.are_slow() {
            return Self::default();
        }
        let view = delays.view();
        Self {
            for_lane: (view / 6).min(LONGEST_FOR_LANE),
            for_stragglers: view / 32,
            for_proposal: delays.sync / 4,
            for_vote: delays.sync * 3,
        }
    }
}
