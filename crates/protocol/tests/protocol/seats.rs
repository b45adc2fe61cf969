//! A client follows seats that are added and vacated.

use super::{
    succession::{certify, end_of, newcomer, succession},
    *,
};
use lattice_protocol::{
    Change, ERA_VIEWS, Handover, KeyRegister, KeyUse, ProofError, SignatureError,
};
use serde_json::{Value, json};
use std::sync::Arc;

/// By era. Seats 5 to 8 are never used, and seat 1 gets a second operator.
const SETS: [&[ValidatorId]; 4] =
    [&[0, 1, 2, 3], &[0, 1, 2, 3, 4, 9], &[2, 3, 4, 9], &[1, 2, 3, 4, 9]];

fn key(era: usize, seat: ValidatorId) -> Secret {
    if seat > 3 || (seat, era) == (1, 3) { newcomer(seat) } else { secret(seat) }
}

fn signed_by(header: &Header, view: u64, era: usize, seats: &[ValidatorId]) -> Certificate {
    certify(header, view, &Vec::from_iter(seats.iter().map(|&seat| (seat, key(era, seat)))))
}

fn add(validator: ValidatorId) -> Change {
    Change::AddSeat {
        validator,
        identity: newcomer(validator).identity(),
        address: "new.example:1".into(),
    }
}

fn least_quorum(era: usize) -> &'static [ValidatorId] {
    &SETS[era][SETS[era].len() / 3..]
}

fn handovers() -> Vec<Handover> {
    let vacated = [0, 1].map(|validator| Change::VacateSeat { validator });
    let end = |(era, changes)| {
        let it = end_of(era as u64, changes);
        Handover { certificate: signed_by(&it.header, it.view, era, least_quorum(era)), ..it }
    };
    [vec![add(4), add(9)], vacated.into(), vec![add(1)]].into_iter().enumerate().map(end).collect()
}

/// Of a dispute of the first era.
fn proof(era: usize, signers: &[ValidatorId]) -> (Verdict, Proof) {
    proof_of(dispute(committee(4).id()), era, signers)
}

/// Logged among six, and judged by the four who stayed. Among six, three could slash no one.
fn dispute_across_a_vacating() -> (Verdict, Proof) {
    let network = *committee(4).id();
    let mut verdict = dispute(&network);
    for (evidence, by) in verdict.reports.iter_mut().zip(SETS[2]) {
        let message = report(&network, *by, evidence.finding).message;
        *evidence = Evidence::new(&key(2, *by).sign(&network, message), evidence.role);
    }
    (verdict.logged_us, verdict.disputed_us, verdict.closed_us) =
        (5_000_000, Some(6_000_000), 7_000_000);
    (verdict.slashed[0], verdict.penalties.as_mut().unwrap()[0].validator) = (2, 2);
    proof_of(verdict, 3, least_quorum(3))
}

fn proof_of(verdict: Verdict, era: usize, signers: &[ValidatorId]) -> (Verdict, Proof) {
    let network = *committee(4).id();
    let mut proof = prove(&network, &verdict, VoteKind::Finalize, &[0]);
    let (view, height) = (era as u64 * ERA_VIEWS + 12, era as u64 * 64 + 1);
    let time_us = era as u64 * 3_000_000 + 1;
    let header = Header { version: 5, view, height, time_us, ..proof.finality.header };
    let certificate = signed_by(&header, view, era, signers);
    proof.finality = Finality { header, parent_view: 11, certificate };
    proof.handovers = handovers()[..era].to_vec();
    (verdict, proof)
}

