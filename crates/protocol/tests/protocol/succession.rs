use super::*;
use lattice_protocol::{
    Approval, Change, ChangeError, Checkpoint, ERA_VIEWS, Entry, Extension, Handover, HeadChange,
    HeadProof, IdentityError, Motion, Parent, Petition, PetitionError, ProofError, SignatureError,
    StakeChange, StakeProof, Succession, Work, WorkError, WorkProof,
};

pub fn newcomer(nth: u16) -> Secret {
    Secret::test_newcomer(SEED, nth)
}

pub fn certify(header: &Header, view: u64, signers: &[(ValidatorId, Secret)]) -> Certificate {
    let message =
        VoteKind::Finalize.message(header.version, committee(4).id(), view, 11, &header.digest());
    let votes: Vec<_> = signers.iter().map(|(seat, key)| (*seat, key.vote(&message))).collect();
    Certificate::aggregate(&votes).unwrap()
}

/// Seats 0 to 2, as they are in each era of [`handovers`].
fn quorum_in(era: u64) -> [(ValidatorId, Secret); 3] {
    let held = |seat, from| (seat, if era >= from { newcomer(seat) } else { secret(seat) });
    [held(0, 1), held(1, 2), held(2, 3)]
}

pub fn end_of(era: u64, changes: Vec<Change>) -> Handover {
    let (height, stakes, state) = (64 * (era + 1), HexBytes([6; 32]), HexBytes([7; 32]));
    let snapshot =
        Checkpoint { height, stakes, changes: Change::digest_of(&changes), state }.digest();
    let (view, time_us) = (era * ERA_VIEWS + 12, (era + 1) * 3_000_000);
    let header = Header { height, view, time_us, snapshot, ..Header::default() };
    // The second is finalized only when it is proposed again.
    let view = view + era;
    let certificate = certify(&header, view, &quorum_in(era));
    Handover { header, view, parent_view: 11, certificate, stakes, state, changes }
}

fn new_rules() -> Rules {
    Rules { window_us: 20_000_000, ..genesis(4).rules }
}

/// At log times of 3 s and 6 s.
fn handovers() -> Vec<Handover> {
    let rotation = Change::Keys { validator: 0, identity: newcomer(0).identity() };
    let moving = Change::Address { validator: 3, address: "moved.example:1".into() };
    let (identity, address) = (newcomer(1).identity(), "new.example:1".into());
    let producer = Change::Producer { shard: 1, key: newcomer(9).signing_key() };
    let grant = Change::Seat { validator: 1, identity, address };
    vec![
        end_of(0, vec![rotation, moving]),
        end_of(1, vec![grant, producer, Change::Rules(new_rules())]),
    ]
}

/// As protocol 9 might serve it, with additions of its own to a handover and to the verdict.
pub fn of_a_later_protocol() -> (Verdict, Proof) {
    let network = *committee(4).id();
    let verdict = Verdict { extension: Extension(b"news".into()), ..dispute(&network) };
    let mut proof = prove(&network, &verdict, VoteKind::Finalize, &[0]);
    let header = Header { version: 9, view: ERA_VIEWS + 12, height: 70, ..proof.finality.header };
    let certificate = certify(&header, header.view, &quorum_in(1));
    proof.finality = Finality { header, parent_view: 11, certificate };
    let rotation = Change::Keys { validator: 0, identity: newcomer(0).identity() };
    proof.handovers = vec![end_of(0, vec![Change::Extension(Extension(b"rule".into())), rotation])];
    (verdict, proof)
}

#[test]
fn a_later_protocols_proof_holds_and_covers_what_this_build_cannot_read() {
    let (genesis, (verdict, proof)) = (committee(4), of_a_later_protocol());
    assert_eq!(proof.verify(&genesis, &verdict), Ok(()));
    let stored = postcard::to_stdvec(&(&verdict, &proof)).unwrap();
    assert_eq!(postcard::from_bytes(&stored), Ok((verdict.clone(), proof.clone())));
    for extension in [&b""[..], b"new", b"news\0"] {
        let other = Verdict { extension: Extension(extension.into()), ..verdict.clone() };
        assert_eq!(proof.verify(&genesis, &other), Err(ProofError::NotIncluded));
        let mut proof = proof.clone();
        proof.handovers[0].changes[0] = Change::Extension(other.extension);
        assert_eq!(proof.verify(&genesis, &verdict), Err(ProofError::Changes(0)));
    }
}

