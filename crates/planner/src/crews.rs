//! Which lanes go first on which dispute or head start, and which disputes are given up (W2 to W8).

use crate::{
    Anchors, Priority, Settings,
    demand::{Depth, reports_lacking, seat_work_us, work_us},
    forecast::{Forecast, LaneState, Task},
    head_start,
};
use lattice_ledger::{Answer, Effects, Ledger, OpenBlock, Phase};
use lattice_protocol::{BlockRef, Finding, Role, ValidatorId};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Crews {
    crews: BTreeMap<BlockRef, Crew>,
    /// By validator.
    lanes: Vec<LaneState>,
    admissions: u64,
    /// The log time of this plan. `None` in a calm.
    planned_us: Option<u64>,
}

/// The lanes that are counted on for one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Crew {
    pub depth: Depth,
    /// A median machine's time for one report.
    work_us: u64,
    /// When its block was backed.
    backed_us: u64,
    /// Its block is not disputed yet.
    is_early: bool,
    /// Its block takes longer than a good one may.
    is_long: bool,
    is_hurried: bool,
    is_urgent: bool,
    /// Whether its checkers still go before other lanes.
    pub needs_checkers: bool,
    /// Its crew serves it in turn with their seats, and no longer after them.
    is_routine: bool,
    /// Whether idle lanes join in.
    takes_spares: bool,
    /// When it first had a quorum of reports.
    quorum_us: Option<u64>,
    /// Its place in the order of admission. `None` while a quorum could not finish it in time.
    turn: Option<u64>,
    /// By validator.
    shares: Vec<Share>,
}

/// One validator's part in a crew's block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Share {
    is_booked: bool,
    has_reported: bool,
    /// The lane time that it is thought to have given the block.
    spent_us: u32,
}

impl Share {
    fn task(&self, validator: ValidatorId, work_us: u64) -> Task {
        Task { validator, work_us, spent_us: self.spent_us.into() }
    }

    fn credit(&mut self, time_us: u64) {
        self.spent_us = self.spent_us.saturating_add(time_us.try_into().unwrap_or(u32::MAX));
    }
}

impl Crews {
    pub fn of(&self, open: &OpenBlock) -> Option<&Crew> {
        self.crews.get(&open.reference)
    }

    pub fn follow(
        &mut self,
        settings: &Settings,
        (ledger, effects): (&Ledger, &Effects),
        anchors: &Anchors,
    ) {
        let Self { crews: mut old, mut lanes, admissions, planned_us } = std::mem::take(self);
        let mut blocks = head_start::blocks(settings, ledger, anchors);
        blocks.extend(ledger.disputes().map(|(open, _)| open));
        // Nothing is kept through a calm, so a node that has restarted soon has the others' plan.
        if blocks.is_empty() {
            return;
        }
        lanes.resize(ledger.validators().len(), LaneState::default());
        for (block, report) in &effects.counted {
            let validator = usize::from(report.validator);
            lanes[validator].has_stalled &= report.role != Role::Escalation;
            old.entry(*block).and_modify(|crew| crew.shares[validator].has_reported = true);
        }
        let elapsed_us = planned_us.map_or(0, |then_us| ledger.now_us() - then_us);
        let forecast = Forecast::new(settings, ledger, lanes, elapsed_us);
        let has_queue = ledger.open_blocks().any(|open| open.phase == Phase::Queued);
        let is_alone = blocks.len() == 1;
        let mut round = Round {
            settings,
            ledger,
            anchors,
            forecast,
            has_queue,
            is_alone,
            has_few_disputes: ledger.disputes().count() <= settings.few_disputes_max,
            planned_us,
            admissions,
        };
        round.share_out_time(&mut old);
        let review = |open: &&'_ OpenBlock| round.review(open, old.remove(&open.reference));
        let crews: Vec<Crew> = blocks.iter().map(review).collect();
        round.note_seats(&blocks);
        let mut reviewed: Vec<_> = blocks.into_iter().zip(crews).collect();
        reviewed.sort_by_key(|(_, crew)| crew.rank());
        for (open, mut crew) in reviewed {
            round.staff(open, &mut crew);
            self.crews.insert(open.reference, crew);
        }
        (self.lanes, self.admissions) = (round.forecast.into_states(), round.admissions);
        self.planned_us = Some(ledger.now_us());
    }
}

