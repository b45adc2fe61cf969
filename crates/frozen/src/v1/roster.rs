//! Stakes, and who is left out of draws (V1 to V3).

use super::SECOND_US;
use lattice_protocol::{Rules, ValidatorId};
use serde::{Deserialize, Serialize};

const INITIAL_STAKE: u64 = 1_000_000_000;

const MISSES_UNTIL_ABSENT: u8 = 3;
/// The wait before a second return. It doubles with each further one.
const FIRST_BACK_OFF_US: u64 = 5 * SECOND_US;
/// The longest wait, and the presence after which earlier absences are forgiven.
const LONGEST_BACK_OFF_US: u64 = 300 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    pub stake: u64,
    /// How many verdicts have slashed it.
    pub slashes: u32,
    pub benched: Option<BenchCause>,
    pub absent: Option<Absence>,
    /// The log time of its last hello.
    pub greeted_us: Option<u64>,
    /// The log time of its last report or pass.
    pub answered_us: u64,
    /// Seats missed since its last answer.
    pub misses: u8,
    /// How long its next absence will last at least.
    pub back_off_us: u64,
}

/// In the order in which a full bench releases them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BenchCause {
    Backer,
    /// Slashed in a dispute to which it was not a party.
    Witness,
    Objector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub since_us: u64,
    /// The log time from which a hello ends it.
    pub return_from_us: u64,
}

impl Validator {
    /// The log time from which the ledger awaits a hello from this validator, if it does.
    pub(crate) fn hello_from_us(&self) -> Option<u64> {
        match self.greeted_us {
            None => Some(0),
            Some(_) => self.absent.map(|absence| absence.return_from_us),
        }
    }

    pub(crate) fn can_be_drawn(&self) -> bool {
        self.benched.is_none() && self.absent.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub validators: Vec<Validator>,
    /// Oldest first.
    pub bench: Vec<ValidatorId>,
    absent_count: usize,
    /// How many may be benched, and how many absent.
    left_out_max: usize,
}

impl Roster {
    pub(crate) fn new(rules: &Rules) -> Self {
        let count = usize::from(rules.validators);
        let validator = Validator {
            stake: INITIAL_STAKE,
            slashes: 0,
            benched: None,
            absent: None,
            greeted_us: None,
            answered_us: 0,
            misses: 0,
            back_off_us: 0,
        };
        // With both kinds at their limit, enough must remain to back a block.
        let left_out_max = (count - rules.quorum()).min((count - usize::from(rules.backers)) / 2);
        let validators = vec![validator; count];
        Self { validators, bench: Vec::new(), absent_count: 0, left_out_max }
    }

    pub(crate) fn absent_count(&self) -> usize {
        self.absent_count
    }

    fn get_mut(&mut self, id: ValidatorId) -> &mut Validator {
        &mut self.validators[usize::from(id)]
    }

    /// V1
    pub(crate) fn slash(&mut self, id: ValidatorId, percent: u8) {
        let validator = self.get_mut(id);
        validator.stake -= validator.stake * u64::from(percent) / 100;
        validator.slashes = validator.slashes.saturating_add(1);
    }

    /// V2
    pub(crate) fn bench(&mut self, id: ValidatorId, cause: BenchCause) {
        let validator = self.get_mut(id);
        validator.benched = validator.benched.max(Some(cause));
        self.bench.retain(|&benched| benched != id);
        self.bench.push(id);
        if self.bench.len() > self.left_out_max {
            let cause_at = |&index: &usize| self.validators[usize::from(self.bench[index])].benched;
            let oldest_mildest = (0..self.bench.len()).min_by_key(cause_at).unwrap_or(0);
            let released = self.bench.remove(oldest_mildest);
            self.get_mut(released).benched = None;
        }
    }

    pub(crate) fn note_answer(&mut self, id: ValidatorId, now_us: u64) {
        let validator = self.get_mut(id);
        (validator.misses, validator.answered_us) = (0, now_us);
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
        if self.absent_count == self.left_out_max || self.get_mut(id).absent.is_some() {
            return;
        }
        self.absent_count += 1;
        let validator = self.get_mut(id);
        let repeats =
            validator.greeted_us.is_some_and(|at_us| now_us < at_us + LONGEST_BACK_OFF_US);
        let wait_us = if repeats { validator.back_off_us } else { 0 };
        validator.absent = Some(Absence { since_us: now_us, return_from_us: now_us + wait_us });
        validator.back_off_us = (2 * wait_us).clamp(FIRST_BACK_OFF_US, LONGEST_BACK_OFF_US);
    }

    pub(crate) fn greet(&mut self, id: ValidatorId, now_us: u64) {
        let validator = self.get_mut(id);
        validator.greeted_us = Some(now_us);
        validator.misses = 0;
        self.absent_count -= usize::from(validator.absent.take().is_some());
    }
}
