//! Which lanes go first on which dispute, and which disputes are given up (W2, W4 to W7).

use crate::{
    Priority, Settings,
    demand::{Depth, reports_lacking, work_us},
    forecast::{Forecast, LaneState, Task},
};
use lattice_ledger::{Answer, Dispute, Effects, Ledger, OpenBlock, Phase};
use lattice_protocol::{Finding, Role, ValidatorId};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Crews {
    /// By dispute number.
    crews: BTreeMap<u64, Crew>,
    /// By validator.
    lanes: Vec<LaneState>,
    admissions: u64,
}

/// The lanes that are counted on for one dispute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Crew {
    pub depth: Depth,
    dispute: u64,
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
    /// Booked and not yet reported. Sorted.
    members: Vec<ValidatorId>,
}

impl Crews {
    pub fn of(&self, dispute: &Dispute) -> Option<&Crew> {
        self.crews.get(&dispute.number)
    }

    pub fn follow(&mut self, settings: &Settings, ledger: &Ledger, effects: &Effects) {
        let Self { crews: mut old, mut lanes, admissions } = std::mem::take(self);
        // Nothing is kept through a calm, so a node that has restarted soon has the others' plan.
        if ledger.disputes().next().is_none() {
            return;
        }
        lanes.resize(ledger.validators().len(), LaneState::default());
        for (_, report) in effects.counted.iter().filter(|(_, r)| r.role == Role::Escalation) {
            lanes[usize::from(report.validator)].has_stalled = false;
        }
        let forecast = Forecast::new(settings, ledger, lanes);
        let has_queue = ledger.open_blocks().any(|open| open.phase == Phase::Queued);
        let mut round = Round { settings, ledger, forecast, has_queue, admissions };
        let review = |(open, dispute): (_, Dispute)| {
            (open, dispute, round.review(open, &dispute, old.remove(&dispute.number)))
        };
        let mut reviewed: Vec<_> = ledger.disputes().map(review).collect();
        reviewed.sort_by_key(|(.., crew)| crew.rank());
        for (open, dispute, mut crew) in reviewed {
            round.staff(open, &dispute, &mut crew);
            self.crews.insert(dispute.number, crew);
        }
        (self.lanes, self.admissions) = (round.forecast.into_states(), round.admissions);
    }
}

impl Crew {
    /// What the dispute asks of a validator that has not reported.
    pub fn priority(&self, validator: ValidatorId) -> Priority {
        if self.members.binary_search(&validator).is_err() {
            return if self.takes_spares { Priority::Spare } else { Priority::IfBegun };
        }
        match self {
            Self { is_urgent: true, .. } => Priority::Urgent,
            Self { is_routine: true, .. } => Priority::Seated,
            _ => Priority::Booked,
        }
    }

    /// W3: quick disputes before long ones, and within each the admitted in their turn.
    pub fn rank(&self) -> u64 {
        let class = 2 * u64::from(self.is_long) + u64::from(self.turn.is_none());
        class << 60 | self.turn.unwrap_or(self.dispute)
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
    forecast: Forecast,
    /// Some block has yet to start.
    has_queue: bool,
    admissions: u64,
}

impl Round<'_> {
    /// Brings all but a crew's members up to date.
    fn review(&self, open: &OpenBlock, dispute: &Dispute, old: Option<Crew>) -> Crew {
        let Self { settings, ledger, .. } = *self;
        let (rules, now_us) = (ledger.rules_of(open), ledger.now_us());
        let (was_hurried, quorum_us, turn, members) = match old {
            Some(old) => (old.is_hurried, old.quorum_us, old.turn, old.members),
            None => (false, None, None, Vec::new()),
        };
        let (age_us, is_alone) = (now_us - dispute.opened_us, ledger.disputes().nth(1).is_none());
        // W2
        let is_late =
            now_us + settings.hurry_before_deadline.of_window(rules) >= dispute.deadline_us;
        let is_hurried = was_hurried || is_late || !is_alone;
        let depth = Depth::of(settings, ledger, open, is_hurried);
        let is_long = work_us(open, depth) > rules.back_limit_us;
        // W7
        let last_few = 1..=settings.urgent_reports.of_validators(rules).max(1);
        let to_quorum = rules.quorum().saturating_sub(open.evidence.len());
        Crew {
            depth,
            dispute: dispute.number,
            is_long,
            is_hurried,
            is_urgent: last_few.contains(&to_quorum)
                && age_us >= settings.urgent_after.of_window(rules),
            is_routine: !is_long
                && now_us >= open.logged_us + settings.routine_from_age_us
                && (ledger.disputes().count() <= settings.routine_disputes_max || !self.has_queue),
            needs_checkers: !is_long || is_alone || !is_borne_out(open),
            takes_spares: is_alone || age_us >= settings.idle_lanes_join_after.of_window(rules),
            quorum_us: quorum_us.or((to_quorum == 0).then_some(now_us)),
            turn,
            members,
        }
    }

    /// W4 and W6: books lanes until enough reports can be expected.
    fn staff(&mut self, open: &OpenBlock, dispute: &Dispute, crew: &mut Crew) {
        let Self { settings, ledger, forecast, admissions, .. } = self;
        let rules = ledger.rules_of(open);
        let task = Task { dispute: dispute.number, work_us: work_us(open, crew.depth) };
        let mut is_free = vec![true; rules.validators.into()];
        open.evidence.iter().for_each(|report| is_free[usize::from(report.validator)] = false);
        crew.members.retain(|&member| forecast.can_keep_booking(member));
        crew.members.retain(|&member| std::mem::take(&mut is_free[usize::from(member)]));
        let expected = crew.members.iter().filter(|&&member| forecast.book(member, task)).count();

        let is_stuck = |at_us| ledger.now_us() >= at_us + settings.book_everyone_after_us;
        let wanted = match crew.quorum_us {
            Some(at_us) if is_stuck(at_us) => usize::MAX,
            _ => reports_lacking(settings, rules, open).saturating_sub(expected),
        };
        if wanted == 0 {
            return;
        }
        let (recruits, finish_us) = forecast.soonest(wanted, task, &is_free);
        if crew.turn.is_none() {
            let is_hopeless =
                finish_us + settings.admission_margin.of_window(rules) > dispute.deadline_us;
            if crew.is_long && is_hopeless && forecast.has_bookings() {
                return;
            }
            crew.turn = Some(*admissions);
            *admissions += 1;
        }
        for recruit in recruits {
            forecast.book(recruit, task);
            crew.members.push(recruit);
        }
        crew.members.sort_unstable();
    }
}
