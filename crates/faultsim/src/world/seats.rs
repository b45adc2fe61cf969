//! What operators do as the log changes their seats and addresses.

use super::{STEP, World};
use crate::{
    Millis,
    address::Site,
    ambush::ending_era,
    checks::{Holdings, PROMISED},
    machine::Machine,
    plan::{Aftermath, Reform, Style, quorum_in, spare_in},
    process::Process,
};
use anyhow::{Result, ensure};
use lattice_ledger::{Obstacle, OpenBlock};
use lattice_node::Wait;
use lattice_protocol::{Change, Election, Handover, SNAPSHOT_HEIGHTS};
use rand::seq::IteratorRandom;

const LOOKED_AT_EVERY: Millis = 500;
/// For its approvals and its notice, two calls, and a wait for leavers' reports.
const ELECTION_HEIGHTS: u64 = 5 * SNAPSHOT_HEIGHTS;
/// A block lapses after five minutes of log time, which runs slower than real time in an outage.
const LONGEST_WAIT_FOR_A_LAPSE: Millis = 600_000;

impl World<'_> {
    pub(super) fn reform(&mut self) -> Result<()> {
        if self.plan.style == Style::Chaos
            && !self.plan.reforms.is_empty()
            && self.now < self.plan.heal_at
        {
            let faults = self.ambush.faults(&self.machines, &mut self.rng, self.now);
            faults.iter().try_for_each(|fault| self.inflict(fault))?;
        }
        for (from, seat) in self.plan.successions() {
            if self.now == from.next_multiple_of(STEP) {
                self.machines[usize::from(seat)].start_successor();
            }
        }
        let members = self.machines.iter().filter(|machine| machine.is_member(&self.keys));
        if self.operators.is_due(self.now)
            && let Some(process) = members.filter_map(Machine::serving).choose(&mut self.rng)
        {
            let petitions = self.operators.petitions(&self.keys, &process.handle, self.now);
            petitions.into_iter().for_each(|petition| process.petition(petition));
        }
        if let Some(index) = self.machines.iter().position(|machine| self.is_relieved(machine)) {
            self.hand_over(index);
        }
        let is_ending = |_: &mut _| self.machines.iter().any(|it| ending_era(it).is_some());
        if let Some(crash) = self.crashes_at_era_end.take_if(is_ending) {
            self.machines.iter_mut().for_each(|machine| machine.doom(crash, self.now));
        }
        if self.backs_up_era_end {
            let is_ending = |it: &&mut Machine| ending_era(it).is_some();
            self.machines.iter_mut().filter(is_ending).for_each(Machine::back_up);
            self.backs_up_era_end = self.history.eras.succession.handovers().is_empty();
        }
        for index in 0..self.machines.len() {
            self.depart_if_told(index)?;
        }
        let is_time = self.now.is_multiple_of(LOOKED_AT_EVERY) && self.now < self.plan.heal_at;
        if self.plan.has_sites && is_time {
            (0..self.machines.len()).for_each(|index| self.move_if_due(index));
        }
        Ok(())
    }

    /// The checks count only the machines whose seats are occupied.
    pub(super) fn follow_seats(&mut self) {
        let set = self.history.eras.latest_set();
        if set != self.set {
            tracing::info!(ms = self.now, ?set, "the seats have changed");
        }
        if !set.is_subset(&self.set) {
            (self.added, self.swapped_at) = (&set - &self.set, self.now);
        }
        self.machines.iter_mut().for_each(|it| it.is_seated = set.contains(&it.host.validator));
        self.healed = self.kept_up.clone();
        self.healed.retain(|&index| self.machines[index].is_seated);
        self.losses.enter(self.plan, &set);
        self.set = set;
    }

    /// Call it when an era has ended. What a machine that may forget has had by then is not known.
    pub(super) fn check_election(&mut self) -> Result<()> {
        let succession = &self.history.eras.succession;
        let last = succession.handovers().last().expect("an era has ended");
        if Election::named_by(&last.changes).is_none() {
            return Ok(());
        }
        let mut keepers = 0;
        for &seat in &self.set {
            let machine = &self.machines[usize::from(seat)];
            let is_successors = self.keys.is_newcomers(succession.current(), seat);
            let drive =
                machine.successors_drive().filter(|_| is_successors).unwrap_or(&machine.drive);
            let holdings = |drive| Holdings::of(drive, self.keys.network(), &last.header);
            let held = holdings(drive);
            // A fault may take the folder between its word and the finalization, and no voter can know.
            let lost = machine.lost_drive.as_ref().filter(|_| std::ptr::eq(drive, &machine.drive));
            let has_kept =
                held.has_last_batch || lost.is_some_and(|it| holdings(it).has_last_batch);
            keepers += usize::from(has_kept || machine.host.may_forget);
            if held.has_every_verdict || machine.host.may_forget {
                self.reach.has_fetched(seat);
            }
        }
        ensure!(
            keepers >= quorum_in(&self.set),
            "reach: only {keepers} of the elected {:?} have the last batch",
            self.set
        );
        Ok(())
    }

    /// A hold can put a change off until all blocks have their verdicts, and the run must still try it.
    pub(super) fn await_first_handover(&mut self) -> Result<()> {
        let until = self.now + PROMISED;
        while self.now < until && self.history.eras.succession.handovers().is_empty() {
            let mut nodes = self.healed.iter().filter_map(|&index| self.machines[index].serving());
            if !nodes.any(|it| {
                it.handle.is_ready() && !it.handle.settled().ledger.scheduled().is_empty()
            }) {
                break;
            }
            self.step()?;
        }
        Ok(())
    }

    /// But for disasters, each set of the course has a healed quorum, so every election must come into force.
    pub(super) fn await_elections(&mut self) -> Result<()> {
        let asked =
            self.plan.reforms.iter().filter(|(_, it)| matches!(it, Reform::Elect(_))).count();
        let held = |world: &Self| {
            let handovers = world.history.eras.succession.handovers().iter();
            handovers.filter_map(|it| Election::named_by(&it.changes)).count()
        };
        while held(self) < asked && self.plan.style != Style::Disaster {
            let (before, mut until) = (held(self), self.height() + ELECTION_HEIGHTS);
            let (mut grown, began) = ((self.height(), self.now), self.now);
            while held(self) == before {
                grown = if self.height() > grown.0 { (self.height(), self.now) } else { grown };
                if self.waits_for_a_lapse() && self.now - began < LONGEST_WAIT_FOR_A_LAPSE {
                    until = grown.0 + ELECTION_HEIGHTS;
                }
                let is_in_time = grown.0 < until && self.now - grown.1 < PROMISED;
                ensure!(
                    is_in_time,
                    "election: number {before} waits at height {} for {:?}",
                    grown.0,
                    self.obstacles()
                );
                self.step()?;
            }
        }
        Ok(())
    }

    /// Rotations can put a resizing off until all blocks have their verdicts, which would end the run.
    pub(super) fn await_first_resizing(&mut self) -> Result<()> {
        let has_resized = |world: &Self| {
            let handovers = world.history.eras.succession.handovers().iter();
            handovers.flat_map(|it| &it.changes).any(|it| it.occupancy().is_some())
        };
        let until = self.now + PROMISED;
        while self.plan.must_resize && !has_resized(self) {
            ensure!(self.now < until, "resizing: none has come a minute after the last verdict");
            self.step()?;
        }
        Ok(())
    }

    /// A leaver's report on a block without data holds up its handover until that block lapses (G6).
    fn waits_for_a_lapse(&self) -> bool {
        let mut nodes = self.healed.iter().filter_map(|&index| self.machines[index].serving());
        let Some(ledger) = nodes.next().map(|it| it.handle.settled().ledger.clone()) else {
            return false;
        };
        let hindered = ledger.open_motions().filter_map(|open| match ledger.obstacle(open) {
            Some(Obstacle::Staked(leaver)) => Some(leaver),
            _ => None,
        });
        let passed = ledger.scheduled().iter().flat_map(|it| &it.motion.changes);
        hindered.chain(passed.filter_map(Change::retires_keys)).any(|leaver| {
            let binds = |it: &OpenBlock| it.has_reported(leaver) || it.held.contains_key(&leaver);
            ledger.open_blocks().any(|it| it.may_lapse() && it.count_lacking() > 0 && binds(it))
        })
    }

    fn height(&self) -> u64 {
        let nodes = self.machines.iter().filter_map(Machine::serving);
        nodes.map(|it| it.handle.stats().height).max().unwrap_or(0)
    }

    /// As the healed see them.
    fn obstacles(&self) -> Vec<Option<Obstacle>> {
        let nodes = self.healed.iter().filter_map(|&index| self.machines[index].serving());
        let ledgers = nodes.map(|it| it.handle.settled().ledger.clone());
        ledgers.filter_map(|ledger| Some(ledger.obstacle(ledger.election()?.0))).collect()
    }

    /// Where two operators share a machine, the old one stays until the news is sure to outlast it.
    fn is_relieved(&self, machine: &Machine) -> bool {
        if self.plan.has_sites {
            return machine.is_successor_seated();
        }
        let old = machine.serving().filter(|_| machine.has_successor());
        let Some(Wait::Key { era }) = old.and_then(|old| old.handle.wait()) else { return false };
        let knows = |process: &&Process| process.handle.succession().current().era() >= era;
        let members = self.machines.iter().filter(|machine| machine.is_member(&self.keys));
        let spare = spare_in(&self.set);
        machine.is_member(&self.keys)
            && machine.is_steady()
            && members.filter_map(Machine::serving).filter(knows).count() - 1 > spare
    }

    /// The seat's machine is now the new operator's. The old one runs on, if the plan has room for it.
    fn hand_over(&mut self, index: usize) {
        tracing::info!(ms = self.now, machine = index, "a new operator takes over");
        let seat = self.plan.hosts[index].validator;
        if let Some(room) =
            self.plan.hosts.iter().position(|it| it.is_leaver && it.validator == seat)
        {
            let [old, leaver] =
                self.machines.get_disjoint_mut([index, room]).expect("two machines");
            leaver.take_over_from(old);
            self.readers.swap(index, room);
        }
        self.machines[index].swap(self.now);
        if self.plan.has_sites && self.now >= self.plan.heal_at && !self.kept_up.contains(&index) {
            self.machines[index].settle(false, self.now);
        }
        self.reach.changes_hands(seat);
        self.swapped_at = self.now;
        self.note_crash(index, Aftermath::EmptyFolder);
    }

    /// A leaver deletes its folder as soon as its node says that this is safe.
    fn depart_if_told(&mut self, index: usize) -> Result<()> {
        let is_voted_out = self.is_voted_out(index);
        let machine = &mut self.machines[index];
        let has_left = machine.is_honest() && (machine.host.is_leaver || !machine.is_seated);
        let leaver = machine.serving().filter(|_| has_left && machine.is_steady());
        if leaver.and_then(|it| it.handle.departure()).is_some_and(|it| it.is_safe()) {
            tracing::info!(ms = self.now, machine = index, "a leaver deletes its folder");
            machine.depart();
            self.summary.departures += 1;
            self.reach.check_departure(&self.set, self.readers[index].verdicts)?;
        } else if is_voted_out && leaver.is_some() && self.plan.cargo.is_none() {
            tracing::info!(ms = self.now, machine = index, "the loser of an election switches off");
            machine.depart();
            self.summary.departures += 1;
        }
        Ok(())
    }

    /// Whether an election has vacated its seat, and a machine that will not forget that knows it.
    fn is_voted_out(&self, index: usize) -> bool {
        let vacates = |change: &Change| change.vacated() == Some(self.plan.hosts[index].validator);
        let is_lost = |it: &&Handover| {
            Election::named_by(&it.changes).is_some() && it.changes.iter().any(vacates)
        };
        let Some(lost) = self.history.eras.succession.handovers().iter().find(is_lost) else {
            return false;
        };
        let reliable =
            self.healed.iter().map(|&it| &self.machines[it]).filter(|it| !it.host.may_forget);
        self.plan.style != Style::Disaster
            && reliable
                .filter_map(Machine::serving)
                .any(|it| it.handle.succession().current().era() > lost.era())
    }

    /// Once its own node shows that its new address is in force.
    fn move_if_due(&mut self, index: usize) {
        let (machine, seat) = (&self.machines[index], self.plan.hosts[index].validator);
        let is_due = |process: &Process| {
            let succession = process.handle.succession();
            let member = &succession.current().genesis().validators[usize::from(seat)];
            member.address == Site::Moved.of(seat).to_string()
        };
        if machine.site == Site::First
            && machine.is_steady()
            && machine.serving().is_some_and(is_due)
        {
            tracing::info!(ms = self.now, machine = index, "it moves");
            self.stop(index);
            self.machines[index].site = Site::Moved;
        }
    }
}
