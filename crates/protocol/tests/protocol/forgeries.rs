//! The published verdicts that every verifier must refuse.

use crate::{committee, dispute, prove, succession::proof_in};
use lattice_protocol::{Decision, Proof, Verdict, VoteKind};
use serde_json::{Value, json};

fn served(verdict: &Verdict, proof: &Proof) -> Value {
    let mut served = json!(verdict);
    served["proof"] = json!(proof);
    served
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// Moves the first byte of one field to the end of the field before it.
fn shift(object: &mut Value, [first, second]: [&str; 2]) {
    let both = format!("{}{}", text(&object[first]), text(&object[second]));
    let (head, tail) = both.split_at(text(&object[first]).len() + 2);
    (object[first], object[second]) = (head.into(), tail.into());
}

/// Each has the hashes of a true verdict, to a verifier that joins fields without checking them.
pub fn without_keys(of_era_0: &Value, of_era_2: &Value) -> Value {
    let forged = |model: &Value, edit: &dyn Fn(&mut Value)| {
        let mut verdict = model.clone();
        edit(&mut verdict);
        verdict
    };
    let hide_penalties = |verdict: &mut Value| {
        let lost = verdict["penalties"][0]["lost"].as_u64().unwrap();
        let signature = &mut verdict["reports"][3]["signature"];
        *signature = format!("{}00000001000000{lost:016x}04", text(signature)).into();
        verdict["reason"] = Value::Null;
        verdict.as_object_mut().unwrap().remove("penalties");
    };
    json!({
        "penalties_in_a_signature": forged(of_era_0, &hide_penalties),
        "a_word_for_true": forged(of_era_0, &|verdict| verdict["disputed"] = "false".into()),
        "shifted_snapshot": forged(of_era_0, &|verdict| {
            shift(&mut verdict["proof"]["finality"]["header"], ["body", "snapshot"]);
        }),
        "shifted_keys": forged(of_era_2, &|verdict| {
            let identity = &mut verdict["proof"]["handovers"][0]["changes"][0]["keys"]["identity"];
            shift(identity, ["link_key", "draw_key"]);
        }),
        "another_shards_key": forged(of_era_2, &|verdict| {
            let producer = &mut verdict["proof"]["handovers"][1]["changes"][1]["producer"];
            (producer["validator"], producer["shard"]) = (1.into(), 0.into());
        }),
    })
}

/// The genesis alone proves each. They are false beside `verdict_of_era_2` and its handovers.
pub fn with_retired_keys() -> Value {
    let network = *committee(4).id();
    let (verdict, late) = proof_in(0, 65, 0);
    let rival = Verdict {
        decision: Decision::Accept,
        reason: None,
        slashed: Vec::new(),
        penalties: Some(Vec::new()),
        disputed: false,
        disputed_us: None,
        reports: Vec::new(),
        ..dispute(&network)
    };
    json!({
        "past_its_eras_end": served(&verdict, &late),
        "within_its_era": served(&rival, &prove(&network, &rival, VoteKind::Finalize, &[0, 1, 2])),
    })
}
