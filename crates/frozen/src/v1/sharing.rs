//! Which lanes go first on which dispute, and which disputes are given up (W2, W4 to W7).
//!
//! The plan only orders work. A report counts whether its author was booked or not, so a wrong
//! forecast, or a lie that causes one, costs time and nothing else.

use super::{
    Dispute, Effects, Ledger, OpenBlock, SECOND_US,
    demand::{Depth, agreeing_reports, work_us},
    forecast::{Forecast, LaneState, Task},
};
use lattice_protocol::{Role, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// One validator in this many is booked beyond the quorum, since forecasts are rough.
const SPARE_DIVISOR: usize = 45;
/// A dispute that lacks only one validator in this many has its last reports hurried.
const FEW_DIVISOR: usize = 20;
/// A quorum that has not settled a dispute in this time shows that any report may matter.
const STUCK_US: u64 = 3 * SECOND_US;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Workplan {
    /// By dispute number.
    crews: BTreeMap<u64, Crew>,
    /// By validator.
    lanes: Vec<LaneState>,
    admissions: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Crew {
    pub depth: Depth,
    is_hurried: bool,
    is_urgent: bool,
    /// Whether idle lanes join in.
    takes_spares: bool,
    /// When it first had a quorum of reports.
    quorum_us: Option<u64>,
    queue: Queue,
    /// Its place in the queue: the order of admission, or before that of opening.
    turn: u64,
    /// Booked and not yet reported. Sorted.
    members: Vec<ValidatorId>,
}

/// In the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Queue {
    /// No longer than a good block.
    Quick,
    Long,
    /// Not admitted, since a quorum could not finish it in time.
    Shed,
}

impl Workplan {
    pub(crate) fn new(rules: &Rules) -> Self {
        let lanes = vec![LaneState::default(); rules.validators.into()];
        Self { crews: BTreeMap::new(), lanes, admissions: 0 }
    }
}

impl Crew {
    pub(crate) fn rank(&self) -> u64 {
        (self.queue as u64) << 60 | self.turn
    }
}

/// An open dispute while it is being planned.
struct Case<'a> {
    open: &'a OpenBlock,
    dispute: Dispute,
    is_long: bool,
}

impl Ledger {
    /// Runs last in each height, so every open dispute has a crew between heights.
    pub(crate) fn share_work(&mut self, effects: &Effects) {
        if self.open_disputes() == 0 && self.workplan.crews.is_empty() {
            return;
        }
        let Workplan { crews: mut old, mut lanes, mut admissions } = (*self.workplan).clone();
        for (_, report) in effects.counted.iter().filter(|(_, r)| r.role == Role::Escalation) {
            lanes[usize::from(report.validator)].has_stalled = false;
        }
        let cases: Vec<Case> = self.open_blocks().filter_map(|open| self.case(open)).collect();
        let is_alone = cases.len() == 1;
        let review = |case| (case, self.review(case, old.remove(&case.dispute.number), is_alone));
        let mut reviewed: Vec<(&Case, Crew)> = cases.iter().map(review).collect();
        reviewed.sort_by_key(|(_, crew)| crew.rank());

        let (mut forecast, mut crews) = (Forecast::new(self, lanes), BTreeMap::new());
        for (case, mut crew) in reviewed {
            self.staff(case, &mut crew, &mut forecast, &mut admissions);
            crews.insert(case.dispute.number, crew);
        }
        self.workplan = Arc::new(Workplan { crews, lanes: forecast.into_states(), admissions });
    }

    fn case<'a>(&self, open: &'a OpenBlock) -> Option<Case<'a>> {
        let dispute = *open.dispute()?;
        let is_long = work_us(open, Depth::hurried(&self.rules)) > self.rules.back_limit_us;
        Some(Case { open, dispute, is_long })
    }

    /// Brings all but a crew's members up to date.
    fn review(&self, case: &Case, old: Option<Crew>, is_alone: bool) -> Crew {
        let (rules, Case { open, dispute, is_long }) = (&self.rules, case);
        let (was_hurried, quorum_us, queue, turn, members) = match old {
            Some(old) => (old.is_hurried, old.quorum_us, old.queue, old.turn, old.members),
            None => (false, None, Queue::Shed, dispute.number, Vec::new()),
        };
        let age_us = self.now_us - dispute.opened_us;
        // W2
        let is_late = self.now_us + rules.window_us / 3 >= dispute.deadline_us;
        let is_hurried = was_hurried || is_late || !is_alone;
        // W7
        let few = 1..=usize::from(rules.validators).div_ceil(FEW_DIVISOR);
        let lacking = rules.quorum().saturating_sub(open.evidence.len());
        Crew {
            depth: if is_hurried { Depth::hurried(rules) } else { self.full_depth(open) },
            is_hurried,
            is_urgent: few.contains(&lacking) && age_us >= rules.window_us / 3,
            // Every node must verify each report, and in a storm that is the next bottleneck.
            takes_spares: is_alone || age_us >= rules.window_us / 7,
            quorum_us: quorum_us.or((lacking == 0).then_some(self.now_us)),
            queue: match queue {
                _ if !is_long => Queue::Quick,
                Queue::Shed => Queue::Shed,
                _ => Queue::Long,
            },
            turn,
            members,
        }
    }

    /// W4 and W6: books lanes until a quorum of like reports can be expected.
    fn staff(&self, case: &Case, crew: &mut Crew, forecast: &mut Forecast, admissions: &mut u64) {
        let (rules, Case { open, dispute, .. }) = (&self.rules, case);
        let task = Task { dispute: dispute.number, work_us: work_us(open, crew.depth) };
        let mut is_free = vec![true; rules.validators.into()];
        open.evidence.iter().for_each(|report| is_free[usize::from(report.validator)] = false);
        crew.members.retain(|&member| std::mem::take(&mut is_free[usize::from(member)]));
        let expected = crew.members.iter().filter(|&&member| forecast.book(member, task)).count();

        let spare = usize::from(rules.validators) / SPARE_DIVISOR;
        let missing = rules.quorum().saturating_sub(agreeing_reports(rules, open));
        let is_stuck = crew.quorum_us.is_some_and(|at_us| self.now_us >= at_us + STUCK_US);
        let wanted = if is_stuck { usize::MAX } else { (missing + spare).saturating_sub(expected) };
        if wanted == 0 {
            return;
        }
        let (recruits, finish_us) = forecast.soonest(wanted, task, &is_free);
        if crew.queue == Queue::Shed {
            if finish_us + rules.window_us * 2 / 7 > dispute.deadline_us && forecast.has_bookings()
            {
                return;
            }
            (crew.queue, crew.turn) = (Queue::Long, *admissions);
            *admissions += 1;
        }
        for recruit in recruits {
            forecast.book(recruit, task);
            crew.members.push(recruit);
        }
        crew.members.sort_unstable();
    }
}
