//! When seats should be answered, going by their holders' speed and other seats (B7).
//!
//! A forecast only sizes draws. It decides no margin, so a liar who bends it costs some work at most.

use super::{
    Answer, OpenBlock, Phase, SECOND_US, Seat, blocks::Blocks, lanes::sure_lanes, ratios::Ratios,
    seating::Seating, walks::has_margin,
};
use lattice_protocol::{Rules, ValidatorId};
use lattice_rules::Log2;

/// From a draw to its holder's lane, and from there back into the log.
const ROUND_TRIP_US: u64 = SECOND_US * 3 / 10;
/// A machine that claims to be slower is expected to keep up with one this slow.
const WIDEST_RATIO: Log2 = Log2::of_fraction(4, 1);
/// Fewer answers than this say nothing about the silent.
const TELLING_ANSWERS: usize = 4;

/// How much the lanes have to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    /// So little that draws may be spent on speed.
    Slack,
    Busy,
    /// Blocks are waiting for them to have room.
    Backlog,
}

impl Load {
    /// Whether a round is sized in the hope of this seat's answer. Under load the quiet are mostly
    /// busy, and replacing them would make it worse.
    pub(crate) fn hopes_for(self, seat: &Seat, is_holder_quiet: bool) -> bool {
        seat.is_expected() && !(self == Self::Slack && is_holder_quiet)
    }
}

pub(crate) struct Timetable {
    pub now_us: u64,
    /// By validator: its ratio at its usual probe, or 1 if it has none.
    ratios: Vec<Log2>,
    /// By validator: when the last seat that it holds is due.
    last_due_us: Vec<u64>,
    /// How many lanes each is counted on to have.
    lanes: u64,
    /// What the expected seats would take a median machine.
    work_us: u64,
}

impl Timetable {
    pub(crate) fn new(seating: &Seating, blocks: &Blocks, ratios: &Ratios) -> Self {
        let Seating { rules, roster, now_us, .. } = *seating;
        let ratio = |id| {
            let known = ratios.calibration(id, ratios.reference());
            known.map_or(Log2::default(), |it| it.ratio(it.profile.probe).within(WIDEST_RATIO))
        };
        let mut timetable = Self {
            now_us,
            ratios: (0..rules.validators).map(ratio).collect(),
            last_due_us: vec![0; rules.validators.into()],
            lanes: sure_lanes(rules, roster.validators()),
            work_us: 0,
        };
        for open in blocks.under_way() {
            let length_us = length_us(rules, open);
            for seat in current_seats(open).iter().filter(|seat| seat.answer == Answer::Awaited) {
                timetable.book(seat);
                timetable.work_us += if seat.is_expected() { length_us } else { 0 };
            }
        }
        timetable
    }

    /// Whether so many validators have little enough to do that more seats would not delay the rest.
    pub(crate) fn has_slack(&self, rules: &Rules, validators: usize) -> bool {
        self.work_us < validators as u64 * self.lanes * rules.back_limit_us * 9 / 20
    }

    /// How long `holder` would take to reach a new block of this length, and to run it.
    pub(crate) fn wait_us(&self, holder: ValidatorId, length_us: u64) -> u64 {
        let holder = usize::from(holder);
        let ahead_us = self.last_due_us[holder].saturating_sub(self.now_us + ROUND_TRIP_US);
        ahead_us / self.lanes + self.ratios[holder].scale(length_us.try_into().unwrap_or(u32::MAX))
    }

    /// When its answer would then be logged.
    pub(crate) fn due_us(&self, holder: ValidatorId, length_us: u64) -> u64 {
        self.now_us + ROUND_TRIP_US + self.wait_us(holder, length_us)
    }

    pub(crate) fn book(&mut self, seat: &Seat) {
        let last_us = &mut self.last_due_us[usize::from(seat.validator)];
        *last_us = seat.due_us.max(*last_us);
    }
}

/// The highest report, since liars answer first and would gain by forecasts that are too short. A
/// block that is not yet backed is taken to be a usual one.
pub(crate) fn length_us(rules: &Rules, open: &OpenBlock) -> u64 {
    match open.phase {
        Phase::Backing => rules.back_limit_us * 2 / 5,
        _ => {
            let highest_us = open.evidence.iter().map(|report| report.estimate_us).max();
            highest_us.unwrap_or(0).min(rules.back_limit_us).max(rules.floor_us)
        }
    }
}

/// How many of `seats` are worth drawing, and at least `least`. More can make up the margin without
/// the slowest, but each is a run and a report for every node to check. So a seat must save a
/// hundredth of `back_limit`, and a block that would be in good time anyway gets none.
pub(crate) fn seats_worth_drawing(
    rules: &Rules,
    open: &OpenBlock,
    seats: &[Seat],
    least: usize,
    is_hoped_for: impl Fn(&Seat) -> bool,
) -> usize {
    let good_time_us = open.logged_us + rules.back_limit_us * 13 / 5;
    let mut dues_us: Vec<u64> = seats.iter().map(|seat| seat.due_us.max(good_time_us)).collect();
    dues_us.sort_unstable();
    dues_us.dedup();
    // A little to spare, since forecasts are rough.
    let needed = rules.checkers + rules.checkers / 30;
    let cost_us = |&count: &usize| {
        let is_too_soon = |&by_us: &u64| {
            !has_margin(needed, &seats[..count], |seat| is_hoped_for(seat) && seat.due_us <= by_us)
        };
        let done_us = dues_us.get(dues_us.partition_point(is_too_soon)).unwrap_or(&u64::MAX);
        done_us.saturating_add(count as u64 * rules.back_limit_us / 100)
    };
    (least..=seats.len()).step_by(2).min_by_key(cost_us).unwrap_or(least)
}

/// Whether the silence of so many checkers is their own: about as many have answered, which a third
/// could not. Otherwise the block is longer than its backers say, or the log is at fault.
pub(crate) fn is_telling(open: &OpenBlock, silent: usize) -> bool {
    // Suspects who censor would otherwise put the honest in their place by answering.
    let is_heard = |seat: &&Seat| seat.answer == Answer::Reported && !seat.was_doubted;
    let answered = open.checkers.iter().filter(is_heard).count();
    answered >= TELLING_ANSWERS && 5 * answered >= 4 * silent
}

/// The holders of seats that are well past due.
pub(crate) fn quiet_holders(open: &OpenBlock, now_us: u64) -> Vec<ValidatorId> {
    let is_past_due = |seat: &&Seat| {
        let grace_us = (seat.due_us - seat.drawn_us) / 4 + ROUND_TRIP_US / 2;
        seat.answer == Answer::Awaited && now_us > seat.due_us + grace_us
    };
    let silent: Vec<_> = open.checkers.iter().filter(is_past_due).map(|s| s.validator).collect();
    if is_telling(open, silent.len()) { silent } else { Vec::new() }
}

fn current_seats(open: &OpenBlock) -> &[Seat] {
    if open.checkers.is_empty() { &open.backers } else { &open.checkers }
}
