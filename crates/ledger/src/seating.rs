//! Who may be drawn, how many backers and checkers, and when (B1, B3, S1, S3).
//!
//! Every draw is work for a lane. Silence that comes from busy lanes must therefore not lead to
//! more draws, or a passing overload would feed itself for ever.

use crate::{Answer, BenchCause, OpenBlock, SECOND_US, Seat, blocks::Blocks, roster::Roster};
use lattice_protocol::{Digest, Role, Rules, ValidatorId};
use lattice_rules::{
    k,
    sampling::{self, APPROVAL_WEIGHT, Draw},
};

/// Draws allowed beyond the first `backers`.
const FURTHER_BACKERS: usize = 17;
/// A validator that is answering other blocks gets this many times the patience.
const BUSY_PATIENCE: u64 = 3;
/// When this many backers are all silent, the fault is more likely the log's than theirs.
const UNLIKELY_SILENCE: usize = 5;

/// How long a seat may stay silent before others are drawn: a slow machine's run of the heaviest
/// block that may be backed, and the way to the log.
fn patience_us(rules: &Rules) -> u64 {
    2 * rules.back_limit_us + SECOND_US
}

/// Drawn at once, so that the slowest machines are not waited for. Whoever vouches cannot check,
/// so a network with few validators to spare draws none.
fn spare_backers(rules: &Rules) -> usize {
    (rules.backers * 2 / 3).min((rules.validators - rules.backers - rules.checkers) / 8).into()
}

/// These come in pairs, since a slow checker takes two more to outweigh (S2).
fn spare_checkers(rules: &Rules) -> usize {
    (rules.checkers / 15 * 2).into()
}

/// The validators that draws are made from.
pub(crate) struct Drawable {
    /// By validator.
    flags: Vec<bool>,
    silence_weight: u8,
}

impl Drawable {
    /// S1 and S3. Those left out who may be honest raise the liars' share of the rest, so there is
    /// one limit for them all. Whoever could open another dispute comes before the absent.
    pub fn new(rules: &Rules, roster: &Roster, blocks: &Blocks) -> Self {
        let validators = || (0..rules.validators).map(|id| (id, roster.get(id)));
        let mut flags: Vec<bool> = validators().map(|(_, v)| v.benched.is_none()).collect();
        let causes = validators().filter_map(|(_, v)| v.benched.map(|bench| bench.cause));
        let mut maybe_honest = causes.filter(|&cause| cause == BenchCause::Unconfirmed).count();
        let mut openers: Vec<(u64, ValidatorId)> =
            blocks.disputes().filter_map(|(_, d)| Some((d.number, d.opener?))).collect();
        openers.sort_unstable();
        let absent = validators().filter(|(_, v)| v.absent.is_some()).map(|(id, _)| id);
        for id in openers.into_iter().map(|(_, opener)| opener).chain(absent) {
            if maybe_honest < roster.left_out_max() && std::mem::take(&mut flags[usize::from(id)]) {
                maybe_honest += 1;
            }
        }
        Self { flags, silence_weight: sampling::silence_weight(rules, maybe_honest) }
    }

    pub fn count(&self) -> usize {
        self.flags.iter().filter(|&&flag| flag).count()
    }

    /// For each validator, whether it may be drawn for this block in this role.
    pub fn candidates(&self, open: &OpenBlock, role: Role) -> Vec<bool> {
        let mut eligible = self.flags.clone();
        // Those who passed may check: leaving them out would thin the honest share of the draw.
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        let seated = seats.iter().map(|seat| seat.validator);
        for validator in seated.chain(open.evidence.iter().map(|report| report.validator)) {
            eligible[usize::from(validator)] = false;
        }
        eligible
    }

    pub fn draw(
        &self,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
        drawn_us: u64,
    ) {
        let (eligible, block) = (self.candidates(open, role), open.reference);
        let draw = open.draw.get_or_insert_with(|| Draw::new(role, &block, beacon));
        let (silence_weight, answer) = (self.silence_weight, Answer::Awaited);
        let drawn = draw.take(count, eligible).into_iter();
        let seats = if role == Role::Backer { &mut open.backers } else { &mut open.checkers };
        seats.extend(drawn.map(|validator| Seat { validator, drawn_us, silence_weight, answer }));
    }
}

