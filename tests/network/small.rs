use super::*;

fn audit(out: &Path) -> (Option<i32>, String) {
    let output = lattice().arg("audit").arg(out).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn the_small_scenario_punishes_each_kind_of_liar_and_its_records_can_be_audited() {
    let folder = tempfile::tempdir().unwrap();
    let mut run = Run::start("small", &folder.path().join("out"), &[]);
    run.expect_exit(Some(0));

    let summary = run.json("summary.json");
    for (figure, expected) in [
        ("verdicts", 24),
        ("bad_blocks", 2),
        ("bad_punished", 2),
        ("good_rejected", 0),
        ("nodes_checked", 40),
    ] {
        assert_eq!(summary[figure], expected, "{figure} in {summary:#}");
    }
    assert_ne!(summary["false_objections"], 0);
    assert_eq!(summary["false_objections_slashed"], summary["false_objections"]);
    assert!(summary["protocol_cpu_cores"].as_f64().unwrap() > 0.0);
    assert!(run.printed("stdout").lines().last().unwrap().starts_with("promises=held "));
    assert!(run.pids().into_iter().all(|pid| state_of(pid).is_none()));
    assert!(!run.out.join("data").exists() && run.out.join("logs/validator-39.log").exists());

    assert_eq!(audit(&run.out).0, Some(0));
    let verdicts = run.out.join("verdicts.jsonl");
    let mut verify = lattice();
    verify.args(["verify", "verdicts.jsonl"]).current_dir(&run.out);
    assert!(verify.output().unwrap().status.success());
    let doctored = fs::read_to_string(&verdicts).unwrap().replacen("\"reject\"", "\"accept\"", 1);
    fs::write(verdicts, doctored).unwrap();
    let (code, printed) = audit(&run.out);
    assert_eq!(code, Some(1));
    assert!(printed.contains("P2 BROKEN") && printed.contains("P3 BROKEN"), "{printed}");
}
