use crate::{committee, genesis, secret, single_changes};
use lattice_protocol::{
    Change, Committee, Factor, Genesis, GenesisError, HexBytes, Identity, Motion, Rules, Secret,
};

fn refusal(change: impl FnOnce(&mut Genesis)) -> GenesisError {
    let mut genesis = genesis(4);
    change(&mut genesis);
    Committee::new(genesis).unwrap_err()
}

#[test]
fn the_id_covers_all_but_addresses_and_proofs_of_possession() {
    let original = genesis(4);
    for (field, changed) in single_changes(&original) {
        let is_free = field.ends_with("address") || field.ends_with("possession");
        assert_eq!(changed.id() == original.id(), is_free, "{field}");
    }
}

#[test]
fn a_proof_of_possession_binds_every_key() {
    assert_eq!(genesis(4).check_keys(), Ok(()));
    for (field, identity) in single_changes(&secret(2).identity()) {
        let mut genesis = genesis(4);
        genesis.validators[2].identity = identity;
        assert_eq!(genesis.check_keys(), Err(GenesisError::Possession(2)), "{field}");
    }
}

#[test]
fn an_inconsistent_genesis_is_refused_with_the_cause() {
    assert_eq!(refusal(|genesis| genesis.version = 9), GenesisError::Version(9));
    assert!(matches!(refusal(|genesis| genesis.rules.depth_us = 1), GenesisError::Rules(_)));
    assert!(matches!(refusal(|genesis| genesis.producers.clear()), GenesisError::Count { .. }));
    let twice = |genesis: &mut Genesis| genesis.validators[3] = genesis.validators[1].clone();
    assert_eq!(refusal(twice), GenesisError::SharedKey(1, 3));
    let junk = |genesis: &mut Genesis| genesis.validators[1].identity.voting_key.0 = [0; 96];
    assert_eq!(refusal(junk), GenesisError::Key("validator", 1));
}

#[test]
fn the_quorum_is_two_thirds_rounded_up() {
    let quorum = |validators| Rules { validators, ..Rules::default() }.quorum();
    assert_eq!([4, 6, 7, 900, 901, 1000].map(quorum), [3, 4, 5, 600, 601, 667]);
}

#[test]
fn a_genesis_that_leaves_out_the_slash_factor_keeps_its_id() {
    let mut released = genesis(4);
    released.rules.slash_factor = Factor::from_thousandths(2000);
    let mut file = serde_json::to_value(&released).unwrap();
    file["rules"].as_object_mut().unwrap().remove("slash_factor").unwrap();
    assert_eq!(serde_json::from_value::<Genesis>(file).unwrap().id(), released.id());
}

#[test]
fn a_factor_is_exact_or_refused() {
    assert_eq!(Factor::try_from(1.001), Ok(Factor::from_thousandths(1001)));
    for wrong in [0.5, 2.0001, 1001.0, f64::NAN] {
        assert!(Factor::try_from(wrong).is_err(), "{wrong}");
    }
}

#[test]
fn secrets_are_recognized_and_never_printed() {
    let fresh = Secret::generate();
    assert!(secret(0).is_for_tests() && !fresh.is_for_tests());
    assert_eq!(committee(4).validator_of(&secret(3)), Some(3));
    assert_eq!(committee(4).validator_of(&fresh), None);
    assert!(!format!("{fresh:?}").contains(&fresh.seed().to_string()));
}

#[test]
fn a_pinned_reference_is_part_of_the_id_and_needs_protocol_2() {
    let id = |reference_probe_ns| Genesis { reference_probe_ns, ..genesis(4) }.id();
    assert!(id(None) != id(Some(1)) && id(Some(1)) != id(Some(2)));
    assert_eq!(refusal(|genesis| genesis.reference_probe_ns = Some(0)), GenesisError::Reference);
    let old = |genesis: &mut Genesis| (genesis.version, genesis.reference_probe_ns) = (1, Some(1));
    assert_eq!(refusal(old), GenesisError::Reference);
}

#[test]
fn rules_too_slow_for_a_verdict_in_a_minute_are_refused_unless_the_network_exists() {
    type Change = fn(&mut Rules);
    let changes: [(Change, &str); 3] = [
        (|rules| rules.check_limit_us = 3_600_000_000, "back_limit + check_limit"),
        (|rules| rules.check_limit_us = 49_000_001, "back_limit + check_limit"),
        (|rules| (rules.overrun_us, rules.depth_us) = (11_000_000, 12_000_000), "overrun + depth"),
    ];
    for (change, cause) in changes {
        let refused = refusal(|genesis| change(&mut genesis.rules));
        assert!(matches!(refused, GenesisError::Rules(why) if why.0.contains(cause)));
        let mut old = Genesis { version: 1, ..genesis(4) };
        change(&mut old.rules);
        assert!(Committee::new(old).is_ok());
    }
}