impl Crew {
    /// What the block asks of a validator that has not reported.
    pub fn priority(&self, validator: ValidatorId) -> Priority {
        if !self.shares[usize::from(validator)].is_booked {
            return if self.takes_spares { Priority::Spare } else { Priority::IfBegun };
        }
        match self {
            Self { is_early: true, .. } => Priority::Early,
            Self { is_urgent: true, .. } => Priority::Urgent,
            Self { is_routine: true, .. } => Priority::Seated,
            _ => Priority::Booked,
        }
    }

    /// W3: quick disputes, long ones and head starts, and within each the admitted in their turn.
    pub fn rank(&self) -> u64 {
        let kind = if self.is_early { 2 } else { u64::from(self.is_long) };
        (2 * kind + u64::from(self.turn.is_none())) << 60 | self.turn.unwrap_or(self.backed_us)
    }
}

/// Whether its checkers will clear its opener (V2) whatever the rest of them report. Until then
/// they are needed: liars answer first, and would otherwise clear one of their own.
fn is_borne_out(open: &OpenBlock) -> bool {
    let against = open.reports_as(Role::Checker).filter(|r| r.finding != Finding::Valid).count();
    2 * against > open.checkers.iter().filter(|seat| seat.answer != Answer::Lapsed).count()
}

/// The planning of one height.
struct Round<'a> {
    settings: &'a Settings,
    ledger: &'a Ledger,
    anchors: &'a Anchors,
    forecast: Forecast,
    /// Some block has yet to start.
    has_queue: bool,
    /// Only one block has a crew.
    is_alone: bool,
    /// Too few are open to be each other's obstacle.
    has_few_disputes: bool,
    /// The log time of the last plan.
    planned_us: Option<u64>,
    admissions: u64,
}

