use lattice_rules::{Case, CaseError};
use serde_json::{Value, json};

#[test]
fn worked_cases_get_their_expected_verdicts() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../cases/verdicts.jsonl");
    let text = std::fs::read_to_string(path).unwrap();
    assert_eq!(text.lines().count(), 23);
    for line in text.lines() {
        let line: Value = serde_json::from_str(line).unwrap();
        let case: Case = serde_json::from_value(line.clone()).unwrap();
        assert_eq!(json!(case.judge().unwrap()), line["expect"], "{}", line["name"]);
    }
}

#[test]
fn unusable_cases_name_their_fault() {
    let fault = |validators: u16, report: Value| {
        let case = json!({"rules": {"validators": validators}, "reports": [report]});
        serde_json::from_value::<Case>(case).unwrap().judge().unwrap_err()
    };
    let report = json!({"validator": 4, "role": "backer", "finding": "valid"});
    assert_eq!(fault(0, report.clone()), CaseError::NoValidators);
    let unknown = CaseError::UnknownValidator { index: 0, validator: 4, last: 3 };
    assert_eq!(fault(4, report.clone()), unknown);
    assert_eq!(fault(5, report), CaseError::NoEstimate { index: 0 });
}
