use crate::{block, committee, report, secret, single_changes};
use lattice_protocol::{
    BlockReading, Entry, Finding, Hello, Manifest, Pass, PassCause, Reading, Report,
    SignatureError, Signed, Statement,
};

fn entries(validators: u16) -> [Entry; 6] {
    let network = *committee(validators).id();
    let pass = Pass {
        validator: 1,
        block: block(&network).message.reference(),
        cause: PassCause::Refused,
    };
    let Report { validator, block: about, reading } = report(&network, 1, Finding::Valid).message;
    [
        Entry::Reading(secret(1).sign(&network, BlockReading { validator, block: about, reading })),
        Entry::Block(block(&network).into()),
        Entry::Report(report(&network, 1, Finding::Valid)),
        Entry::Pass(secret(1).sign(&network, pass)),
        Entry::Pass(
            secret(1).sign(&network, Pass { cause: PassCause::Unsure { estimate_us: 7 }, ..pass }),
        ),
        Entry::Hello(secret(1).sign(&network, Hello { validator: 1, seen_us: 5, probe_ns: 6 })),
    ]
}

#[test]
fn a_signature_covers_every_field_alone_and_in_a_batch() {
    let (committee, entries) = (committee(4), entries(4));
    assert!(committee.verify_entries(&entries) && committee.verify_entries(&[]));
    for entry in entries {
        assert_eq!(committee.verify_entry(&entry), Ok(()));
        for (field, changed) in single_changes(&entry) {
            assert!(committee.verify_entry(&changed).is_err(), "{field}");
            assert!(!committee.verify_entries(&[entry, changed]), "{field}");
        }
    }
}

#[test]
fn a_signature_is_void_in_another_network_with_the_same_keys() {
    assert!(entries(5).iter().all(|entry| committee(4).verify_entry(entry).is_err()));
}

#[test]
fn nothing_that_a_lane_signs_passes_for_a_plain_report() {
    let committee = committee(4);
    let plain = report(committee.id(), 1, Finding::Valid).message;
    let Report { validator, block, reading } = plain;
    let signatures = [
        secret(1).sign(committee.id(), BlockReading { validator, block, reading }).signature,
        secret(1).sign(committee.id(), Report { reading: reading.guarded(), ..plain }).signature,
    ];
    for signature in signatures {
        let forged = Entry::Report(Signed { message: plain, signature });
        assert!(committee.verify_entry(&forged).is_err());
    }
}

#[test]
fn a_stranger_is_named() {
    let committee = committee(4);
    let entry = Entry::Report(report(committee.id(), 4, Finding::Valid));
    assert_eq!(committee.verify_entry(&entry), Err(SignatureError::UnknownValidator(4)));
}

#[test]
fn an_estimate_rounds_down_and_saturates() {
    let estimate = |time_us, ratio_ppm| {
        Reading { finding: Finding::Valid, time_us, ratio_ppm, probe_ns: 0 }.estimate_us()
    };
    assert_eq!(estimate(1_000, 1_500_000), 666);
    assert_eq!(estimate(u64::MAX, 999_999), u64::MAX);
    assert_eq!(estimate(1, 0), u64::MAX);
}

#[test]
fn a_manifest_without_parts_is_its_block_and_a_parent_is_signed_too() {
    let (committee, block) = (committee(4), block(committee(4).id()));
    let plain = Signed::<Manifest>::from(block);
    assert_eq!(plain.message.reference(), block.message.reference());
    assert_eq!(serde_json::json!(plain), serde_json::json!(block));

    let child = Manifest { slot: 99, parent: Some(plain.message.as_parent()), ..plain.message };
    assert_eq!(child.to_bytes().len(), 78 + 69);
    assert_ne!(child.reference(), child.block().reference());
    for manifest in [plain.message, child] {
        assert_eq!(serde_json::from_value(serde_json::json!(manifest)).ok(), Some(manifest));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&manifest).unwrap()), Ok(manifest));
    }
    let grafted = Manifest { parent: child.parent, ..plain.message };
    assert!(committee.verify_entries(&[Entry::Block(plain)]));
    assert!(!committee.verify_entries(&[Entry::Block(Signed { message: grafted, ..plain })]));
}
