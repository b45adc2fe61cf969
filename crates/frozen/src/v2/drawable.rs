//! Who may be drawn at one height, and what their seats weigh (S1, S3 to S6).

use super::{
    Answer, BenchCause, OpenBlock, Seat, Validator,
    blocks::Blocks,
    punctuality::HEIGHTS_OF_NOTICE,
    ratios::Ratios,
    sampling::{self, APPROVAL_WEIGHT, Draw},
    seating::{LARGEST_ROUND, Seating},
    timetable::{self, Load, Timetable},
    walks,
};
use lattice_protocol::{Digest, Role, Rules, ValidatorId};
use std::{cmp::Reverse, collections::HashMap};

const CALM_DISPUTES_MAX: usize = 3;

/// Disputes then need whatever time the lanes and the log have left, which forecasts do not know.
pub(crate) fn is_stormy(blocks: &Blocks) -> bool {
    blocks.disputes().count() > CALM_DISPUTES_MAX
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

pub(crate) struct Drawable {
    /// By validator.
    statuses: Vec<Status>,
    /// By validator: the second walk skips it.
    is_suspect: Vec<bool>,
    /// By validator: it is absent or a suspect now.
    is_doubted: Vec<bool>,
    /// By validator.
    is_quiet: Vec<bool>,
    /// How many vouches back a block.
    backers: usize,
    silence_weight: u8,
    unsuspected_weight: u8,
    /// How many more than the benched, openers and absent a draw of backers may pass over.
    room_to_pass_over: usize,
    /// The last draw that each shard has begun in each role.
    begun: HashMap<(u16, Role), u16>,
    timetable: Timetable,
    pub load: Load,
}

/// A draw under way. A copy can look ahead in it.
#[derive(Clone)]
struct Drawing<'a> {
    open: &'a OpenBlock,
    role: Role,
    draw: Draw,
    eligible: Vec<bool>,
    length_us: u64,
    seats: Vec<Seat>,
}

impl Drawable {
    /// S1 and S3 to S5. Those left out or skipped who may be honest raise the liars' share of the
    /// rest, so there is one limit for them all. Whoever could open another dispute comes first.
    pub(crate) fn new(
        seating: &Seating,
        blocks: &Blocks,
        ratios: &Ratios,
        openers: &[ValidatorId],
        has_backlog: bool,
    ) -> Self {
        let Seating { rules, roster, .. } = *seating;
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
        let present = statuses.iter().filter(|&&status| status == Status::Present).count();
        let timetable = Timetable::new(seating, blocks, ratios);
        Self {
            room_to_pass_over: (roster.left_out_max() + present).saturating_sub(statuses.len()),
            statuses,
            is_suspect,
            backers: rules.backers.into(),
            is_doubted: roster
                .validators()
                .iter()
                .map(|v| v.absent.is_some() || v.punctuality.is_suspect())
                .collect(),
            is_quiet: roster.validators().iter().map(|validator| validator.is_quiet).collect(),
            silence_weight: sampling::silence_weight(rules, passed_over),
            unsuspected_weight: sampling::silence_weight(rules, passed_over + skipped),
            begun: HashMap::new(),
            load: match has_backlog {
                true => Load::Backlog,
                false if !is_stormy(blocks) && timetable.has_slack(rules, present) => Load::Slack,
                false => Load::Busy,
            },
            timetable,
        }
    }

    /// How many lanes there are for the queue to fill. A suspect's own seats are not counted there,
    /// and half of its room goes to the others.
    pub(crate) fn count(&self) -> usize {
        let present = self.statuses.iter().zip(&self.is_suspect);
        let present = present.filter(|&(&status, _)| status == Status::Present);
        present.map(|(_, &is_suspect)| if is_suspect { 1 } else { 2 }).sum::<usize>() / 2
    }

    /// For each validator, whether it may be drawn for this block in this role.
    pub(crate) fn candidates(&self, open: &OpenBlock, role: Role) -> Vec<bool> {
        let is_drawn = |&status: &Status| match role {
            Role::Backer => status == Status::Present,
            _ => status != Status::Out,
        };
        let mut eligible: Vec<bool> = self.statuses.iter().map(is_drawn).collect();
        // Those who passed may check: leaving them out would thin the honest share of the draw.
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        // So may those who vouched beyond the first few, for the same reason. That is their approval.
        let reported = if role == Role::Backer { usize::MAX } else { self.backers };
        let seated = seats.iter().map(|seat| seat.validator);
        for validator in seated.chain(open.evidence.iter().take(reported).map(|it| it.validator)) {
            eligible[usize::from(validator)] = false;
        }
        eligible
    }

    fn is_hoped_for(&self, seat: &Seat) -> bool {
        seat.answer == Answer::Reported
            || self.load.hopes_for(seat, self.is_quiet[usize::from(seat.validator)])
    }

