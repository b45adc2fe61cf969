//! Stakes, and the bench (V1, V2).

use crate::v7::sampling::SkipList;
use crate::v7::{Arrears, Conduct, LaneClaim, PATIENCE_US, SECOND_US, Sanction, Service};
use lattice_protocol::{
    ExecutorVersion, INITIAL_STAKE, Lanes, Rules, Seats, StakeChange, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

/// A first stay on the bench. Each further one is twice as long as the last.
const FIRST_BENCH_US: u64 = 3600 * SECOND_US;
/// The record of a seat that has never had an operator.
static UNUSED: LazyLock<Validator> =
    LazyLock::new(|| Validator { stake: 0, ..Validator::newcomer(0) });

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    pub stake: u64,
    /// How many verdicts have slashed it.
    pub slashes: u32,
    pub benched: Option<Bench>,
    /// How many times it has been sent to the bench.
    pub benchings: u32,
    /// The log time of its last reading, report, pass or hello.
    pub heard_us: Option<u64>,
    pub lanes: LaneClaim,
    pub conduct: Conduct,
    pub service: Service,
    /// Rises with each change of its keys: to the log time if a quorum gave them, and otherwise by one.
    /// A holder may have died since it asked for a rotation, so that must not end its silence.
    pub keyed_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bench {
    pub cause: BenchCause,
    /// The log time of the last verdict that went against it.
    pub since_us: u64,
    /// One of the verdicts that keep it there slashed it.
    pub is_for_slash: bool,
}

/// The lightest first, which is the order in which a full bench releases them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BenchCause {
    /// It may still vouch, and takes no room on the bench. Protocol 4 benched some openers so, and
    /// the bench can hold so many that too few would be left to back a block.
    Unconfirmed,
    Backer,
    /// Slashed in a dispute to which it was not a party.
    Witness,
    Objector,
}

/// V1: returns what it takes.
pub(crate) fn take_share(stake: &mut u64, percent: u8) -> u64 {
    let lost = (u128::from(*stake) * u128::from(percent) / 100) as u64;
    *stake -= lost;
    lost
}

impl Validator {
    fn newcomer(now_us: u64) -> Self {
        Self {
            stake: INITIAL_STAKE,
            slashes: 0,
            benched: None,
            benchings: 0,
            heard_us: None,
            lanes: LaneClaim::default(),
            conduct: Conduct::default(),
            service: Service::since(now_us),
            keyed_us: now_us,
        }
    }

    /// When it leaves the bench. `None` if it is not on it, or has no stake to return with.
    pub(crate) fn benched_until_us(&self) -> Option<u64> {
        let term_us =
            FIRST_BENCH_US.saturating_mul(2u64.saturating_pow(self.benchings.saturating_sub(1)));
        self.benched.filter(|_| self.stake > 0).map(|bench| bench.since_us.saturating_add(term_us))
    }

    pub(crate) fn may_vouch(&self) -> bool {
        self.benched.is_none_or(|bench| bench.cause == BenchCause::Unconfirmed)
    }

    pub(crate) fn is_heard_lately(&self, now_us: u64) -> bool {
        self.heard_us.is_some_and(|heard_us| now_us < heard_us + PATIENCE_US)
    }

    /// Keys that a quorum gave have only been silent since they came into force.
    pub(crate) fn is_heard_within(&self, silence_us: u64, now_us: u64) -> bool {
        now_us < self.heard_us.unwrap_or(0).max(self.keyed_us) + silence_us
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub validators: Vec<Validator>,
    pub arrears: Arc<BTreeMap<ValidatorId, Arrears>>,
    /// Apart from the records, which every height copies.
    pub executors: Arc<BTreeMap<ValidatorId, ExecutorVersion>>,
}

impl Roster {
    pub(crate) fn new(seats: &Seats) -> Self {
        let validators = vec![Validator::newcomer(0); seats.id_space()];
        Self { validators, arrears: Arc::default(), executors: Arc::default() }
    }

    pub(crate) fn validators(&self) -> &[Validator] {
        &self.validators
    }

    pub(crate) fn get(&self, id: ValidatorId) -> &Validator {
        self.validators.get(usize::from(id)).unwrap_or_else(|| &UNUSED)
    }

    pub(crate) fn get_mut(&mut self, id: ValidatorId) -> &mut Validator {
        &mut self.validators[usize::from(id)]
    }

