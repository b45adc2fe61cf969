//! What an undisputed block needs next, on its way from backing through checking (B1 to B5).

use super::{
    Answer, OpenBlock, Phase, backing, drawable::Drawable, has_margin, seating::Seating,
    timetable::Load,
};
use lattice_protocol::{Decision, Role};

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
        Phase::Backing => backing::next_step(seating, drawable, open),
        Phase::Checking => checking_step(seating, drawable, open),
    };
    let is_too_old = seating.now_us >= open.expires_us;
    if is_too_old && !matches!(step, Step::Close(_)) { Step::Expire } else { step }
}

/// B3 to B5. An objection has opened its dispute already, so every checker's report approves.
fn checking_step(seating: &Seating, drawable: &Drawable, open: &OpenBlock) -> Step {
    if has_margin(seating.rules.checkers, &open.checkers, |seat| seat.answer == Answer::Reported) {
        return Step::Close(Decision::Accept);
    }
    let wanted = seating.checkers_to_draw(open, drawable.load);
    if wanted > 0 && drawable.candidates(open, Role::Checker).contains(&true) {
        return Step::Draw(Role::Checker, wanted);
    }
    // A dispute is too dear to open merely for speed.
    let is_stuck = wanted > 0 && seating.checkers_to_draw(open, Load::Busy) > 0;
    if is_stuck { Step::Dispute } else { Step::Wait }
}
