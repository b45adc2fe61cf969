//! What the tests share.

use lattice_protocol::{Committee, Genesis, Rules, Secret, ValidatorId};
use std::sync::Arc;

pub fn committee(validators: u16) -> Arc<Committee> {
    let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    Arc::new(Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap())
}

pub fn secret(validator: ValidatorId) -> Secret {
    Secret::test_validator(0, validator)
}
