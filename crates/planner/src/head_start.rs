//! Which blocks idle lanes start on before the dispute opens (W8).
//!
//! An overlong block shows in its units, or else in its checkers' silence, before one of them
//! objects. A wrong guess costs idle lane time and nothing else.

use crate::{Anchors, Settings};
use lattice_ledger::{Answer, Ledger, OpenBlock, Phase, Seat};

pub(crate) fn blocks<'a>(
    settings: &Settings,
    ledger: &'a Ledger,
    anchors: &Anchors,
) -> Vec<&'a OpenBlock> {
    let unproven = ledger.open_blocks().filter(|open| has_few_approvals(settings, open));
    let (mut foretold, mut silent): (Vec<_>, Vec<_>) = unproven.partition(|open| {
        anchors.foretold_us(open).is_some_and(|us| us > ledger.rules_of(open).refuting_us())
    });
    silent.retain(|open| are_checkers_late(settings, ledger, open));
    if silent.len() + ledger.disputes().count() <= settings.head_start_blocks_max {
        foretold.append(&mut silent);
    }
    foretold
}

/// The first round's, as far as they can be expected to answer.
fn first_checkers(open: &OpenBlock) -> impl Iterator<Item = &Seat> + Clone {
    let seats = open.checkers.iter().take_while(|seat| seat.drawn_us == open.checkers[0].drawn_us);
    seats.filter(|seat| seat.answer != Answer::Lapsed && !seat.was_absent)
}

fn has_few_approvals(settings: &Settings, open: &OpenBlock) -> bool {
    let (share, seats) = (settings.head_start_below, first_checkers(open));
    let answered = seats.clone().filter(|seat| seat.answer == Answer::Reported).count() as u64;
    open.phase == Phase::Checking && answered * share.1 < seats.count() as u64 * share.0
}

/// Whether a median machine would have reported on any block that may be backed. If no checker
/// has, it is enough that the fastest would have on the block that the backers describe.
fn are_checkers_late(settings: &Settings, ledger: &Ledger, open: &OpenBlock) -> bool {
    let waited_us = ledger.now_us() - open.checkers[0].drawn_us;
    let run_us = waited_us.saturating_sub(settings.head_start_grace_us);
    let claimed_us = open.median_vouch_us();
    let is_late = |seat: &&Seat| {
        let ratio_ppm = ledger.ratio_ppm(seat.validator);
        ratio_ppm.is_some_and(|ppm| claimed_us * u64::from(ppm) < run_us * 1_000_000)
    };
    let seats = first_checkers(open);
    run_us >= ledger.rules_of(open).back_limit_us
        || (seats.clone().all(|seat| seat.answer == Answer::Awaited)
            && seats.clone().filter(is_late).count() as u64
                > settings.head_start_late.of(seats.count() as u64))
}