/// After a handover that adds a shard, and gives the first a head.
pub fn head_proof() -> HeadProof {
    let head = Some(Parent { slot: 9, digest: HexBytes([3; 32]), result: HexBytes([4; 32]) });
    let added = Change::AddShard { shard: 2, key: newcomer(9).signing_key() };
    let handovers = vec![end_of(0, vec![added, HeadChange { shard: 0, head }.into()])];
    let (height, heads, changes) = (128, vec![head, None, None], Digest::default());
    let [stakes, work, rest] = [5, 6, 7].map(|byte| HexBytes([byte; 32]));
    let ledger = Checkpoint::ledger_of(&Checkpoint::root_of_heads(heads.clone()), &rest);
    let state = Checkpoint::state_of(&work, &ledger);
    let snapshot = Checkpoint { height, stakes, changes, state }.digest();
    let header =
        Header { version: 7, height: 130, view: ERA_VIEWS + 70, snapshot, ..Header::default() };
    let certificate = certify(&header, header.view, &quorum_in(0));
    let finality = Finality { header, parent_view: 11, certificate };
    HeadProof { height, heads, stakes, changes, work, rest, finality, handovers }
}

/// After a handover that adds a shard, retires one, and changes a stake and the rules.
pub fn work_proof() -> WorkProof {
    let changes = vec![
        Change::AddShard { shard: 2, key: newcomer(9).signing_key() },
        Change::RetireShard { shard: 0 },
        StakeChange { validator: 1, revision: 0, amount: -5 }.into(),
        Change::Rules(new_rules()),
    ];
    let [since_us, readings, passes, reports, outvoted, refuted, silent, late_readings] =
        [1, 20, 3, 4, 5, 6, 17, 2];
    let counts = Work {
        since_us,
        readings,
        passes,
        reports,
        outvoted,
        refuted,
        silent,
        late_readings,
        ..Work::default()
    };
    let work = vec![
        counts,
        Work { idle: true, ..counts },
        Work { often_outvoted: true, ..counts },
        Work { often_refuted: true, ..counts },
    ];
    let handovers = vec![end_of(0, changes)];
    let (height, stakes, changes, ledger) =
        (128, HexBytes([6; 32]), Digest::default(), HexBytes([7; 32]));
    let state = Checkpoint::state_of(&Work::digest_of(work.clone()), &ledger);
    let snapshot = Checkpoint { height, stakes, changes, state }.digest();
    let header =
        Header { version: 5, height: 130, view: ERA_VIEWS + 70, snapshot, ..Header::default() };
    let certificate = certify(&header, header.view, &quorum_in(0));
    let finality = Finality { header, parent_view: 11, certificate };
    WorkProof { height, work, stakes, changes, ledger, finality, handovers }
}

#[test]
fn the_genesis_alone_proves_each_count_and_flag_of_work() {
    let proof = work_proof();
    assert_eq!(succession(&[]).verify_work(&proof), Ok(()));
    let true_work = serde_json::json!(proof.work[0]);
    for (field, value) in true_work.as_object().unwrap() {
        let (mut proof, mut work) = (proof.clone(), true_work.clone());
        work[field] = value.as_u64().map_or(true.into(), |count| (count + 1).into());
        proof.work[0] = serde_json::from_value(work).unwrap();
        assert_eq!(succession(&[]).verify_work(&proof), Err(WorkError::Counts), "{field}");
    }
}

