//! Whether a quorum counts as up, when machines have lost data or signing records (`docs/promises.md`).

use crate::{
    Millis,
    keys::fault_budget,
    plan::{Aftermath, Plan, Set, quorum_in, spare_in},
};
use std::collections::{BTreeMap, BTreeSet};

/// Beside a quorum and on good links, a node has joined and caught up after this long.
const JOINS_WITHIN: Millis = 20_000;

/// The occupied seats, and how many of them lie.
#[derive(Default)]
struct Seated {
    set: Set,
    liars: usize,
}

/// The honest machines that have lost something, and have not caught up since.
#[derive(Default)]
struct Account {
    behind: BTreeSet<usize>,
    /// Those of `behind` that lost their signing records too.
    in_doubt: BTreeSet<usize>,
    /// Those of `in_doubt` whose records lack votes, and were not only moved.
    lacking: BTreeSet<usize>,
    /// Those of `lacking` whose records are old ones.
    gone_back: BTreeSet<usize>,
    /// Any that the plan has stopped, cut off or slowed while a quorum ran. They need have lost nothing.
    lagging: BTreeSet<usize>,
    /// Those that were rolled back unawares. They stay among the faulty.
    forgetful: BTreeSet<usize>,
}

impl Account {
    fn crashed(&mut self, machine: usize, aftermath: Aftermath) {
        self.behind.extend(aftermath.loses_folder().then_some(machine));
        self.in_doubt.extend(aftermath.loses_record().then_some(machine));
        let lacks = aftermath.loses_record() && aftermath != Aftermath::MovedMachine;
        self.lacking.extend(lacks.then_some(machine));
        let is_old = matches!(aftermath, Aftermath::RestoredMachine | Aftermath::CopiedMachine);
        self.gone_back.extend(is_old.then_some(machine));
        self.forgetful.extend((aftermath == Aftermath::RestoredMachine).then_some(machine));
    }

    fn caught_up(&mut self, machine: usize) {
        self.behind.remove(&machine);
        self.in_doubt.remove(&machine);
        self.lacking.remove(&machine);
        self.gone_back.remove(&machine);
    }

    /// Whether the machines with their own records are no quorum, and those that have `joined` and
    /// kept running leave one among the rest. Nothing tells that from a rollback whose witnesses are gone.
    fn needs_trust(&self, Seated { set, .. }: &Seated, running: &[usize], joined: usize) -> bool {
        let intact = running.iter().filter(|machine| !self.in_doubt.contains(machine));
        // Beside a third that has gone back, laggards look like more of the same (rule H8).
        let laggards = self.lagging.difference(&self.gone_back).count();
        let may_be_more = self.gone_back.len().min(laggards) > fault_budget(set.len() as u16);
        (intact.count() < quorum_in(set) || may_be_more) && joined <= spare_in(set)
    }

    /// A node that has lost its data counts as up once it has caught up, or while such nodes and
    /// the faulty together number under `2q - n`. If it has lost its record too, others must vouch.
    fn is_quorum_up(
        &self,
        seated @ Seated { set, liars }: &Seated,
        running: &[usize],
        joined: usize,
    ) -> bool {
        let has_lost = |&&seat: &&_| {
            [&self.behind, &self.forgetful].iter().any(|it| it.contains(&usize::from(seat)))
        };
        let faulty = liars + set.iter().filter(has_lost).count();
        let all_count = faulty <= fault_budget(set.len() as u16);
        let up = running.iter().filter(|machine| all_count || !self.behind.contains(machine));
        up.count() >= quorum_in(set) && !self.needs_trust(seated, running, joined)
    }
}

/// Only the plan can excuse a wait, or a bug that keeps nodes unready would excuse itself. Nodes that
/// say they are `serving` sooner than the plan demands are held to that as well.
#[derive(Default)]
pub struct Losses {
    seated: Seated,
    planned: Account,
    claimed: Account,
    /// Those that must have joined by the plan, and have run ever since.
    joined: BTreeSet<usize>,
    /// Since when each machine has had all that it needs in order to join.
    able_since: BTreeMap<usize, Millis>,
}

impl Losses {
    pub fn new(plan: &Plan) -> Self {
        let joined = (0..plan.course.founders().into()).filter(|_| plan.do_all_start()).collect();
        Self { joined, ..Self::among(plan, &plan.course.0[0]) }
    }

    /// None has lost anything, and none has joined.
    pub fn among(plan: &Plan, set: &Set) -> Self {
        let mut losses = Self::default();
        losses.enter(plan, set);
        losses
    }

    pub fn enter(&mut self, plan: &Plan, set: &Set) {
        self.seated = Seated { set: set.clone(), liars: plan.liars_in(set) };
    }

