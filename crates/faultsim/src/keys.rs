//! The committee of a run, with every secret.

use crate::{
    address::Site,
    load::LAST_SHARD,
    plan::{Plan, Reform},
};
use lattice_protocol::{
    Anchor, BlockReading, Committee, Digest, Entry, Genesis, GenesisError, PROTOCOL_VERSION, Rules,
    Secret, Signed, ValidatorId,
};
use lattice_testnet::{plan::first_head, sim::MEDIAN_PROBE_NS};
use std::sync::Arc;

pub const SHARDS: u16 = 3;

/// The version is part of the network's id, from which leaders and orders follow. Held at 3, it lets
/// a seed keep its run, and each begins with an upgrade.
pub const SEEDED_VERSION: u16 = 3;

#[derive(Clone)]
pub struct Keys {
    seed: u64,
    /// How many histories were given up before the one that these keys are used in.
    pub branch: usize,
    pub committee: Arc<Committee>,
    validators: Vec<Secret>,
    pub producers: Vec<Secret>,
    /// The seats that rotate, and to which of their spare keys.
    rotations: Vec<(ValidatorId, u16)>,
    /// The shard that operators ask to retire.
    pub retiring: Option<u16>,
}

/// Worked out here, so that the checks do not take the nodes' word for it.
pub fn quorum_of(validators: u16) -> usize {
    usize::from(validators - validators / 3)
}

/// How many may be faulty: `2q - n - 1`.
pub fn fault_budget(validators: u16) -> usize {
    2 * quorum_of(validators) - usize::from(validators) - 1
}

impl Keys {
    #[cfg(test)]
    pub fn new(seed: u64, validators: u16) -> Self {
        Self::of(&Plan { seed, ..Plan::calm(validators) })
    }

    pub fn of(plan @ &Plan { seed, version, .. }: &Plan) -> Self {
        let validators = plan.course.founders();
        let (backers, checkers) = (1 + validators / 8, 1 + validators / 4);
        let rules = Rules { validators, shards: SHARDS, backers, checkers, ..Rules::default() };
        let address = |seat| Site::First.of(seat).to_string();
        let mut genesis = Genesis { version, ..Genesis::for_test(seed, rules, address) };
        genesis.reference_probe_ns = Some(MEDIAN_PROBE_NS as u32);
        if plan.is_linked || plan.cargo.is_some() {
            genesis.version = PROTOCOL_VERSION;
        }
        if plan.is_linked {
            genesis.heads = (0..LAST_SHARD).map(|shard| (shard, first_head())).collect();
        }
        let committee = Arc::new(Committee::new(genesis).expect("these rules are valid"));
        let rotations = plan.reforms.iter().filter_map(|(_, reform)| match *reform {
            Reform::Rotate(seat, nth) => Some((seat, nth)),
            _ => None,
        });
        let retires =
            |&shard: &u16| plan.reforms.iter().any(|it| it.1 == Reform::RetireShard(shard));
        Self {
            seed,
            branch: 0,
            committee,
            validators: (0..plan.validators).map(|id| Secret::test_validator(seed, id)).collect(),
            producers: (0..SHARDS).map(|shard| Secret::test_producer(seed, shard)).collect(),
            rotations: rotations.collect(),
            retiring: (0..SHARDS).find(retires),
        }
    }

    /// With the genesis file that goes on from `anchor`.
    pub fn continued(&self, anchor: Anchor) -> Result<Self, GenesisError> {
        let mut genesis = self.committee.genesis().clone();
        genesis.anchors.push(anchor);
        Ok(Self { committee: Arc::new(Committee::new(genesis)?), ..self.clone() })
    }

    /// Those that the seat's first operator rotates to.
    pub fn keyring(&self, validator: ValidatorId) -> Vec<Secret> {
        let own = self.rotations.iter().filter(|(seat, _)| *seat == validator);
        own.map(|&(seat, nth)| self.spare(seat, nth)).collect()
    }

    pub fn network(&self) -> &Digest {
        self.committee.id()
    }

    /// The id that votes and signing records are under.
    pub fn history(&self) -> &Digest {
        self.committee.history()
    }

    pub fn is_founder(&self, seat: ValidatorId) -> bool {
        self.committee.seats().contains(seat)
    }

    /// The first of the seat's first operator, whether or not the genesis file has the seat.
    pub fn secret(&self, validator: ValidatorId) -> &Secret {
        &self.validators[usize::from(validator)]
    }

    /// One that the seat's first operator may rotate to. Those from the fourth on are other seats' too.
    pub fn spare(&self, validator: ValidatorId, nth: u16) -> Secret {
        Secret::test_newcomer(self.seed, SHARDS + 3 * validator + nth)
    }

    /// That of the seat's second operator.
    pub fn newcomer(&self, validator: ValidatorId) -> Secret {
        self.spare(validator, 2)
    }

    pub fn is_newcomers(&self, committee: &Committee, seat: ValidatorId) -> bool {
        committee.seat_of(&self.newcomer(seat).signing_key()) == Some(seat)
    }

    pub fn next_producer(&self, shard: u16) -> Secret {
        Secret::test_newcomer(self.seed, shard)
    }

    pub fn holder(&self, committee: &Committee, seat: ValidatorId) -> Secret {
        let key = committee.member(seat).expect("it is occupied").identity.signing_key;
        let mut all = self.secrets_of(seat);
        all.find(|secret| secret.signing_key() == key).expect("reforms bring in no other key")
    }

    fn secrets_of(&self, seat: ValidatorId) -> impl Iterator<Item = Secret> {
        [self.secret(seat).clone(), self.newcomer(seat)].into_iter().chain(self.keyring(seat))
    }

    /// Which of its seat's keys has signed it.
    pub fn signer_of(&self, read: &Signed<BlockReading>) -> usize {
        let mut all = self.secrets_of(read.message.validator);
        let has_signed = |secret: Secret| secret.sign(self.network(), read.message) == *read;
        all.position(has_signed).expect("an honest node signs with a key of its seat")
    }

    /// A producer signs with its new key for a node that asks for it.
    pub fn signed_for(&self, committee: &Committee, entry: Entry) -> Entry {
        match entry {
            Entry::Block(Signed { message, .. })
                if committee.era() > 0 && committee.verify_entry(&entry).is_err() =>
            {
                Entry::Block(self.next_producer(message.shard).sign(self.network(), message))
            }
            _ => entry,
        }
    }
}
