//! `verify` and `explain` on files that someone has tampered with.

use crate::{
    evidence::{certified, certified_under, folder, undisputed},
    vectors,
};
use lattice_protocol::{Alarm, Evidence, Finding, Reading, Report, Role, Secret, Verdict};
use serde_json::{Value, json};

/// The vectors' dispute, which slashes validator 0, between two undisputed verdicts.
fn three_verdicts() -> [Value; 3] {
    let numbered = |sequence: u64| {
        let text = certified(|verdict| {
            if sequence != 5 {
                undisputed(verdict);
            }
            (verdict.sequence, verdict.slot) = (sequence, verdict.slot + sequence as u32 % 5);
        });
        serde_json::from_str(&text).unwrap()
    };
    [4, 5, 6].map(numbered)
}

fn page(verdicts: &[&Value]) -> Value {
    json!({"verdicts": verdicts, "next": 7, "total": 7})
}

#[test]
fn no_edit_of_a_page_clears_a_slashed_validator() {
    let (folder, [before, slash, after]) = (folder(), three_verdicts());
    folder.write("page", page(&[&before, &slash, &after]).to_string());
    folder.says("explain 0 page", 0, "was slashed");

    let mut edited = slash.clone();
    (edited["slashed"], edited["disputed"]) = (json!([]), json!(false));
    let other_dispute = certified(|verdict| {
        unconfirmed(verdict);
        (verdict.sequence, verdict.slot) = (6, 8);
    });
    let other_dispute = serde_json::from_str(&other_dispute).unwrap();
    folder.write("page", page(&[&before, &edited, &other_dispute]).to_string());
    let said = folder.run("explain 0 page", 1);
    assert!(said.contains("NOT PROVED") && !said.contains("not slashed"), "{said}");

    folder.write("page", page(&[&before, &after]).to_string());
    folder.says("explain 0 page", 2, "leaves a verdict out");
    folder.write("lines", format!("{before}\n{after}"));
    folder.says("explain 0 lines", 0, "only 2 of the first 7 verdicts");
}

#[test]
fn a_dispute_across_a_vacating_is_judged_by_those_who_stayed() {
    let folder = folder();
    folder.write("dispute", vectors()["resized"]["dispute_across_a_vacating"].to_string());
    folder.run("verify dispute", 0);
    let explained = folder.json("explain 2 dispute", 0);
    assert_eq!((&explained["quorum"], &explained["reason"]), (&json!(3), &json!("too-low")));
    folder.says("explain 9 dispute", 0, "was not slashed");
}

