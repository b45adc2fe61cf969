//! Seeded fuzzing: valid encodings, damaged in the ways that break decoders.

use super::{COMMITTEE, block, body, empty_chain, grow};
use crate::{
    Fetch, Fetched, Item, Message, Piece,
    body::{Body, MAX_BODY_BYTES},
    reception::Stored,
    record::Record,
};
use lattice_ledger::{max_signatures, max_vouches};
use lattice_ordering::{self as ordering, Ballot, CertifiedBallot, Progress, Proposal, Ticket};
use lattice_protocol::{
    Approval, BlockRef, BriefSheet, Certificate, Change, Entry, Finality, Finding, Hello, HexBytes,
    Motion, Pass, PassCause, Petition, Proof, Reading, Report, Secret, Sheet, Signed, Verdict,
    VoteKind,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const HUGE_VARINT: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];

pub fn mutants(valid: &[u8], count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(valid.len() as u64);
    let mutant = move || {
        let mut bytes = valid.to_vec();
        for _ in 0..rng.random_range(1..=3) {
            let at = rng.random_range(0..=bytes.len());
            let one = at..bytes.len().min(at + 1);
            match rng.random_range(0..8) {
                0 => bytes.truncate(at),
                1 => _ = bytes.drain(one),
                2 => bytes.insert(at, rng.random()),
                3 => _ = bytes.splice(one, HUGE_VARINT),
                _ => _ = bytes.splice(one, [rng.random()]),
            }
        }
        bytes
    };
    std::iter::repeat_with(mutant).take(count)
}

/// One of each kind, as long as each can be.
pub fn longest_entries(slot: u32) -> [Entry; 4] {
    let (validator, signature) = (u16::MAX, HexBytes([1; 64]));
    let reference = BlockRef { shard: u16::MAX, slot, digest: HexBytes([1; 32]) };
    let (time_us, ratio_ppm, probe_ns) = (u64::MAX, u32::MAX, u32::MAX);
    let reading = Reading { finding: Finding::Invalid, time_us, ratio_ppm, probe_ns };
    [
        block(u16::MAX, slot, u64::MAX),
        Entry::Pass(Signed {
            message: Pass { validator, block: reference, cause: PassCause::Refused },
            signature,
        }),
        Entry::Hello(Signed {
            message: Hello { validator, seen_us: time_us, probe_ns },
            signature,
        }),
        Entry::Report(Signed {
            message: Report { validator, block: reference, reading },
            signature,
        }),
    ]
}

/// Its author vouches for these slots.
fn sheet(validator: u16, slots: std::ops::Range<u32>) -> Signed<Sheet> {
    let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 1 << 20, probe_ns: 1 };
    let lines = slots.map(|slot| (BlockRef { shard: 0, slot, digest: HexBytes([1; 32]) }, reading));
    let sheet = Sheet { validator, front: None, lines: lines.collect() };
    Secret::test_validator(0, validator).sign(COMMITTEE.id(), sheet)
}

fn body_with(entries: &[Entry], sheets: &[Signed<Sheet>]) -> bytes::Bytes {
    let leader = Secret::test_validator(0, 0);
    Body::encode(COMMITTEE.id(), 1, &leader, (entries, sheets), &[], &[], false)
}

/// The first verdict of a chain, and its proof.
pub fn proved_verdict() -> (Verdict, Proof, CertifiedBallot) {
    let mut chain = empty_chain();
    while chain.settled().header.verdict_count == 0 {
        grow(&mut chain);
    }
    let (header, verdict) = (chain.settled().header, chain.settled().effects.verdicts[0].clone());
    let parent_view = header.view - 1;
    let ballot = Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(&header, parent_view) };
    let sign = |v| (v, ballot.sign(COMMITTEE.id(), &Secret::test_validator(0, v)).signature);
    let certificate = Certificate::aggregate(&[0, 1, 2].map(sign)).unwrap();
    let finality = Finality { header, parent_view, certificate: certificate.clone() };
    (
        verdict,
        Proof { finality, path: Vec::new(), handovers: Vec::new() },
        CertifiedBallot { ballot, certificate },
    )
}

