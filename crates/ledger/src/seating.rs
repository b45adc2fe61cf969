//! Who may be drawn, how long they are waited for, and how many checkers (B3, S1, S3).
//!
//! Every draw is work for a lane. Silence that comes from busy lanes must therefore not lead to
//! more draws, or a passing overload would feed itself for ever.

use crate::{
    Answer, BenchCause, OpenBlock, SECOND_US, Seat, Validator, pace::Pace,
    punctuality::HEIGHTS_OF_NOTICE, roster::Roster, walks,
};
use lattice_protocol::{Digest, Role, Rules, ValidatorId};
use lattice_rules::sampling::{self, APPROVAL_WEIGHT, Draw};
use std::collections::HashMap;

/// No round of checkers is more than this many times `checkers`.
const LARGEST_ROUND: usize = 4;
/// A block with this long to live has no time for long patience, and gives up on late seats.
const AGEING_US: u64 = 25 * SECOND_US;
/// A block with this long to live stops waiting for its last few checkers. Doing so any sooner, or
/// for more of them, makes a backlog grow.
const LAST_CHANCE_US: u64 = 10 * SECOND_US;
const LAST_SEATS: usize = 2;

/// How long a seat may stay silent before others are drawn: a slow machine's run of the heaviest
/// block that may be backed, and the way to the log.
pub(crate) fn patience_us(rules: &Rules) -> u64 {
    2 * rules.back_limit_us + SECOND_US
}

/// A seat is waited for the longer, the more draws it would take to outweigh it. Liars can raise
/// that in the walk without suspects at no cost, so it counts only up to a limit.
pub(crate) fn seat_patience_us(rules: &Rules, seat: &Seat, is_busy: bool) -> u64 {
    let unsuspected_weight = seat.unsuspected_weight.unwrap_or(0).min(2 * APPROVAL_WEIGHT);
    let (approval, silence) = (APPROVAL_WEIGHT, seat.silence_weight.max(unsuspected_weight));
    let busy_us = patience_us(rules) * u64::from(approval + silence) / u64::from(approval);
    if is_busy { busy_us } else { busy_us / 2 }
}

/// These come in pairs, since a slow checker takes two more to outweigh (S2).
fn spare_checkers(rules: &Rules) -> usize {
    (rules.checkers / 15 * 2).into()
}

/// What a draw makes of a validator.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Present,
    /// It is drawn only as a checker.
    Absent,
    /// It is left out, but too recently to be passed over. Its checker's seat lapses at once.
    NewlyOut,
    Out,
}

/// The validators that one height's draws are made from.
pub(crate) struct Drawable {
    /// By validator.
    statuses: Vec<Status>,
    /// By validator: the second walk skips it.
    is_suspect: Vec<bool>,
    silence_weight: u8,
    unsuspected_weight: u8,
    /// The last draw that each shard has begun in each role.
    begun: HashMap<(u16, Role), u16>,
    /// Blocks are waiting for their lanes to have room.
    pub has_backlog: bool,
}

