//! An objection that is held under a replaced key, as only a ledger from before an upgrade can have it.

use super::*;
use lattice_ledger::{Chance, Ledger};
use lattice_protocol::{
    Certificate, Change, Checkpoint, Committee, Digest, Finding, Genesis, Handover, Header, Hello,
    Reading, Rules, Secret,
};
use lattice_store::{MemoryDisk, StoredSuccession};
use std::sync::Arc;

/// Its seat's key is replaced.
const SEAT: u16 = 3;
const TIMEOUT: Reading = Reading {
    finding: Finding::Timeout,
    time_us: 12_000_000,
    ratio_ppm: 1_000_000,
    probe_ns: 1_000_000,
};

fn rotation(time_us: u64) -> Handover {
    let changes =
        vec![Change::Keys { validator: SEAT, identity: Secret::test_newcomer(0, 0).identity() }];
    let (height, stakes, state) = (64, Digest::default(), Digest::default());
    let snapshot =
        Checkpoint { height, stakes, changes: Change::digest_of(&changes), state }.digest();
    let header = Header { height, view: height, time_us, snapshot, ..Header::default() };
    let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
    Handover { header, view: height, parent_view: 0, certificate, stakes, state, changes }
}

#[test]
fn it_is_pending_and_no_other_report_under_that_key_is_answered() {
    let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    let genesis = Genesis::for_test(0, rules.clone(), |seat| format!("host:{}", seat + 1));
    let genesis = Arc::new(Committee::new(genesis).unwrap());
    let (network, key) = (*genesis.id(), |seat| Secret::test_validator(0, seat));
    let block = Manifest {
        parent: None,
        data: None,
        code: None,
        shard: 0,
        slot: 0,
        units: 1,
        salt: <_>::default(),
        result: <_>::default(),
    };
    let report = |reading| Report { validator: SEAT, block: block.reference(), reading };
    let objection = key(SEAT).sign(&network, report(TIMEOUT));

    let hello = |validator| Hello { validator, seen_us: 0, probe_ns: TIMEOUT.probe_ns };
    let hellos = Vec::from_iter((0..4).map(|it| Entry::Hello(key(it).sign(&network, hello(it)))));
    let logged = Entry::Block(Secret::test_producer(0, 0).sign(&network, block));
    let mut ledger = Ledger::new(&rules);
    for (term, entries) in (1..).zip([hellos, vec![logged], vec![Entry::Report(objection)]]) {
        let chance = Chance { beacon: Digest::default(), term, starts_term: true };
        ledger.apply(term * 100_000, chance, &entries, &[]);
    }
    let disk = Arc::new(MemoryDisk::new());
    let archive = lattice_store::open(disk.clone(), &network, 0).unwrap().archive;
    let mut succession = StoredSuccession::open(genesis, disk).unwrap();
    succession.push_checked(rotation(ledger.now_us())).unwrap();
    let history = Proved::new(None, succession.into(), archive, None).with_ledger(ledger);

    let answer = |signed| {
        let refusal = authenticate(&history, &Entry::Report(signed)).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::BadSignature);
        receipt_for_a_former_key(&history, &signed, None).unwrap().map(|it| it.status)
    };
    assert_eq!(answer(objection), Some(Outcome::Pending));
    let other = report(Reading { finding: Finding::Invalid, ..TIMEOUT });
    assert_eq!(answer(key(SEAT).sign(&network, other)), None);
    assert_eq!(answer(key(0).sign(&network, report(TIMEOUT))), None);
}
