//! When a block is backed, and how many backers it draws (B1, B2).
//!
//! If backers were simply drawn until enough vouch, a third of liars could back any block, and
//! start more disputes than the lanes can judge. So where backers disagree, vouches need a margin.

use super::{
    Answer, OpenBlock, Phase, SECOND_US, Seat,
    drawable::Drawable,
    lifecycle::Step,
    sampling::{self, APPROVAL_WEIGHT, Margin},
    seating::{Seating, has_outrun_forecast, patience_us, seat_patience_us, waits},
    walks::{self, has_margin},
};
use lattice_protocol::{Decision, Role, Rules};
use std::collections::BTreeSet;

/// A block that needs no margin must get its vouches among `backers` and this many more answers.
const FURTHER_BACKERS: usize = 17;
/// The silent may be censored, so until a block has this long to live they may still back it.
const BACKED_UNTIL_LEFT_US: u64 = 16 * SECOND_US;
/// When this many backers are all silent, the fault is more likely the log's than theirs.
const UNLIKELY_SILENCE: usize = 5;
/// A dead third is seldom most of this many.
const MANY_BACKERS: usize = 20;
/// The margin is this much above `backers`. A third reaches a margin `m` with probability 2^−m.
const EXTRA_MARGIN: u16 = 3;
/// Passes that outnumber the other seats by this, in some prefix, reject a block. A third that passes on a good block gets
/// this far once in 2^22.
const REJECTING_MARGIN: u16 = 22;
/// A block at `back_limit` may reach neither margin, and goes by the majority of this many. A third
/// holds half of them once in two million.
const BACKERS_MAX: usize = 160;
/// Drawn beyond the passes that would reject it, so that the slowest are not waited for.
const SPARE_PASSES: usize = 4;
/// With contested blocks open on this many shards, every new block needs the margin for a while.
const CONTESTED_SHARDS: usize = 4;
/// Stallers can start it too, and it triples the backers' work. A real flood renews it, and its
/// shards are doubted for longer (B6).
pub(crate) const WARY_FOR_US: u64 = 10 * SECOND_US;

/// Drawn at once, so that the slowest machines are not waited for. Whoever vouches cannot check,
/// so a network with few validators to spare draws none.
fn spare_backers(rules: &Rules) -> usize {
    (rules.backers * 2 / 3).min((rules.validators - rules.backers - rules.checkers) / 8).into()
}

/// `None` in a network too small for it. Against a third, it takes twice the margin in vouches.
fn margin(rules: &Rules) -> Option<u16> {
    let margin = rules.backers + EXTRA_MARGIN;
    Some(margin).filter(|margin| 8 * margin <= rules.validators - rules.backers - rules.checkers)
}

fn count(open: &OpenBlock, answer: Answer) -> usize {
    open.backers.iter().filter(|seat| seat.answer == answer).count()
}

/// More have passed than its first draw had to spare.
fn is_contested(rules: &Rules, open: &OpenBlock) -> bool {
    open.phase == Phase::Backing && count(open, Answer::Passed) > spare_backers(rules)
}

/// Suspects' passes are left out, or a stalling third could hold every block to the margin.
pub(crate) fn is_flooded<'a>(rules: &Rules, blocks: impl Iterator<Item = &'a OpenBlock>) -> bool {
    let is_telling = |seat: &&Seat| seat.answer == Answer::Passed && !seat.was_doubted;
    let is_refused = |open: &&OpenBlock| {
        open.phase == Phase::Backing
            && open.backers.iter().filter(is_telling).count() > spare_backers(rules)
    };
    let shards: BTreeSet<u16> = blocks.filter(is_refused).map(|open| open.block.shard).collect();
    margin(rules).is_some() && shards.len() >= CONTESTED_SHARDS
}

pub(crate) fn next_step(seating: &Seating, drawable: &Drawable, open: &OpenBlock) -> Step {
    let rules = seating.rules;
    let step = match margin(rules) {
        Some(margin) if open.needs_margin || is_contested(rules, open) => {
            by_margin(seating, open, margin)
        }
        _ => by_count(seating, open),
    };
    let is_anyone_left = || drawable.candidates(open, Role::Backer).contains(&true);
    match step {
        Step::Draw(_, 0) => Step::Wait,
        Step::Draw(..) if is_log_silent(seating, open) => Step::Wait,
        Step::Draw(..) if !is_anyone_left() => last_resort(seating, open),
        step => step,
    }
}

