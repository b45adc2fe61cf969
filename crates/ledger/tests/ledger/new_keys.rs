//! What liars can do with keys that they see early, or choose.

use crate::harness::*;
use lattice_frozen::{Inheritance, protocol_2::Bequest};
use lattice_ledger::Ledger;
use lattice_protocol::*;

fn genesis() -> Genesis {
    Genesis::for_test(0, rules(4, 1, 1), |_| String::new())
}

/// A leader is offered a rotation, and logs a motion of its own with the same keys before it.
#[test]
#[should_panic(expected = "the copy has spoiled the rotation")]
fn known_issue_a_leader_spoils_a_rotation_by_copying_its_keys() {
    let (owner, liar) = (1, 2);
    let (committee, mut net) = (Committee::new(genesis()).unwrap(), Net::new(4, 1, 1));
    let identity = Secret::test_newcomer(0, 0).identity();
    let rotation = |validator| {
        let changes = vec![Change::Keys { validator, identity: identity.clone() }];
        let motion = Motion { validator, serial: 0, changes };
        Petition::Motion(Secret::test_validator(0, validator).sign(committee.id(), motion))
    };
    committee.verify_petition(&rotation(owner)).unwrap();

    let mut petitions = vec![rotation(liar), rotation(owner)];
    petitions.retain(|petition| committee.verify_petition(petition).is_ok());
    net.ledger.govern(1, &petitions);

    let has_passed = net.ledger.scheduled().iter().any(|it| it.motion.validator == owner);
    assert!(has_passed, "the copy has spoiled the rotation");
}

/// Under protocol 2 the seed of all tickets was the network's id, and a liar could rotate to a key
/// that wins terms under it. Nodes fall back on that seed while the ledger has none.
#[test]
#[should_panic(expected = "keys that were chosen before the upgrade keep their tickets")]
fn known_issue_an_upgrade_keeps_the_seed_that_keys_were_chosen_for() {
    let genesis = Genesis { version: 2, ..genesis() };
    let old = Bequest::new(&genesis.rules);
    let ticket_after_upgrade = |beacons: &[u8]| {
        let ledger = Ledger::from(Inheritance::from(Bequest {
            beacon: Digest::of(&[beacons]),
            ..old.clone()
        }));
        let seed = ledger.ticket_seed().unwrap_or(genesis.id());
        Secret::test_validator(0, 2).beacon(&seed, 1000).seed()
    };
    assert_ne!(
        ticket_after_upgrade(b"one history"),
        ticket_after_upgrade(b"another"),
        "keys that were chosen before the upgrade keep their tickets"
    );
}
