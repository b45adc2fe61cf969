//! Holds the code to `docs/vectors.json`. A difference is a new protocol version.

use crate::{
    SEED, block, committee, dispute, forgeries, prove, report, secret,
    succession::{of_a_later_protocol, proof_in, stake_proof, work_proof},
};
use lattice_protocol::{
    Approval, Change, Custody, Digest, Extension, Finding, Genesis, Hello, MAX_AMOUNT, Manifest,
    Motion, Note, Pass, PassCause, Proposal, Secret, Sheet, Signed, Statement, Verdict, VoteKind,
};
use serde_json::{Value, json};
use std::{fs, path::Path};

fn statement<T: Statement + serde::Serialize>(network: &Digest, signed: Signed<T>) -> Value {
    let (length, statement) = ([T::NAMESPACE.len() as u8], signed.message.to_bytes());
    let signed_bytes = [&length[..], T::NAMESPACE, &network.0, &statement].concat();
    json!({ "json": signed, "signed_bytes": hex::encode(signed_bytes) })
}

fn vectors() -> Value {
    let committee = committee(4);
    let (network, verdict) = (committee.id(), dispute(committee.id()));
    let proof = prove(network, &verdict, VoteKind::Finalize, &[0, 2, 3]);
    let (header, parent_view) = (proof.finality.header, proof.finality.parent_view);
    let vote = VoteKind::Finalize.message(
        header.version,
        network,
        header.view,
        parent_view,
        &header.digest(),
    );
    let mut served = json!(verdict);
    served["proof"] = json!(proof);
    let pass = Pass { validator: 2, block: verdict.block(), cause: PassCause::Refused };
    let hint = Pass { cause: PassCause::Unsure { estimate_us: 400_000 }, ..pass };
    let hello = Hello { validator: 2, seen_us: 500_000, probe_ns: 20_000 };
    let (later_verdict, later_proof) = proof_in(2, 200, 2);
    let mut later = json!(later_verdict);
    later["proof"] = json!(later_proof);
    let (newest_verdict, newest_proof) = of_a_later_protocol();
    let mut newest = json!(newest_verdict);
    newest["proof"] = json!(newest_proof);
    let motion =
        Motion { validator: 2, serial: 1, changes: later_proof.handovers[1].changes.clone() };
    let approval = Approval { validator: 3, motion: motion.id() };
    let proposal = Proposal::new(motion.clone(), Some(verdict.digest), committee.rules());
    let new = Secret::test_newcomer(SEED, 0);
    let changes = vec![Change::Keys { validator: 2, identity: new.identity() }];
    let rotation = Proposal::new(Motion { changes, ..motion }, None, committee.rules());
    let rotation = rotation.with_key_proof(network, |_| Some(new));
    let staked = Genesis { stakes: vec![1, 20, 300, MAX_AMOUNT], ..committee.genesis().clone() };
    let line = (verdict.block(), report(network, 2, Finding::Valid).message.reading);
    let sheet = secret(2).sign(network, Sheet { validator: 2, front: None, lines: vec![line; 2] });
    let stating = Verdict {
        extension: Extension::stating(&block(network).message.into()),
        ..verdict.clone()
    };
    let mut with_statement = json!(stating);
    with_statement["proof"] = json!(prove(network, &stating, VoteKind::Finalize, &[0, 2, 3]));
    json!({
        "verdict_with_its_statement": with_statement,
        "sheet": statement(network, sheet),
        "proposal": statement(network, secret(2).sign(network, proposal)),
        "rotation": statement(network, secret(2).sign(network, rotation)),
        "custody": statement(network, secret(2).sign(network, Custody { validator: 2 })),
        "forgeries": forgeries::without_keys(&served, &later),
        "forgeries_with_retired_keys": forgeries::with_retired_keys(),
        "changes_digest": Change::digest_of(&motion.changes),
        "motion": statement(network, secret(2).sign(network, motion)),
        "approval": statement(network, secret(3).sign(network, approval)),
        "verdict_of_era_2": later,
        "verdict_of_a_later_protocol": newest,
        "stakes_of_era_2": stake_proof(),
        "work_after_a_change_of_shards": work_proof(),
        "unequal_stakes": { "stakes": staked.stakes, "network": staked.id() },
        "with_code": crate::chains::code_vector(),
        "data_rules": crate::chains::data_rules_vector(),
        "linked": crate::chains::vectors(),
        "resized": crate::seats::vectors(),
        "continued": crate::histories::vectors(),
        "seed": SEED,
        "validator_0_secret": secret(0).seed(),
        "producer_0_secret": Secret::test_producer(SEED, 0).seed(),
        "genesis": committee.genesis(),
        "network": network,
        "block": statement(network, block(network)),
        "block_digest": verdict.digest,
        "report": statement(network, report(network, 2, Finding::Valid)),
        "pass": statement(network, secret(2).sign(network, pass)),
        "hint": statement(network, secret(2).sign(network, hint)),
        "hello": statement(network, secret(2).sign(network, hello)),
        "verdict": served,
        "leaf": verdict.leaf(),
        "header_digest": header.digest(),
        "finalize_vote": hex::encode(vote),
    })
}

#[test]
fn the_published_vectors_hold() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{:#}\n", vectors())).unwrap();
    }
    let published: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(vectors(), published, "if this is meant, run the test with UPDATE_VECTORS=1");
}

#[test]
fn a_verdict_gives_its_own_blocks_statement_whatever_its_notes() {
    let network = *committee(4).id();
    let (bare, block) = (dispute(&network), Manifest::from(block(&network).message));
    let with = |extension| Verdict { extension, ..bare.clone() };
    assert_eq!(bare.statement(), None);

    let noted = with(Extension::stating(&block).and(Note::Grown).and(Note::Bad));
    assert_eq!(noted.extension.0, [&b"grown bad\0"[..], &block.to_bytes()].concat());
    assert!(noted.has_grown() && noted.extension.has(Note::Bad) && noted.has_known_rule());
    assert_eq!(noted.statement(), Some(block));

    let other = with(Extension::stating(&Manifest { units: block.units + 1, ..block }));
    assert_eq!(other.statement(), None);
    let mut longer = noted.clone();
    longer.extension.0.push(1);
    assert_eq!((longer.statement(), longer.has_known_rule()), (None, false));
    let later = with(Extension([&b"later\0"[..], &block.to_bytes()].concat()));
    assert_eq!((later.statement(), later.has_known_rule()), (Some(block), false));
}

#[test]
fn no_bytes_of_a_statement_pass_for_a_note() {
    let network = *committee(4).id();
    let mut block = Manifest::from(block(&network).message);
    block.salt.0[..8].copy_from_slice(b"\0 grown ");
    let extension = Extension::stating(&block);
    let verdict = Verdict { digest: block.reference().digest, extension, ..dispute(&network) };
    assert_eq!((verdict.statement(), verdict.has_grown()), (Some(block), false));
}
