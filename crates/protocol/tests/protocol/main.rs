mod chains;
mod forgeries;
mod genesis;
mod histories;
mod proofs;
mod seats;
mod sheets;
mod statements;
mod succession;
mod vectors;
mod versions;

use lattice_protocol::{
    Block, Certificate, Committee, Decision, Digest, Evidence, Finality, Finding, Genesis, Header,
    HexBytes, Penalty, Proof, Reading, Report, Role, Rules, Secret, Side, Signed, ValidatorId,
    Verdict, VoteKind,
    merkle::{self, Frontier},
};
use std::collections::BTreeMap;

const SEED: u64 = 1;

fn genesis(validators: u16) -> Genesis {
    // The published vectors have it.
    let slash_factor = lattice_protocol::Factor::from_thousandths(2000);
    let rules =
        Rules { validators, shards: 2, backers: 1, checkers: 1, slash_factor, ..Rules::default() };
    Genesis::for_test(SEED, rules, |validator| format!("127.0.0.1:{}", 7600 + validator))
}

fn committee(validators: u16) -> Committee {
    Committee::new(genesis(validators)).unwrap()
}

fn secret(validator: ValidatorId) -> Secret {
    Secret::test_validator(SEED, validator)
}

fn block(network: &Digest) -> Signed<Block> {
    let (salt, result) = (HexBytes([1; 32]), HexBytes([2; 32]));
    let block = Block { shard: 0, slot: 7, units: 1000, salt, result };
    Secret::test_producer(SEED, 0).sign(network, block)
}

fn report(network: &Digest, validator: ValidatorId, finding: Finding) -> Signed<Report> {
    let reading = Reading { finding, time_us: 450_000, ratio_ppm: 1_500_000, probe_ns: 20_000 };
    let block = block(network).message.reference();
    secret(validator).sign(network, Report { validator, block, reading })
}

/// An invalid block that validator 0 backed and the three others refuted.
fn dispute(network: &Digest) -> Verdict {
    let evidence = |by, role, finding| Evidence::new(&report(network, by, finding), role);
    Verdict {
        sequence: 5,
        shard: 0,
        slot: 7,
        digest: block(network).message.reference().digest,
        decision: Decision::Reject,
        slashed: vec![0],
        penalties: Some(vec![Penalty { validator: 0, side: Side::TooLow, lost: 1_000_000_000 }]),
        reason: Some(lattice_protocol::Reason::Disputed),
        extension: Default::default(),
        alarm: None,
        disputed: true,
        logged_us: 1_000_000,
        disputed_us: Some(2_000_000),
        closed_us: 6_000_000,
        reports: vec![
            evidence(0, Role::Backer, Finding::Valid),
            evidence(2, Role::Checker, Finding::Invalid),
            evidence(3, Role::Escalation, Finding::Invalid),
            evidence(1, Role::Escalation, Finding::Invalid),
        ],
    }
}

/// Proves `verdict` in a tree of seven, whose other leaves are the hashes of their own index.
fn prove(network: &Digest, verdict: &Verdict, kind: VoteKind, signers: &[ValidatorId]) -> Proof {
    let (mut frontier, mut nodes) = (Frontier::default(), BTreeMap::new());
    for index in 0..7 {
        let is_own = u64::from(index) == verdict.sequence;
        let leaf = if is_own { verdict.leaf() } else { merkle::leaf(&[index]) };
        frontier.push(leaf, |at, hash| _ = nodes.insert(at, hash));
    }
    let header = Header {
        version: verdict.version(),
        height: 10,
        view: 12,
        time_us: 6_000_000,
        parent: HexBytes([3; 32]),
        body: HexBytes([4; 32]),
        snapshot: HexBytes([5; 32]),
        verdict_count: frontier.size(),
        verdict_root: frontier.root(),
    };
    let message = kind.message(header.version, network, header.view, 11, &header.digest());
    let votes: Vec<_> = signers.iter().map(|&by| (by, secret(by).vote(&message))).collect();
    let certificate = Certificate::aggregate(&votes).unwrap();
    let path = merkle::path(verdict.sequence, 7, |at| nodes.get(&at).copied().ok_or(())).unwrap();
    Proof {
        finality: Finality { header, parent_view: 11, certificate },
        path,
        handovers: Vec::new(),
    }
}

/// Copies of `value`, each with one number, flag or hexadecimal string changed, and which.
fn single_changes<T>(value: &T) -> Vec<(String, T)>
where
    T: serde::Serialize + serde::de::DeserializeOwned,
{
    use serde_json::Value;
    let whole = serde_json::to_value(value).unwrap();
    let (mut pointers, mut changes) = (vec![String::new()], Vec::new());
    while let Some(pointer) = pointers.pop() {
        let mut changed = whole.clone();
        match changed.pointer_mut(&pointer).unwrap() {
            Value::Object(map) => pointers.extend(map.keys().map(|key| format!("{pointer}/{key}"))),
            Value::Array(all) => {
                pointers.extend((0..all.len()).map(|at| format!("{pointer}/{at}")))
            }
            Value::Number(number) => *number = (number.as_f64().unwrap() as u64 + 1).into(),
            Value::Bool(flag) => *flag = !*flag,
            Value::String(text) => *text = other_text(text),
            Value::Null => *changed.pointer_mut(&pointer).unwrap() = "inconclusive".into(),
        }
        if changed != whole {
            changes.push((pointer, serde_json::from_value(changed).unwrap()));
        }
    }
    assert!(!changes.is_empty());
    changes
}

fn other_text(text: &str) -> String {
    match text {
        "disputed" => "refused".into(),
        "refused" => "unavailable".into(),
        "reject" => "accept".into(),
        "valid" | "invalid" => "timeout".into(),
        "backer" | "escalation" => "checker".into(),
        "too-low" => "too-high".into(),
        "checker" => "backer".into(),
        _ => format!("{}{}", &text[..text.len() - 1], u8::from(text.ends_with('0'))),
    }
}
