//! Plays the operators for the events that change a network: which motions they
//! make and approve, given a ledger. Processes and the simulator share this code.

mod resizing;

use crate::{
    plan::{Plan, PlannedBlock},
    scenario::Kind,
};
use lattice_api::wire::{MotionEntry, Stage};
use lattice_protocol::{
    Approval, Arrival, Change, Digest, MAX_MOTION_CHANGES, Proposal, Rules, Seats, Secret,
    StakeChange, ValidatorId,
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
    /// The genesis lacks it, and it has not been added yet.
    is_awaited: bool,
    generation: u64,
    rotations: usize,
    stake_changes: usize,
    stake_revision: u32,
}

impl Plan {
    /// The amounts that have been asked for by this time, oldest first.
    pub(crate) fn stake_changes(&self, validator: ValidatorId, time: Duration) -> Vec<i64> {
        let mut due = Vec::from_iter(self.events_of(validator).filter(|event| event.at <= time));
        due.sort_by_key(|event| event.at);
        let amount =
            |kind| if let Kind::ChangeStake { amount } = kind { Some(amount) } else { None };
        due.into_iter().filter_map(|event| amount(event.kind)).collect()
    }
}

pub struct Steward {
    plan: Arc<Plan>,
    /// One for each machine.
    seats: Vec<Seat>,
    seated: Seats,
    open_shards: BTreeSet<u16>,
}

/// What it reads of a ledger.
pub struct Outlook<'a> {
    pub motions: &'a [MotionEntry],
    pub coming_rules: &'a Rules,
    /// The seats whose present operators have been slashed.
    pub slashed: Vec<ValidatorId>,
    pub is_logged: &'a (dyn Fn(&PlannedBlock, &Plan) -> bool + Sync),
}

impl Steward {
    /// `None` if the scenario changes nothing. A newcomer takes over its seat's `address`.
    pub fn new(plan: &Arc<Plan>, address: impl Fn(ValidatorId) -> String) -> Option<Self> {
        let first = plan.scenario.first_rules().validators;
        let seat = |id| Seat { address: address(id), is_awaited: id >= first, ..Seat::default() };
        let is_needed = plan.scenario.events.iter().any(|event| event.kind.makes_changes());
        is_needed.then(|| Self {
            plan: plan.clone(),
            seats: (0..plan.rules().validators).map(seat).collect(),
            seated: Seats::full(first),
            open_shards: (0..plan.rules().shards).collect(),
        })
    }