pub fn one_of_each_message() -> Vec<Message> {
    let (certified, batch) = (proved_verdict().2, grow(&mut empty_chain()));
    let (secret, digest) = (Secret::test_validator(0, 0), certified.ballot.header);
    let vote = certified.ballot.sign(COMMITTEE.id(), &secret);
    let ticket = Ticket::draw(&COMMITTEE, COMMITTEE.id(), 0, &secret, 1).unwrap();
    let (ballot, parent) = (secret.sign(COMMITTEE.id(), vote.ballot), Some(certified.clone()));
    let proposal = Proposal { ticket, ballot, parent, batch: batch.clone() };
    let (cut, mut pieces) = ordering::Cut::make(&proposal, 8);
    let route = ordering::Route { carrier: 1, relays: vec![2], audience: (1..4).collect() };
    let parcel = ordering::Parcel { cut, serial: 9, route, bytes: pieces.remove(9) };
    let piece = ordering::Piece { ticket, parcel: secret.sign(COMMITTEE.id(), parcel) };
    let progress = Progress { view: u64::MAX, notarized: u64::MAX, finalized: u64::MAX };
    let Entry::Block(waiting) = block(0, 1, 1) else { unreachable!() };
    let fetch = |item| Fetch { item, transfer: 1, stamp: 2, pieces: vec![3] };
    let (identity, address) = (secret.identity(), "a:1".into());
    let changes = vec![Change::Seat { validator: 1, identity, address }];
    let ordering = [
        ordering::Message::Certified(certified.clone()),
        ordering::Message::Relay { certified: certified.clone(), relay_to: vec![1, 2] },
        ordering::Message::Prod { kind: VoteKind::Notarize, view: 1 },
        ordering::Message::WantProposal { view: 1 },
        ordering::Message::Mark(ordering::Mark { voted: 1, tag: [2; 16] }),
        ordering::Message::Ask { nonce: 1, progress, withdraws: true },
        ordering::Message::Proposal { proposal: Box::new(proposal), relay_to: vec![1, 2] },
        ordering::Message::Piece(Box::new(piece)),
        ordering::Message::Vote(vote),
        ordering::Message::Seconded(vote),
        ordering::Message::Answer {
            nonce: 1,
            progress,
            certificates: vec![certified],
            credence: ordering::Credence::Sure,
            mark: None,
            voted: Some(0),
            drafted: <_>::default(),
        },
        ordering::Message::Ticket(ticket),
    ];
    let others = [
        Message::Entries(longest_entries(1).to_vec()),
        Message::Waiting(vec![(waiting, u64::MAX)]),
        Message::Canvass(vec![waiting.message.reference()]),
        Message::Unlogged(vec![block(0, 1, 1)]),
        Message::LeftOut(block(0, 1, 1)),
        Message::Stored(digest),
        Message::Relayed(vec![
            Secret::test_newcomer(0, 0)
                .sign(&digest, Stored { key: digest, batch: digest, is_welcomed: true }),
        ]),
        Message::Sheet(BriefSheet::of(&sheet(0, 1..3), 1, |block| block.slot == 1)),
        Message::Fetch(fetch(Item::Snapshot { digest })),
        Message::Fetched(Fetched {
            transfer: 1,
            stamp: 2,
            piece: Some(Piece { index: 0, count: 1, bytes: batch.body }),
        }),
        Message::Fetch(fetch(Item::Batches { newest: digest, above: 1 })),
        Message::Fetch(fetch(Item::Verdicts { from: 1, to: 2, size: 3 })),
        Message::Petitions(vec![
            Petition::Motion(
                secret.sign(COMMITTEE.id(), Motion { validator: 0, serial: 1, changes }),
            ),
            Petition::Approval(
                secret.sign(COMMITTEE.id(), Approval { validator: 0, motion: digest }),
            ),
        ]),
    ];
    ordering.map(Message::Ordering).into_iter().chain(others).collect()
}

#[test]
fn a_damaged_message_is_refused_or_decodes_to_no_more_than_it_held() {
    for message in one_of_each_message() {
        let valid = message.encode();
        assert_eq!(Message::decode(&valid), Ok(message));
        assert!((0..valid.len()).all(|len| Message::decode(&valid[..len]).is_err()));
        for bytes in mutants(&valid, 5000) {
            if let Ok(decoded) = Message::decode(&bytes) {
                assert!(decoded.encode().len() <= bytes.len(), "{decoded:?}");
            }
        }
    }
}

#[test]
fn a_damaged_body_is_refused_or_holds_only_what_was_signed() {
    let (mut entries, mut sheets) =
        (vec![block(0, 1, 1), block(1, 1, 1)], [sheet(1, 0..3), sheet(2, 1..4)]);
    sheets[0].message.drop_front(1);
    let valid = body_with(&entries, &sheets);
    entries.extend(sheets.iter().flat_map(|sheet| sheet.message.entries()));
    assert_eq!(Body::decode(&valid).unwrap().entries, entries);
    let check =
        |bytes: &[u8]| Body::decode(bytes).filter(|b| b.is_rightly_signed(&COMMITTEE, 1, 0));
    let seed = check(&valid).unwrap().seed();
    for body in mutants(&valid, 3000).filter_map(|bytes| check(&bytes)) {
        assert!(body.seed() == seed && body.entries.iter().all(|entry| entries.contains(entry)));
    }
}

