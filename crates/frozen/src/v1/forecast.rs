//! When each lane will be free, and which lanes can be counted on (W4, W5).

use super::{Ledger, SECOND_US, calibration::RATIO_RANGE_PPM};
use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};

const ONE_PPM: u64 = 1_000_000;
/// A lane has stalled when a report takes twice its forecast and this much more.
const STALL_GRACE_US: u64 = 3 * SECOND_US;

/// What the ledger remembers of a lane from one height to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LaneState {
    /// The number of the dispute that it should be running, and since when.
    running: Option<(u64, u64)>,
    /// It missed a forecast badly and has not reported in a dispute since.
    pub has_stalled: bool,
}

/// One report on one dispute.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub dispute: u64,
    /// On the median machine.
    pub work_us: u64,
}

/// Built anew in each height. Tasks must be booked in the order in which lanes serve them.
pub(crate) struct Forecast {
    now_us: u64,
    lanes: Vec<Outlook>,
}

struct Outlook {
    state: LaneState,
    is_present: bool,
    /// The time that passes while it does a median machine's second of a task.
    pace_us: u64,
    /// `None` while nothing is booked.
    free_us: Option<u64>,
}

impl Outlook {
    fn is_reliable(&self) -> bool {
        self.is_present && !self.state.has_stalled
    }

    fn cost_us(&self, task: Task) -> u64 {
        task.work_us * self.pace_us / SECOND_US
    }
}

impl Forecast {
    pub(crate) fn new(ledger: &Ledger, states: Vec<LaneState>) -> Self {
        let outlook = |(id, state): (ValidatorId, LaneState)| {
            let (ratio, validator) = (ledger.ratio_ppm(id), &ledger.validators()[usize::from(id)]);
            let ratio_ppm = ratio.map_or(ONE_PPM, |ppm| ppm.min(*RATIO_RANGE_PPM.end()).into());
            // Routine duties take about an eighth of a median lane, and more of a slower one.
            let routine_ppm = if validator.can_be_drawn() { ratio_ppm / 8 } else { 0 };
            let pace_us = ratio_ppm * SECOND_US / (ONE_PPM - routine_ppm.min(ONE_PPM / 2));
            let is_present = ratio.is_some() && validator.absent.is_none();
            Outlook { state, is_present, pace_us, free_us: None }
        };
        Self { now_us: ledger.now_us, lanes: (0..).zip(states).map(outlook).collect() }
    }

    pub(crate) fn into_states(self) -> Vec<LaneState> {
        let state = |lane: Outlook| LaneState {
            running: lane.state.running.filter(|_| lane.free_us.is_some()),
            ..lane.state
        };
        self.lanes.into_iter().map(state).collect()
    }

    pub(crate) fn has_bookings(&self) -> bool {
        self.lanes.iter().any(|lane| lane.free_us.is_some())
    }

    /// Adds the task to this lane's work, and says whether its report can be counted on.
    pub(crate) fn book(&mut self, validator: ValidatorId, task: Task) -> bool {
        let lane = &mut self.lanes[usize::from(validator)];
        let cost_us = lane.cost_us(task);
        if let Some(free_us) = &mut lane.free_us {
            *free_us += cost_us;
        } else {
            let running = lane.state.running.filter(|&(dispute, _)| dispute == task.dispute);
            let since_us = running.map_or(self.now_us, |(_, since_us)| since_us);
            lane.state.running = Some((task.dispute, since_us));
            lane.state.has_stalled |= self.now_us > since_us + 2 * cost_us + STALL_GRACE_US;
            lane.free_us = Some(self.now_us.max(since_us + cost_us));
        }
        lane.is_reliable()
    }

    /// The `count` reliable lanes among the `eligible` that would finish the task first, and when
    /// the last of them would. Unreliable lanes come on top: the idle ones, so that they can prove
    /// themselves, or all if the reliable are too few.
    pub(crate) fn soonest(
        &self,
        count: usize,
        task: Task,
        eligible: &[bool],
    ) -> (Vec<ValidatorId>, u64) {
        let lanes = || (0..).zip(&self.lanes).filter(|&(id, _)| eligible[usize::from(id)]);
        let mut finishes: Vec<(u64, ValidatorId)> = lanes()
            .filter(|(_, lane)| lane.is_reliable())
            .map(|(id, lane)| (lane.free_us.unwrap_or(self.now_us) + lane.cost_us(task), id))
            .collect();
        let are_too_few = finishes.len() < count;
        if finishes.len() > count {
            finishes.select_nth_unstable(count);
            finishes.truncate(count);
        }
        let last_us = finishes.iter().map(|&(finish_us, _)| finish_us).max().unwrap_or(self.now_us);
        let on_trial =
            lanes().filter(|(_, l)| !l.is_reliable() && (are_too_few || l.free_us.is_none()));
        let recruits = finishes.into_iter().map(|(_, id)| id).chain(on_trial.map(|(id, _)| id));
        (recruits.collect(), last_us)
    }
}