impl Drawable {
    /// S1 and S3 to S5. Those left out or skipped who may be honest raise the liars' share of the
    /// rest, so there is one limit for them all. Whoever could open another dispute comes first.
    pub fn new(rules: &Rules, roster: &Roster, openers: &[ValidatorId], has_backlog: bool) -> Self {
        let those = |test: fn(&Validator) -> bool| {
            (0..rules.validators).filter(move |&id| test(roster.get(id)))
        };
        let is_unconfirmed =
            |v: &Validator| v.benched.is_some_and(|bench| bench.cause == BenchCause::Unconfirmed);
        let status =
            |v: &Validator| if v.benched.is_some() { Status::Out } else { Status::Present };
        let mut statuses: Vec<Status> = roster.validators().iter().map(status).collect();
        let unbenched_openers =
            openers.iter().copied().filter(|&id| roster.get(id).benched.is_none());
        let (mut left_out, mut passed_over) = (0, 0);
        for id in those(is_unconfirmed).chain(unbenched_openers).take(roster.left_out_max()) {
            let is_passed_over = roster.get(id).heights_out > HEIGHTS_OF_NOTICE;
            statuses[usize::from(id)] = if is_passed_over { Status::Out } else { Status::NewlyOut };
            (left_out, passed_over) = (left_out + 1, passed_over + usize::from(is_passed_over));
        }
        let absent = those(|v| v.absent.is_some() && v.heights_out == 0);
        for id in absent.take(roster.left_out_max() - left_out) {
            statuses[usize::from(id)] = Status::Absent;
        }
        let mut is_suspect = vec![false; statuses.len()];
        let suspects = those(|v| v.punctuality.was_suspect_at_notice())
            .filter(|&id| statuses[usize::from(id)] != Status::Out)
            .take(roster.left_out_max() - passed_over);
        let skipped = suspects.map(|id| is_suspect[usize::from(id)] = true).count();
        Self {
            statuses,
            is_suspect,
            silence_weight: sampling::silence_weight(rules, passed_over),
            unsuspected_weight: sampling::silence_weight(rules, passed_over + skipped),
            begun: HashMap::new(),
            has_backlog,
        }
    }

    /// How many lanes there are for the queue to fill. A suspect's own seats are not counted there,
    /// and half of its room goes to the others.
    pub fn count(&self) -> usize {
        let present = self.statuses.iter().zip(&self.is_suspect);
        let present = present.filter(|&(&status, _)| status == Status::Present);
        present.map(|(_, &is_suspect)| if is_suspect { 1 } else { 2 }).sum::<usize>() / 2
    }

    /// For each validator, whether it may be drawn for this block in this role.
    pub fn candidates(&self, open: &OpenBlock, role: Role) -> Vec<bool> {
        let is_drawn = |&status: &Status| match role {
            Role::Backer => status == Status::Present,
            _ => status != Status::Out,
        };
        let mut eligible: Vec<bool> = self.statuses.iter().map(is_drawn).collect();
        // Those who passed may check: leaving them out would thin the honest share of the draw.
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        let seated = seats.iter().map(|seat| seat.validator);
        for validator in seated.chain(open.evidence.iter().map(|report| report.validator)) {
            eligible[usize::from(validator)] = false;
        }
        eligible
    }

    /// A first draw for a margin goes on until the seats that are expected would give one of `count`.
    pub fn draw(
        &mut self,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
        drawn_us: u64,
    ) {
        let opens_a_margin = match role {
            Role::Backer => open.needs_margin && open.backers.is_empty(),
            _ => open.checkers.is_empty(),
        };
        let mut wanted = count;
        while wanted > 0 {
            let drawn = self.take(open, role, wanted, beacon);
            let seats = if role == Role::Backer { &mut open.backers } else { &mut open.checkers };
            seats.extend(drawn.iter().map(|&validator| self.seat(validator, role, drawn_us)));
            wanted = match opens_a_margin && !drawn.is_empty() {
                true => walks::approvals_lacking(count as u16, seats, Seat::is_expected),
                false => 0,
            };
        }
    }

    fn seat(&self, validator: ValidatorId, role: Role, drawn_us: u64) -> Seat {
        let status = self.statuses[usize::from(validator)];
        let is_suspect = self.is_suspect[usize::from(validator)];
        Seat {
            validator,
            drawn_us,
            silence_weight: if role == Role::Backer {
                APPROVAL_WEIGHT
            } else {
                self.silence_weight
            },
            unsuspected_weight: (!is_suspect).then_some(self.unsuspected_weight),
            was_absent: status == Status::Absent,
            is_late: false,
            answer: if status == Status::NewlyOut { Answer::Lapsed } else { Answer::Awaited },
        }
    }