impl Round<'_> {
    /// W5: credits the time since the last height to the runs that its plan put first.
    fn share_out_time(&mut self, crews: &mut BTreeMap<BlockRef, Crew>) {
        let mut crews: Vec<&mut Crew> = crews.values_mut().collect();
        crews.sort_by_key(|crew| crew.rank());
        for are_booked in [true, false] {
            for crew in &mut crews {
                let is_at_work = |(_, share): &(_, &mut Share)| {
                    let is_asked = share.is_booked || crew.takes_spares || share.spent_us > 0;
                    !share.has_reported && is_asked && share.is_booked == are_booked
                };
                for (validator, share) in (0..).zip(&mut crew.shares).filter(is_at_work) {
                    let cost_us = self.forecast.cost_us(validator, crew.work_us);
                    // A head start ends unseen. Any other run goes on until its report is logged.
                    let most_us = if crew.is_early { cost_us } else { u64::MAX };
                    let left_us = most_us.saturating_sub(share.spent_us.into());
                    share.credit(self.forecast.spend(validator, left_us));
                    self.forecast.note_progress(self.settings, share.task(validator, crew.work_us));
                }
            }
        }
    }

    fn is_new(&self, drawn_us: u64) -> bool {
        self.planned_us.is_none_or(|planned_us| drawn_us > planned_us)
    }

    /// Tells the forecast of new seats, other than on the blocks that have crews.
    fn note_seats(&mut self, staffed: &[&OpenBlock]) {
        let Self { ledger, anchors, .. } = *self;
        for open in ledger.open_blocks() {
            let seats = match open.phase {
                _ if staffed.iter().any(|it| it.reference == open.reference) => continue,
                Phase::Backing => &open.backers,
                _ => &open.checkers,
            };
            if !seats.last().is_some_and(|seat| self.is_new(seat.drawn_us)) {
                continue;
            }
            let work_us = seat_work_us(ledger.rules_of(open), open, anchors);
            for seat in seats {
                if seat.answer == Answer::Awaited && self.is_new(seat.drawn_us) {
                    let spent_us = ledger.now_us() - seat.drawn_us;
                    self.forecast.seat(Task { validator: seat.validator, work_us, spent_us });
                }
            }
        }
        self.forecast.begin_booking();
    }

    /// Brings all but a crew's bookings up to date.
    fn review(&mut self, open: &OpenBlock, old: Option<Crew>) -> Crew {
        let Self { settings, ledger, .. } = *self;
        let (rules, now_us, dispute) = (ledger.rules_of(open), ledger.now_us(), open.dispute());
        let is_new_crew = old.is_none();
        let (was_hurried, quorum_us, turn, mut shares) = match old {
            Some(old) => (old.is_hurried, old.quorum_us, old.turn, old.shares),
            None => (false, None, None, vec![Share::default(); rules.validators.into()]),
        };
        let age_us = dispute.map_or(0, |dispute| now_us - dispute.opened_us);
        let has_rival = dispute.is_some() && ledger.disputes().nth(1).is_some();
        // W2
        let hurry_us = now_us + settings.hurry_before_deadline.of_window(rules);
        let is_late = dispute.is_some_and(|dispute| hurry_us >= dispute.deadline_us);
        let is_hurried = was_hurried || is_late || has_rival;
        let depth = Depth::of(settings, ledger, open, is_hurried);
        let work_us = work_us(open, depth);
        let is_long = work_us > rules.back_limit_us;
        if is_new_crew {
            for report in &open.evidence {
                shares[usize::from(report.validator)].has_reported = true;
            }
        }
        // A checker's run is its seat's, and needs no more time as a booking.
        for seat in open.checkers.iter().filter(|seat| seat.answer == Answer::Awaited) {
            if is_new_crew || self.is_new(seat.drawn_us) {
                let (validator, spent_us) = (seat.validator, now_us - seat.drawn_us);
                self.forecast.seat(Task { validator, work_us, spent_us });
                let share = &mut shares[usize::from(validator)];
                *share = Share { is_booked: true, ..Share::default() };
                share.credit(self.forecast.cost_us(validator, work_us));
            }
        }
        // W7
        let last_few = 1..=settings.urgent_reports.of_validators(rules).max(1);
        let to_quorum = rules.quorum().saturating_sub(open.evidence.len());
        let is_nearly_done =
            last_few.contains(&to_quorum) && age_us >= settings.urgent_after.of_window(rules);
        let is_starved = self.has_few_disputes
            && (1..=rules.quorum() / 2).contains(&to_quorum)
            && age_us >= settings.starved_after.of_window(rules);
        Crew {
            depth,
            work_us,
            backed_us: open.checkers.first().map_or(open.logged_us, |seat| seat.drawn_us),
            is_early: dispute.is_none(),
            is_long,
            is_hurried,
            is_urgent: is_nearly_done || is_starved,
            is_routine: !is_long
                && now_us >= open.logged_us + settings.routine_from_age_us
                && (ledger.disputes().count() <= settings.routine_disputes_max || !self.has_queue),
            needs_checkers: !is_long || !has_rival || !is_borne_out(open),
            takes_spares: self.is_alone
                || (dispute.is_some() && !has_rival)
                || age_us >= settings.idle_lanes_join_after.of_window(rules),
            quorum_us: quorum_us.or((to_quorum == 0).then_some(now_us)),
            turn,
            shares,
        }
    }

    /// W4 and W6: books lanes until enough reports can be expected.
    fn staff(&mut self, open: &OpenBlock, crew: &mut Crew) {
        let Self { settings, ledger, forecast, admissions, has_few_disputes, .. } = self;
        let rules = ledger.rules_of(open);
        let (mut expected, mut unbooked) = (0, Vec::new());
        for (validator, share) in (0..).zip(&mut crew.shares) {
            if forecast.is_overbooked(validator) {
                share.spent_us = 0;
            }
            let task = share.task(validator, crew.work_us);
            let may_have_begun =
                share.spent_us > 0 || forecast.free_us(validator) < settings.booking_firm_within_us;
            share.is_booked &= may_have_begun && !share.has_reported;
            if share.is_booked {
                expected += usize::from(forecast.book(task));
            } else if !share.has_reported {
                unbooked.push(task);
            }
        }
        let is_stuck = |at_us| ledger.now_us() >= at_us + settings.book_everyone_after_us;
        let wanted = match crew.quorum_us {
            Some(at_us) if is_stuck(at_us) => usize::MAX,
            _ => reports_lacking(settings, ledger, open).saturating_sub(expected),
        };
        if wanted == 0 {
            return;
        }
        let (recruits, finish_us) = forecast.soonest(wanted, unbooked);
        if crew.turn.is_none() {
            let left_us = open.dispute().map_or(rules.window_us, |dispute| {
                dispute.deadline_us.saturating_sub(ledger.now_us())
            });
            let is_hopeless = finish_us + settings.admission_margin.of_window(rules) > left_us;
            if crew.is_long && is_hopeless && !*has_few_disputes && forecast.has_bookings() {
                return;
            }
            crew.turn = Some(*admissions);
            *admissions += 1;
        }
        for task in recruits {
            forecast.book(task);
            crew.shares[usize::from(task.validator)].is_booked = true;
        }
    }
}
