//! Proofs under a genesis file that has given up history.

use crate::{committee, dispute, genesis, prove, secret, single_changes};
use lattice_protocol::{
    Anchor, Certificate, Committee, Digest, Finality, Genesis, Header, HexBytes, Notarized, Proof,
    ProofError, Verdict, VoteKind,
};
use serde_json::{Value, json};

/// A verdict, and its proof at the height from which the network goes on.
fn kept() -> (Verdict, Proof) {
    let network = *committee(4).id();
    let verdict = dispute(&network);
    let proof = prove(&network, &verdict, VoteKind::Finalize, &[0, 2, 3]);
    (verdict, proof)
}

fn continued(from: &Genesis, finality: Finality, salt: u8) -> Committee {
    let Finality { header, parent_view, certificate } = finality.clone();
    // A verifier only hashes it.
    let notarized = (salt == 7).then(|| {
        let header = Header { height: header.height + 1, view: header.view + 1, ..header };
        Notarized { header, view: header.view, parent_view, certificate: certificate.clone() }
    });
    followed_by(from, Anchor { notarized, ..Anchor::at(finality, [salt; 32]) })
}

/// It goes on from a later height of the other side of a fork, which has other verdicts.
fn continued_from_rival_of(proof: &Proof, forked: bool) -> Committee {
    let mut rival = proof.clone();
    rival.finality.header.verdict_root = Digest::of(&[b"rival"]);
    let anchor = Anchor::at(later(&rival, committee(4).id()).finality, [1; 32]);
    // A verifier only hashes these.
    let era_ends = vec![HexBytes([2; 32]), HexBytes([3; 32])];
    followed_by(&genesis(4), Anchor { forked, era_ends, ..anchor })
}

fn followed_by(from: &Genesis, anchor: Anchor) -> Committee {
    let anchors = [&from.anchors[..], &[anchor]].concat();
    Committee::new(Genesis { anchors, ..from.clone() }).unwrap()
}

/// The same proof, from the next height of that history.
fn later(proof: &Proof, history: &Digest) -> Proof {
    let before = proof.finality.header;
    let (height, view, parent_view) = (before.height + 1, before.view + 1, before.view);
    let header = Header { height, view, parent: before.digest(), ..before };
    let vote =
        VoteKind::Finalize.message(header.version, history, view, parent_view, &header.digest());
    let votes = [0, 1, 2].map(|by| (by, secret(by).vote(&vote)));
    let certificate = Certificate::aggregate(&votes).unwrap();
    Proof { finality: Finality { header, parent_view, certificate }, ..proof.clone() }
}

pub fn vectors() -> Value {
    let (verdict, proof) = kept();
    let file = continued(&genesis(4), proof.finality.clone(), 7);
    let served_after = |proof: &Proof, history| {
        let mut served = json!(verdict);
        served["proof"] = json!(later(proof, history));
        served
    };
    let served = |history| served_after(&proof, history);
    let forked = continued_from_rival_of(&proof, true);
    let anew = served_after(&later(&proof, forked.id()), forked.history());
    json!({
        "after_a_fork": { "anchors": forked.genesis().anchors, "verdict": anew },
        "anchors": file.genesis().anchors,
        "history": file.history(),
        "verdict": served(file.history()),
        "given_up": served(file.id()),
    })
}

#[test]
fn a_file_proves_what_it_keeps_and_its_own_history_and_no_other() {
    let (verdict, proof) = kept();
    let [one, other] = [1, 2].map(|salt| continued(&genesis(4), proof.finality.clone(), salt));
    let files = [committee(4), one, other];
    for file in &files {
        assert_eq!((file.id(), proof.verify(file, &verdict)), (files[0].id(), Ok(())));
        for signed_in in files.iter().map(Committee::history) {
            let outcome =
                if signed_in == file.history() { Ok(()) } else { Err(ProofError::Signature) };
            assert_eq!(later(&proof, signed_in).verify(file, &verdict), outcome);
        }
    }
}

#[test]
fn a_second_anchor_keeps_as_much_of_the_first_continuation_as_it_names() {
    let (verdict, proof) = kept();
    let first = continued(&genesis(4), proof.finality.clone(), 1);
    let next = later(&proof, first.history());
    let further = continued(first.genesis(), next.finality.clone(), 2);
    assert!(proof.verify(&further, &verdict).is_ok() && next.verify(&further, &verdict).is_ok());
    assert!(later(&next, first.history()).verify(&further, &verdict).is_err());
    assert!(later(&next, further.history()).verify(&further, &verdict).is_ok());

    let back = continued(first.genesis(), proof.finality.clone(), 2);
    assert!(proof.verify(&back, &verdict).is_ok() && next.verify(&back, &verdict).is_err());
}

#[test]
fn after_a_fork_only_the_anchors_verdicts_and_later_proofs_count_in_every_later_file() {
    let (verdict, proof) = kept();
    let forked = continued_from_rival_of(&proof, true);
    let anew = later(&later(&proof, forked.id()), forked.history());
    for file in [continued(forked.genesis(), anew.finality.clone(), 2), forked] {
        assert_eq!(proof.verify(&file, &verdict), Err(ProofError::BeforeFork));
        assert_eq!(anew.verify(&file, &verdict), Ok(()));
    }
    let anchor = Anchor::at(later(&proof, committee(4).id()).finality, [1; 32]);
    let its_side = followed_by(&genesis(4), Anchor { forked: true, ..anchor });
    assert_eq!(proof.verify(&its_side, &verdict), Ok(()));
}

/// To the verifier it looks like any proof that a client has stored, which must go on counting.
#[test]
#[should_panic(expected = "the rival's proof verifies")]
fn known_issue_k44_an_anchor_ends_a_fork_that_no_one_has_seen() {
    let (verdict, proof) = kept();
    let outcome = proof.verify(&continued_from_rival_of(&proof, false), &verdict);
    assert!(outcome.is_err(), "the rival's proof verifies");
}

#[test]
fn the_id_covers_all_of_an_anchor() {
    let (_, proof) = kept();
    for file in [continued_from_rival_of(&proof, true), continued(&genesis(4), proof.finality, 7)] {
        for (what, changed) in single_changes(&file.genesis().anchors[0]) {
            assert_ne!(changed.id_after(file.id()), *file.history(), "{what}");
        }
    }
}

/// Released verifiers refuse a key that they do not know.
#[test]
fn a_file_that_has_given_nothing_up_names_no_anchors() {
    assert_eq!(json!(genesis(4)).get("anchors"), None);
    assert_eq!(committee(4).history(), committee(4).id());
}
