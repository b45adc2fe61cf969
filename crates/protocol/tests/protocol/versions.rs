//! What earlier protocols signed and stored keeps its meaning, and cannot pass for a later one's.

use crate::{committee, dispute, prove};
use lattice_protocol::{Committee, Digest, Header, Proof, ProofError, Reason, Verdict, VoteKind};
use serde_json::{Value, from_value, json};
use std::{fs, path::Path};

/// Of the verdict and proof below, as release 0.1.0 encodes them in postcard.
const STORED_DIGEST: &str = "184f0d6f4e318b2795d5f929f52be4bf7ccd3246367238bc75db1f0f541dec98";

/// The vectors of the release that ran this protocol.
fn published(version: u16) -> (Value, Committee, Verdict, Proof) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../docs/vectors-v{version}.json"));
    let vectors: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let committee = Committee::new(from_value(vectors["genesis"].clone()).unwrap()).unwrap();
    let verdict = from_value(vectors["verdict"].clone()).unwrap();
    let proof = from_value(vectors["verdict"]["proof"].clone()).unwrap();
    (vectors, committee, verdict, proof)
}

#[test]
fn an_old_genesis_verdict_and_proof_keep_their_id_json_and_stored_bytes() {
    let (vectors, committee, verdict, proof) = published(1);
    assert_eq!(json!(committee.id()), vectors["network"]);
    assert_eq!((verdict.version(), proof.finality.header.version), (1, 1));
    assert_eq!(proof.verify(&committee, &verdict), Ok(()));
    let mut served = json!(verdict);
    served["proof"] = json!(proof);
    assert_eq!(served.as_object_mut().unwrap().remove("reason"), Some(Value::Null));
    assert_eq!(served, vectors["verdict"]);
    let stored = postcard::to_stdvec(&(verdict, proof)).unwrap();
    assert_eq!(Digest::of(&[&stored]).to_string(), STORED_DIGEST);
}

#[test]
fn proofs_of_earlier_protocols_hold_and_old_verdicts_take_no_reason() {
    for version in [1, 2] {
        let (vectors, committee, verdict, proof) = published(version);
        assert_eq!(json!(committee.id()), vectors["network"]);
        assert_eq!(proof.verify(&committee, &verdict), Ok(()));
        let with_reason = Verdict { reason: Some(Reason::Disputed), ..verdict };
        assert_eq!(proof.verify(&committee, &with_reason), Err(ProofError::NotIncluded));
    }
    for version in 2..=7 {
        let (vectors, committee, ..) = published(version);
        let served = &vectors["verdict_of_era_2"];
        let proof: Proof = from_value(served["proof"].clone()).unwrap();
        assert_eq!(proof.verify(&committee, &from_value(served.clone()).unwrap()), Ok(()));
    }
}

#[test]
fn a_proof_does_not_carry_over_to_the_other_protocol() {
    let (_, committee, old, mut proof) = published(1);
    let with_penalties = Verdict { penalties: Some(Vec::new()), ..old.clone() };
    assert_eq!(proof.verify(&committee, &with_penalties), Err(ProofError::NotIncluded));
    proof.finality.header.version = 2;
    assert_eq!(proof.verify(&committee, &old), Err(ProofError::Signature));

    let new = dispute(committee.id());
    let mut proof = prove(committee.id(), &new, VoteKind::Finalize, &[0, 1, 2]);
    let without = Verdict { penalties: None, ..new.clone() };
    assert_eq!(proof.verify(&committee, &without), Err(ProofError::NotIncluded));
    proof.finality.header.version = 1;
    assert_eq!(proof.verify(&committee, &new), Err(ProofError::Signature));
}

#[test]
fn all_protocols_are_read_back_from_one_stream() {
    let (old, new) = (published(1).2, dispute(committee(4).id()));
    let verdicts =
        vec![old.clone(), published(2).2, new.clone(), Verdict { sequence: u64::MAX, ..old }, new];
    let headers = [(1, 0), (2, 0), (1, u64::MAX), (0, 7), (3, 7)].map(|(version, height)| Header {
        version,
        height,
        view: 9,
        ..Header::default()
    });
    let stream = (verdicts, headers);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&stream).unwrap()), Ok(stream));
}
