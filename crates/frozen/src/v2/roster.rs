//! Stakes, and who is left out of draws (V1 to V3).

use super::{LaneClaim, SECOND_US, punctuality::Punctuality};
use crate::wire::Lanes;
use lattice_protocol::{Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

pub const INITIAL_STAKE: u64 = 1_000_000_000;

/// A first stay on the bench. Each further one is twice as long as the last.
const FIRST_BENCH_US: u64 = 3600 * SECOND_US;
const MISSES_UNTIL_ABSENT: u8 = 3;
/// The wait before a second return. It doubles with each further one.
const FIRST_BACK_OFF_US: u64 = 5 * SECOND_US;
/// The longest wait, and the presence after which earlier absences are forgiven.
const LONGEST_BACK_OFF_US: u64 = 300 * SECOND_US;
/// The longest wait of one that has answered since its return. Censors can make the same honest
/// validators absent again and again, and could otherwise keep them out for minutes.
const ANSWERER_BACK_OFF_US: u64 = 5 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    pub stake: u64,
    /// How many verdicts have slashed it.
    pub slashes: u32,
    pub benched: Option<Bench>,
    /// How many times it has been sent to the bench.
    pub benchings: u32,
    pub absent: Option<Absence>,
    /// The log time of its last hello.
    pub greeted_us: Option<u64>,
    /// The log time of its last report or pass.
    pub(crate) answered_us: u64,
    /// It has let a seat pass its forecast, and has answered nothing since.
    pub is_quiet: bool,
    /// For how many heights it has been benched or an opener, up to 255.
    pub(crate) heights_out: u8,
    pub(crate) punctuality: Punctuality,
    /// Seats missed since its last answer.
    pub(crate) misses: u8,
    /// How long its next absence will last at least.
    pub(crate) back_off_us: u64,
    pub lanes: LaneClaim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bench {
    pub cause: BenchCause,
    /// The log time of the last verdict that went against it.
    pub since_us: u64,
}

/// In the order in which a full bench releases them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BenchCause {
    Backer,
    /// Slashed in a dispute to which it was not a party.
    Witness,
    /// It opened a dispute that neither bore it out nor refuted it, so it may be honest.
    Unconfirmed,
    Objector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub since_us: u64,
    /// The log time from which a hello ends it.
    pub return_from_us: u64,
}

/// V1: returns what it takes.
pub(crate) fn take_share(stake: &mut u64, percent: u8) -> u64 {
    let lost = *stake * u64::from(percent) / 100;
    *stake -= lost;
    lost
}

impl Validator {
    fn newcomer() -> Self {
        Self {
            stake: INITIAL_STAKE,
            slashes: 0,
            benched: None,
            benchings: 0,
            absent: None,
            greeted_us: None,
            answered_us: 0,
            heights_out: 0,
            is_quiet: false,
            punctuality: Punctuality::default(),
            misses: 0,
            back_off_us: 0,
            lanes: LaneClaim::default(),
        }
    }

    /// The log time from which the ledger awaits a hello from this validator, if it does.
    pub(crate) fn hello_from_us(&self) -> Option<u64> {
        match self.greeted_us {
            None => Some(0),
            Some(_) => self.absent.map(|absence| absence.return_from_us),
        }
    }

    /// When it leaves the bench. `None` if it is not on it, or has no stake to return with.
    pub(crate) fn benched_until_us(&self) -> Option<u64> {
        let term_us =
            FIRST_BENCH_US.saturating_mul(2u64.saturating_pow(self.benchings.saturating_sub(1)));
        self.benched.filter(|_| self.stake > 0).map(|bench| bench.since_us.saturating_add(term_us))
    }

