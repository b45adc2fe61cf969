//! How a block's minute (P5) is shared out.

use crate::v7::SECOND_US;
use lattice_protocol::BLOCK_LIFE_US;

pub const MINUTE_US: u64 = 60 * SECOND_US;
/// The age of a block by which P5 wants its verdict, on quick heights.
pub const DUE_AGE_US: u64 = 55 * SECOND_US;
/// Those that it takes to log a block, to look at it once more, and to serve its verdict.
const HEIGHTS_BESIDE: u64 = 6;

/// What a block may wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// D3: reports that could only slash more liars.
    Reports,
    /// D2: a quorum's reports, though it will be rejected with or without them.
    Quorum,
    /// N3: an objection, so that a bad block's backers can be slashed.
    Objection,
    /// D3: reports without which no party is slashed.
    FirstSlash,
    /// B4: the votes that would break its tie, though it is known not to be good.
    Tie,
    /// D3: validators who could save it, but have long been unheard.
    Unheard,
}

impl Wait {
    /// For how much longer a block may wait for this, `age_us` after it was logged.
    pub(crate) fn time_left_us(self, age_us: u64, height_us: u64) -> u64 {
        let for_the_log_us = (MINUTE_US - DUE_AGE_US).max(HEIGHTS_BESIDE * height_us);
        let kept_us = match self {
            Self::Reports => for_the_log_us,
            // However slow heights are, lying backers must not always escape.
            Self::Quorum => for_the_log_us.min(15 * SECOND_US),
            Self::Objection => for_the_log_us.max(MINUTE_US - BLOCK_LIFE_US),
            // The ledger does not know how long the block has waited at the door.
            Self::FirstSlash | Self::Tie => for_the_log_us.max(20 * SECOND_US),
            // For a restart of all: the nodes listen to each other, hold finality back, and then log it.
            Self::Unheard => 40 * SECOND_US,
        };
        MINUTE_US.saturating_sub(age_us + kept_us)
    }
}
