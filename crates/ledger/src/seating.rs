//! Who may be drawn, how long they are waited for, and how many checkers (B3, S1, S3).
//!
//! Every draw is work for a lane. Silence that comes from busy lanes must therefore not lead to
//! more draws, or a passing overload would feed itself for ever.

use crate::{Answer, BenchCause, OpenBlock, SECOND_US, Seat, Validator, roster::Roster};
use lattice_protocol::{Digest, Role, Rules, ValidatorId};
use lattice_rules::sampling::{self, APPROVAL_WEIGHT, Draw};
use std::collections::HashMap;

/// No round of checkers is more than this many times `checkers`.
const LARGEST_ROUND: usize = 4;
/// Leaders who know a coming seed could have just the honest checkers that it draws left out. So a
/// validator is passed over only after it has been out for this many heights, which is 12 terms.
const HEIGHTS_UNTIL_PASSED_OVER: u8 = 48;
/// A block with this long to live stops waiting for its last few checkers. Doing so any sooner, or
/// for more of them, makes a backlog grow.
const LAST_CHANCE_US: u64 = 10 * SECOND_US;
const LAST_SEATS: usize = 2;

/// How long a seat may stay silent before others are drawn: a slow machine's run of the heaviest
/// block that may be backed, and the way to the log.
pub(crate) fn patience_us(rules: &Rules) -> u64 {
    2 * rules.back_limit_us + SECOND_US
}

/// These come in pairs, since a slow checker takes two more to outweigh (S2).
fn spare_checkers(rules: &Rules) -> usize {
    (rules.checkers / 15 * 2).into()
}

/// The validators that one height's draws are made from.
pub(crate) struct Drawable {
    /// By validator.
    flags: Vec<bool>,
    /// By validator: it is left out, but too recently to be passed over. Its seat lapses at once.
    is_newly_out: Vec<bool>,
    silence_weight: u8,
    /// The last draw that each shard has begun in each role.
    begun: HashMap<(u16, Role), u16>,
    /// Blocks are waiting for their lanes to have room.
    pub has_backlog: bool,
}

impl Drawable {
    /// S1 and S3. Those left out who may be honest raise the liars' share of the rest, so there is
    /// one limit for them all. Whoever could open another dispute comes before the absent.
    pub fn new(rules: &Rules, roster: &Roster, openers: &[ValidatorId], has_backlog: bool) -> Self {
        let those = |test: fn(&Validator) -> bool| {
            (0..rules.validators).filter(move |&id| test(roster.get(id)))
        };
        let is_unconfirmed =
            |v: &Validator| v.benched.is_some_and(|bench| bench.cause == BenchCause::Unconfirmed);
        let mut flags: Vec<bool> =
            roster.validators().iter().map(|v| v.benched.is_none()).collect();
        let mut maybe_honest: Vec<ValidatorId> = those(is_unconfirmed).collect();
        for id in openers.iter().copied().chain(those(|v| v.absent.is_some())) {
            if maybe_honest.len() < roster.left_out_max()
                && std::mem::take(&mut flags[usize::from(id)])
            {
                maybe_honest.push(id);
            }
        }
        let (passed_over, newly_out): (Vec<ValidatorId>, Vec<ValidatorId>) = (maybe_honest.iter())
            .partition(|&&id| roster.get(id).heights_out > HEIGHTS_UNTIL_PASSED_OVER);
        let mut is_newly_out = vec![false; flags.len()];
        newly_out.into_iter().for_each(|id| is_newly_out[usize::from(id)] = true);
        let silence_weight = sampling::silence_weight(rules, passed_over.len());
        Self { flags, is_newly_out, silence_weight, begun: HashMap::new(), has_backlog }
    }

    pub fn count(&self) -> usize {
        self.flags.iter().filter(|&&flag| flag).count()
    }

    /// For each validator, whether it may be drawn for this block in this role.
    pub fn candidates(&self, open: &OpenBlock, role: Role) -> Vec<bool> {
        Self::unseated(self.flags.clone(), open, role)
    }

    fn unseated(mut eligible: Vec<bool>, open: &OpenBlock, role: Role) -> Vec<bool> {
        // Those who passed may check: leaving them out would thin the honest share of the draw.
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        let seated = seats.iter().map(|seat| seat.validator);
        for validator in seated.chain(open.evidence.iter().map(|report| report.validator)) {
            eligible[usize::from(validator)] = false;
        }
        eligible
    }

    /// A block's first checkers are `count` more than it takes to outweigh the lapsed among them.
    pub fn draw(
        &mut self,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
        drawn_us: u64,
    ) {
        let is_first_check = role == Role::Checker && open.checkers.is_empty();
        let approval = usize::from(APPROVAL_WEIGHT);
        let mut short = count * approval;
        while short > 0 {
            let drawn = self.take(open, role, short.div_ceil(approval), beacon);
            let lapsed = drawn.iter().filter(|&&id| self.is_newly_out[usize::from(id)]).count();
            short = match is_first_check && !drawn.is_empty() {
                true => (short + lapsed * usize::from(self.silence_weight))
                    .saturating_sub((drawn.len() - lapsed) * approval),
                false => 0,
            };
            let seat = |validator: ValidatorId| {
                let answer = if self.is_newly_out[usize::from(validator)] {
                    Answer::Lapsed
                } else {
                    Answer::Awaited
                };
                Seat { validator, drawn_us, silence_weight: self.silence_weight, answer }
            };
            let seats = if role == Role::Backer { &mut open.backers } else { &mut open.checkers };
            seats.extend(drawn.into_iter().map(seat));
        }
    }

