//! The committee of a run, with every secret.

use lattice_ordering::Schedule;
use lattice_protocol::{Committee, Digest, Genesis, Rules, Secret, ValidatorId};
use std::sync::Arc;

pub const SHARDS: u16 = 3;

pub struct Keys {
    pub committee: Arc<Committee>,
    pub schedule: Schedule,
    validators: Vec<Secret>,
    pub producers: Vec<Secret>,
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
    pub fn new(seed: u64, validators: u16) -> Self {
        let (backers, checkers) = (1 + validators / 8, 1 + validators / 4);
        let rules = Rules { validators, shards: SHARDS, backers, checkers, ..Rules::default() };
        let genesis = Genesis::for_test(seed, rules, |_| String::new());
        let committee = Arc::new(Committee::new(genesis).expect("these rules are valid"));
        Self {
            schedule: Schedule::new(&committee),
            committee,
            validators: (0..validators).map(|id| Secret::test_validator(seed, id)).collect(),
            producers: (0..SHARDS).map(|shard| Secret::test_producer(seed, shard)).collect(),
        }
    }

    pub fn network(&self) -> &Digest {
        self.committee.id()
    }

    pub fn validators(&self) -> u16 {
        self.committee.rules().validators
    }

    pub fn quorum(&self) -> usize {
        quorum_of(self.validators())
    }

    pub fn secret(&self, validator: ValidatorId) -> &Secret {
        &self.validators[usize::from(validator)]
    }
}