/// A lapsed seat says nothing about the block, and uses up no draw.
fn first_seats<'a>(rules: &Rules, open: &'a OpenBlock) -> impl Iterator<Item = &'a Seat> {
    let seats = open.backers.iter().filter(|seat| seat.answer != Answer::Lapsed);
    seats.take(usize::from(rules.backers) + FURTHER_BACKERS)
}

fn first_passes(rules: &Rules, open: &OpenBlock) -> usize {
    first_seats(rules, open).filter(|seat| seat.answer == Answer::Passed).count()
}

/// How many more have passed than could all be liars.
fn honest_passes(rules: &Rules, open: &OpenBlock) -> usize {
    count(open, Answer::Passed).saturating_sub(usize::from(rules.validators) - rules.quorum())
}

/// With everyone drawn there is no sample left to doubt, and the absent may still return.
fn last_resort(seating: &Seating, open: &OpenBlock) -> Step {
    let (vouches, passes) = (count(open, Answer::Reported), count(open, Answer::Passed));
    if vouches >= seating.rules.backers.into() && vouches > passes {
        return Step::Backed;
    }
    let asked_us = open.backers.last().map_or(open.logged_us, |seat| seat.drawn_us);
    let due_us = seating.pace.for_answers(open, asked_us);
    let given_up_us = due_us.min(open.expires_us - BACKED_UNTIL_LEFT_US);
    let first_count = first_seats(seating.rules, open).count();
    let is_refused = honest_passes(seating.rules, open) > 0
        || (seating.now_us >= given_up_us && 2 * first_passes(seating.rules, open) >= first_count);
    let is_outvoted =
        passes >= seating.rules.majority() || (is_refused && seating.hopeful(&open.backers) == 0);
    match is_outvoted {
        true => Step::Close(Decision::Reject),
        false if seating.now_us >= due_us => Step::Expire,
        false => Step::Wait,
    }
}

fn is_log_silent(seating: &Seating, open: &OpenBlock) -> bool {
    let long_wait_us = 3 * patience_us(seating.rules);
    open.backers.len() >= UNLIKELY_SILENCE
        && open.backers.iter().all(|seat| seat.answer == Answer::Awaited)
        && open.backers.iter().any(|seat| seating.now_us < seat.drawn_us + long_wait_us)
}

/// Silence is replaced by two draws, since it costs a wait each time. It counts for nothing, since
/// the silent may be dead or censored, so a block that they hold up is rejected only by honest passes.
fn by_count(seating: &Seating, open: &OpenBlock) -> Step {
    let (rules, backers) = (seating.rules, usize::from(seating.rules.backers));
    let (vouches, passes) = (count(open, Answer::Reported), count(open, Answer::Passed));
    let missing = backers.saturating_sub(vouches);
    if missing == 0 {
        return Step::Backed;
    }
    let (awaited, hopeful) = (count(open, Answer::Awaited), seating.hopeful(&open.backers));
    let is_held_up = hopeful < awaited;
    // Liars answer first, so one honest pass is not enough while vouches may be on their way.
    let is_refused = honest_passes(rules, open) >= if hopeful == 0 { 1 } else { backers };
    if first_passes(rules, open) > FURTHER_BACKERS || (is_held_up && is_refused) {
        return Step::Close(Decision::Reject);
    }
    let wanted = match is_held_up {
        true => 2 * missing + spare_backers(rules),
        false if open.backers.is_empty() => missing + spare_backers(rules),
        false => missing,
    };
    // One that most pass on would otherwise take a height for every few of them.
    let wanted = if passes > vouches + hopeful + 1 { wanted.max(2 * passes) } else { wanted };
    let most = backers + if is_held_up { BACKERS_MAX } else { FURTHER_BACKERS };
    let left = most.saturating_sub(vouches + passes + awaited);
    Step::Draw(Role::Backer, wanted.saturating_sub(hopeful).min(left))
}