#[test]
fn a_file_may_hold_nothing_that_its_proofs_do_not_cover() {
    let (folder, [before, slash, after]) = (folder(), three_verdicts());
    let with = |value: &Value, place: &str, key: &str, extra: Value| {
        let mut value = value.clone();
        value.pointer_mut(place).unwrap()[key] = extra;
        value.to_string()
    };
    let page = page(&[&before, &slash, &after]);
    for (text, place) in [
        (with(&page, "", "slashed", json!([1, 2])), ".slashed"),
        (with(&page, "/verdicts/1", "Slashed", json!([])), ".verdicts[1].Slashed"),
        (with(&slash, "", "verdicts", json!([{"slashed": [1]}])), ".verdicts"),
        (with(&slash, "/penalties/0", "refund", json!(1)), ".penalties[0].refund"),
        (with(&slash, "", "decision", json!({"reject": null})), ".decision"),
    ] {
        folder.write("file", text);
        folder.says("verify file", 2, &format!("no proof covers {place:?}"));
    }
    folder.write("file", slash.to_string().replacen('{', r#"{"slashed":[],"#, 1));
    folder.says("verify file", 2, "duplicate field");
    let twice = r#"{"version":{"decision":"accept"},"version":1,"#;
    folder.write("file", slash.to_string().replacen('{', twice, 1));
    folder.says("verify file", 2, "no proof covers");
    folder.write("file", with(&page, "", "total", json!(0)));
    folder.says("verify file", 2, "beyond its total");
    folder.write("file", with(&slash, "/proof", "handovers", json!([])));
    folder.run("verify file", 0);

    let stakes = vectors()["stakes_of_era_2"].take();
    folder.write("file", stakes.to_string());
    folder.run("verify --stakes file", 0);
    folder.write("file", with(&stakes, "", "slashed", json!([1])));
    folder.says("verify --stakes file", 2, "no proof covers");
}

#[test]
fn the_published_forgeries_are_refused_in_any_order() {
    let (folder, vectors) = (folder(), vectors());
    for forged in vectors["forgeries"].as_object().unwrap().values() {
        folder.write("file", forged.to_string());
        folder.says("verify file", 2, "does not hold verdicts with proofs");
    }
    let true_one = &vectors["verdict_of_era_2"];
    for (name, cause) in
        [("past_its_eras_end", "later than the handover"), ("within_its_era", "two verdicts")]
    {
        let forged = &vectors["forgeries_with_retired_keys"][name];
        for [first, second] in [[forged, true_one], [true_one, forged]] {
            folder.write("file", format!("{first}\n{second}"));
            folder.says("verify file", 1, cause);
            folder.says("explain 0 file", 1, cause);
        }
    }
}

/// Exactly a quorum reports, so no one can be slashed. Validator 2 has objected.
fn unconfirmed(verdict: &mut Verdict) {
    let network = serde_json::from_value(vectors()["network"].take()).unwrap();
    let reports = [
        (0, Role::Backer, Finding::Valid, 1_400_000),
        (2, Role::Checker, Finding::Unfinished, 3_000_000),
        (3, Role::Escalation, Finding::Valid, 1_400_000),
    ];
    let signed = reports.map(|(validator, role, finding, time_us)| {
        let reading = Reading { finding, time_us, ratio_ppm: 1_000_000, probe_ns: 1 };
        let report = Report { validator, block: verdict.block(), reading };
        Evidence::new(&Secret::test_validator(1, validator).sign(&network, report), role)
    });
    (verdict.reports, verdict.slashed) = (signed.into(), Vec::new());
    (verdict.penalties, verdict.alarm) = (Some(Vec::new()), Some(Alarm::Inconclusive));
}

#[test]
fn a_benching_without_a_slash_is_explained() {
    let folder = folder();
    folder.write("verdict.json", certified(unconfirmed));
    folder.says("explain 2 verdict.json", 0, "It was benched: it opened the dispute");
    assert_eq!(folder.json("explain 2 verdict.json", 0)["benched_as"], "unconfirmed");
    assert!(!folder.run("explain 3 verdict.json", 0).contains("bench"));
}

#[test]
fn a_benching_that_protocol_5_may_have_left_unnoted_is_neither_claimed_nor_denied() {
    let folder = folder();
    folder.write("verdict.json", certified_under(5, unconfirmed));
    for (validator, is_party) in [(0, true), (2, true), (3, false)] {
        let command = format!("explain {validator} verdict.json");
        assert_eq!(folder.json(&command, 0)["bench_uncertain"], is_party);
        let said = folder.run(&command, 0);
        assert_eq!(said.contains("may have been benched"), is_party, "{said}");
        assert!(!said.contains("It was benched"), "{said}");
    }
}

#[test]
fn a_later_protocols_verdict_is_not_explained_by_todays_rule() {
    let folder = folder();
    let by_another_rule = certified(|verdict| {
        verdict.extension.0.push(1);
        verdict.slashed[0] = 1;
        verdict.penalties.as_mut().unwrap()[0].validator = 1;
    });
    folder.write("verdict.json", by_another_rule);
    folder.says("explain 1 verdict.json", 0, "Validator 1 was slashed: a later protocol");
    folder.says("explain 0 verdict.json", 0, "Validator 0 was not slashed: a later protocol");
    assert_eq!(folder.json("explain 0 verdict.json", 0)["bounds"], Value::Null);
}

#[test]
fn a_repeated_key_is_refused() {
    let (folder, [verdict, ..]) = (folder(), three_verdicts());
    let rest = verdict.to_string().split_off(1);
    let rest = rest.strip_suffix('}').unwrap();
    folder.write("twice", format!(r#"{{"version":{{"decision":"reject"}},{rest},"version":1}}"#));
    assert_ne!(folder.exit_code("verify twice"), 0, "verify passed text that no proof covers");
}

#[test]
fn a_file_may_lack_no_page_between_two_others() {
    let folder = folder();
    let [first, second, third] = three_verdicts().map(
        |it| json!({"next": it["sequence"].as_u64().unwrap() + 1, "verdicts": [it], "total": 7}),
    );
    let emptied = json!({"verdicts": [], "next": 6, "total": 7});
    for between in [String::new(), emptied.to_string(), first.to_string()] {
        folder.write("pages", format!("{first}{between}{third}"));
        folder.says("verify pages", 2, "leave out verdicts 5 to 5");
    }
    folder.write("pages", format!("{third}{first}{second}{first}"));
    folder.run("verify pages", 0);
}

#[test]
fn gaps_lie_between_whole_pages_even_empty_ones_and_not_beside_a_shard_s() {
    let (folder, [first, _, third]) = (folder(), three_verdicts());
    let whole = json!({"verdicts": [first], "next": 5, "total": 7});
    let of_shard = json!({"verdicts": [first], "next": 5, "total": 7, "shard": first["shard"]});
    let empty = |next| json!({"verdicts": [], "next": next, "total": next});
    for (one, other, gap) in [
        (&whole, empty(7), Some("5 to 6")),
        (&whole, empty(2), Some("2 to 3")),
        (&whole, empty(4), None),
        (&whole, empty(5), None),
        (&of_shard, page(&[&third]), None),
    ] {
        folder.write("pages", format!("{one}{other}"));
        match gap {
            Some(gap) => folder.says("verify pages", 2, &format!("leave out verdicts {gap}")),
            None => folder.says("verify pages", 0, "(final: "),
        }
    }
}
