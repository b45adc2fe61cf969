//! What an undisputed block needs next, on its way from backing through checking (B1 to B5).

use crate::{
    Answer, OpenBlock, Phase, Seat,
    seating::{Drawable, Seating},
};
use lattice_protocol::{Decision, Role};
use lattice_rules::sampling::{self, Margin};

pub(crate) enum Step {
    Wait,
    Draw(Role, usize),
    Backed,
    /// No one is left to draw.
    Dispute,
    Close(Decision),
    /// It has run out of time.
    Expire,
}

pub(crate) fn next_step(seating: &Seating, drawable: &Drawable, open: &OpenBlock) -> Step {
    let step = match open.phase {
        Phase::Queued | Phase::Disputed(_) => return Step::Wait,
        Phase::Backing => backing_step(seating, open),
        Phase::Checking => checking_step(seating, drawable, open),
    };
    let is_too_old = seating.now_us >= open.expires_us;
    if is_too_old && !matches!(step, Step::Close(_)) { Step::Expire } else { step }
}

/// B1 and B2
fn backing_step(seating: &Seating, open: &OpenBlock) -> Step {
    let (needed, vouchers) = (seating.rules.backers.into(), open.reports_as(Role::Backer).count());
    if vouchers >= needed {
        return Step::Backed;
    }
    let awaited = open.backers.iter().filter(|seat| seat.answer == Answer::Awaited).count();
    if vouchers + awaited + seating.backer_draws_left(open) < needed {
        return Step::Close(Decision::Reject);
    }
    match seating.backers_to_draw(open) {
        0 => Step::Wait,
        count => Step::Draw(Role::Backer, count),
    }
}

/// B3 to B5. An objection has opened its dispute already, so every checker's report approves.
fn checking_step(seating: &Seating, drawable: &Drawable, open: &OpenBlock) -> Step {
    let silence = |seat: &Seat| (seat.answer != Answer::Reported).then_some(seat.silence_weight);
    let Margin::ShortBy(short) = sampling::margin(seating.rules, open.checkers.iter().map(silence))
    else {
        return Step::Close(Decision::Accept);
    };
    match seating.checkers_to_draw(open, short) {
        0 => Step::Wait,
        _ if !drawable.candidates(open, Role::Checker).contains(&true) => Step::Dispute,
        count => Step::Draw(Role::Checker, count),
    }
}
