//! Parents, heads, data and code.

use crate::{block, committee, dispute, succession::head_proof};
use lattice_protocol::*;
use serde_json::{Value, json};

fn child() -> Manifest {
    let parent = Manifest::from(block(committee(4).id()).message);
    Manifest { slot: parent.slot + 1, parent: Some(parent.as_parent()), ..parent }
}

/// Its data is the word `data`. Its code is the bytes 0 to 250, 200 times over.
fn with_code() -> Manifest {
    let code = Content::of(&Vec::from_iter(0..=250).repeat(200));
    Manifest { data: Content::of(b"data"), code, ..child() }
}

const DATA_RULES: DataRules = DataRules { longest_bytes: 5000, kept_s: 60, bytes_per_s: 700 };

pub fn data_rules_vector() -> Value {
    let genesis = Genesis { data: Some(DATA_RULES), ..committee(4).genesis().clone() };
    json!({ "data": DATA_RULES, "network": genesis.id(), "change": Change::from(DATA_RULES) })
}

pub fn code_vector() -> Value {
    let signed =
        Secret::test_producer(crate::SEED, child().shard).sign(committee(4).id(), with_code());
    json!({ "json": signed, "statement": hex::encode(with_code().to_bytes()) })
}

pub fn vectors() -> Value {
    let (committee, child) = (committee(4), child());
    let heads = [(0, child.as_parent()), (1, child.parent.unwrap())].into();
    let linked = Genesis { heads, ..committee.genesis().clone() };
    let BlockRef { slot, digest, .. } = child.reference();
    let extension = Extension::stating(&child).and(Note::Orphan);
    let bare = Verdict {
        slashed: Vec::new(),
        penalties: Some(Vec::new()),
        reports: Vec::new(),
        ..dispute(committee.id())
    };
    let orphan = Verdict {
        slot,
        digest,
        decision: Decision::Reject,
        reason: None,
        alarm: None,
        disputed: false,
        disputed_us: None,
        extension,
        ..bare
    };
    let signed = Secret::test_producer(crate::SEED, child.shard).sign(committee.id(), child);
    json!({
        "child": { "json": signed, "statement": hex::encode(child.to_bytes()) },
        "first_heads": linked.heads,
        "network": linked.id(),
        "orphan": orphan,
        "orphans_leaf": orphan.leaf(),
        "heads": head_proof(),
    })
}

#[test]
fn code_is_signed_and_comes_back_in_the_verdict_and_is_never_empty() {
    let bare = Manifest { parent: None, data: None, ..with_code() };
    assert_ne!(bare.reference(), Manifest { data: bare.code, code: None, ..bare }.reference());
    for block in [with_code(), Manifest { parent: None, ..with_code() }, bare] {
        let (digest, extension) = (block.reference().digest, Extension::stating(&block));
        assert_ne!(digest, Manifest { code: None, ..block }.reference().digest);
        assert_eq!(
            Verdict { slot: block.slot, digest, extension, ..dispute(committee(4).id()) }
                .statement(),
            Some(block)
        );
        let mut empty = json!(block);
        empty["code"]["length"] = 0.into();
        assert!(serde_json::from_value::<Manifest>(empty).is_err());
    }
}

#[test]
fn only_a_genesis_of_protocol_7_has_rules_for_data_and_they_must_be_usable() {
    let plain = Genesis { version: 7, ..committee(4).genesis().clone() };
    let with = |rules| Genesis { data: Some(rules), ..plain.clone() };
    assert!(with(DATA_RULES).id() != plain.id() && Committee::new(with(DATA_RULES)).is_ok());
    let old = Genesis { version: 6, ..with(DATA_RULES) };
    assert_eq!(Committee::new(old).err(), Some(GenesisError::Data));
    for rules in [
        DataRules { bytes_per_s: 0, ..DATA_RULES },
        DataRules { kept_s: 0, ..DATA_RULES },
        DataRules { longest_bytes: (32 << 20) + 1, ..DataRules::default() },
    ] {
        assert!(Committee::new(with(rules)).is_err());
    }
    assert_eq!(Change::from(DATA_RULES).new_data_rules(), Some(DATA_RULES));
}

#[test]
fn a_head_is_read_back_from_its_change_and_its_text() {
    let head = child().as_parent();
    for change in [None, Some(head)].map(|head| HeadChange { shard: 1, head }) {
        assert_eq!(Change::from(change).new_head(), Some(change));
        let Change::Extension(Extension(bytes)) = change.into() else { unreachable!() };
        assert_eq!(Change::Extension(Extension([&bytes[..], &[0]].concat())).new_head(), None);
    }
    assert_eq!(head.to_string().parse(), Ok(head));
    let first = Parent { slot: 0, digest: Digest::default(), ..head };
    assert_eq!(head.result.to_string().parse(), Ok(first));
    assert_eq!(format!("1:{}", head.result).parse::<Parent>(), Err(ParentError));
}

#[test]
fn only_a_genesis_of_protocol_7_has_heads_and_its_id_covers_them() {
    let plain = Genesis { version: 7, ..committee(4).genesis().clone() };
    let with = |shard| Genesis { heads: [(shard, child().as_parent())].into(), ..plain.clone() };
    assert!(with(0).id() != plain.id() && with(0).id() != with(1).id());
    assert!(Committee::new(with(1)).is_ok());
    for genesis in [with(2), Genesis { version: 6, ..with(1) }] {
        assert_eq!(Committee::new(genesis).err(), Some(GenesisError::Heads));
    }
}

#[test]
fn a_proof_of_heads_holds_for_no_others() {
    let verify = |proof: &HeadProof| Succession::new(committee(4).into()).verify_heads(proof);
    assert_eq!(verify(&head_proof()), Ok(()));
    let edits: [fn(&mut Vec<Option<Parent>>); 4] = [
        |heads| heads.swap(0, 1),
        |heads| heads[0] = None,
        |heads| heads.push(None),
        |heads| heads[0].as_mut().unwrap().result.0[0] ^= 1,
    ];
    for edit in edits {
        let mut proof = head_proof();
        edit(&mut proof.heads);
        assert_eq!(verify(&proof), Err(HeadError::Heads));
    }
}
