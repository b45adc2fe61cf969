//! How far each lane has got, when it will be free, and which lanes can be counted on (W4, W5).

use crate::Settings;
use lattice_ledger::Ledger;
use lattice_protocol::ValidatorId;
use lattice_rules::RATIO_RANGE_PPM;

const ONE_PPM: u64 = 1_000_000;

/// What the planner remembers of a validator's lanes from one height to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LaneState {
    /// The lane time that its seats will still take.
    seats_us: u64,
    /// One missed a forecast, and none has reported in a dispute since.
    pub has_stalled: bool,
    /// It has missed one by twice as much since the last calm. It may lack the lanes that it claims,
    /// and counts as one from then on.
    is_doubted: bool,
}

/// One validator's run of one block.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub validator: ValidatorId,
    /// The whole run, on the median machine.
    pub work_us: u64,
    /// The lane time that it has had.
    pub spent_us: u64,
}

/// Built anew in each height. First the time since the last height is shared out, and then tasks
/// are booked. Both go in the order in which lanes serve them.
pub(crate) struct Forecast {
    elapsed_us: u64,
    lanes: Vec<Outlook>,
}

/// One validator's. Its times count from now.
struct Outlook {
    state: LaneState,
    is_present: bool,
    lanes: usize,
    /// Its bookings were made for more lanes than it now counts for.
    is_overbooked: bool,
    ratio_ppm: u64,
    /// The share of a lane that seats yet to be drawn will leave.
    left_ppm: u64,
    /// Lane time since the last height that is not yet shared out.
    unspent_us: u64,
    /// When the first of its lanes is free.
    free_us: u64,
    /// The same for its other lanes, as far as they have bookings.
    others_free_us: Vec<u64>,
    has_booking: bool,
}

impl Outlook {
    fn is_reliable(&self) -> bool {
        self.is_present && !self.state.has_stalled
    }

    fn cost_us(&self, work_us: u64) -> u64 {
        work_us * self.ratio_ppm / ONE_PPM
    }

    fn finish_us(&self, task: Task) -> u64 {
        let left_us = self.cost_us(task.work_us).saturating_sub(task.spent_us);
        self.free_us + left_us * ONE_PPM / self.left_ppm
    }

    fn occupy_until(&mut self, finish_us: u64) {
        self.free_us = finish_us;
        if self.others_free_us.len() + 1 < self.lanes {
            self.others_free_us.push(0);
        }
        if let Some(other_us) = self.others_free_us.iter_mut().min().filter(|us| **us < finish_us) {
            std::mem::swap(other_us, &mut self.free_us);
        }
    }
}

impl Forecast {
    pub fn new(
        settings: &Settings,
        ledger: &Ledger,
        states: Vec<LaneState>,
        elapsed_us: u64,
    ) -> Self {
        let outlook = |(id, mut state): (ValidatorId, LaneState)| {
            let (ratio, validator) = (ledger.ratio_ppm(id), ledger.validator(id));
            let ratio_ppm = ratio.map_or(ONE_PPM, |ppm| ppm.min(*RATIO_RANGE_PPM.end()).into());
            let lanes = if state.is_doubted { 1 } else { validator.lanes.count.get() };
            // Routine duties take more of a slower lane, and less of each of several.
            let routine_ppm = if validator.can_be_drawn() {
                settings.routine_load.of(ratio_ppm) / lanes as u64
            } else {
                0
            };
            let seated_us = state.seats_us.min(elapsed_us);
            state.seats_us -= seated_us;
            Outlook {
                state,
                is_present: ratio.is_some() && validator.absent.is_none(),
                lanes,
                is_overbooked: false,
                ratio_ppm,
                left_ppm: ONE_PPM - routine_ppm.min(ONE_PPM / 2),
                unspent_us: lanes as u64 * elapsed_us - seated_us,
                free_us: 0,
                others_free_us: Vec::new(),
                has_booking: false,
            }
        };
        Self { elapsed_us, lanes: (0..).zip(states).map(outlook).collect() }
    }