    /// Takes each handover's changes, once.
    pub fn note(&mut self, changes: &[Change]) {
        for (shard, is_open) in changes.iter().filter_map(Change::opening) {
            _ = if is_open {
                self.open_shards.insert(shard)
            } else {
                self.open_shards.remove(&shard)
            };
        }
        for change in changes.iter().filter_map(Change::stake) {
            let seat = &mut self.seats[usize::from(change.validator)];
            seat.stake_changes += 1;
            seat.stake_revision += 1;
        }
        self.seated = self.seated.after(changes);
        for change in changes {
            let Some((validator, _)) = change.new_identity() else { continue };
            let seat = &mut self.seats[usize::from(validator)];
            seat.generation += u64::from(!std::mem::take(&mut seat.is_awaited));
            seat.stake_revision += u32::from(change.gives_a_seat());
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
        let mut wanted = Vec::new();
        for MotionEntry { id, stage, .. } in motions {
            let Stage::Open { approvals, .. } = stage else { continue };
            let others = self.seated.ids().filter(|id| approvals.binary_search(id).is_err());
            let others = others.take(self.seated.quorum().saturating_sub(approvals.len()));
            wanted.extend(others.map(|validator| Approval { validator, motion: *id }));
        }
        wanted
    }

    /// Those that motions wait for.
    pub fn arrivals(&self, motions: &[MotionEntry]) -> Vec<Arrival> {
        let mut wanted = Vec::new();
        for MotionEntry { motion, stage, .. } in motions {
            let Stage::Open { awaited, novices, .. } = stage else { continue };
            let is_due = |it: &Arrival| novices.is_empty() && awaited.contains(&it.validator);
            wanted.extend(motion.arrivals().map(|(arrival, _)| arrival).filter(is_due));
        }
        wanted
    }

    /// A seat's process plays its next operator too, so that one is in reach. `None` for a new seat,
    /// whose own process must answer.
    pub fn successor(&self, validator: ValidatorId) -> Option<Secret> {
        self.seated.contains(validator).then(|| self.key(validator, 1))
    }

    /// The next few, each with its author. Only those of one resizing gather approvals side by side.
    pub fn motions(&self, now: Duration, outlook: &Outlook) -> Vec<(ValidatorId, Vec<Change>)> {
        let pending = outlook.motions.iter().flat_map(|entry| &entry.motion.changes);
        let staked = pending.clone().filter_map(Change::stake).map(|stake| stake.validator);
        let mut busy: BTreeSet<_> = pending.filter_map(Change::validator).collect();
        let open = outlook.motions.iter().filter(|entry| !entry.has_passed());
        let authors: Vec<_> = open.map(|entry| entry.motion.validator).collect();
        busy.extend(&authors);

        let mut motions = Vec::new();
        let joint = match self.joint_changes(now, outlook, &staked.chain(busy.clone()).collect()) {
            changes if changes.is_empty() => self.next_resizing(now, outlook),
            _ if !authors.is_empty() => Vec::new(),
            changes => vec![changes],
        };
        busy.extend(joint.iter().flatten().filter_map(Change::validator));
        let seats = self.seated.ids();
        for changes in joint {
            let Some(author) = seats.clone().find(|id| !busy.contains(id)) else { break };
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
        // These follow the shards and the seats.
        let Rules { validators, shards, backers, checkers, .. } = *outlook.coming_rules;
        let rules =
            Rules { validators, shards, backers, checkers, ..self.plan.scenario.rules_at(now) };
        let rules = (rules != *outlook.coming_rules).then_some(Change::Rules(rules));
        let leaves = |&&id: &&ValidatorId| {
            let mut events = self.plan.events_of(id);
            self.seated.contains(id)
                && !busy.contains(&id)
                && events.any(|event| event.kind == Kind::ReplaceSlashed && event.covers(now))
        };
        let reseat = |&validator: &ValidatorId| Change::Seat {
            validator,
            identity: self.key(validator, 1).identity(),
            address: self.seats[usize::from(validator)].address.clone(),
        };
        let leavers =
            outlook.slashed.iter().filter(leaves).take(outlook.coming_rules.seats_given_at_once());
        let free = self.seated.ids().filter(|id| !busy.contains(id));
        let stakes = free.filter_map(|validator| self.stake_change(validator, now));
        let changes = rules.into_iter().chain(self.shard_changes(now, outlook)).chain(stakes);
        changes.chain(leavers.map(reseat)).take(MAX_MOTION_CHANGES).collect()
    }

    fn stake_change(&self, validator: ValidatorId, now: Duration) -> Option<Change> {
        let seat = &self.seats[usize::from(validator)];
        let amount = *self.plan.stake_changes(validator, now).get(seat.stake_changes)?;
        Some(StakeChange { validator, revision: seat.stake_revision, amount }.into())
    }

    /// A shard is retired once all its blocks are in the log, since each is owed a verdict.
    fn shard_changes(&self, now: Duration, outlook: &Outlook) -> impl Iterator<Item = Change> {
        let Plan { scenario, blocks, .. } = &*self.plan;
        let added =
            (outlook.coming_rules.shards..scenario.shards_at(now)).map(|shard| Change::AddShard {
                shard,
                key: Secret::test_producer(scenario.seed, shard).signing_key(),
            });
        let is_drained = |&&shard: &&u16| {
            let mut own = blocks.iter().rev().filter(|block| block.shard == shard);
            own.all(|block| (outlook.is_logged)(block, &self.plan))
        };
        let drained = self.open_shards.range(..scenario.retired_at(now)).filter(is_drained);
        let is_new =
            |it: &Change| outlook.motions.iter().all(|made| !made.motion.changes.contains(it));
        added.chain(drained.map(|&shard| Change::RetireShard { shard }).filter(is_new))
    }
}
