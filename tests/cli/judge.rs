use crate::{Folder, repository, windows_forms};
use serde_json::Value;
use std::fs;

fn cases() -> String {
    fs::read_to_string(repository("cases/verdicts.jsonl")).unwrap()
}

fn parse(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn the_worked_cases_give_their_verdicts_however_the_file_was_saved() {
    let (folder, clean) = (Folder::new(), cases());
    let expected: Vec<_> = parse(&clean).iter().map(|case| case["expect"].clone()).collect();
    let indented: Vec<_> = parse(&clean).iter().map(|case| format!("{case:#}")).collect();
    let typed = [clean.clone(), clean.to_uppercase(), indented.join("\n\n")];
    for content in typed.map(String::into_bytes).into_iter().chain(windows_forms(&clean)) {
        folder.write("cases", content);
        assert_eq!(parse(&folder.run("judge cases", 0)), expected);
    }
}

#[test]
fn a_bad_case_is_refused_with_its_line_and_cause() {
    let (folder, good) = (Folder::new(), cases().lines().next().unwrap().to_owned());
    for (from, to, cause) in [
        ("\"timeout\"", "\"timeuot\"", "unknown variant `timeuot`"),
        ("400000", "-1", "invalid value"),
        ("\"validator\": 8", "\"validator\": 9", "validators are 0 to 8"),
        ("\"reports\"", "reports", "key must be a string"),
    ] {
        folder.write("cases", format!("{good}\n\n{}\n", good.replace(from, to)));
        folder.says("judge cases", 2, "line 3");
        folder.says("judge cases", 2, cause);
    }
    for empty in ["", " \n\n"] {
        folder.write("cases", empty);
        folder.says("judge cases", 2, "cases holds no case");
    }
    folder.says("judge absent", 2, "cannot read absent");
}

#[test]
fn a_misspelt_rule_gets_one_warning() {
    let folder = Folder::new();
    let case = r#"{"rules": {"validators": 4, "shards": 1, "check_limit": "6s"}, "reports": []}"#;
    folder.write("cases", [case; 3].join("\n"));
    assert_eq!(folder.run("judge cases", 0).matches("warning").count(), 1);
    folder.says("judge cases", 0, r#"line 1: ignoring "check_limit""#);
}
