//! Which seats on an undisputed block can wait behind others (W9), and when they call for haste.

use crate::Settings;
use lattice_ledger::{Answer, Ledger, OpenBlock, Phase, Seat, has_margin};
use lattice_protocol::ValidatorId;

/// Most backers who have had time to answer have passed. Among the others, liars would be first.
pub(crate) fn is_backing_doubted(settings: &Settings, ledger: &Ledger, open: &OpenBlock) -> bool {
    let due = || open.backers.iter().filter(|seat| is_due(settings, ledger, seat));
    2 * due().filter(|seat| seat.answer == Answer::Passed).count() > due().count()
}

fn is_due(settings: &Settings, ledger: &Ledger, seat: &Seat) -> bool {
    ledger.now_us() > seat.drawn_us + settings.seat_late_after.of(ledger.rules().back_limit_us)
}

/// The seats before this checker's would give the margin, with some to spare, if all those that
/// are not yet late approve. The ledger draws for the worst case, and the lanes need not run it.
pub(crate) fn is_surplus(
    settings: &Settings,
    ledger: &Ledger,
    open: &OpenBlock,
    me: ValidatorId,
) -> bool {
    let rules = ledger.rules_of(open);
    let is_late = |seat: &Seat| {
        let forecast_us = seat.due_us + settings.forecast_grace.of(rules.back_limit_us);
        ledger.validator(seat.validator).is_quiet
            || (is_due(settings, ledger, seat) && ledger.now_us() > forecast_us)
    };
    let will_approve =
        |seat: &Seat| seat.answer == Answer::Reported || (seat.is_expected() && !is_late(seat));
    let earlier = open.checkers.iter().take_while(|seat| seat.validator != me).count();
    let needed = rules.checkers + settings.surplus_margin.of(rules.checkers.into()) as u16;
    has_margin(needed, &open.checkers[..earlier], will_approve)
}

/// Blocks are queued, and many seats are held by suspects whom no walk skips yet (S5). Until one
/// does, the others have twice the work.
pub(crate) fn is_waiting_to_skip(settings: &Settings, ledger: &Ledger) -> bool {
    let is_waiting =
        |open: &OpenBlock| open.phase == Phase::Queued && open.logged_us < ledger.now_us();
    let checking = ledger.open_blocks().filter(|open| open.phase == Phase::Checking);
    let seats = checking.flat_map(|open| &open.checkers);
    let unskipped =
        seats.clone().filter(|seat| seat.was_doubted && seat.unsuspected_weight.is_some());
    ledger.open_blocks().any(is_waiting)
        && unskipped.count() as u64 > settings.notice_seats.of(seats.count() as u64)
}