    pub fn crashed(&mut self, machine: usize, aftermath: Aftermath) {
        self.planned.crashed(machine, aftermath);
        self.claimed.crashed(machine, aftermath);
        self.joined.remove(&machine);
        self.able_since.remove(&machine);
    }

    /// It lacks the height from which a new history begins.
    pub fn lags(&mut self, machine: usize) {
        self.crashed(machine, Aftermath::EmptyFolder);
    }

    /// Its disk has gone back, but is as good as any in the history that begins from there.
    pub fn excuse(&mut self, machine: usize) {
        for account in [&mut self.planned, &mut self.claimed] {
            account.caught_up(machine);
            account.forgetful.remove(&machine);
        }
    }

    /// `unhindered` are the honest machines that the plan lets run on good links and disks.
    pub fn pass_time(&mut self, unhindered: &[usize], now: Millis) {
        let is_up =
            self.planned.is_quorum_up(&self.seated, unhindered, self.joined_among(unhindered));
        self.able_since.retain(|machine, _| is_up && unhindered.contains(machine));
        for &machine in unhindered.iter().filter(|_| is_up) {
            if now >= *self.able_since.entry(machine).or_insert(now) + JOINS_WITHIN {
                self.planned.caught_up(machine);
                self.joined.insert(machine);
                self.planned.lagging.remove(&machine);
                self.claimed.lagging.remove(&machine);
            }
        }
    }

    /// A quorum runs, so the log may go on without all but the `unhindered`.
    pub fn note_laggards(&mut self, unhindered: &[usize]) {
        let seated = self.seated.set.iter().map(|&seat| usize::from(seat));
        let hindered = seated.filter(|machine| !unhindered.contains(machine));
        self.planned.lagging.extend(hindered.clone());
        self.claimed.lagging.extend(hindered);
    }

    fn joined_among(&self, running: &[usize]) -> usize {
        running.iter().filter(|machine| self.joined.contains(machine)).count()
    }

    /// By its own word.
    pub fn caught_up(&mut self, machine: usize) {
        self.claimed.caught_up(machine);
    }

    /// Whether its operator can truly say so.
    pub fn has_all_its_votes(&self, machine: usize) -> bool {
        !self.claimed.lacking.contains(&machine)
    }

    pub fn behind(&self) -> &BTreeSet<usize> {
        &self.claimed.behind
    }

    pub fn needs_trust(&self, running: &[usize], serving: usize) -> bool {
        self.planned.needs_trust(&self.seated, running, self.joined_among(running))
            && self.claimed.needs_trust(&self.seated, running, serving)
    }

    pub fn is_quorum_up(&self, running: &[usize], serving: usize) -> bool {
        self.planned.is_quorum_up(&self.seated, running, self.joined_among(running))
            || self.claimed.is_quorum_up(&self.seated, running, serving)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::plan;

    const NONE_READY: usize = 0;

    #[test]
    fn a_third_that_has_gone_back_excuses_a_wait_only_beside_a_third_that_has_lagged() {
        let rest = [2, 3, 4, 5];
        for laggards in 0..3 {
            let mut losses = Losses::new(&plan(6, 90_000, Vec::new()));
            losses.note_laggards(&Vec::from_iter(0..6 - laggards));
            (0..2).for_each(|machine| losses.crashed(machine, Aftermath::RestoredMachine));
            rest.into_iter().for_each(|machine| losses.crashed(machine, Aftermath::PowerCut));
            assert_eq!(losses.needs_trust(&rest, NONE_READY), laggards == 2);
            assert_eq!(losses.is_quorum_up(&rest, NONE_READY), laggards < 2);
        }
    }

    #[test]
    fn nodes_that_never_say_they_are_ready_excuse_nothing() {
        let (plan, running) = (plan(4, 90_000, Vec::new()), [0, 1, 2]);
        let mut losses = Losses::new(&plan);
        // One at a time, as the guide says.
        for (machine, at) in [(0, 10_000), (1, 40_000), (2, 70_000)] {
            losses.crashed(machine, Aftermath::EmptyMachine);
            assert!(losses.is_quorum_up(&running, NONE_READY));
            assert!(!losses.needs_trust(&running, NONE_READY));
            [at, at + JOINS_WITHIN].into_iter().for_each(|now| losses.pass_time(&running, now));
        }

        losses.crashed(0, Aftermath::EmptyMachine);
        losses.crashed(1, Aftermath::PowerCut);
        [100_000, 200_000].into_iter().for_each(|now| losses.pass_time(&running, now));
        assert!(!losses.is_quorum_up(&running, 1) && losses.needs_trust(&running, 1));
    }
}
