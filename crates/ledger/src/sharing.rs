//! Which lanes go first on which dispute, and which disputes are given up (W3 to W6).
//!
//! The plan only orders work. Any validator's report counts whether it was booked or not, so a
//! wrong forecast, or a lie that causes one, can cost time but cannot change a verdict's rule.

use crate::{
    Dispute, Effects, Ledger, OpenBlock, SECOND_US,
    demand::{Depth, agreeing_reports, work_us},
};
use lattice_protocol::{Role, Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A lane has stalled when a report takes twice its forecast and this much more.
const STALL_GRACE_US: u64 = 3 * SECOND_US;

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
    hurried: bool,
    work_us: u64,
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
    /// Not admitted: a quorum could not finish it in time.
    Shed,
    /// Only waits for stragglers.
    Settled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct LaneState {
    /// The dispute that should be running, and since when.
    running: Option<(u64, u64)>,
    /// It missed a forecast badly and has not reported in a dispute since.
    stalled: bool,
}

impl Workplan {
    pub fn new(rules: &Rules) -> Self {
        let lanes = vec![LaneState::default(); rules.validators.into()];
        Self { crews: BTreeMap::new(), lanes, admissions: 0 }
    }

    pub fn crew(&self, dispute: &Dispute) -> &Crew {
        &self.crews[&dispute.number]
    }

    pub fn has_stalled(&self, validator: ValidatorId) -> bool {
        self.lanes[usize::from(validator)].stalled
    }
}

impl Crew {
    pub fn has(&self, validator: ValidatorId) -> bool {
        self.members.binary_search(&validator).is_ok()
    }

    pub fn rank(&self) -> u64 {
        (self.queue as u64) << 60 | self.turn
    }
}

impl Ledger {
    /// Runs last in each height, so every open dispute has a crew between heights.
    pub(crate) fn share_work(&mut self, effects: &Effects) {
        let is_calm = self.open_blocks().all(|open| open.dispute().is_none());
        if is_calm && self.workplan.crews.is_empty() {
            return;
        }
        let mut plan = Workplan::clone(&self.workplan);
        for (_, report) in effects.counted.iter().filter(|(_, r)| r.role == Role::Escalation) {
            plan.lanes[usize::from(report.validator)].stalled = false;
        }
        let mut cases = self.cases(std::mem::take(&mut plan.crews));
        cases.sort_by_key(|case| case.crew.rank());
        let mut forecast = Forecast::new(self, plan.lanes);
        for mut case in cases {
            forecast.staff(&mut case, &mut plan.admissions);
            plan.crews.insert(case.dispute.number, case.crew);
        }
        plan.lanes = forecast.into_lanes();
        self.workplan = Arc::new(plan);
    }

    /// Brings each open dispute's depth, cost and queue up to date.
    fn cases(&self, mut crews: BTreeMap<u64, Crew>) -> Vec<Case<'_>> {
        let (rules, hurried_depth) = (&self.rules, Depth::hurried(&self.rules));
        let disputes = self.open_blocks().filter_map(|open| Some((open, *open.dispute()?)));
        let is_long = |open| work_us(open, hurried_depth) > rules.back_limit_us;
        let disputes: Vec<_> = disputes.map(|(open, d)| (open, d, is_long(open))).collect();
        let backlog = disputes.iter().filter(|(_, d, long)| *long && d.settled_us.is_none()).count();
        let case = |(open, dispute, is_long): (_, Dispute, bool)| {
            let old = crews.remove(&dispute.number);
            let is_late = self.now_us + rules.window_us / 3 >= dispute.deadline_us;
            let hurried = backlog > 1 || is_late || old.as_ref().is_some_and(|old| old.hurried);
            let depth = if hurried { hurried_depth } else { self.full_depth(open) };
            let queue = match old.as_ref().map_or(Queue::Shed, |old| old.queue) {
                _ if dispute.settled_us.is_some() => Queue::Settled,
                _ if !is_long => Queue::Quick,
                Queue::Shed => Queue::Shed,
                _ => Queue::Long,
            };
            let (turn, members) = old.map_or((dispute.number, Vec::new()), |o| (o.turn, o.members));
            let work_us = work_us(open, depth);
            Case { open, dispute, crew: Crew { depth, hurried, work_us, queue, turn, members } }
        };
        disputes.into_iter().map(case).collect()
    }
}

struct Case<'a> {
    open: &'a OpenBlock,
    dispute: Dispute,
    crew: Crew,
}

/// When each lane will be free, as disputes are taken in the order in which lanes serve them.
struct Forecast<'a> {
    ledger: &'a Ledger,
    lanes: Vec<Outlook>,
}

struct Outlook {
    state: LaneState,
    /// Wall time for a median machine's second of work, in millionths.
    pace_ppm: u64,
    /// `None` while nothing is booked.
    free_us: Option<u64>,
    is_reliable: bool,
}