#[test]
fn rules_that_break_a_promise_are_refused_in_a_new_genesis_and_a_motion_but_old_networks_open() {
    type Edit = fn(&mut Rules, u32);
    let factor: Edit = |rules, thousandths| {
        (rules.slash_factor, rules.depth_us) = (Factor::from_thousandths(thousandths), 11_000_000);
    };
    // Each with the last value that is taken, and the first that is not.
    let limits: [(Edit, u32, u32, &str); 5] = [
        (|rules, us| rules.window_us = us.into(), 9_625_000, 9_624_999, "window must"),
        (factor, 1600, 1599, "slash_factor must"),
        (factor, 3000, 3001, "overrun must"),
        (|rules, us| rules.floor_us = us.into(), 10_000, 9_999, "floor must"),
        (|rules, count| rules.backers = count as u16, 6, 7, "backers must"),
    ];
    for (edit, taken, refused, cause) in limits {
        for (value, is_taken) in [(taken, true), (refused, false)] {
            let mut new = genesis(9);
            edit(&mut new.rules, value);
            let changes = vec![Change::Rules(new.rules.clone())];
            let motion = committee(9).check_motion(&Motion { validator: 0, serial: 0, changes });
            assert_eq!(motion.is_ok(), is_taken, "{cause} {value}");
            assert!(motion.err().is_none_or(|why| why.to_string().contains(cause)));
            assert!(Committee::new(Genesis { version: 2, ..new.clone() }).is_ok());
            assert_eq!(Committee::new(new).is_ok(), is_taken, "{cause} {value}");
        }
    }
}

#[test]
fn stakes_are_listed_for_all_or_none_and_not_under_a_protocol_that_ignores_them() {
    let check = |version, stakes: &[u64]| {
        Committee::new(Genesis { version, stakes: stakes.into(), ..genesis(4) }).err()
    };
    assert_eq!(check(5, &[1, 2, 3, 4]), None);
    for (version, stakes) in
        [(4, &[1, 2, 3, 4][..]), (5, &[1, 2, 3]), (5, &[0; 4]), (5, &[u64::MAX; 4])]
    {
        assert_eq!(check(version, stakes), Some(GenesisError::Stakes));
    }
}

#[test]
fn later_limits_refuse_new_rules_and_leave_a_released_genesis_valid() {
    type Edit = fn(&mut Rules, u64);
    let low_overrun: Edit = |rules, us| (rules.floor_us, rules.overrun_us) = (1_000_000, us);
    let limits: [(Edit, u64, u64, &str); 3] = [
        (|rules, us| rules.overrun_us = us, 12_000_000, 12_000_001, "exceed check_limit"),
        (low_overrun, 2_000_001, 2_000_000, "slash_factor × floor"),
        (|rules, count| rules.backers = count as u16, 3, 4, "the bench has no room"),
    ];
    for (edit, taken, refused, cause) in limits {
        let [taken, refused] = [taken, refused].map(|value| {
            let mut genesis = genesis(9);
            edit(&mut genesis.rules, value);
            let real = |version| Genesis { version, testnet: false, ..genesis.clone() };
            assert!(Committee::new(real(3)).is_ok());
            assert_eq!(Committee::new(real(4)).is_ok(), value == taken);
            Committee::new(genesis).unwrap().rules().validate()
        });
        assert_eq!(taken, Ok(()));
        assert!(refused.is_err_and(|why| why.0.contains(cause)), "{cause}");
    }
}

/// Rosters and the log give a key to the first who shows it, so a copier puts its owner out.
#[test]
#[should_panic(expected = "an identity with copied keys is sound")]
fn known_issue_k134_no_one_can_prove_an_identity_with_anothers_keys() {
    let [own, first, second] = [0, 1, 2].map(|nth| Secret::test_validator(1, nth).identity());
    let voting = blst::min_sig::SecretKey::key_gen(&[7; 32], &[]).unwrap();
    let mut copier = Identity {
        voting_key: HexBytes(voting.sk_to_pk().compress()),
        link_key: first.link_key,
        draw_key: second.draw_key,
        ..own
    };
    let domain = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    copier.possession = HexBytes(voting.sign(&copier.each_key().concat(), domain, &[]).compress());
    assert!(copier.check().is_err(), "an identity with copied keys is sound");
}