#[test]
fn a_client_follows_shards_that_come_and_go_and_refuses_a_gap_in_their_numbers() {
    let followed = succession(&work_proof().handovers);
    let (committee, network) = (followed.current(), followed.first().id());
    let first = newcomer(9).sign(network, Block { shard: 2, ..block(network).message });
    assert!(committee.verify_entries(&[Entry::Block(first.into())]));
    assert_eq!(*committee.rules(), Rules { shards: 3, ..new_rules() });
    assert_eq!([0, 1, 2].map(|shard| followed.is_retired(shard)), [true, false, false]);

    let gap = end_of(0, vec![Change::AddShard { shard: 3, key: newcomer(9).signing_key() }]);
    assert_eq!(succession(&[]).extend(&[gap]), Err(ProofError::Changes(0)));
}

pub fn succession(handovers: &[Handover]) -> Succession {
    let mut succession = Succession::new(committee(4).into());
    succession.extend(handovers).unwrap();
    succession
}

/// With the keys that the seats had in the era `signed_as_in`.
pub fn proof_in(era: u64, height: u64, signed_as_in: u64) -> (Verdict, Proof) {
    let network = *committee(4).id();
    let verdict = dispute(&network);
    let mut proof = prove(&network, &verdict, VoteKind::Finalize, &[0]);
    let header = Header { view: era * ERA_VIEWS + 12, height, ..proof.finality.header };
    let certificate = certify(&header, header.view, &quorum_in(signed_as_in));
    proof.finality = Finality { header, parent_view: 11, certificate };
    proof.handovers = handovers()[..era as usize].to_vec();
    (verdict, proof)
}

#[test]
fn the_genesis_alone_proves_a_verdict_of_a_later_era_and_no_part_of_the_proof_can_change() {
    let ((verdict, proof), genesis) = (proof_in(2, 200, 2), committee(4));
    assert_eq!(proof.verify(&genesis, &verdict), Ok(()));
    let whole = serde_json::to_value(&proof).unwrap();
    assert_eq!(serde_json::from_value::<Proof>(whole).unwrap(), proof);
    for (part, changed) in single_changes(&proof) {
        assert!(changed.verify(&genesis, &verdict).is_err(), "{part}");
    }
}

#[test]
fn a_proof_of_the_first_era_has_no_key_for_handovers() {
    let proof = serde_json::to_value(proof_in(0, 10, 0).1).unwrap();
    assert_eq!(proof.as_object().unwrap().keys().collect::<Vec<_>>(), ["finality", "path"]);
}

#[test]
fn a_replaced_key_proves_nothing_after_its_era() {
    let (verdict, forged) = proof_in(2, 200, 1);
    assert_eq!(forged.verify(&committee(4), &verdict), Err(ProofError::Signature));
    let mut informed = succession(&handovers());
    assert_eq!(informed.verify(&proof_in(0, 65, 0).1, &verdict), Err(ProofError::EraOver(0)));
    for (era, height) in [(1, 128), (0, 64), (2, 129), (1, 65)] {
        assert_eq!(informed.verify(&proof_in(era, height, era).1, &verdict), Ok(()));
    }
}

#[test]
fn handovers_may_be_left_out_only_where_the_client_has_them() {
    let (verdict, mut proof) = proof_in(2, 200, 2);
    proof.handovers.remove(0);
    assert_eq!(proof.verify(&committee(4), &verdict), Err(ProofError::Era { found: 1, known: 0 }));
    assert_eq!(succession(&handovers()[..1]).verify(&proof, &verdict), Ok(()));
    proof.handovers.clear();
    assert_eq!(proof.verify(&committee(4), &verdict), Err(ProofError::Era { found: 2, known: 0 }));
    let rival = end_of(0, vec![Change::Rules(new_rules())]);
    assert_eq!(succession(&handovers()).extend(&[rival]), Err(ProofError::RivalHandover(0)));
}

#[test]
fn no_part_of_a_handover_can_change_even_where_the_client_has_it() {
    let known = succession(&handovers());
    for (part, changed) in single_changes(&handovers()) {
        assert!(known.clone().extend(&changed).is_err(), "{part}");
    }
    let mut later = handovers().remove(0);
    later.view += 1;
    later.certificate = certify(&later.header, later.view, &quorum_in(0));
    assert_eq!(known.clone().extend(&[later]), Ok(()));
}