    fn take(
        &mut self,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
    ) -> Vec<ValidatorId> {
        let (eligible, shard) = (self.candidates(open, role), open.block.shard);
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
    pub pace: Pace,
}

impl Seating<'_> {
    fn is_busy(&self, seat: &Seat) -> bool {
        self.roster.get(seat.validator).answered_us > seat.drawn_us
    }

    fn is_overdue(&self, seat: &Seat, at_us: u64) -> bool {
        let patience_us = seat_patience_us(self.rules, seat, self.is_busy(seat));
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
        seats
            .iter()
            .filter(|seat| seat.answer == Answer::Awaited && !self.is_overdue(seat, self.now_us))
            .count()
    }

    /// S5: the places of the checkers' seats that have just become late.
    pub fn newly_late(&self, open: &OpenBlock) -> Vec<usize> {
        let is_newly_late = |seat: &Seat| {
            let waits = 1 + u64::from(self.is_busy(seat));
            (seat.answer, seat.was_absent, seat.is_late) == (Answer::Awaited, false, false)
                && self.now_us >= seat.drawn_us + waits * patience_us(self.rules)
        };
        (0..open.checkers.len()).filter(|&place| is_newly_late(&open.checkers[place])).collect()
    }

    /// S5: whether a report now would clear a little suspicion. Only the first round counts, since
    /// liars could answer later ones when it no longer helps.
    pub fn is_prompt(&self, open: &OpenBlock, holder: ValidatorId) -> bool {
        let first_round = rounds(open).next().unwrap_or_default();
        let seat = first_round.iter().find(|seat| seat.validator == holder);
        seat.is_some_and(|seat| self.now_us < seat.drawn_us + patience_us(self.rules))
    }

    /// Enough for whichever walk is nearer its margin. Each round has twice as much to spare as the
    /// last, since a third that picks its silences could otherwise hold a block off for all its
    /// life. Behind a backlog there are no spares, and doubling starts a round later.
    pub fn checkers_to_draw(&self, open: &OpenBlock, has_backlog: bool) -> usize {
        let checkers = usize::from(self.rules.checkers);
        let Some(last_round) = rounds(open).next_back() else {
            return checkers + if has_backlog { 0 } else { spare_checkers(self.rules) };
        };
        if self.now_us < last_round[0].drawn_us + patience_us(self.rules) {
            return 0;
        }
        let is_ageing = self.now_us + AGEING_US >= open.expires_us;
        let is_hopeful = |seat: &Seat| {
            seat.is_expected()
                && !self.is_overdue(seat, self.now_us)
                && !(is_ageing && seat.is_late)
        };
        let is_last_chance = open.checkers.iter().filter(|seat| is_hopeful(seat)).count()
            <= LAST_SEATS
            && self.now_us + LAST_CHANCE_US >= open.expires_us;
        let will_approve =
            |seat: &Seat| seat.answer == Answer::Reported || (!is_last_chance && is_hopeful(seat));
        let lacking = walks::seats_lacking(self.rules.checkers, &open.checkers, will_approve);
        // A round costs a height, and here the largest one leaves no one to draw.
        let largest = LARGEST_ROUND * checkers;
        if lacking > 0 && self.pace.is_slow() && usize::from(self.rules.validators) <= largest {
            return largest;
        }
        let few = checkers.div_ceil(4);
        let approvals = last_round.iter().filter(|seat| seat.answer == Answer::Reported).count();
        // So much silence points at the block or the log, and more checkers would only add to it.
        if lacking > 0 && last_round.len() >= few && approvals * 4 < last_round.len() {
            return few;
        }
        let doublings = (rounds(open).count() - 1).saturating_sub(has_backlog.into()).min(4);
        ((3 * lacking).div_ceil(2) << doublings).min(largest)
    }
}

fn rounds(open: &OpenBlock) -> impl DoubleEndedIterator<Item = &[Seat]> {
    open.checkers.chunk_by(|a, b| a.drawn_us == b.drawn_us)
}
