//! What the tests share.

use lattice_protocol::{
    Certificate, Change, Committee, Genesis, Handover, HexBytes, Rules, Secret, ValidatorId,
};
use std::sync::Arc;

pub fn committee(validators: u16) -> Arc<Committee> {
    let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    Arc::new(Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap())
}

/// The second era's.
pub fn after(first: &Arc<Committee>, changes: Vec<Change>) -> Arc<Committee> {
    let (header, stakes, state) = <_>::default();
    let certificate = Certificate { signers: <_>::default(), signature: HexBytes([0; 48]) };
    let handover =
        Handover { header, view: 1, parent_view: 0, certificate, stakes, state, changes };
    let mut next = first.clone();
    Committee::follow(&mut next, &handover).unwrap();
    next
}

pub fn secret(validator: ValidatorId) -> Secret {
    Secret::test_validator(0, validator)
}