impl<'a> Forecast<'a> {
    fn new(ledger: &'a Ledger, states: Vec<LaneState>) -> Self {
        let outlook = |(id, state): (ValidatorId, LaneState)| {
            let (ratio_ppm, validator) = (ledger.ratio_ppm(id), ledger.validators()[usize::from(id)]);
            let is_reliable = ratio_ppm.is_some() && validator.absent.is_none() && !state.stalled;
            let ratio_ppm = u64::from(ratio_ppm.unwrap_or(1_000_000)).min(10_000_000);
            // Routine duties take about an eighth of a median lane, and more of a slower one.
            let routine_ppm = if validator.can_be_drawn() { ratio_ppm / 8 } else { 0 };
            let pace_ppm = ratio_ppm * 1_000_000 / (1_000_000 - routine_ppm.min(500_000));
            Outlook { state, pace_ppm, free_us: None, is_reliable }
        };
        Self { ledger, lanes: (0..).zip(states).map(outlook).collect() }
    }

    fn into_lanes(self) -> Vec<LaneState> {
        let state = |lane: Outlook| LaneState {
            running: lane.state.running.filter(|_| lane.free_us.is_some()),
            ..lane.state
        };
        self.lanes.into_iter().map(state).collect()
    }

    /// Adds the dispute to this lane's work, and says whether its report can be counted on.
    fn book(&mut self, validator: ValidatorId, case: &Case) -> bool {
        let (lane, now_us) = (&mut self.lanes[usize::from(validator)], self.ledger.now_us);
        let cost_us = lane.cost_us(case);
        lane.free_us = Some(match lane.free_us {
            Some(free_us) => free_us + cost_us,
            None => {
                let running = lane.state.running.filter(|run| run.0 == case.dispute.number);
                let (_, since_us) = *lane.state.running.insert(running.unwrap_or((case.dispute.number, now_us)));
                if now_us > since_us + 2 * cost_us + STALL_GRACE_US {
                    (lane.state.stalled, lane.is_reliable) = (true, false);
                }
                now_us.max(since_us + cost_us)
            }
        });
        lane.is_reliable
    }

    fn staff(&mut self, case: &mut Case, admissions: &mut u64) {
        let (rules, now_us) = (&self.ledger.rules, self.ledger.now_us);
        if case.crew.queue == Queue::Settled {
            return case.crew.members.clear();
        }
        let mut taken = vec![false; self.lanes.len()];
        case.open.evidence.iter().for_each(|report| taken[usize::from(report.validator)] = true);
        case.crew.members.retain(|&member| !std::mem::replace(&mut taken[usize::from(member)], true));
        let expected = case.crew.members.iter().filter(|&&member| self.book(member, case)).count();

        let agreeing = agreeing_reports(rules, case.open);
        let spare = usize::from(rules.validators) * crate::knob("SPARE", 20) as usize / 900;
        let wanted = match rules.quorum().saturating_sub(agreeing) {
            _ if crate::knob("SHARE", 1) == 0 => usize::MAX,
            0 => usize::MAX,
            missing => (missing + spare).saturating_sub(expected),
        };
        if wanted == 0 {
            return;
        }
        let others = (0..).zip(&self.lanes).filter(|&(id, _)| !taken[usize::from(id)]);
        let (reliable, doubtful): (Vec<_>, Vec<_>) = others.partition(|(_, lane)| lane.is_reliable);
        let finish = |&(id, lane): &(ValidatorId, &Outlook)| {
            (lane.free_us.unwrap_or(now_us) + lane.cost_us(case), id)
        };
        let mut recruits: Vec<(u64, ValidatorId)> = reliable.iter().map(finish).collect();
        let are_too_few = recruits.len() < wanted;
        if !are_too_few {
            recruits.select_nth_unstable(wanted - 1);
            recruits.truncate(wanted);
        }
        if case.crew.queue == Queue::Shed {
            let finish_us = recruits.iter().map(|&(finish_us, _)| finish_us).max().unwrap_or(0);
            let has_backlog = self.lanes.iter().any(|lane| lane.free_us.is_some());
            if crate::knob("SHED", 1) == 1 && has_backlog && finish_us + crate::knob("MARGIN", 5) * SECOND_US > case.dispute.deadline_us {
                return;
            }
            (case.crew.queue, case.crew.turn) = (Queue::Long, *admissions);
            *admissions += 1;
        }
        let on_trial = doubtful.iter().filter(|(_, lane)| are_too_few || lane.free_us.is_none());
        let recruits: Vec<_> = recruits.iter().map(|r| r.1).chain(on_trial.map(|l| l.0)).collect();
        for recruit in recruits {
            self.book(recruit, case);
            case.crew.members.push(recruit);
        }
        case.crew.members.sort_unstable();
    }
}

impl Outlook {
    fn cost_us(&self, case: &Case) -> u64 {
        case.crew.work_us * self.pace_ppm / 1_000_000
    }
}
