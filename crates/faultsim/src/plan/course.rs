//! Adds and vacates seats beside all else that a plan has.

use super::{Fault, Plan, Reform, Style};
use crate::{
    Millis, Rng,
    keys::{fault_budget, quorum_of},
    network::Cut,
};
use lattice_protocol::{MAX_MOTION_CHANGES, ValidatorId};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use std::{collections::BTreeSet, ops::Range};

pub const RESIZING_SEEDS: Range<u64> = 40_000_000..43_000_000;
/// The same with elections, whose losers switch off as soon as the winners know.
pub const ELECTION_SEEDS: Range<u64> = 45_000_000..48_000_000;
/// These seeds take their other faults from each of the other ranges in turn.
const BASES: [u64; 7] =
    [1_000_000, 6_000_000, 11_000_000, 16_000_000, 21_000_000, 31_000_000, 36_000_000];
/// Of all the seats that a run ever has.
const SIZES: [u16; 12] = [5, 5, 6, 6, 6, 7, 7, 8, 9, 10, 10, 13];
const FEWEST: usize = 4;
const MOST_STEPS: usize = 5;
/// On a calm network, a step is in force so long after the one before.
const STEP_TAKES: Millis = 50_000;
const TRIES: usize = 64;

/// The occupied seats of an era, as the plan has them.
pub type Set = BTreeSet<ValidatorId>;

pub fn quorum_in(set: &Set) -> usize {
    quorum_of(set.len() as u16)
}

/// How many a quorum can do without.
pub fn spare_in(set: &Set) -> usize {
    set.len() - quorum_in(set)
}

/// The sets that operators ask for, one after another. The first is the genesis file's.
#[derive(Clone, Debug)]
pub struct Course(pub Vec<Set>);

impl Course {
    pub fn fixed(validators: u16) -> Self {
        Self(vec![(0..validators).collect()])
    }

    pub fn founders(&self) -> u16 {
        self.0[0].len() as u16
    }

    pub fn added_in(&self, step: usize) -> impl Iterator<Item = ValidatorId> {
        self.0[step].difference(&self.0[step - 1]).copied()
    }

    pub fn vacated_in(&self, step: usize) -> impl Iterator<Item = ValidatorId> {
        self.0[step - 1].difference(&self.0[step]).copied()
    }

    /// A seat that is added again after that gets its second operator.
    pub fn is_vacated_before(&self, step: usize, seat: ValidatorId) -> bool {
        (1..step).any(|step| self.vacated_in(step).any(|vacated| vacated == seat))
    }

    pub fn is_ever_vacated(&self, seat: ValidatorId) -> bool {
        self.is_vacated_before(self.0.len(), seat)
    }

    /// Any other set, for which no seat is vacated twice.
    fn draw_election(&self, ids: u16, rng: &mut Rng) -> Set {
        let (set, turnover) =
            (self.0.last().expect("the genesis has one"), rng.random_range(0.3..1.0));
        let may_change = |seat: &ValidatorId| !set.contains(seat) || !self.is_ever_vacated(*seat);
        set ^ &Set::from_iter((0..ids).filter(may_change).filter(|_| rng.random_bool(turnover)))
    }

    /// As large a step as the ledger allows, or a smaller one. No seat is vacated twice.
    fn draw_step(&self, ids: u16, grows: bool, rng: &mut Rng) -> Set {
        let set = self.0.last().expect("the genesis has one");
        let most = if grows { set.len() / 2 } else { spare_in(set) };
        // A change of the rules may have to fit beside them.
        let count = rng.random_range(1..=2 * most).min(most).min(MAX_MOTION_CHANGES - 1);
        let may_change = |&seat: &ValidatorId| match grows {
            true => !set.contains(&seat),
            false => set.contains(&seat) && !self.is_ever_vacated(seat),
        };
        set ^ &Set::from_iter((0..ids).filter(may_change).sample(rng, count))
    }
}

impl Plan {
    pub(super) fn resizing(seed: u64) -> Self {
        let elects = ELECTION_SEEDS.contains(&seed);
        let nth = seed - if elects { ELECTION_SEEDS.start } else { RESIZING_SEEDS.start };
        let mut plan = Self::drawn(BASES[nth as usize % BASES.len()] + nth, Some(&SIZES));
        let rng = &mut Rng::seed_from_u64(seed);
        let is_disaster = plan.style == Style::Disaster;
        let draw =
            |_| if is_disaster { plan.draw_growth(rng) } else { plan.draw_course(elects, rng) };
        let mut courses = (0..TRIES).map(draw);
        let is_fit = |it: &Course| it.0.len() > 1 && it.0.iter().all(|set| plan.is_safe_in(set));
        let Some(course) = courses.find(is_fit) else { return plan };
        plan.course = course;
        match is_disaster {
            true => plan.ask_around_the_backups(rng),
            false => plan.ask_among_the_faults(rng),
        }
        for (_, reform) in plan.reforms.iter_mut().filter(|_| elects) {
            if let Reform::Resize(step) = *reform {
                *reform = Reform::Elect(step);
            }
        }
        plan.fitted_to_course()
    }

    fn draw_course(&self, elects: bool, rng: &mut Rng) -> Course {
        let founders = rng.random_range(FEWEST as u16 - 1..=self.validators).max(FEWEST as u16);
        let mut course = Course::fixed(founders);
        for _ in 0..rng.random_range(1..=MOST_STEPS) {
            let draw = |_| match elects {
                true => course.draw_election(self.validators, rng),
                false => course.draw_step(self.validators, rng.random(), rng),
            };
            // A liar's machine would go on lying for the seat's second operator.
            let is_back = |&seat: &ValidatorId| self.is_liar(seat) && course.is_ever_vacated(seat);
            let is_fit = |set: &Set| {
                self.is_safe_in(set) && course.0.last() != Some(set) && !set.iter().any(is_back)
            };
            let next = (0..TRIES).map(draw).find(is_fit);
            course.0.extend(next);
        }
        course
    }

