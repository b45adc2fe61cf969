use super::{COMMITTEE, decoding::longest_entries};
use crate::body::Body;
use crate::petitions::{Offers, fit_a_batch};
use lattice_ledger::{Ledger, max_signatures};
use lattice_protocol::*;

fn motion(validator: ValidatorId, serial: u32, changes: usize) -> Petition {
    let moved = Change::Address { validator: (validator + 1) % 4, address: "a".repeat(253) + ":1" };
    let motion = Motion { validator, serial, changes: vec![moved; changes] };
    Petition::Motion(Secret::test_validator(0, validator).sign(COMMITTEE.id(), motion))
}

#[test]
fn a_seat_that_floods_the_log_with_motions_goes_behind_the_others() {
    let (mut ledger, mut offers) = (Ledger::new(COMMITTEE.rules()), Offers::default());
    ledger.govern(1, &[motion(0, 0, 16)]);
    for view in 0..20 {
        offers.add(0, vec![motion(0, 1, 16)]);
        offers.add(1, vec![motion(1, 0, 1), motion(2, 0, 1)]);
        offers.add(2, vec![motion(2, 0, 1)]);
        let (chosen, forgers) = offers.select(&ledger, &COMMITTEE, view);
        assert!(
            chosen.len() == 2
                && chosen.iter().all(|each| each.validator() != 0)
                && forgers.is_empty()
        );
    }
}

#[test]
fn a_forgery_is_blamed_on_its_sender_and_keeps_no_true_petition_out() {
    let (ledger, mut offers) = (Ledger::new(COMMITTEE.rules()), Offers::default());
    let Petition::Motion(signed) = motion(1, 0, 16) else { unreachable!() };
    offers.add(0, vec![Petition::Motion(Signed { signature: <_>::default(), ..signed })]);
    let first = offers.select(&ledger, &COMMITTEE, 0);
    offers.add(1, vec![motion(1, 0, 16)]);
    assert_eq!(
        [first, offers.select(&ledger, &COMMITTEE, 1)],
        [(vec![], vec![0]), (vec![motion(1, 0, 16)], vec![])]
    );
}

#[test]
fn the_most_petitions_fit_beside_the_most_entries() {
    let seat = Change::Seat {
        validator: u16::MAX,
        identity: Secret::test_validator(0, 0).identity(),
        address: "a".repeat(255),
    };
    let longest = |changes| {
        let message = Proposal {
            motion: Motion { validator: u16::MAX, serial: u32::MAX, changes },
            replaces: Some(Digest::default()),
            amends: Some(Rules::default()),
            key_proof: Some(Secret::test_validator(0, 0).prove_keys(COMMITTEE.id(), 0)),
        };
        Petition::from(Signed { message, signature: <_>::default() })
    };
    let message = Approval { validator: u16::MAX, motion: <_>::default() };
    let mut petitions =
        vec![Petition::Approval(Signed { message, signature: <_>::default() }); 112];
    petitions.extend(vec![longest(vec![seat]); MAX_MOTION_CHANGES]);
    assert!(fit_a_batch(&petitions) && !fit_a_batch(&[&petitions[..], &petitions[..1]].concat()));
    for kind in 0..longest_entries(0).len() {
        let most = max_signatures(&Rules { validators: 500, ..Rules::default() });
        let entries = (0..most).map(|nth| longest_entries(nth as _)[kind]);
        let bytes = Body::encode(
            COMMITTEE.id(),
            1,
            &Secret::test_validator(0, 0),
            (&entries.collect::<Vec<_>>(), &[]),
            &petitions,
            &[],
            false,
        );
        let body = Body::decode(&bytes).unwrap();
        assert_eq!(body.petitions, petitions);
        assert!(!body.is_padded());
    }
}

const LIARS: std::ops::Range<ValidatorId> = 1..20;

/// Seat 0 has made a motion before. Each batch has a new leader, to which every liar offers what
/// `offer` gives. Returns how many batches pass before seat 0's next motion is in one.
fn batches_waited(
    offer: impl Fn(&Committee, &mut Ledger, ValidatorId) -> Vec<Petition>,
) -> Option<u64> {
    let rules = Rules { validators: 60, ..Rules::default() };
    let committee = Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap();
    let mut ledger = Ledger::new(committee.rules());
    let own = |serial| signed(&committee, Motion { validator: 0, serial, changes: vec![moved(0)] });
    ledger.govern(1, &[own(0)]);
    let offered: Vec<_> = LIARS.map(|liar| (liar, offer(&committee, &mut ledger, liar))).collect();
    (0..100).find(|&view| {
        let mut offers = Offers::default();
        offers.add(0, vec![own(1)]);
        offered.iter().for_each(|(liar, petitions)| offers.add(*liar, petitions.clone()));
        let (chosen, forgers) = offers.select(&ledger, &committee, view);
        assert!(fit_a_batch(&chosen) && !forgers.contains(&0));
        chosen.contains(&own(1))
    })
}

fn moved(validator: ValidatorId) -> Change {
    Change::Address { validator, address: "elsewhere:1".into() }
}

fn signed(committee: &Committee, motion: Motion) -> Petition {
    Petition::Motion(Secret::test_validator(0, motion.validator).sign(committee.id(), motion))
}

#[test]
fn liars_that_approve_each_others_motions_keep_no_motion_out() {
    let waited = batches_waited(|committee, ledger, liar| {
        let motion = Motion { validator: liar, serial: 0, changes: vec![moved(0)] };
        ledger.govern(2, &[signed(committee, motion.clone())]);
        let approve = |validator| {
            let approval = Approval { validator, motion: motion.id() };
            Petition::Approval(Secret::test_validator(0, validator).sign(committee.id(), approval))
        };
        LIARS.map(approve).collect()
    });
    assert_eq!(waited, Some(0));
}

#[test]
fn false_signatures_keep_no_motion_out() {
    let waited = batches_waited(|_, _, liar| {
        let message = Motion { validator: liar, serial: 0, changes: vec![moved(0); 16] };
        vec![Petition::Motion(Signed { message, signature: <_>::default() })]
    });
    assert_eq!(waited, Some(0));
}

#[test]
fn false_changes_leave_a_true_motion_its_turn_by_lot() {
    let waited = batches_waited(|committee, _, validator| {
        let identity = Secret::test_validator(0, 0).identity();
        let changes = vec![Change::Keys { validator: 0, identity }];
        vec![signed(committee, Motion { validator, serial: 0, changes })]
    });
    assert!(waited.is_some());
}
