//! What the tests share.

use crate::{Ballot, CertifiedBallot, Vote};
use lattice_protocol::{Certificate, Committee, Genesis, Rules, Secret, ValidatorId};
use std::sync::Arc;

pub fn committee(validators: u16) -> Arc<Committee> {
    Secret::share_work_on_this_thread();
    let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    Arc::new(Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap())
}

pub fn secret(validator: ValidatorId) -> Secret {
    Secret::test_validator(0, validator)
}

pub fn vote(committee: &Committee, voter: ValidatorId, ballot: Ballot) -> Vote {
    ballot.sign(committee.id(), &secret(voter))
}

/// Signed by the first `signers` validators.
pub fn certify(committee: &Committee, signers: u16, ballot: Ballot) -> CertifiedBallot {
    let votes: Vec<_> = (0..signers).map(|v| (v, vote(committee, v, ballot).signature)).collect();
    CertifiedBallot { ballot, certificate: Certificate::aggregate(&votes).unwrap() }
}