    /// The log time of its last sign of life.
    pub(crate) fn seen_us(&self) -> u64 {
        self.answered_us.max(self.greeted_us.unwrap_or(0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    validators: Vec<Validator>,
    absent_count: usize,
    /// How many may be benched, and how many absent.
    left_out_max: usize,
}

impl Roster {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self::of(rules, vec![Validator::newcomer(); rules.validators.into()])
    }

    pub(crate) fn of(rules: &Rules, validators: Vec<Validator>) -> Self {
        let count = validators.len();
        // With both kinds at their limit, enough must remain to back a block.
        let left_out_max = (count - rules.quorum()).min((count - usize::from(rules.backers)) / 2);
        let absent_count = validators.iter().filter(|each| each.absent.is_some()).count();
        Self { validators, absent_count, left_out_max }
    }

    pub(crate) fn validators(&self) -> &[Validator] {
        &self.validators
    }

    pub(crate) fn absent_count(&self) -> usize {
        self.absent_count
    }

    pub(crate) fn left_out_max(&self) -> usize {
        self.left_out_max
    }

    pub(crate) fn get(&self, id: ValidatorId) -> &Validator {
        &self.validators[usize::from(id)]
    }

    fn get_mut(&mut self, id: ValidatorId) -> &mut Validator {
        &mut self.validators[usize::from(id)]
    }

    /// V1
    pub(crate) fn slash(&mut self, id: ValidatorId, percent: u8) -> u64 {
        let validator = self.get_mut(id);
        validator.slashes = validator.slashes.saturating_add(1);
        take_share(&mut validator.stake, percent)
    }

    /// G5. The new operator is absent until its hello, as far as there is room.
    pub(crate) fn reseat(&mut self, id: ValidatorId, now_us: u64) {
        let leaver = std::mem::replace(self.get_mut(id), Validator::newcomer());
        self.absent_count -= usize::from(leaver.absent.is_some());
        self.mark_absent(id, now_us);
    }

    /// Takes new rules. Any who are left out beyond the new limit return as they would have.
    pub(crate) fn follow(&mut self, rules: &Rules) {
        *self = Self::of(rules, std::mem::take(&mut self.validators));
    }

    /// V2. One mistake can lose several disputes, so only a return to the bench lengthens the term.
    pub(crate) fn bench(&mut self, id: ValidatorId, cause: BenchCause, now_us: u64) {
        let validator = self.get_mut(id);
        validator.benchings += u32::from(validator.benched.is_none());
        let cause = validator.benched.map_or(cause, |bench| bench.cause.max(cause));
        validator.benched = Some(Bench { cause, since_us: now_us });
    }

    /// V2: releases those who have served their term.
    pub(crate) fn end_bench_terms(&mut self, now_us: u64) {
        for validator in &mut self.validators {
            if validator.benched_until_us().is_some_and(|until_us| until_us <= now_us) {
                validator.benched = None;
            }
        }
    }

    /// V2: releases those for whom the bench has no room, and says whether there were any. Those
    /// without stake go last, since they could lie for free.
    pub(crate) fn trim_bench(&mut self) -> bool {
        let mut benched: Vec<_> =
            self.validators.iter_mut().filter(|v| v.benched.is_some()).collect();
        let excess = benched.len().saturating_sub(self.left_out_max);
        benched.sort_by_key(|validator| (validator.stake == 0, validator.benched));
        benched.into_iter().take(excess).for_each(|validator| validator.benched = None);
        excess > 0
    }

    /// Call it once in each height.
    pub(crate) fn count_heights_out(&mut self, openers: &[ValidatorId]) {
        for (id, validator) in (0..).zip(&mut self.validators) {
            let is_out = validator.benched.is_some() || openers.contains(&id);
            validator.heights_out =
                if is_out { validator.heights_out.saturating_add(1) } else { 0 };
        }
        self.name_suspects();
    }

    /// S5: the absent, and then the latest. Those who are out hold no seats that could be skipped.
    fn name_suspects(&mut self) {
        let mut ranked = Vec::new();
        for (id, validator) in self.validators.iter().enumerate() {
            let (is_absent, lateness) =
                (validator.absent.is_some(), validator.punctuality.habitual_lateness());
            if validator.heights_out == 0 && (is_absent || lateness.is_some()) {
                ranked.push((Reverse((is_absent, lateness)), id));
            }
        }
        ranked.sort_unstable();
        let mut is_suspect = vec![false; self.validators.len()];
        ranked.iter().take(self.left_out_max).for_each(|&(_, id)| is_suspect[id] = true);
        for (validator, is_suspect) in self.validators.iter_mut().zip(is_suspect) {
            validator.punctuality.note_height(is_suspect);
        }
    }

    pub(crate) fn punctuality_mut(&mut self, id: ValidatorId) -> &mut Punctuality {
        &mut self.get_mut(id).punctuality
    }

    pub(crate) fn note_answer(&mut self, id: ValidatorId, now_us: u64) {
        let validator = self.get_mut(id);
        (validator.misses, validator.is_quiet, validator.answered_us) = (0, false, now_us);
    }

    /// B7
    pub(crate) fn note_quiet(&mut self, id: ValidatorId) {
        self.get_mut(id).is_quiet = true;
    }

    /// V3
    pub(crate) fn note_miss(&mut self, id: ValidatorId, drawn_us: u64, now_us: u64) {
        let validator = self.get_mut(id);
        // A seat from before its return says nothing about it now.
        if Some(drawn_us) < validator.greeted_us {
            return;
        }
        validator.misses = validator.misses.saturating_add(1);
        if validator.misses >= MISSES_UNTIL_ABSENT {
            self.mark_absent(id, now_us);
        }
    }

    /// Leaves out those who have never said hello, as far as there is room.
    pub(crate) fn mark_strangers_absent(&mut self, now_us: u64) {
        for id in 0..self.validators.len() as ValidatorId {
            if self.get_mut(id).greeted_us.is_none() {
                self.mark_absent(id, now_us);
            }
        }
    }

    fn mark_absent(&mut self, id: ValidatorId, now_us: u64) {
        if self.absent_count >= self.left_out_max || self.get_mut(id).absent.is_some() {
            return;
        }
        self.absent_count += 1;
        let validator = self.get_mut(id);
        let repeats =
            validator.greeted_us.is_some_and(|at_us| now_us < at_us + LONGEST_BACK_OFF_US);
        let has_answered = Some(validator.answered_us) > validator.greeted_us;
        let longest_us = if has_answered { ANSWERER_BACK_OFF_US } else { LONGEST_BACK_OFF_US };
        let wait_us = if repeats { validator.back_off_us.min(longest_us) } else { 0 };
        validator.absent = Some(Absence { since_us: now_us, return_from_us: now_us + wait_us });
        validator.back_off_us = (2 * wait_us).clamp(FIRST_BACK_OFF_US, LONGEST_BACK_OFF_US);
    }

    pub(crate) fn count_lanes(&mut self, lanes: &Lanes, now_us: u64) {
        self.get_mut(lanes.validator).lanes = LaneClaim::new(lanes.count, now_us);
    }

    pub(crate) fn greet(&mut self, id: ValidatorId, now_us: u64) {
        let validator = self.get_mut(id);
        validator.greeted_us = Some(now_us);
        validator.misses = 0;
        self.absent_count -= usize::from(validator.absent.take().is_some());
    }
}
