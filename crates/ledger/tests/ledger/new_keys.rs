//! What liars can do with keys that they see early, or choose.

use crate::{
    changes::{approvals, arrivals, seat},
    harness::*,
};
use lattice_frozen::{Inheritance, protocol_2::Bequest};
use lattice_ledger::Ledger;
use lattice_protocol::*;

fn genesis() -> Genesis {
    Genesis::for_test(0, rules(4, 1, 1), |_| String::new())
}

/// A leader is offered new keys for a seat, and first logs them in a motion of its own: for that
/// seat, another or its own, with all that it can copy.
#[test]
fn a_leader_spoils_no_new_keys_by_copying_them() {
    let (owner, liar) = (1, 2);
    let (committee, new) = (Committee::new(genesis()).unwrap(), Secret::test_newcomer(0, 0));
    let (network, key) = (committee.id(), |validator| Secret::test_validator(0, validator));
    let give = |validator| vec![Change::Keys { validator, identity: new.identity() }];
    let given = [seat(owner, 0)].into();
    for (author, changes) in [(owner, give(owner)), (0, give(owner)), (0, given)] {
        for copied_for in 0..4 {
            let mut ledger = Net::new(4, 1, 1).ledger;
            let proposal = ledger.proposal(author, changes.clone());
            let honest = proposal.with_key_proof(network, |_| Some(new.clone()));
            let honest = Petition::from(key(author).sign(network, honest));
            let copy = ledger.proposal(liar, give(copied_for));
            let key_proof = Some(new.prove_keys(network, owner));
            let mut petitions = vec![
                key(liar).sign(network, Proposal { key_proof, ..copy.clone() }).into(),
                key(liar).sign(network, copy.clone()).into(),
                Petition::Motion(key(liar).sign(network, copy.motion)),
                honest.clone(),
            ];
            petitions.retain(|petition| committee.verify_petition(petition).is_ok());
            let consent = approvals(&honest, [0, 1, 3].into_iter());
            ledger.govern(1, &[petitions, consent, arrivals(&honest)].concat());

            let passed = ledger.scheduled().iter().map(|it| it.motion.validator);
            assert_eq!(Vec::from_iter(passed), [author], "copied for seat {copied_for}");
            assert_eq!(ledger.open_motions().count(), 0);
        }
    }
}

/// Or a leader could make a stale one count by cutting them off.
#[test]
fn a_proposals_signature_covers_its_premises() {
    let committee = Committee::new(genesis()).unwrap();
    let motion = Motion { validator: 0, serial: 0, changes: vec![Change::Rules(rules(4, 1, 2))] };
    let proposal = Proposal::new(motion.clone(), Some(Digest::default()), committee.rules());
    let Signed { message, signature } = Secret::test_validator(0, 0).sign(committee.id(), proposal);
    let holds = |message| {
        committee.verify_petition(&Signed::<Proposal> { message, signature }.into()).is_ok()
    };
    assert!(holds(message.clone()));
    assert!(!holds(Proposal { replaces: None, ..message.clone() }));
    assert!(!holds(Proposal { amends: Some(rules(4, 1, 3)), ..message }));
    let bare = Petition::Motion(Signed { message: motion, signature });
    assert!(committee.verify_petition(&bare).is_err());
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
