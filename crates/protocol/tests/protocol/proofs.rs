use crate::{committee, dispute, prove, single_changes};
use lattice_protocol::{ProofError, VoteKind};

#[test]
fn exactly_the_sets_of_two_thirds_prove_a_verdict() {
    let committee = committee(6);
    let verdict = dispute(committee.id());
    for set in 1..64_u8 {
        let signers: Vec<_> = (0..6).filter(|validator| set >> validator & 1 == 1).collect();
        let proof = prove(committee.id(), &verdict, VoteKind::Finalize, &signers);
        let too_few = ProofError::TooFewSigners { signers: signers.len(), quorum: 4 };
        let expected = if signers.len() >= 4 { Ok(()) } else { Err(too_few) };
        assert_eq!(proof.verify(&committee, &verdict), expected);
    }
}

#[test]
fn a_proof_covers_every_field_of_the_verdict_and_of_itself() {
    let committee = committee(4);
    let verdict = dispute(committee.id());
    let proof = prove(committee.id(), &verdict, VoteKind::Finalize, &[0, 2, 3]);
    for (field, changed) in single_changes(&verdict) {
        assert_eq!(proof.verify(&committee, &changed), Err(ProofError::NotIncluded), "{field}");
    }
    for (field, changed) in single_changes(&proof) {
        assert!(changed.verify(&committee, &verdict).is_err(), "{field}");
    }
}

#[test]
fn only_finalize_votes_of_this_network_count() {
    let (other, committee) = (*committee(5).id(), committee(4));
    let verdict = dispute(committee.id());
    for (network, kind) in [(committee.id(), VoteKind::Notarize), (&other, VoteKind::Finalize)] {
        let proof = prove(network, &verdict, kind, &[0, 1, 2]);
        assert_eq!(proof.verify(&committee, &verdict), Err(ProofError::Signature));
    }
}

#[test]
fn a_signer_beyond_the_validators_cannot_fill_a_quorum() {
    let committee = committee(4);
    let verdict = dispute(committee.id());
    for signers in [&[0, 1][..], &[0, 1, 4]] {
        let mut proof = prove(committee.id(), &verdict, VoteKind::Finalize, signers);
        proof.finality.certificate.signers.insert(4);
        assert_eq!(proof.verify(&committee, &verdict), Err(ProofError::Signature));
    }
}
