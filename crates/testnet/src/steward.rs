//! Plays the operators for `replace-slashed`, `rotate-keys` and `change-rules`: which motions they
//! make and approve, given a ledger. Processes and the simulator share this code.

use crate::{plan::Plan, scenario::Kind};
use lattice_api::wire::{MotionEntry, Stage};
use lattice_protocol::{
    Approval, Arrival, Change, Digest, MAX_MOTION_CHANGES, Proposal, Rules, Secret, ValidatorId,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// A seat's keys after this many changes of them.
pub fn secret(seed: u64, validator: ValidatorId, generation: u64) -> Secret {
    match generation {
        0 => Secret::test_validator(seed, validator),
        later => Secret::test_newcomer(seed.wrapping_add(later), validator),
    }
}

#[derive(Clone, Default)]
struct Seat {
    address: String,
    generation: u64,
    rotations: usize,
}

pub struct Steward {
    plan: Arc<Plan>,
    seats: Vec<Seat>,
}

/// What it reads of a ledger.
pub struct Outlook<'a> {
    pub motions: &'a [MotionEntry],
    pub coming_rules: &'a Rules,
    /// The seats whose present operators have been slashed.
    pub slashed: Vec<ValidatorId>,
}

impl Steward {
    /// `None` if the scenario changes nothing. A newcomer takes over its seat's `address`.
    pub fn new(plan: &Arc<Plan>, address: impl Fn(ValidatorId) -> String) -> Option<Self> {
        let seat = |validator| Seat { address: address(validator), ..Seat::default() };
        let is_needed = plan.scenario.events.iter().any(|event| event.kind.makes_changes());
        is_needed.then(|| Self {
            plan: plan.clone(),
            seats: (0..plan.rules().validators).map(seat).collect(),
        })
    }

    /// Takes each handover's changes, once.
    pub fn note(&mut self, changes: &[Change]) {
        for change in changes {
            let Some((validator, _)) = change.new_identity() else { continue };
            let seat = &mut self.seats[usize::from(validator)];
            seat.generation += 1;
            seat.rotations += usize::from(!change.gives_a_seat());
        }
    }

    fn key(&self, validator: ValidatorId, ahead: u64) -> Secret {
        let generation = self.seats[usize::from(validator)].generation + ahead;
        secret(self.plan.scenario.seed, validator, generation)
    }

    pub fn secret(&self, validator: ValidatorId) -> Secret {
        self.key(validator, 0)
    }

    /// Adds the proof that a rotation needs, which only a node checks.
    pub fn prove(&self, network: &Digest, proposal: Proposal) -> Proposal {
        let author = proposal.motion.validator;
        proposal.with_key_proof(network, |_| Some(self.key(author, 1)))
    }

    /// Just enough for every open motion to pass.
    pub fn approvals(&self, motions: &[MotionEntry]) -> Vec<Approval> {
        let (rules, mut wanted) = (self.plan.rules(), Vec::new());
        for MotionEntry { id, stage, .. } in motions {
            let Stage::Open { approvals, .. } = stage else { continue };
            let others = (0..rules.validators).filter(|id| approvals.binary_search(id).is_err());
            let others = others.take(rules.quorum().saturating_sub(approvals.len()));
            wanted.extend(others.map(|validator| Approval { validator, motion: *id }));
        }
        wanted
    }

    /// Those that motions wait for, each with its key. A seat's process plays its next operator too,
    /// so that one is in reach.
    pub fn arrivals(&self, motions: &[MotionEntry]) -> Vec<(Arrival, Secret)> {
        let mut wanted = Vec::new();
        for MotionEntry { motion, stage, .. } in motions {
            let Stage::Open { awaited, novices, .. } = stage else { continue };
            let is_due = |it: &Arrival| novices.is_empty() && awaited.contains(&it.validator);
            let due = motion.arrivals().filter(|(it, _)| is_due(it));
            wanted.extend(due.map(|(arrival, _)| (arrival, self.key(arrival.validator, 1))));
        }
        wanted
    }

    /// The next few, each with its author. At most one of them needs approvals.
    pub fn motions(&self, now: Duration, outlook: &Outlook) -> Vec<(ValidatorId, Vec<Change>)> {
        let pending = outlook.motions.iter().flat_map(|entry| &entry.motion.changes);
        let mut busy: BTreeSet<_> = pending.filter_map(Change::validator).collect();
        let open = outlook.motions.iter().filter(|entry| !entry.has_passed());
        let authors: Vec<_> = open.map(|entry| entry.motion.validator).collect();
        busy.extend(&authors);

        let mut motions = Vec::new();
        let changes =
            if authors.is_empty() { self.joint_changes(now, outlook, &busy) } else { Vec::new() };
        busy.extend(changes.iter().filter_map(Change::validator));
        let seats = 0..self.plan.rules().validators;
        if let Some(author) = seats.clone().find(|id| !changes.is_empty() && !busy.contains(id)) {
            busy.insert(author);
            motions.push((author, changes));
        }
        let rotate = |validator| {
            (
                validator,
                vec![Change::Keys { validator, identity: self.key(validator, 1).identity() }],
            )
        };
        let due = seats.filter(|&id| !busy.contains(&id) && self.owes_a_rotation(id, now));
        motions.extend(due.take(MAX_MOTION_CHANGES).map(rotate));
        motions
    }

    fn owes_a_rotation(&self, validator: ValidatorId, now: Duration) -> bool {
        let events = self.plan.events_of(validator);
        let due = events.filter(|event| event.kind == Kind::RotateKeys && event.at <= now).count();
        due > self.seats[usize::from(validator)].rotations
    }

    fn joint_changes(
        &self,
        now: Duration,
        outlook: &Outlook,
        busy: &BTreeSet<ValidatorId>,
    ) -> Vec<Change> {
        let rules = self.plan.scenario.rules_at(now);
        let rules = (rules != *outlook.coming_rules).then_some(Change::Rules(rules));
        let leaves = |&&id: &&ValidatorId| {
            let mut events = self.plan.events_of(id);
            !busy.contains(&id)
                && events.any(|event| event.kind == Kind::ReplaceSlashed && event.covers(now))
        };
        let reseat = |&validator: &ValidatorId| Change::Seat {
            validator,
            identity: self.key(validator, 1).identity(),
            address: self.seats[usize::from(validator)].address.clone(),
        };
        let leavers =
            outlook.slashed.iter().filter(leaves).take(self.plan.rules().seats_given_at_once());
        rules.into_iter().chain(leavers.map(reseat)).take(MAX_MOTION_CHANGES).collect()
    }
}