fn by_margin(seating: &Seating, open: &OpenBlock, margin: u16) -> Step {
    let seats = || open.backers.iter().filter(|seat| seat.answer != Answer::Lapsed);
    let has_vouched = |seat: &Seat| seat.answer == Answer::Reported;
    if has_margin(margin, &seats().copied().collect::<Vec<_>>(), has_vouched) {
        return Step::Backed;
    }
    // Liars answer first, so a seat that is still awaited counts for the block here.
    let not_passed = |seat: &Seat| (seat.answer != Answer::Passed).then_some(APPROVAL_WEIGHT);
    let Margin::ShortBy(short_of_rejection) =
        sampling::margin(REJECTING_MARGIN, seats().map(not_passed))
    else {
        return Step::Close(Decision::Reject);
    };
    let (vouches, passes) = (count(open, Answer::Reported), count(open, Answer::Passed));
    // With no one left to wait for, the silent must not keep a good block open until it expires.
    let is_exhausted = seats().count() >= BACKERS_MAX && seating.hopeful(&open.backers) == 0;
    if 2 * vouches > BACKERS_MAX
        || (is_exhausted && vouches > passes && 5 * vouches > 2 * BACKERS_MAX)
    {
        return Step::Backed;
    }
    if 2 * passes >= BACKERS_MAX {
        return Step::Close(Decision::Reject);
    }
    let doublings = waits(&open.backers, 2 * patience_us(seating.rules)).min(3);
    let to_back = seats_to_back(seating, seats().copied().collect(), margin, doublings);
    let to_back = to_back.min(most_while_unheard(seating, open, margin));
    // A block that looks bad gets no more draws than it would take to reject it.
    let hopeful = seating.hopeful(&open.backers);
    let to_reject = short_of_rejection as usize / usize::from(APPROVAL_WEIGHT) + SPARE_PASSES;
    let to_reject = to_reject.saturating_sub(hopeful);
    let to_reject = if passes > vouches + hopeful { to_reject } else { to_reject << doublings };
    let left = BACKERS_MAX.saturating_sub(seats().count());
    Step::Draw(Role::Backer, to_back.min(to_reject.saturating_sub(hopeful)).min(left))
}

/// What the nearer walk lacks if the seats that are still fresh vouch. Once anyone is against the
/// block, a third of its seats are taken to be, whether or not they have shown it yet.
fn seats_to_back(seating: &Seating, mut seats: Vec<Seat>, margin: u16, doublings: usize) -> usize {
    let Seating { rules, now_us, .. } = *seating;
    let is_fresh = |seat: &Seat| {
        seat.is_expected()
            && (now_us < seat.drawn_us + seat_patience_us(rules, seat, false)
                || !has_outrun_forecast(rules, seat, now_us))
    };
    let has_vouched = |seat: &Seat| seat.answer == Answer::Reported;
    let against = || seats.iter().filter(|seat| !has_vouched(seat) && !is_fresh(seat));
    let is_opposed = against().any(|seat| seat.unsuspected_weight.is_some());
    let unshown = if is_opposed { (seats.len() / 3).saturating_sub(against().count()) } else { 0 };
    let hoped_for = seats.iter_mut().filter(|seat| is_fresh(seat)).skip(unshown);
    hoped_for.for_each(|seat| seat.answer = Answer::Reported);
    let lacking = walks::seats_lacking(margin + spare_backers(rules) as u16, &seats, has_vouched);
    if is_opposed { lacking << doublings } else { lacking }
}

/// When most of many backers are silent, the log is more likely at fault than they are, and a full
/// round would only add to the work that it then releases.
fn most_while_unheard(seating: &Seating, open: &OpenBlock, margin: u16) -> usize {
    let is_waited_out = |seat: &Seat| seating.now_us >= seat.drawn_us + patience_us(seating.rules);
    let silent = open.backers.iter().filter(|s| s.answer == Answer::Awaited && is_waited_out(s));
    let answers = count(open, Answer::Reported) + count(open, Answer::Passed);
    if open.backers.len() < MANY_BACKERS || 4 * silent.count() <= 5 * answers {
        return usize::MAX;
    }
    if open.backers.last().is_some_and(is_waited_out) { margin.into() } else { 0 }
}
