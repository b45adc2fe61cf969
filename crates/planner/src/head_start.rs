//! Which blocks idle lanes start on before the dispute opens (W8).
//!
//! An overlong block shows in its checkers' silence before one of them objects. A wrong guess costs
//! idle lane time and nothing else.

use crate::Settings;
use lattice_ledger::{Answer, Ledger, OpenBlock, Phase};
use lattice_protocol::{BlockRef, Digest, Rules, ValidatorId};

pub(crate) fn blocks(settings: &Settings, ledger: &Ledger) -> Vec<BlockRef> {
    let silent = ledger.open_blocks().filter(|open| has_silent_checkers(settings, ledger, open));
    let silent: Vec<BlockRef> = silent.map(|open| open.reference).collect();
    let are_few = silent.len() + ledger.disputes().count() <= settings.head_start_blocks_max;
    if are_few { silent } else { Vec::new() }
}

/// About the oldest first, but each lane in an order of its own. A slow lane has time for only one
/// of two blocks, and each needs just two-thirds of the lanes.
pub(crate) fn rank(rules: &Rules, open: &OpenBlock, me: ValidatorId) -> u64 {
    let lot = Digest::of(&[&open.reference.digest.0, &me.to_be_bytes()]).0[0];
    open.checkers[0].drawn_us + 2 * rules.depth_us * u64::from(lot) / 256
}

/// Whether a median machine would have reported on any block that may be backed, and still few of
/// the first checkers have.
fn has_silent_checkers(settings: &Settings, ledger: &Ledger, open: &OpenBlock) -> bool {
    let Some(first) = open.checkers.first() else { return false };
    let seats = open.checkers.iter().take_while(|seat| seat.drawn_us == first.drawn_us);
    let seats = seats.filter(|seat| seat.answer != Answer::Lapsed && !seat.was_absent);
    let answered = seats.clone().filter(|seat| seat.answer == Answer::Reported).count() as u64;
    let (share, seats) = (settings.head_start_below, seats.count() as u64);
    let due_us =
        first.drawn_us + ledger.rules_of(open).back_limit_us + settings.head_start_grace_us;
    open.phase == Phase::Checking
        && ledger.now_us() >= due_us
        && answered * share.1 < seats * share.0
}