    /// V1
    pub(crate) fn slash(&mut self, id: ValidatorId, percent: u8) -> u64 {
        let validator = self.get_mut(id);
        validator.slashes = validator.slashes.saturating_add(1);
        take_share(&mut validator.stake, percent)
    }

    pub(crate) fn make_room(&mut self, seats: &Seats) {
        self.validators.resize(seats.id_space(), *UNUSED);
    }

    /// Its stake and its counts stay until the seat has a new operator, so that they can be proved.
    pub(crate) fn unseat(&mut self, id: ValidatorId) {
        let leaver = self.get_mut(id);
        (leaver.benched, leaver.heard_us, leaver.lanes) = <_>::default();
        Arc::make_mut(&mut self.arrears).remove(&id);
        Arc::make_mut(&mut self.executors).remove(&id);
    }

    /// G5
    pub(crate) fn reseat(&mut self, id: ValidatorId, now_us: u64) {
        *self.get_mut(id) = Validator::newcomer(now_us);
    }

    /// G10
    pub(crate) fn restake(&mut self, change: StakeChange) {
        let stake = &mut self.get_mut(change.validator).stake;
        *stake = change.applied_to(*stake);
    }

    /// O1: those who are benched for a slash. Others of the benched may well be honest.
    pub(crate) fn caught(&self, seats: &Seats) -> SkipList {
        let is_caught = |&id: &ValidatorId| self.get(id).benched.is_some_and(|it| it.is_for_slash);
        SkipList::new(seats, seats.ids().filter(is_caught))
    }

    /// V2. One mistake can lose several disputes, so only a return to the bench lengthens the term.
    pub(crate) fn bench(&mut self, sanction: &Sanction, now_us: u64) {
        let (validator, cause) = (self.get_mut(sanction.validator), sanction.cause);
        validator.benchings += u32::from(validator.benched.is_none());
        let cause = validator.benched.map_or(cause, |bench| bench.cause.max(cause));
        let is_for_slash =
            sanction.slash.is_some() || validator.benched.is_some_and(|bench| bench.is_for_slash);
        validator.benched = Some(Bench { cause, since_us: now_us, is_for_slash });
    }

    /// V2: releases those who have served their term.
    pub(crate) fn end_bench_terms(&mut self, now_us: u64) {
        for validator in &mut self.validators {
            if validator.benched_until_us().is_some_and(|until_us| until_us <= now_us) {
                validator.benched = None;
            }
        }
    }

    /// V2. A smaller set is no reason to release those without stake, who could lie for free.
    pub(crate) fn bench_room(&self, rules: &Rules) -> usize {
        let stakeless = self.validators.iter().filter(|it| it.stake == 0 && !it.may_vouch());
        stakeless.count().max(rules.faulty())
    }

    /// V2: releases those for whom the bench has no room, and says whether it was too full. Those
    /// without stake go last.
    pub(crate) fn trim_bench(&mut self, rules: &Rules, room: usize) -> bool {
        let mut benched: Vec<_> = self.validators.iter_mut().filter(|v| !v.may_vouch()).collect();
        let released = benched.len().saturating_sub(room);
        // With as many more faulty, enough must remain to back a block. Only the rules of earlier
        // protocols make that the tighter limit, and it is no reason to let liars open disputes again.
        let excess =
            benched.len().saturating_sub(rules.quorum().saturating_sub(rules.backers.into()));
        benched.sort_by_key(|validator| (validator.stake == 0, validator.benched));
        for (nth, validator) in benched.into_iter().enumerate().take(released.max(excess)) {
            let kept = validator.benched.filter(|_| nth >= released);
            validator.benched = kept.map(|it| Bench { cause: BenchCause::Unconfirmed, ..it });
        }
        released.max(excess) > 0 || room > rules.faulty()
    }

    pub(crate) fn hear(&mut self, id: ValidatorId, now_us: u64) {
        self.get_mut(id).heard_us = Some(now_us);
    }

    pub(crate) fn count_lanes(&mut self, lanes: &Lanes, now_us: u64) {
        self.get_mut(lanes.validator).lanes = LaneClaim::new(lanes.count, now_us);
        Arc::make_mut(&mut self.executors).insert(lanes.validator, lanes.executor);
    }
}
