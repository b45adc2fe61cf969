//! Which blocks idle lanes start on before the dispute opens (W8).
//!
//! A runaway block shows in its checkers' silence seconds before one of them reaches the timeout.
//! This only reads the ledger, so a wrong guess costs idle lane time and nothing else.

use crate::{Answer, Ledger, OpenBlock, Phase};
use lattice_protocol::{Digest, ValidatorId};

/// For a seat to reach its holder, and the report to reach the log.
const ROUND_TRIP_US: u64 = 800_000;
/// With more suspects and disputes than this, either the log is at fault or no lane is idle.
const TROUBLED_BLOCKS_MAX: usize = 8;

impl Ledger {
    pub(crate) fn merits_head_start(&self, open: &OpenBlock) -> bool {
        let is_troubled = |open: &&OpenBlock| open.dispute().is_some() || self.is_suspect(open);
        self.is_suspect(open)
            && self.open_blocks().filter(is_troubled).count() <= TROUBLED_BLOCKS_MAX
    }

    /// About the oldest first, but each lane in an order of its own. A slow lane has time for only
    /// one of two suspects, and each needs just two-thirds of the lanes.
    pub(crate) fn head_start_rank(&self, open: &OpenBlock, me: ValidatorId) -> u64 {
        let lot = Digest::of(&[&open.reference.digest.0, &me.to_be_bytes()]).0[0];
        open.checkers[0].drawn_us + 2 * self.rules.depth_us * u64::from(lot) / 256
    }

    /// Whether a median machine would have reported on any block that may be backed, and still
    /// under two-fifths of the first checkers have. A third of the seats is too few to hide that by
    /// covering for the block, or to fake it by staying silent.
    fn is_suspect(&self, open: &OpenBlock) -> bool {
        let Some(first) = open.checkers.first() else { return false };
        let seats = open.checkers.iter().take_while(|seat| seat.drawn_us == first.drawn_us);
        let answered = seats.clone().filter(|seat| seat.answer != Answer::Awaited);
        open.phase == Phase::Checking
            && self.now_us >= first.drawn_us + self.rules.back_limit_us + ROUND_TRIP_US
            && answered.count() * 5 < seats.count() * 2
    }
}