/// Judges a block's seats at one height.
pub(crate) struct Seating<'a> {
    pub rules: &'a Rules,
    pub roster: &'a Roster,
    pub now_us: u64,
}

impl Seating<'_> {
    fn is_overdue(&self, seat: &Seat, at_us: u64) -> bool {
        let is_busy = self.roster.get(seat.validator).answered_us > seat.drawn_us;
        let patience_us = patience_us(self.rules) * if is_busy { BUSY_PATIENCE } else { 1 };
        seat.answer == Answer::Awaited && at_us >= seat.drawn_us + patience_us
    }

    /// V3: only an accepted block shows that a seat could have been answered.
    pub fn missed_seats(&self, accepted: &OpenBlock) -> Vec<Seat> {
        // A backer's duty ends with the backing, so it had only until checkers were drawn.
        let backed_us = accepted.checkers.first().map_or(self.now_us, |seat| seat.drawn_us);
        let backers = accepted.backers.iter().filter(|seat| self.is_overdue(seat, backed_us));
        let checkers = accepted.checkers.iter().filter(|seat| self.is_overdue(seat, self.now_us));
        backers.chain(checkers).copied().collect()
    }

    /// A lapsed seat says nothing about the block, and uses up no draw.
    pub fn backer_draws_left(&self, open: &OpenBlock) -> usize {
        let used = open.backers.iter().filter(|seat| seat.answer != Answer::Lapsed).count();
        let undrawn = usize::from(self.rules.validators) - open.backers.len();
        (usize::from(self.rules.backers) + FURTHER_BACKERS - used).min(undrawn)
    }

    /// A pass is replaced by one draw. Silence is replaced by two, since it costs a wait each time.
    pub fn backers_to_draw(&self, open: &OpenBlock) -> usize {
        let is_awaited = |seat: &&Seat| seat.answer == Answer::Awaited;
        let awaited = || open.backers.iter().filter(is_awaited);
        let long_wait_us = BUSY_PATIENCE * patience_us(self.rules);
        if awaited().count() == open.backers.len()
            && open.backers.len() >= UNLIKELY_SILENCE
            && awaited().any(|seat| self.now_us < seat.drawn_us + long_wait_us)
        {
            return 0;
        }
        let missing = usize::from(self.rules.backers) - open.reports_as(Role::Backer).count();
        let overdue = awaited().filter(|seat| self.is_overdue(seat, self.now_us)).count();
        let wanted = if overdue > 0 { 2 * missing } else { missing } + spare_backers(self.rules);
        wanted.saturating_sub(awaited().count() - overdue).min(self.backer_draws_left(open))
    }

    /// Enough to make up a margin that is `short` at the response rate seen, with half to spare.
    pub fn checkers_to_draw(&self, open: &OpenBlock, short: u32) -> usize {
        let checkers = usize::from(self.rules.checkers);
        let Some(last) = open.checkers.last() else {
            return checkers + spare_checkers(self.rules);
        };
        if self.now_us < last.drawn_us + patience_us(self.rules) {
            return 0;
        }
        let (approval, silence) = (usize::from(APPROVAL_WEIGHT), usize::from(last.silence_weight));
        let seats = open.checkers.len();
        let count = |answer| open.checkers.iter().filter(|seat| seat.answer == answer).count();
        let overdue =
            open.checkers.iter().filter(|seat| self.is_overdue(seat, self.now_us)).count();
        let (hopeful, silent) = (count(Answer::Awaited) - overdue, count(Answer::Lapsed) + overdue);
        let short = (short as usize).saturating_sub(hopeful * (approval + silence));
        // So much silence points at the block or the log, and more checkers would only add to it.
        if short > 0 && count(Answer::Reported) * 4 < seats {
            return checkers * k!(TRICKLE, 27) as usize / 100 + 1;
        }
        let gain = ((seats - silent) * approval).saturating_sub(silent * silence);
        (3 * short * seats).div_ceil(2 * gain.max(seats * approval / 3))
    }
}