    fn take(
        &mut self,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
    ) -> Vec<ValidatorId> {
        let flags = self.flags.iter().zip(&self.is_newly_out);
        let flags =
            flags.map(|(&is_in, &is_newly_out)| is_in || (is_newly_out && role == Role::Checker));
        let (eligible, shard) = (Self::unseated(flags.collect(), open, role), open.block.shard);
        let draw = open.draw.get_or_insert_with(|| {
            let nth = self.begun.entry((shard, role)).and_modify(|nth| *nth += 1).or_default();
            Draw::new(role, shard, *nth, beacon)
        });
        draw.take(count, eligible)
    }
}

/// Judges a block's seats at one height.
pub(crate) struct Seating<'a> {
    pub rules: &'a Rules,
    pub roster: &'a Roster,
    pub now_us: u64,
}

impl Seating<'_> {
    /// A busy holder is waited for in proportion to the draws that it would take to outweigh it.
    /// Those are many only when the faulty are mostly left out, so liars cannot stretch it far.
    fn is_overdue(&self, seat: &Seat, at_us: u64) -> bool {
        let is_busy = self.roster.get(seat.validator).answered_us > seat.drawn_us;
        let approval = u64::from(APPROVAL_WEIGHT);
        let weight = if is_busy { approval + u64::from(seat.silence_weight) } else { approval };
        let patience_us = patience_us(self.rules) * weight / approval;
        seat.answer == Answer::Awaited && at_us >= seat.drawn_us + patience_us
    }

    /// V3: only an accepted block shows that a seat could have been answered.
    pub fn missed_seats(&self, accepted: &OpenBlock) -> Vec<Seat> {
        // A backer's duty ends with the backing, so it had only until checkers were drawn.
        let backed_us = accepted.checkers.first().map_or(self.now_us, |seat| seat.drawn_us);
        // Later rounds of a contested block are served when lanes have time.
        let first_round =
            accepted.backers.iter().take_while(|seat| Some(seat.drawn_us) == accepted.started_us());
        let backers = first_round.filter(|seat| self.is_overdue(seat, backed_us));
        let checkers = accepted.checkers.iter().filter(|seat| self.is_overdue(seat, self.now_us));
        backers.chain(checkers).copied().collect()
    }

    /// How many of these seats are awaited and not overdue.
    pub fn hopeful(&self, seats: &[Seat]) -> usize {
        let awaited = seats.iter().filter(|seat| seat.answer == Answer::Awaited);
        awaited.filter(|seat| !self.is_overdue(seat, self.now_us)).count()
    }

    /// Enough to make up a margin that is `short`. Each round has twice as much to spare as the
    /// last, since a third that picks its silences could otherwise hold a block off for all its
    /// life. Behind a backlog there are no spares, and doubling starts a round later.
    pub fn checkers_to_draw(&self, open: &OpenBlock, short: u32, has_backlog: bool) -> usize {
        let checkers = usize::from(self.rules.checkers);
        let rounds = || open.checkers.chunk_by(|a, b| a.drawn_us == b.drawn_us);
        let Some(last_round) = rounds().next_back() else {
            return checkers + if has_backlog { 0 } else { spare_checkers(self.rules) };
        };
        if self.now_us < last_round[0].drawn_us + patience_us(self.rules) {
            return 0;
        }
        let (approval, silence) =
            (usize::from(APPROVAL_WEIGHT), usize::from(last_round[0].silence_weight));
        let approvals =
            |seats: &[Seat]| seats.iter().filter(|s| s.answer == Answer::Reported).count();
        let (seats, hopeful) = (open.checkers.len(), self.hopeful(&open.checkers));
        let is_last_chance =
            hopeful <= LAST_SEATS && self.now_us + LAST_CHANCE_US >= open.expires_us;
        let hopeful = if is_last_chance { 0 } else { hopeful };
        let short = (short as usize).saturating_sub(hopeful * (approval + silence));
        let few = checkers.div_ceil(4);
        // So much silence points at the block or the log, and more checkers would only add to it.
        if short > 0 && last_round.len() >= few && approvals(last_round) * 4 < last_round.len() {
            return few;
        }
        let silent = seats - approvals(&open.checkers) - hopeful;
        let gain = ((seats - silent) * approval).saturating_sub(silent * silence);
        let at_this_rate = (short * seats).div_ceil(gain.max(seats * approval / 3));
        let doublings = (rounds().count() - 1).saturating_sub(has_backlog.into()).min(4);
        ((3 * at_this_rate).div_ceil(2) << doublings).min(LARGEST_ROUND * checkers)
    }
}
