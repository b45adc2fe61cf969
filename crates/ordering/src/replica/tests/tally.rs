use crate::{
    Ballot, CertifiedBallot,
    fixtures::{certify, committee, vote},
    replica::tally::Tally,
};
use lattice_protocol::{HexBytes, Signers, VoteKind};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

#[test]
fn exactly_two_thirds_certify_and_repeats_do_not_count() {
    for (validators, quorum) in [(4, 3), (5, 4), (6, 4), (9, 6)] {
        let (committee, ballot) = (committee(validators), Ballot::nullify(3));
        let mut tally = Tally::default();
        let mut add =
            |voter| tally.add(voter, vote(&committee, voter, ballot), &committee).certified;
        assert!((0..quorum - 1).chain(0..quorum - 1).all(|voter| add(voter).is_none()));
        assert_eq!(add(quorum - 1), Some(certify(&committee, quorum, ballot)));
    }
}

#[test]
fn a_voter_counts_only_for_its_first_ballot() {
    let (committee, mut tally) = (committee(4), Tally::default());
    for (voter, header) in [(0, 1), (1, 1), (2, 2), (2, 1), (0, 2), (1, 2)] {
        let header = HexBytes([header; 32]);
        let ballot = Ballot { kind: VoteKind::Notarize, header, ..Ballot::nullify(1) };
        assert_eq!(tally.add(voter, vote(&committee, voter, ballot), &committee).certified, None);
    }
}

#[test]
fn forgers_are_named_and_cannot_keep_the_honest_from_a_quorum() {
    let (committee, ballot) = (committee(9), Ballot::nullify(3));
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..12 {
        let (mut voters, mut tally) = (Vec::from_iter(0..9), Tally::default());
        voters.shuffle(&mut rng);
        let (mut named, mut forged) = (Vec::new(), Vec::new());
        let quorum = voters.into_iter().find_map(|voter| {
            let mut cast = vote(&committee, voter, ballot);
            if voter >= 6 {
                forged.push(voter);
                cast.signature = match rng.random_range(0..3) {
                    0 => vote(&committee, voter, Ballot::nullify(40)).signature,
                    1 => vote(&committee, 0, ballot).signature,
                    _ => HexBytes([rng.random(); 96]),
                };
            }
            let count = tally.add(voter, cast, &committee);
            named.extend(count.forgers);
            count.certified
        });
        assert_eq!((quorum, named), (Some(certify(&committee, 6, ballot)), forged));
    }
}

#[test]
fn a_certificate_holds_only_for_its_own_signers_and_ballot() {
    let committee = committee(6);
    let ballot = Ballot::nullify(3);
    let (true_one, short) = (certify(&committee, 4, ballot), certify(&committee, 3, ballot));
    assert!(true_one.is_valid(&committee) && !short.is_valid(&committee));
    let claiming = |quorum: &CertifiedBallot, signers| {
        let mut forged = quorum.clone();
        forged.certificate.signers = signers;
        forged
    };
    for forged in [
        claiming(&short, Signers::from_iter(0..4)),
        claiming(&short, Signers::from_iter([0, 1, 2, 6])),
        claiming(&short, Signers::from_iter([0, 1, 2, u16::MAX])),
        claiming(&true_one, Signers::from_iter(1..5)),
        claiming(&true_one, Signers::default()),
        claiming(&true_one, Signers::from_bytes([&[15][..], &[0; 100_000]].concat())),
        CertifiedBallot { ballot: Ballot::nullify(u64::MAX), ..true_one.clone() },
        CertifiedBallot {
            ballot: Ballot { kind: VoteKind::Finalize, ..ballot },
            ..true_one.clone()
        },
    ] {
        assert!(!forged.is_valid(&committee), "{:?}", forged.ballot);
    }
}
