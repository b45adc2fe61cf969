//! One simulated validator: the real lane and conduct, on a virtual machine.

use super::{faults::Condition, log::OFFERED_US, machine::VirtualMachine};
use crate::{
    conduct::{Conduct, Objections, false_version},
    machine::{Clock, Hardware},
    plan::Plan,
    records::Usage,
    scenario::{Disk, Kind},
};
use lattice_execution::{Output, Runner};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{BlockRef, Entry, Hello, HexBytes, Pass, Report, Signed, ValidatorId};
use std::{collections::VecDeque, sync::Arc};

pub(super) struct Validator<C: Clock> {
    id: ValidatorId,
    plan: Arc<Plan>,
    clock: C,
    objections: Objections,
    /// `None` while crashed.
    lane: Option<Conduct<VirtualMachine<C>, C>>,
    /// What tells its latest agenda from the next. A copy would be dear in a storm.
    agenda_mark: (usize, bool, u64),
    idle: bool,
    /// When the lane's current turn ends, and what it will then say.
    busy_until_us: u64,
    held: Option<Output>,
    /// The blocks that it has lately reported on, with the log time. A node signs no second report.
    reported: VecDeque<(u64, BlockRef)>,
    /// What its stopped lanes did.
    usage: Usage,
}

/// The ideal log checks no signatures.
pub(super) fn unsigned<T>(message: T) -> Signed<T> {
    Signed { message, signature: HexBytes([0; 64]) }
}

impl<C: Clock> Validator<C> {
    pub fn new(id: ValidatorId, plan: Arc<Plan>, clock: C, objections: Objections) -> Self {
        Self {
            id,
            plan,
            clock,
            objections,
            lane: None,
            agenda_mark: Default::default(),
            idle: true,
            busy_until_us: 0,
            held: None,
            reported: VecDeque::new(),
            usage: Usage::default(),
        }
    }

    pub fn into_usage(mut self) -> Usage {
        self.stop();
        self.usage
    }

    fn stop(&mut self) {
        let Some(figures) = self.lane.take().map(|lane| lane.figures()) else { return };
        self.usage.executions += figures.executions;
        self.usage.repeated += figures.repeated;
        self.usage.withheld += figures.withheld;
        self.usage.busy_us += figures.busy_us;
        self.usage.check_us += figures.check_us;
        (self.agenda_mark, self.held) = Default::default();
    }

    /// Sees `ledger` at `from_us`, as far as its condition allows.
    pub fn see(
        &mut self,
        (ledger, planner): (&Ledger, &Planner),
        condition: Condition,
        from_us: u64,
    ) {
        if let Some(disk) = condition.crashed {
            self.stop();
            self.reported.retain(|_| disk == Disk::Kept);
        }
        if !condition.runs() {
            return;
        }
        let lane = self.lane.get_or_insert_with(|| {
            let (plan, clock) = (self.plan.clone(), self.clock.clone());
            let machine = VirtualMachine(Hardware::new(&plan, self.id, clock.clone()));
            Conduct::new(plan, self.id, machine, clock, self.objections.clone())
        });
        if !condition.cut_off {
            let agenda = planner.agenda(ledger, self.id);
            let mark = (agenda.duties.len(), agenda.hello_due, agenda.now_us);
            if mark != self.agenda_mark {
                lane.observe(agenda);
                (self.agenda_mark, self.idle) = (mark, false);
            }
        }
        self.busy_until_us = self.busy_until_us.max(from_us);
    }

    /// Works until `until_us`. It calls `set_time` before each turn, and `send` with each entry and
    /// the time at which it is signed.
    pub fn work(
        &mut self,
        ledger: &Ledger,
        until_us: u64,
        set_time: impl Fn(u64),
        mut send: impl FnMut(u64, Entry),
    ) {
        let Some(lane) = &mut self.lane else { return };
        while !self.idle && self.busy_until_us < until_us {
            let is_first =
                |output: &Output| note_report(&mut self.reported, output, ledger.now_us());
            if let Some(output) = self.held.take().filter(is_first) {
                for entry in entries(&self.plan, self.id, ledger, output) {
                    send(self.busy_until_us, entry);
                }
            }
            set_time(self.busy_until_us);
            match lane.turn() {
                Some(turn) => {
                    self.busy_until_us += turn.hold_us;
                    self.held = turn.output;
                }
                None => self.idle = true,
            }
        }
    }
}

/// False for a report on a block that has one already.
fn note_report(reported: &mut VecDeque<(u64, BlockRef)>, output: &Output, now_us: u64) -> bool {
    let Output::Report(block, _) = *output else { return true };
    while reported.pop_front_if(|(signed_us, _)| *signed_us + OFFERED_US <= now_us).is_some() {}
    let is_first = reported.iter().all(|(_, earlier)| *earlier != block);
    reported.extend(is_first.then_some((now_us, block)));
    is_first
}

/// What the node signs for an output: one entry, or an equivocator's two.
fn entries(
    plan: &Plan,
    validator: ValidatorId,
    ledger: &Ledger,
    output: Output,
) -> impl Iterator<Item = Entry> {
    let (entry, twin) = match output {
        Output::Hello { probe_ns } => {
            (Entry::Hello(unsigned(Hello { validator, seen_us: ledger.now_us(), probe_ns })), None)
        }
        Output::Pass(block) => (Entry::Pass(unsigned(Pass { validator, block })), None),
        Output::Report(block, reading) => {
            let report = |reading| Entry::Report(unsigned(Report { validator, block, reading }));
            let equivocates = plan.block(block.shard, block.slot).is_some_and(|planned| {
                plan.events_on(validator, planned).any(|event| event.kind == Kind::Equivocate)
            });
            (report(reading), equivocates.then(|| report(false_version(reading, plan.rules()))))
        }
    };
    std::iter::once(entry).chain(twin)
}