#[test]
fn a_leader_may_skip_a_third_of_the_validators_and_no_stranger() {
    let (network, leader) = (COMMITTEE.id(), Secret::test_validator(0, 0));
    for (skipped, is_fair) in [(&[3][..], true), (&[1, 3], false), (&[4], false)] {
        let body =
            Body::decode(&Body::encode(network, 1, &leader, (&[], &[]), &[], skipped, false))
                .unwrap();
        assert_eq!(body.skipped, skipped);
        assert_eq!(body.is_rightly_signed(&COMMITTEE, 1, 0), is_fair, "{skipped:?}");
    }
}

#[test]
fn the_ledger_takes_whatever_a_damaged_body_decodes_to() {
    let genesis = empty_chain().settled().clone();
    let valid =
        body(1, &[&longest_entries(u32::MAX)[..], &[block(0, u32::MAX, u64::MAX)]].concat());
    for body in mutants(&valid, 5000).filter_map(|bytes| Body::decode(&bytes)) {
        let state = genesis.child(u64::MAX, 1, genesis.digest, body, genesis.drift);
        assert_eq!(state.effects.admissions.len(), state.entries.len());
    }
}

#[test]
fn the_largest_networks_most_reports_fit_a_body_and_no_longer_body_is_read() {
    let [.., Entry::Report(mut report)] = longest_entries(u32::MAX) else { unreachable!() };
    report.message.reading =
        Reading { time_us: 12_000_000, ratio_ppm: 10_000_000, ..report.message.reading };
    let largest = lattice_protocol::Rules { validators: 2000, shards: 1024, ..Default::default() };
    let fullest = body(1, &vec![Entry::Report(report); max_signatures(&largest)]);
    assert_eq!(Body::decode(&fullest).unwrap().entries.len(), max_signatures(&largest));
    assert!(Body::decode(&[&fullest[..], &vec![0; MAX_BODY_BYTES]].concat()).is_none());
}

#[test]
fn a_body_with_more_than_the_most_entries_gets_no_vote() {
    let is_approved = |count| {
        let body = Body::decode(&body(1, &vec![block(0, 1, 1); count])).unwrap();
        body.is_rightly_signed(&COMMITTEE, 1, 0)
    };
    let most = max_signatures(COMMITTEE.rules());
    assert!(is_approved(most) && !is_approved(most + 1));
}

#[test]
fn sheets_count_among_a_bodys_signatures_and_their_lines_have_a_limit_of_their_own() {
    let is_approved = |blocks, lines: usize| {
        let body = body_with(&vec![block(0, 1, 1); blocks], &[sheet(1, 0..lines as u32)]);
        Body::decode(&body).unwrap().is_rightly_signed(&COMMITTEE, 1, 0)
    };
    let (signatures, vouches) = (max_signatures(COMMITTEE.rules()), max_vouches(COMMITTEE.rules()));
    assert!(is_approved(signatures - 1, vouches));
    assert!(!is_approved(signatures, 1) && !is_approved(0, vouches + 1));
}

#[test]
fn a_vouch_outside_any_sheet_gets_no_vote() {
    let sheets = [sheet(1, 0..1)];
    let unsigned = Vec::from_iter(sheets[0].message.entries());
    assert!(
        !Body::decode(&body_with(&unsigned, &sheets)).unwrap().is_rightly_signed(&COMMITTEE, 1, 0)
    );
}

#[test]
fn a_body_that_is_far_longer_than_its_entries_need_gets_no_vote() {
    let is_approved = |padding| {
        let padded = [&body(1, &[block(0, 1, 1)])[..], &vec![0; padding]].concat();
        Body::decode(&padded).unwrap().is_rightly_signed(&COMMITTEE, 1, 0)
    };
    assert!(is_approved(0) && !is_approved(40_000));
}

#[test]
fn a_damaged_record_is_refused_or_decodes_to_no_more_than_it_held() {
    let mut chain = empty_chain();
    let batch = (0..64).map(|_| grow(&mut chain)).last().unwrap();
    for record in [
        Record::Snapshot(chain.snapshots().next().unwrap().clone()),
        Record::Batch(batch),
        Record::Certified(proved_verdict().2),
        Record::Signed(block(0, 1, 1)),
    ] {
        for bytes in mutants(&record.encode(), 3000) {
            if let Ok(decoded) = postcard::from_bytes::<Record>(&bytes) {
                assert!(decoded.encode().len() <= bytes.len(), "{decoded:?}");
            }
        }
    }
}

#[test]
fn no_damaged_proof_proves_anything_else() {
    let (verdict, proof, _) = proved_verdict();
    assert_eq!(proof.verify(&COMMITTEE, &verdict), Ok(()));
    for bytes in mutants(&postcard::to_stdvec(&(&verdict, &proof)).unwrap(), 1500) {
        if let Ok((claimed, by)) = postcard::from_bytes::<(Verdict, Proof)>(&bytes)
            && by.verify(&COMMITTEE, &claimed).is_ok()
        {
            assert_eq!((&claimed, by.finality.header), (&verdict, proof.finality.header));
        }
    }
}
