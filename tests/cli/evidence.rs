//! `verify` and `explain`, on the dispute in the published vectors.

use crate::{Folder, repository, vectors};
use lattice_protocol::{
    Certificate, Digest, Finality, Header, Proof, Secret, Side, Verdict, VoteKind, merkle,
};
use serde_json::{Value, json};
use std::fs;

pub fn folder() -> Folder {
    let folder = Folder::new();
    folder.write("genesis.json", vectors()["genesis"].to_string());
    folder.write("verdict.json", vectors()["verdict"].to_string());
    folder
}

/// The vectors' verdict after `change`, with a true proof: as if a quorum had signed anything.
pub fn certified(change: impl FnOnce(&mut Verdict)) -> String {
    certified_under(Header::default().version, change)
}

/// The same, by a header of this protocol.
pub fn certified_under(version: u16, change: impl FnOnce(&mut Verdict)) -> String {
    let network: Digest = serde_json::from_value(vectors()["network"].take()).unwrap();
    let mut verdict: Verdict = serde_json::from_value(vectors()["verdict"].take()).unwrap();
    verdict.sequence = 0;
    change(&mut verdict);
    // As the last leaf, it has a sibling on its left for each bit of its number.
    let path = vec![Digest::default(); verdict.sequence.count_ones() as usize];
    let verdict_count = verdict.sequence + 1;
    let root = merkle::root_from_path(verdict.leaf(), verdict.sequence, verdict_count, &path);
    let header =
        Header { version, verdict_count, verdict_root: root.unwrap(), ..Header::default() };
    let vote = VoteKind::Finalize.message(header.version, &network, 0, 0, &header.digest());
    let votes = [0, 1, 2].map(|voter| (voter, Secret::test_validator(1, voter).vote(&vote)));
    let certificate = Certificate::aggregate(&votes).unwrap();
    let mut served = json!(verdict);
    let finality = Finality { header, parent_view: 0, certificate };
    served["proof"] = json!(Proof { finality, path, handovers: Vec::new() });
    served.to_string()
}

pub fn undisputed(verdict: &mut Verdict) {
    (verdict.disputed, verdict.slashed, verdict.reports) = (false, Vec::new(), Vec::new());
    verdict.penalties = Some(Vec::new());
}

#[test]
fn a_verdict_verifies_until_it_or_the_genesis_is_changed() {
    let folder = folder();
    assert_eq!(folder.json("verify verdict.json", 0)["valid"], true);
    folder.edit_json("genesis.json", |genesis| genesis["name"] = "other".into());
    folder.says("verify verdict.json", 1, "not these validators' signature");

    let folder = self::folder();
    folder.edit_json("verdict.json", |verdict| verdict["slashed"] = json!([1]));
    folder.says("verify verdict.json", 1, "not in the tree");
    folder.says("explain 1 verdict.json", 1, "NOT PROVED");
}

#[test]
fn a_verdict_of_a_later_protocol_verifies_but_not_with_another_reason_or_extension() {
    let (folder, later) = (folder(), vectors()["verdict_of_a_later_protocol"].take());
    folder.write("verdict.json", later.to_string());
    assert_eq!(folder.json("verify verdict.json", 0)["reason"], "disputed");
    for (key, value) in
        [("reason", json!("refused")), ("reason", Value::Null), ("extension", json!(""))]
    {
        folder.write("verdict.json", later.to_string());
        folder.edit_json("verdict.json", |verdict| verdict[key] = value);
        folder.says("verify verdict.json", 1, "not in the tree");
    }
}

#[test]
fn one_bad_verdict_among_many_fails_the_file_and_none_is_no_proof() {
    let (folder, good) = (folder(), vectors()["verdict"].to_string());
    let bad = good.replace("reject", "accept");
    folder.write("many", format!("{good}\n{bad}\n{good}\n"));
    assert_eq!(folder.run("verify many", 1).matches("final: 3 signed").count(), 2);
    folder.write("none", "\n");
    folder.says("verify none", 2, "none is empty");
    folder.says("verify genesis.json", 2, "does not hold verdicts with proofs");
}

#[test]
fn a_signed_verdict_must_still_follow_from_signed_reports() {
    let folder = folder();
    for (verdict, cause) in [
        (certified(|verdict| verdict.slashed.push(1)), "does not follow"),
        (certified(|verdict| verdict.penalties = Some(Vec::new())), "does not follow"),
        (certified(|v| v.penalties.as_mut().unwrap()[0].side = Side::TooHigh), "does not follow"),
        (certified(|verdict| verdict.reports[0].time_us += 1), "not that of validator 0"),
        (certified(|verdict| verdict.reports[0].estimate_us += 1), "time ÷ ratio"),
        (certified(|verdict| verdict.disputed = false), "without a dispute"),
    ] {
        folder.write("verdict.json", verdict);
        folder.says("verify verdict.json", 1, cause);
    }
}

#[test]
fn the_explanation_in_the_manual_is_what_is_printed() {
    let manual = fs::read_to_string(repository("docs/slashing.md")).unwrap();
    let signature = vectors()["verdict"]["reports"][0]["signature"].take();
    let printed = folder().run("explain 0 verdict.json", 0);
    let key = vectors()["genesis"]["validators"][0]["identity"]["signing_key"].take();
    let elide = |text: String, long: &Value| text.replace(long.as_str().unwrap(), "…");
    assert!(manual.contains(&[signature, key].iter().fold(printed.clone(), elide)), "{printed}");
}

#[test]
fn every_way_of_not_being_slashed_has_its_reason() {
    let folder = folder();
    let reason = |validator: u16, verdict: String| -> Value {
        folder.write("verdict.json", verdict);
        let mut explained = folder.json(&format!("explain {validator} verdict.json"), 0);
        assert_eq!(explained["slashed"], false);
        explained["reason"].take()
    };
    let no_quorum = certified(|verdict| {
        verdict.reports.truncate(2);
        verdict.penalties = Some(Vec::new());
        (verdict.slashed, verdict.alarm) = (Vec::new(), Some(lattice_protocol::Alarm::NoQuorum));
    });
    assert_eq!(reason(2, certified(|_| ())), "within-bounds");
    assert_eq!(reason(0, no_quorum.clone()), "no-quorum");
    assert_eq!(reason(1, no_quorum), "no-report");
    assert_eq!(reason(0, certified(undisputed)), "undisputed");
    folder.says("explain 4 verdict.json", 2, "they are 0 to 3");
}

#[test]
fn of_many_verdicts_the_slash_is_explained() {
    let folder = folder();
    let slash = certified(|verdict| verdict.sequence = 1);
    let before = certified(|verdict| {
        undisputed(verdict);
        verdict.slot = 6;
    });
    folder.write("many", [before, slash].join("\n"));
    assert_eq!(folder.json("explain 0 many", 0)["reason"], "too-low");
}

#[test]
fn pages_from_the_api_are_checked_verdict_by_verdict() {
    let (folder, mut verdict) = (folder(), vectors()["verdict"].take());
    let next = certified(|verdict| {
        undisputed(verdict);
        (verdict.sequence, verdict.slot) = (6, 8);
    });
    let next: Value = serde_json::from_str(&next).unwrap();
    let page = |verdict: &Value| json!({"verdicts": [verdict, next], "next": 7, "total": 7});
    folder.write("pages", page(&verdict).to_string().repeat(2));
    assert_eq!(folder.run("verify pages", 0).matches("final: 3 signed").count(), 4);
    verdict.as_object_mut().unwrap().remove("proof");
    folder.write("pages", page(&verdict).to_string());
    folder.says("verify pages", 2, "proofs=true");
}