    /// A disaster is drawn for all the seats, so the network first grows to those.
    fn draw_growth(&self, rng: &mut Rng) -> Course {
        let mut course = Course::fixed(rng.random_range(FEWEST as u16..self.validators));
        while course.0.iter().all(|set| set.len() < self.validators.into()) {
            course.0.push(course.draw_step(self.validators, true, rng));
        }
        course
    }

    /// Whether the promises assume no more of this set than the plan gives: few enough that lie or
    /// forget, and a quorum that is healed and connected.
    fn is_safe_in(&self, set: &Set) -> bool {
        let hosts = || set.iter().map(|&seat| &self.hosts[usize::from(seat)]);
        let healed = self.healed_in(set);
        let keeps_them_connected = |(at, fault): &(Millis, Fault)| match fault {
            Fault::Partition { cut, .. } if *at >= self.heal_at => are_connected(&healed, cut),
            _ => true,
        };
        set.len() >= FEWEST
            && hosts().filter(|host| host.may_forget).count() <= fault_budget(set.len() as u16)
            && healed.len() >= quorum_in(set)
            && self.faults.iter().all(keeps_them_connected)
    }

    /// The healed seats outside the gang that are to be vacated, if some set has no quorum without them.
    pub(crate) fn needed_leavers(&self) -> Set {
        let is_upright = |seat: &ValidatorId| {
            self.healed.contains(&usize::from(*seat)) && !self.traffic.liars.contains(seat)
        };
        let upright = (0..self.validators).filter(is_upright);
        let (leavers, stayers): (Set, Set) =
            upright.partition(|&seat| self.course.is_ever_vacated(seat));
        let hunted = |(at, fault): &(Millis, Fault)| match *fault {
            Fault::Hunt { leaders, .. } if *at >= self.heal_at => leaders,
            _ => 0,
        };
        let hunted: usize = self.faults.iter().map(hunted).sum();
        let needs_them = |set: &Set| (set & &stayers).len() < quorum_in(set) + hunted;
        if self.course.0.iter().any(needs_them) { leavers } else { Set::new() }
    }

    fn healed_in(&self, set: &Set) -> Vec<usize> {
        set.iter().map(|&seat| seat.into()).filter(|it| self.healed.contains(it)).collect()
    }

    fn ask_among_the_faults(&mut self, rng: &mut Rng) {
        let steps = self.course.0.len() - 1;
        let wanted = rng.random_range(STEP_TAKES / 3..=STEP_TAKES * steps as Millis * 3 / 4);
        self.put_off(wanted.saturating_sub(self.heal_at));
        let from = rng.random_range(0..self.heal_at / (1 + steps as Millis));
        self.reforms.extend((1..=steps).map(|step| (from, Reform::Resize(step))));
    }

    /// Where a witness is sure to be heard, the disks also go back across a step that leaves it its seat.
    fn ask_around_the_backups(&mut self, rng: &mut Rng) {
        let mut before = self.course.0.len() - 1;
        if let Some(witness) = self.sure_witness {
            let draw = |_| self.course.draw_step(self.validators, false, rng);
            let is_fit = |set: &Set| self.is_safe_in(set) && set.contains(&witness);
            let smaller = (0..TRIES).map(draw).find(is_fit);
            match self.course.0[before - 1].contains(&witness) && rng.random() {
                true => before -= 1,
                false => self.course.0.extend(smaller),
            }
        }
        let calm = STEP_TAKES * before as Millis;
        self.put_off(calm);
        self.reforms.iter_mut().for_each(|(from, _)| *from += calm);
        let backup = self.faults.iter().find(|(_, fault)| matches!(fault, Fault::Backup(_)));
        let from = |step| backup.filter(|_| step > before).map_or(0, |&(at, _)| at);
        let steps = 1..self.course.0.len();
        self.reforms.extend(steps.map(|step| (from(step), Reform::Resize(step))));
    }

    fn fitted_to_course(mut self) -> Self {
        let course = self.course.clone();
        // Each step changes the rules as it must.
        self.reforms.retain(|&(_, reform)| match reform {
            Reform::Reseat(seat) => {
                !course.is_ever_vacated(seat) && self.hosts[usize::from(seat)].lies.is_none()
            }
            other => other != Reform::Rules,
        });
        let spare = course.0.iter().map(|set| self.healed_in(set).len() - quorum_in(set)).min();
        for (_, fault) in self.faults.iter_mut().filter(|(at, _)| *at >= self.heal_at) {
            if let Fault::Hunt { leaders, .. } = fault {
                *leaders = spare.unwrap_or(0).min(*leaders);
                self.traffic.liars.retain(|&seat| !self.healed.contains(&seat.into()));
            }
        }
        let are_too_many = |gang: &[ValidatorId]| {
            let lying = |set: &Set| gang.iter().filter(|seat| set.contains(seat)).count();
            course.0.iter().any(|set| lying(set) > spare_in(set))
        };
        while are_too_many(&self.traffic.liars) {
            self.traffic.liars.pop();
        }
        if self.has_sites { self } else { self.with_sites() }
    }
}

/// Whether each of `machines` reaches all, directly or through others of them.
fn are_connected(machines: &[usize], cut: &Cut) -> bool {
    machines.iter().all(|&first| {
        let (mut reached, mut rest) = (vec![first], machines.to_vec());
        while let Some(from) = reached.pop() {
            reached.extend(rest.extract_if(.., |to| !cut.contains(&(from, *to))));
        }
        rest.is_empty()
    })
}
