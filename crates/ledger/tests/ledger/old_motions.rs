//! Motions that an earlier protocol left open.

use crate::{
    changes::{approvals, keys, moved},
    harness::*,
    stakes::stake,
};
use lattice_frozen::{FrozenLedger, Inheritance, Protocol5, protocol_5::OpenMotion};
use lattice_ledger::Ledger;
use lattice_protocol::*;
use std::sync::Arc;

/// The network came to protocol 5 at second 100, and seat 3 changed hands at second 200.
fn left_open(changes: Vec<Change>, logged_s: u64) -> Protocol5 {
    let genesis = Genesis { version: 5, ..Genesis::for_test(0, rules(4, 1, 1), |_| String::new()) };
    let mut old = FrozenLedger::genesis(&genesis).unwrap().as_protocol_5().unwrap();
    for (validator, since_s) in old.roster.validators.iter_mut().zip([100, 100, 100, 200]) {
        validator.service.since_us = since_s * SECOND;
    }
    let motion = Arc::new(Motion { validator: 0, serial: 0, changes });
    let expires_us = motion.expiry().unwrap_or((logged_s + 30 * 24 * 3600) * SECOND);
    let (approvals, arrived, approved_height) = <_>::default();
    let open =
        OpenMotion { id: motion.id(), motion, approvals, expires_us, arrived, approved_height };
    Arc::make_mut(&mut old.governance).open.insert(0, open);
    old
}

fn inherit(changes: Vec<Change>, logged_s: u64) -> Ledger {
    Inheritance::from(left_open(changes, logged_s)).into()
}

#[test]
fn one_that_could_bring_back_a_replaced_key_or_address_is_dropped() {
    let producer = |nth| Change::Producer { shard: 0, key: HexBytes([nth; 32]) };
    for (stale, newer) in
        [(producer(1), producer(2)), (keys(2, 0), keys(2, 1)), (moved(2), moved(2))]
    {
        let is_kept = |passed: Option<Change>, is_newer_in_force: bool| {
            let mut old = left_open(vec![stale.clone()], 300);
            if is_newer_in_force {
                // No block is remembered, all slots but one are free, and the key must leave a sixteenth.
                let shard = (0u8, vec![(1u32, u32::MAX - 1)], u64::from(u32::MAX) / 16);
                old.blocks.shards[0] =
                    postcard::from_bytes(&postcard::to_stdvec(&shard).unwrap()).unwrap();
            }
            let governance = Arc::make_mut(&mut old.governance);
            governance.ticket_seed = is_newer_in_force.then(Digest::default);
            let motion = |change| Motion { validator: 1, serial: 0, changes: vec![change] };
            let scheduled = Vec::from_iter(passed.map(motion).map(|it| (64u64, it.id(), it)));
            governance.scheduled =
                postcard::from_bytes(&postcard::to_stdvec(&scheduled).unwrap()).unwrap();
            Ledger::from(Inheritance::from(old)).open_motions().count() == 1
        };
        assert!(!is_kept(Some(newer), false) && !is_kept(None, true), "{stale:?}");
        assert!(is_kept(Some(keys(1, 1)), false), "{stale:?}");
    }
}

#[test]
fn so_is_one_that_would_expel_a_rescued_operator_or_retire_a_new_producer() {
    let identity = keys(2, 0).new_identity().unwrap().1.clone();
    for (stale, newer) in [
        (Change::Seat { validator: 2, identity, address: "a:1".into() }, keys(2, 1)),
        (Change::VacateSeat { validator: 2 }, keys(2, 1)),
        (Change::RetireShard { shard: 0 }, Change::Producer { shard: 0, key: HexBytes([1; 32]) }),
    ] {
        let outlives_handover = |change: &Change, at_s: u64| {
            let mut ledger = inherit(vec![stale.clone()], 300);
            let header = Header { time_us: at_s * SECOND, ..Header::default() };
            let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
            let ((view, parent_view, stakes, state), changes) =
                (<_>::default(), vec![change.clone()]);
            let handover =
                Handover { header, view, parent_view, certificate, stakes, state, changes };
            if ledger.has_motion_outdated_by(&handover) {
                ledger.drop_doubtful_motions();
            }
            ledger.open_motions().count() == 1
        };
        let outlives_passed = |change: &Change| {
            let mut old = left_open(vec![stale.clone()], 300);
            let motion = Motion { validator: 1, serial: 0, changes: vec![change.clone()] };
            let scheduled = postcard::to_stdvec(&vec![(64u64, motion.id(), motion)]).unwrap();
            Arc::make_mut(&mut old.governance).scheduled =
                postcard::from_bytes(&scheduled).unwrap();
            Ledger::from(Inheritance::from(old)).open_motions().count() == 1
        };
        for at_s in [299, 300, 301] {
            assert_eq!(outlives_handover(&newer, at_s), at_s < 300, "{stale:?}");
            assert!(outlives_handover(&keys(1, 1), at_s), "{stale:?}");
        }
        assert!(!outlives_passed(&newer) && outlives_passed(&keys(1, 1)), "{stale:?}");
    }
}

#[test]
fn one_that_is_older_than_its_premises_can_show_is_dropped() {
    let producer = Change::Producer { shard: 0, key: HexBytes([1; 32]) };
    let new_rules = Change::Rules(rules(4, 1, 2));
    for (change, first_s) in [(producer, 0), (keys(2, 0), 0), (new_rules, 101), (keys(3, 0), 201)] {
        for logged_s in [50, 100, 101, 200, 201] {
            let count = inherit(vec![change.clone()], logged_s).open_motions().count();
            assert_eq!(count == 1, logged_s >= first_s, "{change:?} from second {logged_s}");
        }
    }
}

#[test]
fn a_rosters_payment_still_takes_its_number_and_a_change_by_hand_takes_none() {
    let (payment, expiry) = (stake(1, 0, 5), Expiry { time_us: 600 * SECOND }.into());
    for (changes, count) in [(vec![payment.clone(), expiry], 1), (vec![payment], 0)] {
        let mut ledger = inherit(changes, 300);
        let motion = Motion::clone(&ledger.open_motions().next().unwrap().motion);
        for height in [1, 64] {
            ledger.govern(height, &approvals(&Petition::Motion(signed(motion.clone())), 0..3));
            assert_eq!(ledger.stake_changes(1), count);
        }
        assert_eq!(ledger.validator(1).stake, INITIAL_STAKE + 5);
    }
}
