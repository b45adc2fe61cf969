//! Histories that most of a small network has lost.

mod given_up;
mod grid;
mod rivals;
mod rollbacks;
mod spoilers;
mod thirds;
mod witnesses;

use super::crash;
use crate::{
    Millis, Plan, Style, Summary,
    plan::{Aftermath, Crash, Fault, Moment, Reform},
    run,
};

const ALL: [usize; 4] = [0, 1, 2, 3];
/// A quorum. The fourth is the one that knows better.
const THREE: [usize; 3] = [0, 1, 2];
const FOURTH: usize = 3;

/// A plan that is written in the order of time.
#[derive(Clone)]
struct Story {
    plan: Plan,
    now: Millis,
}

impl Story {
    fn new() -> Self {
        Self::among(4)
    }

    fn among(validators: u16) -> Self {
        let version = lattice_protocol::PROTOCOL_VERSION;
        Self { plan: Plan { style: Style::Disaster, version, ..Plan::calm(validators) }, now: 0 }
    }

    fn pass(mut self, seconds: u64) -> Self {
        self.now += 1000 * seconds;
        self
    }

    fn then(mut self, fault: Fault) -> Self {
        self.plan.faults.push((self.now, fault));
        self
    }

    fn each(self, machines: &[usize], fault: impl Fn(usize) -> Fault) -> Self {
        machines.iter().fold(self, |story, &machine| story.then(fault(machine)))
    }

    fn back_up(self, machines: &[usize]) -> Self {
        self.each(machines, Fault::Backup)
    }

    /// They start again after so many seconds, whether or not they were running.
    fn restart(self, machines: &[usize], aftermath: Aftermath, seconds: u64) -> Self {
        let crash = Crash { moment: Moment::EvenIfDown, aftermath, down_for: 1000 * seconds };
        self.each(machines, |machine| Fault::Crash(machine, crash))
    }

    /// Until they are restarted or healed.
    fn stop(self, machines: &[usize]) -> Self {
        self.each(machines, |machine| crash(machine, Aftermath::Kill, crate::plan::FOR_GOOD))
    }

    fn cut(self, one: usize, others: &[usize], seconds: u64) -> Self {
        let cut = others.iter().flat_map(|&other| [(one, other), (other, one)]).collect();
        self.then(Fault::Partition { cut, lasts: 1000 * seconds })
    }

    /// Time passes until they are in force.
    fn change(mut self, reforms: &[Reform]) -> Self {
        self.plan.reforms.extend(reforms.iter().map(|&reform| (self.now, reform)));
        self.pass(55)
    }

    /// Movers then really move, and leavers run on.
    fn with_sites(self) -> Self {
        Self { plan: self.plan.with_sites(), ..self }
    }

    /// Only these of those in the present history stay up. Strays stay up too.
    #[track_caller]
    fn heal(self, healed: &[usize]) -> Summary {
        let plan = Plan { heal_at: self.now + 100, healed: healed.into(), ..self.plan };
        run(&plan).unwrap_or_else(|error| panic!("{error:#}\n{plan}"))
    }
}