    /// A first draw for a margin goes on until the seats hoped for would give one of `count`.
    pub(crate) fn draw(
        &mut self,
        rules: &Rules,
        open: &mut OpenBlock,
        role: Role,
        count: usize,
        beacon: &Digest,
    ) {
        let mut drawing = self.begin(rules, open, role, beacon);
        let seated = drawing.seats.len();
        match (role, seated) {
            (Role::Checker, 0) => {
                self.extend_to_margin(&mut drawing, count);
                self.extend_for_speed(rules, &mut drawing);
            }
            (_, 0) if open.needs_margin => self.extend_to_margin(&mut drawing, count),
            (_, 0) if count > rules.backers.into() => {
                self.pass_over_laggards(&mut drawing);
                self.extend(&mut drawing, count);
            }
            _ => self.extend(&mut drawing, count),
        }
        drawing.seats[seated..].iter().for_each(|seat| self.timetable.book(seat));
        let Drawing { draw, seats, .. } = drawing;
        open.draw = Some(draw);
        *if role == Role::Backer { &mut open.backers } else { &mut open.checkers } = seats;
    }

    fn begin<'a>(
        &mut self,
        rules: &Rules,
        open: &'a OpenBlock,
        role: Role,
        beacon: &Digest,
    ) -> Drawing<'a> {
        let shard = open.block.shard;
        let draw = open.draw.clone().unwrap_or_else(|| {
            let nth = self.begun.entry((shard, role)).and_modify(|nth| *nth += 1).or_default();
            Draw::new(role, shard, *nth, beacon)
        });
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        let (eligible, length_us) =
            (self.candidates(open, role), timetable::length_us(rules, open));
        Drawing { open, role, draw, eligible, length_us, seats: seats.clone() }
    }

    fn extend(&self, drawing: &mut Drawing, count: usize) {
        for validator in drawing.draw.take(count, drawing.eligible.clone()) {
            drawing.eligible[usize::from(validator)] = false;
            drawing.seats.push(self.seat(validator, drawing));
        }
    }

    /// The limit matters when censors have made so many doubtful that no walk is expected to gain.
    fn extend_to_margin(&self, drawing: &mut Drawing, margin: usize) {
        let (mut lacking, most) = (margin, LARGEST_ROUND * margin);
        while lacking > 0 && drawing.seats.len() < most && drawing.eligible.contains(&true) {
            self.extend(drawing, lacking.min(most - drawing.seats.len()));
            lacking =
                walks::approvals_lacking(margin as u16, &drawing.seats, |s| self.is_hoped_for(s));
        }
    }

    /// B7. Looking ahead changes no seat's place in the draw, so the bound holds wherever it stops.
    fn extend_for_speed(&self, rules: &Rules, drawing: &mut Drawing) {
        if self.load == Load::Slack {
            let (mut ahead, least) = (drawing.clone(), drawing.seats.len());
            self.extend(&mut ahead, rules.checkers.into());
            let count =
                timetable::seats_worth_drawing(rules, ahead.open, &ahead.seats, least, |seat| {
                    self.is_hoped_for(seat)
                });
            self.extend(drawing, count - least);
        }
    }

    /// S6, for a network that has spare backers. It raises the liars' share of these few seats, but only as far as the absent could.
    fn pass_over_laggards(&self, drawing: &mut Drawing) {
        let mut laggards = Vec::new();
        for id in (0..drawing.eligible.len()).filter(|&id| drawing.eligible[id]) {
            let is_doubted = self.is_doubted[id] || self.is_quiet[id];
            let wait_us = self.timetable.wait_us(id as ValidatorId, drawing.length_us);
            if is_doubted || 2 * wait_us > 3 * drawing.length_us {
                laggards.push((Reverse((self.is_doubted[id], is_doubted, wait_us)), id));
            }
        }
        laggards.sort_unstable();
        laggards
            .iter()
            .take(self.room_to_pass_over)
            .for_each(|&(_, id)| drawing.eligible[id] = false);
    }

    fn seat(&self, validator: ValidatorId, drawing: &Drawing) -> Seat {
        let Drawing { open, role, length_us, .. } = *drawing;
        let has_vouched = open.has_reported(validator);
        let now_us = self.timetable.now_us;
        let status = self.statuses[usize::from(validator)];
        let is_suspect = self.is_suspect[usize::from(validator)];
        Seat {
            validator,
            drawn_us: now_us,
            due_us: if has_vouched { now_us } else { self.timetable.due_us(validator, length_us) },
            silence_weight: if role == Role::Backer {
                APPROVAL_WEIGHT
            } else {
                self.silence_weight
            },
            unsuspected_weight: (!is_suspect).then_some(self.unsuspected_weight),
            was_absent: status == Status::Absent,
            was_doubted: is_suspect || self.is_doubted[usize::from(validator)],
            is_late: false,
            answer: match status {
                Status::NewlyOut => Answer::Lapsed,
                _ if has_vouched => Answer::Reported,
                _ => Answer::Awaited,
            },
        }
    }
}