fn forgeries() -> [(&'static str, (Verdict, Proof), ProofError); 4] {
    let too_few = || ProofError::TooFewSigners { signers: 3, quorum: 4 };
    [
        ("the first quorum after growth", proof(1, &[0, 1, 2]), too_few()),
        ("the last quorum after a seat is used again", proof(3, &[3, 4, 9]), too_few()),
        ("a vacated seat signs", proof(2, &[0, 2, 3]), ProofError::Signature),
        ("a seat that was never used is named", named_without_signing(5), ProofError::Signature),
    ]
}

/// A verifier that adds no key for the seat, and counts it, would take this.
fn named_without_signing(seat: ValidatorId) -> (Verdict, Proof) {
    let (verdict, mut proof) = proof(1, &[0, 1, 2]);
    proof.finality.certificate.signers.insert(seat);
    (verdict, proof)
}

pub fn vectors() -> Value {
    let served = |(verdict, proof): (Verdict, Proof)| {
        let mut served = json!(verdict);
        served["proof"] = json!(proof);
        served
    };
    json!({
        "seats_by_era": SETS,
        "verdict": served(proof(3, least_quorum(3))),
        "dispute_across_a_vacating": served(dispute_across_a_vacating()),
        "forgeries": BTreeMap::from(forgeries().map(|(name, forged, _)| (name, served(forged)))),
    })
}

#[test]
fn the_genesis_alone_proves_a_verdict_by_two_thirds_of_each_eras_seats_and_by_no_others() {
    let genesis = committee(4);
    for (era, seats) in SETS.into_iter().enumerate() {
        for (verdict, proof) in [proof(era, seats), proof(era, least_quorum(era))] {
            assert_eq!(proof.verify(&genesis, &verdict), Ok(()));
        }
    }
    for (name, (verdict, proof), error) in forgeries() {
        assert_eq!(proof.verify(&genesis, &verdict), Err(error), "{name}");
    }
    for (part, changed) in single_changes(&handovers()) {
        assert!(succession(&[]).extend(&changed).is_err(), "{part}");
    }
}

#[test]
fn a_quorum_cannot_add_an_occupied_seat_or_vacate_a_vacant_one() {
    let vacant = Change::VacateSeat { validator: 5 };
    for changes in [vec![add(3)], vec![add(4), add(4)], vec![add(2000)], vec![add(9), vacant]] {
        assert_eq!(succession(&[]).extend(&[end_of(0, changes)]), Err(ProofError::Changes(0)));
    }
}

#[test]
fn a_block_has_the_set_of_its_logging_and_a_tenure_ends_when_its_seat_is_vacated() {
    let succession = succession(&handovers());
    for (logged_us, era) in [(3_000_000, 0), (3_000_001, 1), (9_000_000, 2), (9_000_001, 3)] {
        assert_eq!(Vec::from_iter(succession.seats_at(logged_us).ids()), SETS[era]);
        assert_eq!(usize::from(succession.rules_at(logged_us).validators), SETS[era].len());
    }
    let spans = |seat| {
        let tenures = succession.tenures(seat).into_iter();
        Vec::from_iter(tenures.map(|it| [it.after, it.until].map(|end| end.map(|it| it.height))))
    };
    assert_eq!(spans(1), [[None, Some(128)], [Some(192), None]]);
    assert_eq!((spans(9), spans(5)), (vec![[Some(64), None]], vec![]));
}

#[test]
fn a_stored_committee_comes_back_with_its_vacancies() {
    #[derive(Debug)]
    struct NoKeys;
    impl KeyRegister for NoKeys {
        fn use_of(&self, _: &Digest, _: u64) -> KeyUse {
            KeyUse::Never
        }
    }
    let followed = succession(&handovers()[..2]).current().clone();
    let seating = postcard::from_bytes(&postcard::to_stdvec(&followed.seating()).unwrap());
    let resumed = committee(4).resume(seating.unwrap(), Arc::new(NoKeys)).unwrap();
    for committee in [&*followed, &resumed] {
        assert_eq!(Vec::from_iter(committee.seats().ids()), SETS[2]);
        assert_eq!(proof(2, least_quorum(2)).1.finality.verify(committee), Ok(()));
        let leavers = report(committee.id(), 0, Finding::Valid);
        assert_eq!(
            committee.verify_statement(0, &leavers),
            Err(SignatureError::UnknownValidator(0))
        );
        assert_eq!([0, 9, 10].map(|seat| committee.addresses(seat).count()), [0, 1, 0]);
    }
}
