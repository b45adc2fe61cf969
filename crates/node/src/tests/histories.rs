//! Handovers of a history that had forked before the anchor.

use super::COMMITTEE;
use crate::{NodeError, check_history, histories::check_handovers};
use lattice_protocol::*;
use lattice_store::{MemoryDisk, StoredSuccession};
use std::sync::Arc;

fn new_key(seat: ValidatorId) -> Secret {
    Secret::test_newcomer(0, seat)
}

/// The last of an era that gives this seat a new key.
fn end_of(era: u64, seat: ValidatorId) -> Header {
    let snapshot = Digest::of(&[&seat.to_be_bytes()]);
    Header { view: era * ERA_VIEWS + 64, snapshot, ..Header::default() }
}

/// In the anchor's history seats got new keys in their order, one in each era.
fn continued(era: u64) -> Arc<Committee> {
    let header = Header { height: 100, view: era * ERA_VIEWS + 99, ..Header::default() };
    let certificate = Certificate::aggregate(&[(0, new_key(0).vote(b""))]).unwrap();
    let era_ends = (0..era).map(|era| end_of(era, era as ValidatorId).digest()).collect();
    let finality = Finality { header, parent_view: 0, certificate };
    let anchors = vec![Anchor { era_ends, ..Anchor::at(finality, [0; 32]) }];
    Committee::new(Genesis { anchors, ..COMMITTEE.genesis().clone() }).unwrap().into()
}

/// Whether the checks of the folder, and of all stored handovers, take a folder whose handovers each give one seat a new key.
fn is_taken(anchors_era: u64, rotations: &[ValidatorId]) -> [bool; 2] {
    let (genesis, disk) = (continued(anchors_era), Arc::new(MemoryDisk::new()));
    let mut known = StoredSuccession::open(genesis.clone(), disk.clone()).unwrap();
    for (era, &validator) in (0..).zip(rotations) {
        let header = end_of(era, validator);
        let handover = Handover {
            header,
            view: header.view,
            parent_view: 0,
            certificate: genesis.genesis().anchors[0].certificate.clone(),
            stakes: Digest::default(),
            state: Digest::default(),
            changes: vec![Change::Keys { validator, identity: new_key(validator).identity() }],
        };
        known.push_checked(handover).unwrap();
    }
    known.save().unwrap();
    [check_history(&genesis, disk), check_handovers(&known)].map(|outcome| match outcome {
        Err(NodeError::OffAnchor) => false,
        other => other.map(|()| true).unwrap(),
    })
}

#[test]
fn handovers_that_lead_to_other_keys_than_the_anchors_are_refused() {
    assert_eq!([is_taken(1, &[]), is_taken(1, &[0])], [[true; 2]; 2]);
    assert_eq!(is_taken(1, &[3]), [false; 2]);
}

#[test]
fn no_node_starts_from_a_rivals_end_of_the_anchors_era() {
    let [_, starts] = is_taken(1, &[0, 3]);
    assert!(!starts);
}

#[test]
fn a_rivals_handovers_that_stop_short_of_the_anchors_era_are_refused() {
    assert_eq!([is_taken(2, &[0]), is_taken(2, &[0, 1])], [[true; 2]; 2]);
    assert_eq!(is_taken(2, &[3]), [false; 2], "it takes the rival's handover");
}
