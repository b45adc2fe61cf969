//! A lower bound on the p99 wait of a run's disputes, which no planner can beat.
//!
//! A dispute takes a run on each of `q` different machines. So if some disputes are submitted in a row,
//! and all end within a wait, their runs must fit between the first submission and that wait after the last.
//! The bound gives the log no time, lets every lane begin at once, and leaves out the machines' noise.

use crate::{
    plan::{Plan, PlannedBlock, Truth},
    scenario::{Event, Kind},
};
use lattice_ledger::accepting_margin;
use std::time::Duration;

const STEP_S: f64 = 0.1;

/// A disputed block, and the median machine's time for a run that refutes its liars.
pub struct Demand<'a> {
    pub block: &'a PlannedBlock,
    pub work_s: f64,
}

/// The median machine's work that each validator owes undisputed blocks in a second, if all have equal shares.
pub fn routine_share(plan: &Plan) -> f64 {
    let good = plan.blocks.iter().filter(|block| block.truth == Truth::Good);
    let work = good.map(|block| block.work).sum::<Duration>();
    let share = f64::from(accepting_margin(plan.rules())) / plan.machines.len() as f64;
    share * work.div_duration_f64(plan.scenario.duration)
}

/// With a `routine_share` above 0 it is only a yardstick, since a plan can move that work.
pub fn floor_s(plan: &Plan, mut demands: Vec<Demand>, routine_share: f64) -> f64 {
    demands.sort_by_key(|demand| demand.block.due);
    let spared = demands.len() / 100;
    let mut wait_s = 0.0;
    for first in 0..demands.len() {
        for last in first + spared..demands.len() {
            while !fit(plan, &demands[first..=last], spared, wait_s, routine_share) {
                wait_s += STEP_S;
            }
        }
    }
    wait_s
}

/// Whether all but `spared` of these disputes could get their runs, if each machine took the shortest.
fn fit(plan: &Plan, row: &[Demand], spared: usize, wait_s: f64, routine_share: f64) -> bool {
    let (from, last) = (row[0].block.due, row[row.len() - 1].block.due);
    let until = last + Duration::from_secs_f64(wait_s);
    let mut works_s = Vec::from_iter(row.iter().map(|demand| demand.work_s));
    works_s.sort_by(f64::total_cmp);
    works_s.truncate(row.len() - spared);
    let add = |sum_s: &mut f64, work_s: &f64| {
        *sum_s += work_s;
        Some(*sum_s)
    };
    let sums_s = Vec::from_iter(works_s.iter().scan(0.0, add));
    let excuses = |event: &Event| match event.kind {
        Kind::Withhold | Kind::CoverUp => event.covers(from) && event.covers(last),
        kind if kind.only_objects() => event.covers(from) && event.covers(last),
        Kind::Partition { .. } => event.covers(from) && event.covers(until),
        kind => kind.stops_process() && event.covers(from) && event.covers(until),
    };
    let (mut able, mut runs) = (0, 0);
    for (_, machine) in (0..).zip(&plan.machines).filter(|it| !plan.events_of(it.0).any(excuses)) {
        let lanes = machine.lanes.get() as f64;
        // A plan moves work off a machine that it would fill.
        let speed = (lanes / machine.slowness - routine_share).max(lanes / machine.slowness / 4.0);
        let room_s = speed * (until - from).as_secs_f64();
        let in_time = works_s.partition_point(|work_s| work_s * machine.slowness <= wait_s);
        runs += sums_s.partition_point(|&sum_s| sum_s <= room_s).min(in_time);
        able += 1;
    }
    runs >= works_s.len() * plan.rules().quorum().min(able)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    /// For blocks of 2 s that come together, among 90 machines that are all alike.
    fn floor_of(blocks: usize, more: &str) -> f64 {
        let text = format!("network.validators = 90\nhardware.spread = 1\n{more}");
        let plan = Plan::new(Scenario::parse(&text).unwrap());
        let demands = (0..blocks).map(|_| Demand { block: &plan.blocks[0], work_s: 2.0 });
        floor_s(&plan, demands.collect(), 0.0)
    }

    #[test]
    fn disputes_share_the_lanes_that_are_up_and_no_run_is_split() {
        let down = "groups.down.count = 30\n[[event]]\nat = '0s'\nkind = 'crash'\ngroup = 'down'";
        let cases = [(1, "", 2.0), (3, "", 4.0), (3, down, 6.0), (3, "hardware.lanes = 4", 2.0)];
        for (blocks, more, expected_s) in cases {
            let floor_s = floor_of(blocks, more);
            assert!((floor_s - expected_s).abs() < 1.5 * STEP_S, "{blocks}, {more}: {floor_s}");
        }
    }
}
