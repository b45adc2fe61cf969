//! How long seats are waited for, and how many more checkers a block draws (B3).
//!
//! Every draw is work for a lane. Silence that comes from busy lanes must therefore not lead to
//! more draws, or a passing overload would feed itself for ever.

use super::{
    Answer, OpenBlock, SECOND_US, Seat,
    pace::Pace,
    roster::Roster,
    sampling::APPROVAL_WEIGHT,
    timetable::{self, Load},
    walks,
};
use lattice_protocol::{Rules, ValidatorId};

/// No round of checkers is more than this many times `checkers`.
pub(crate) const LARGEST_ROUND: usize = 4;
/// A block with this many times `checkers` stops drawing for speed. Censors can make most validators
/// quiet, and it would draw them all.
const MOST_IN_HASTE: usize = 5;
/// Behind a backlog, no round is more than this many times `checkers`.
const LARGEST_ROUND_IN_BACKLOG: usize = 2;
/// A block that has been under way for this many times the patience draws as if there were no
/// backlog. Few are, and another lean round could cost one its life.
const UNLUCKY_AFTER: u64 = 6;
/// A liar can stretch its own forecast, so none is honoured beyond this many times the patience.
const LONGEST_FORECAST: u64 = 4;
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

/// A slow lane with many seats is working through them, and replacing it would only add to the load.
pub(crate) fn has_outrun_forecast(rules: &Rules, seat: &Seat, now_us: u64) -> bool {
    let patience_us = patience_us(rules);
    now_us >= (seat.due_us + patience_us).min(seat.drawn_us + LONGEST_FORECAST * patience_us)
}

/// These come in pairs, since a slow checker takes two more to outweigh (S2).
fn spare_checkers(rules: &Rules) -> usize {
    (rules.checkers / 15 * 2).into()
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

    /// V3: only an accepted block shows that a seat could have been answered. A holder that has
    /// answered another since is not gone, but at worst a suspect.
    pub(crate) fn missed_seats(&self, accepted: &OpenBlock) -> Vec<Seat> {
        // A backer's duty ends with the backing, so it had only until checkers were drawn.
        let backed_us = accepted.checkers.first().map_or(self.now_us, |seat| seat.drawn_us);
        // Later rounds of a contested block are served when lanes have time.
        let first_round =
            accepted.backers.iter().take_while(|seat| Some(seat.drawn_us) == accepted.started_us());
        let backers = first_round.filter(|seat| self.is_overdue(seat, backed_us));
        let checkers = accepted.checkers.iter().filter(|seat| self.is_overdue(seat, self.now_us));
        backers.chain(checkers).filter(|seat| !self.is_busy(seat)).copied().collect()
    }

    /// How many of these seats are awaited and not overdue.
    pub(crate) fn hopeful(&self, seats: &[Seat]) -> usize {
        seats
            .iter()
            .filter(|seat| seat.answer == Answer::Awaited && !self.is_overdue(seat, self.now_us))
            .count()
    }

    /// S5: the places of the checkers' seats that have just become late.
    pub(crate) fn newly_late(&self, open: &OpenBlock) -> Vec<usize> {
        let is_late = |&place: &usize| {
            let seat = &open.checkers[place];
            seat.answer == Answer::Awaited && has_outrun_forecast(self.rules, seat, self.now_us)
        };
        let mut late: Vec<usize> = (0..open.checkers.len()).filter(is_late).collect();
        let is_telling = timetable::is_telling(open, late.len());
        late.retain(|&place| {
            is_telling && !open.checkers[place].was_absent && !open.checkers[place].is_late
        });
        late
    }

    /// S5: whether a report now would clear a little suspicion. Only the first round counts, since
    /// liars could answer later ones when it no longer helps.
    pub(crate) fn is_prompt(&self, open: &OpenBlock, holder: ValidatorId) -> bool {
        let first_round = rounds(open).next().unwrap_or_default();
        let seat = first_round.iter().find(|seat| seat.validator == holder);
        seat.is_some_and(|seat| self.now_us < seat.drawn_us + patience_us(self.rules))
    }

    /// Enough for whichever walk is nearer its margin. Each wait doubles what a round has to spare,
    /// since a third that picks its silences could otherwise hold a block off for all its life.
    /// Behind a backlog there are no spares, and doubling starts a wait later.
    pub(crate) fn checkers_to_draw(&self, open: &OpenBlock, load: Load) -> usize {
        let checkers = usize::from(self.rules.checkers);
        let room_for_haste = (MOST_IN_HASTE * checkers).saturating_sub(open.checkers.len());
        let load = if load == Load::Slack && room_for_haste == 0 { Load::Busy } else { load };
        let unlucky_us = open.started_us().unwrap_or(0) + UNLUCKY_AFTER * patience_us(self.rules);
        let has_backlog = load == Load::Backlog && self.now_us < unlucky_us;
        let Some(last_round) = rounds(open).next_back() else {
            return checkers + if has_backlog { 0 } else { spare_checkers(self.rules) };
        };
        let is_early = self.now_us < last_round[0].drawn_us + patience_us(self.rules);
        if is_early && load != Load::Slack {
            return 0;
        }
        let wanted = (3 * self.seats_lacking(open, load)).div_ceil(2);
        let most = checkers * if has_backlog { LARGEST_ROUND_IN_BACKLOG } else { LARGEST_ROUND };
        if is_early {
            return wanted.min(most).min(room_for_haste);
        }
        // A round costs a height, and here the largest one leaves no one to draw.
        let largest = LARGEST_ROUND * checkers;
        if wanted > 0 && self.pace.is_slow() && usize::from(self.rules.validators) <= largest {
            return largest;
        }
        let few = checkers.div_ceil(4);
        let approvals = last_round.iter().filter(|seat| seat.answer == Answer::Reported).count();
        // So much silence points at the block or the log, and more checkers would only add to it.
        if wanted > 0 && last_round.len() >= few && approvals * 4 < last_round.len() {
            return few;
        }
        (wanted
            << waits(&open.checkers, patience_us(self.rules))
                .saturating_sub(has_backlog.into())
                .min(4))
        .min(most)
    }

    fn seats_lacking(&self, open: &OpenBlock, load: Load) -> usize {
        let is_hopeful = |seat: &Seat| {
            load.hopes_for(seat, self.roster.get(seat.validator).is_quiet)
                && !(self.is_overdue(seat, self.now_us)
                    && has_outrun_forecast(self.rules, seat, self.now_us))
        };
        let hopeful = open.checkers.iter().filter(|seat| is_hopeful(seat)).count();
        let is_last_chance =
            hopeful <= LAST_SEATS && self.now_us + LAST_CHANCE_US >= open.expires_us;
        let will_approve =
            |seat: &Seat| seat.answer == Answer::Reported || (!is_last_chance && is_hopeful(seat));
        walks::seats_lacking(self.rules.checkers, &open.checkers, will_approve)
    }
}

fn rounds(open: &OpenBlock) -> impl DoubleEndedIterator<Item = &[Seat]> {
    open.checkers.chunk_by(|a, b| a.drawn_us == b.drawn_us)
}

/// How many rounds of these seats came at least `wait_us` after the last such round.
pub(crate) fn waits(seats: &[Seat], wait_us: u64) -> usize {
    let mut drawn_us: Vec<u64> = seats.iter().map(|seat| seat.drawn_us).collect();
    drawn_us.dedup_by(|later, earlier| *later < *earlier + wait_us);
    drawn_us.len().saturating_sub(1)
}