#[test]
fn a_long_line_is_followed_exactly_to_its_first_false_handover() {
    let rotation = |era: u64| Change::Keys {
        validator: era.min(3) as u16,
        identity: newcomer(era as u16).identity(),
    };
    let line = Vec::from_iter((0..18).map(|era| end_of(era, vec![rotation(era)])));
    assert_eq!(succession(&line).handovers(), line);
    for era in 0..line.len() - 1 {
        let [mut swapped, mut replaced, mut unfit, mut gapped] = [(); 4].map(|()| line.clone());
        // The two errors cancel out in a plain sum.
        swapped[era].certificate.signature = line[era + 1].certificate.signature;
        swapped[era + 1].certificate.signature = line[era].certificate.signature;
        replaced[era].changes = vec![rotation(99)];
        let stray = Change::Address { validator: 4, address: "a:1".into() };
        unfit[era] = end_of(era as u64, vec![stray]);
        gapped.remove(era);
        let known = era as u64;
        for (false_line, error) in [
            (swapped, ProofError::Signature),
            (replaced, ProofError::Changes(known)),
            (unfit, ProofError::Changes(known)),
            (gapped, ProofError::Era { found: known + 1, known }),
        ] {
            let mut followed = succession(&[]);
            assert_eq!(followed.extend(&false_line), Err(error));
            assert_eq!((followed.handovers(), followed.current().era()), (&line[..era], known));
            assert_eq!(followed.seat_of(&newcomer(era as u16).signing_key()), None);
        }
    }
}

#[test]
fn a_quorum_cannot_end_an_era_with_no_changes_or_with_those_that_do_not_fit() {
    let address = Change::Address { validator: 4, address: "a:1".into() };
    let rules = Change::Rules(Rules { validators: 5, checkers: 4, ..new_rules() });
    let too_few = Change::VacateSeat { validator: 3 };
    for changes in [vec![], vec![address], vec![rules], vec![too_few]] {
        assert_eq!(succession(&[]).extend(&[end_of(0, changes)]), Err(ProofError::Changes(0)));
    }
}

#[test]
fn a_report_belongs_to_whoever_held_the_seat_while_its_block_was_open() {
    let (succession, network) = (succession(&handovers()), *committee(4).id());
    let signer = |key: &Secret, logged_us, closed_us| {
        let verdict = Verdict { logged_us, closed_us, ..dispute(&network) };
        let signed = key.sign(&network, report(&network, 0, Finding::Valid).message);
        let tenure = succession.signer_of(&verdict, &Evidence::new(&signed, Role::Backer));
        tenure.map(|tenure| tenure.identity.clone())
    };
    let (old, new) = (secret(0), newcomer(0));
    assert_eq!(signer(&old, 3_000_000, 4_000_000), Some(old.identity()));
    assert_eq!(signer(&new, 3_000_000, 4_000_000), Some(new.identity()));
    assert_eq!(signer(&old, 3_000_001, 4_000_000), None);
    assert_eq!(signer(&new, 1_000_000, 3_000_000), None);
    let is_sold = |seat| succession.tenures(seat)[1].is_new_operator;
    assert_eq!([is_sold(0), is_sold(1)], [false, true]);
    assert_eq!([old, new].map(|key| succession.seat_of(&key.signing_key())), [Some(0); 2]);
    assert_eq!(succession.rules_at(6_000_000), &genesis(4).rules);
    assert_eq!(succession.rules_at(6_000_001), &new_rules());
}

pub fn stake_proof() -> StakeProof {
    let (stakes, changes) = (vec![1, 0, 3, 4], Digest::default());
    let head = Checkpoint::head(192, &Checkpoint::digest_of_stakes(stakes.clone()), &changes);
    let snapshot = Checkpoint::digest_of_snapshot(&[&head[..], b"state"].concat());
    let header = Header { height: 200, view: 2 * ERA_VIEWS + 12, snapshot, ..Header::default() };
    let certificate = certify(&header, header.view, &quorum_in(2));
    let (finality, state) =
        (Finality { header, parent_view: 11, certificate }, Digest::of(&[b"state"]));
    StakeProof { height: 192, stakes, changes, state, finality, handovers: handovers() }
}