    pub fn into_states(self) -> Vec<LaneState> {
        self.lanes.into_iter().map(|lane| lane.state).collect()
    }

    fn lane(&self, validator: ValidatorId) -> &Outlook {
        &self.lanes[usize::from(validator)]
    }

    pub fn cost_us(&self, validator: ValidatorId, work_us: u64) -> u64 {
        self.lane(validator).cost_us(work_us)
    }

    /// Takes up to `wanted_us` of the validator's time since the last height, on one lane.
    pub fn spend(&mut self, validator: ValidatorId, wanted_us: u64) -> u64 {
        let lane = &mut self.lanes[usize::from(validator)];
        let spent_us = wanted_us.min(lane.unspent_us).min(self.elapsed_us);
        lane.unspent_us -= spent_us;
        spent_us
    }

    /// W5. A report takes a height or two to show, however slow they are.
    pub fn note_progress(&mut self, settings: &Settings, task: Task) {
        let lane = &mut self.lanes[usize::from(task.validator)];
        let grace_us = settings.stall_grace_us.max(2 * self.elapsed_us);
        let patience_us = settings.stall_after.of(lane.cost_us(task.work_us)) + grace_us;
        lane.state.has_stalled |= task.spent_us > patience_us;
        if task.spent_us > 2 * patience_us {
            lane.is_overbooked |= std::mem::replace(&mut lane.lanes, 1) > 1;
            lane.state.is_doubted = true;
        }
    }

    /// Whether the validator's further runs were credited to lanes that it no longer counts for.
    pub fn is_overbooked(&self, validator: ValidatorId) -> bool {
        self.lane(validator).is_overbooked && self.lane(validator).has_booking
    }

    /// Notes a seat, which goes before all bookings.
    pub fn seat(&mut self, Task { validator, work_us, spent_us }: Task) {
        let lane = &mut self.lanes[usize::from(validator)];
        lane.state.seats_us += lane.cost_us(work_us).saturating_sub(spent_us);
    }

    /// Call it after the last seat, and before the first booking.
    pub fn begin_booking(&mut self) {
        for lane in self.lanes.iter_mut().filter(|lane| lane.state.seats_us > 0) {
            lane.occupy_until(lane.state.seats_us);
        }
    }

    pub fn has_bookings(&self) -> bool {
        self.lanes.iter().any(|lane| lane.has_booking)
    }

    /// How soon the validator could begin another task.
    pub fn free_us(&self, validator: ValidatorId) -> u64 {
        self.lane(validator).free_us
    }

    /// Gives the task to the validator's first free lane, and says whether its report can be counted on.
    pub fn book(&mut self, task: Task) -> bool {
        let lane = &mut self.lanes[usize::from(task.validator)];
        lane.occupy_until(lane.finish_us(task));
        lane.has_booking = true;
        lane.is_reliable()
    }

    /// The `count` of these tasks that reliable lanes would finish first, and how soon that many
    /// would be done. Unreliable lanes come on top: the idle ones, so that they can prove
    /// themselves, or all if the reliable are too few.
    pub fn soonest(&self, count: usize, mut tasks: Vec<Task>) -> (Vec<Task>, u64) {
        let lane = |task: &Task| self.lane(task.validator);
        let order =
            |task: &Task| (!lane(task).is_reliable(), lane(task).finish_us(*task), task.validator);
        let mut rest = Vec::new();
        if tasks.len() > count {
            tasks.select_nth_unstable_by_key(count, order);
            rest = tasks.split_off(count);
        }
        let last_us = tasks.iter().map(|task| lane(task).finish_us(*task)).max().unwrap_or(0);
        let are_too_few = tasks.iter().any(|task| !lane(task).is_reliable());
        rest.retain(|task| !lane(task).is_reliable() && (are_too_few || !lane(task).has_booking));
        tasks.append(&mut rest);
        (tasks, last_us)
    }
}
