//! Which seats on an undisputed block can wait behind others (W9).

use crate::Settings;
use lattice_ledger::{Answer, Ledger, OpenBlock, Seat};
use lattice_protocol::ValidatorId;
use lattice_rules::sampling::{self, Margin};

/// Most backers who have answered have passed, so the block is unlikely to be backed.
pub(crate) fn is_backing_doubted(open: &OpenBlock) -> bool {
    let count = |answer| open.backers.iter().filter(|seat| seat.answer == answer).count();
    count(Answer::Passed) > count(Answer::Reported)
}

/// The seats before this checker's would give the margin, with some to spare, if all those that
/// are not yet late approve. The ledger draws for the worst case, and the lanes need not run it.
pub(crate) fn is_surplus(
    settings: &Settings,
    ledger: &Ledger,
    open: &OpenBlock,
    me: ValidatorId,
) -> bool {
    let rules = ledger.rules();
    let late_us = settings.seat_late_after.of(rules.back_limit_us);
    let silence = |seat: &Seat| {
        let is_hoped_for =
            seat.answer == Answer::Awaited && ledger.now_us() <= seat.drawn_us + late_us;
        (seat.answer != Answer::Reported && !is_hoped_for).then_some(seat.silence_weight)
    };
    let earlier = open.checkers.iter().take_while(|seat| seat.validator != me);
    let needed = rules.checkers + settings.surplus_margin.of(rules.checkers.into()) as u16;
    sampling::margin(needed, earlier.map(silence)) == Margin::Reached
}
