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
/// that wins terms under it. Nodes take a new seed only with a new era.
#[test]
fn an_upgrade_ends_the_era_if_keys_may_have_been_chosen_for_its_seed() {
    let genesis = Genesis { version: 2, ..genesis() };
    let handovers = |has_rotated: bool, beacons: &[u8]| {
        let mut old = Bequest { beacon: Digest::of(&[beacons]), ..Bequest::new(&genesis.rules) };
        old.governance.authors.entry(2).or_default().next_serial = has_rotated.into();
        let mut ledger = Ledger::from(Inheritance::from(old));
        let ends_era = |height| {
            ledger.govern(height, &[]);
            let changes = ledger.handover()?.to_vec();
            Some((height, changes, ledger.ticket_seed().unwrap_or(genesis.id())))
        };
        Vec::from_iter((130..400).filter_map(ends_era))
    };
    let [(height, changes, seed)] = &handovers(true, b"one history")[..] else {
        panic!("keys that were chosen before the upgrade keep their tickets")
    };
    assert_eq!((*height, &changes[..]), (192, &[Change::Rules(genesis.rules.clone())][..]));
    assert!(*seed != genesis.id() && *seed != handovers(true, b"another")[0].2);
    assert_eq!(handovers(false, b"one history"), []);
}
