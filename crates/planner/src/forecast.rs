//! When each lane will be free, and which lanes can be counted on (W4, W5).

use crate::Settings;
use lattice_ledger::Ledger;
use lattice_protocol::ValidatorId;
use lattice_rules::RATIO_RANGE_PPM;

const ONE_PPM: u64 = 1_000_000;
const SECOND_US: u64 = 1_000_000;

/// What the planner remembers of a validator's lanes from one height to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LaneState {
    /// The numbers of the disputes that they should be running, and since when.
    running: Vec<(u64, u64)>,
    /// One missed a forecast badly, and none has reported in a dispute since.
    pub has_stalled: bool,
    /// It has stalled since the last calm. It may lack the lanes that it claims,
    /// and counts as one from then on.
    is_doubted: bool,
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
    stall_grace_us: u64,
    lanes: Vec<Outlook>,
}

/// One validator's.
struct Outlook {
    state: LaneState,
    /// What was running in the last height.
    was_running: Vec<(u64, u64)>,
    is_present: bool,
    /// Its bookings were made for more lanes than it now counts for.
    is_overbooked: bool,
    lanes: usize,
    /// The time that passes while one lane does a median machine's second of a task.
    second_us: u64,
    /// One for each lane that has a booking.
    free_us: Vec<u64>,
}

impl Outlook {
    fn is_reliable(&self) -> bool {
        self.is_present && !self.state.has_stalled
    }

    /// When a lane can take another task. `None` while one has nothing booked.
    fn next_free_us(&self) -> Option<u64> {
        self.free_us.iter().copied().min().filter(|_| self.free_us.len() == self.lanes)
    }

    fn cost_us(&self, task: Task) -> u64 {
        task.work_us * self.second_us / SECOND_US
    }
}

impl Forecast {
    pub fn new(settings: &Settings, ledger: &Ledger, states: Vec<LaneState>) -> Self {
        let outlook = |(id, mut state): (ValidatorId, LaneState)| {
            let (ratio, validator) = (ledger.ratio_ppm(id), ledger.validator(id));
            let ratio_ppm = ratio.map_or(ONE_PPM, |ppm| ppm.min(*RATIO_RANGE_PPM.end()).into());
            let lanes = if state.is_doubted { 1 } else { validator.lanes.count.get() };
            let is_overbooked = lanes < state.running.len();
            // Routine duties take more of a slower lane, and less of each of several.
            let routine_ppm = if validator.can_be_drawn() {
                settings.routine_load.of(ratio_ppm) / lanes as u64
            } else {
                0
            };
            let second_us = ratio_ppm * SECOND_US / (ONE_PPM - routine_ppm.min(ONE_PPM / 2));
            let is_present = ratio.is_some() && validator.absent.is_none();
            let was_running = std::mem::take(&mut state.running);
            Outlook {
                state,
                was_running,
                is_present,
                is_overbooked,
                lanes,
                second_us,
                free_us: Vec::new(),
            }
        };
        let lanes = (0..).zip(states).map(outlook).collect();
        Self { now_us: ledger.now_us(), stall_grace_us: settings.stall_grace_us, lanes }
    }

    pub fn into_states(self) -> Vec<LaneState> {
        self.lanes.into_iter().map(|lane| lane.state).collect()
    }

    pub fn has_bookings(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.free_us.is_empty())
    }

    /// Whether the validator should keep an earlier booking, after those that it has kept so far.
    pub fn can_keep_booking(&self, validator: ValidatorId) -> bool {
        let outlook = &self.lanes[usize::from(validator)];
        !outlook.is_overbooked || outlook.next_free_us().is_none()
    }

    /// Gives the task to the validator's first free lane, and says whether its report can be counted on.
    pub fn book(&mut self, validator: ValidatorId, task: Task) -> bool {
        let lane = &mut self.lanes[usize::from(validator)];
        let cost_us = lane.cost_us(task);
        let are_all_booked = lane.free_us.len() == lane.lanes;
        if let Some(free_us) = lane.free_us.iter_mut().min().filter(|_| are_all_booked) {
            *free_us += cost_us;
        } else {
            let running = lane.was_running.iter().find(|&&(dispute, _)| dispute == task.dispute);
            let since_us = running.map_or(self.now_us, |&(_, since_us)| since_us);
            lane.state.running.push((task.dispute, since_us));
            lane.state.has_stalled |= self.now_us > since_us + 2 * cost_us + self.stall_grace_us;
            lane.state.is_doubted |= lane.state.has_stalled;
            lane.free_us.push(self.now_us.max(since_us + cost_us));
        }
        lane.is_reliable()
    }

    /// The `count` reliable lanes among the `eligible` that would finish the task first, and when
    /// the last of them would. Unreliable lanes come on top: the idle ones, so that they can prove
    /// themselves, or all if the reliable are too few.
    pub fn soonest(&self, count: usize, task: Task, eligible: &[bool]) -> (Vec<ValidatorId>, u64) {
        let lanes = || (0..).zip(&self.lanes).filter(|&(id, _)| eligible[usize::from(id)]);
        let mut finishes: Vec<(u64, ValidatorId)> = lanes()
            .filter(|(_, lane)| lane.is_reliable())
            .map(|(id, lane)| (lane.next_free_us().unwrap_or(self.now_us) + lane.cost_us(task), id))
            .collect();
        let are_too_few = finishes.len() < count;
        if finishes.len() > count {
            finishes.select_nth_unstable(count);
            finishes.truncate(count);
        }
        let last_us = finishes.iter().map(|&(finish_us, _)| finish_us).max().unwrap_or(self.now_us);
        let on_trial =
            lanes().filter(|(_, l)| !l.is_reliable() && (are_too_few || l.free_us.is_empty()));
        let recruits = finishes.into_iter().map(|(_, id)| id).chain(on_trial.map(|(id, _)| id));
        (recruits.collect(), last_us)
    }
}