#[test]
fn stakes_are_proved_by_any_header_until_the_next_snapshot() {
    let proof = stake_proof();
    assert_eq!(succession(&[]).verify_stakes(&proof), Ok(()));
    for (part, changed) in single_changes(&proof) {
        assert!(succession(&[]).verify_stakes(&changed).is_err(), "{part}");
    }
}

#[test]
fn a_motion_is_refused_for_any_change_that_could_harm_the_network() {
    let succession = succession(&handovers());
    let committee = succession.current();
    let check = |changes| {
        let motion = secret(2).sign(committee.id(), Motion { validator: 2, serial: 0, changes });
        committee.verify_petition(&Petition::Motion(motion))
    };
    let keys = |key: Secret| Change::Keys { validator: 2, identity: key.identity() };
    let seat = |validator| Change::Seat {
        validator,
        identity: newcomer(5 + validator).identity(),
        address: "a:1".into(),
    };
    let moved = |address: &str| Change::Address { validator: 2, address: address.into() };
    let possession = newcomer(3).identity().possession;
    let unproved = lattice_protocol::Identity { possession, ..newcomer(2).identity() };
    assert_eq!(check(vec![keys(newcomer(2)), moved("[::1]:7600"), seat(3)]), Ok(()));
    for (changes, error) in [
        (vec![keys(secret(3))], ChangeError::UsedKey(2)),
        (vec![keys(secret(0))], ChangeError::UsedKey(2)),
        (vec![keys(newcomer(2)), keys(newcomer(2)), seat(3)], ChangeError::UsedKey(2)),
        (vec![keys(newcomer(2)), keys(newcomer(3))], ChangeError::Repeated),
        (vec![moved("a:1"); 2], ChangeError::Repeated),
        (
            vec![Change::Keys { validator: 2, identity: unproved }],
            ChangeError::Identity(2, IdentityError::Possession),
        ),
        (vec![seat(0), seat(3)], ChangeError::TooManySeats(1)),
        (vec![Change::Extension(Extension::default())], ChangeError::Extension),
        (vec![seat(4)], ChangeError::UnknownValidator(4)),
        (vec![moved("a:1"); 17], ChangeError::TooMany),
        (vec![moved("no-port")], ChangeError::Address(2)),
        (vec![moved("a:0")], ChangeError::Address(2)),
        (vec![moved("a\n:1")], ChangeError::Address(2)),
        (vec![Change::Producer { shard: 0, key: HexBytes([0; 32]) }], ChangeError::ProducerKey(0)),
        (vec![Change::Producer { shard: 2, key: HexBytes([0; 32]) }], ChangeError::UnknownShard(2)),
        (vec![seat(0), Change::VacateSeat { validator: 3 }], ChangeError::TooManySeats(1)),
        (vec![Change::VacateSeat { validator: 4 }], ChangeError::UnknownValidator(4)),
        (vec![Change::AddShard { shard: 2, key: HexBytes([0; 32]) }], ChangeError::ProducerKey(2)),
        (vec![StakeChange { validator: 1, revision: 0, amount: 0 }.into()], ChangeError::Amount(1)),
        (
            vec![StakeChange { validator: 1, revision: 0, amount: i64::MIN }.into()],
            ChangeError::Amount(1),
        ),
        (
            vec![StakeChange { validator: 4, revision: 0, amount: 1 }.into()],
            ChangeError::UnknownValidator(4),
        ),
    ] {
        assert_eq!(check(changes), Err(error.into()));
    }
    let slow = Rules { check_limit_us: 60_000_000, ..new_rules() };
    assert!(matches!(
        check(vec![Change::Rules(slow)]),
        Err(PetitionError::Change(ChangeError::Rules(_)))
    ));

    let approve = |key: Secret| {
        let approval = Approval { validator: 0, motion: Digest::default() };
        committee.verify_petition(&Petition::Approval(key.sign(committee.id(), approval)))
    };
    assert_eq!(approve(newcomer(0)), Ok(()));
    assert_eq!(approve(secret(0)), Err(SignatureError::NotValidator(0).into()));
}
