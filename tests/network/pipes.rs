use super::*;

/// As after `2>&1 | head`.
fn exit_code_without_a_reader(command: &mut Command) -> Option<i32> {
    let (_, writer) = std::io::pipe().unwrap();
    command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().code()
}

#[test]
fn closed_output_is_neither_a_panic_nor_bad_input() {
    assert_eq!(exit_code_without_a_reader(lattice().arg("scenarios")), Some(141));
    assert_eq!(exit_code_without_a_reader(lattice().args(["scenarios", "stormy"])), Some(2));
}

#[test]
fn a_run_that_no_one_watches_still_writes_its_records() {
    let folder = tempfile::tempdir().unwrap();
    let (mut command, out) = (lattice(), folder.path().join("out"));
    command.arg("run").arg(scenario(folder.path(), 4, r#"duration = "2s""#));
    command.args(["--cpu-share", "0.01", "--out"]).arg(&out);
    assert_eq!(exit_code_without_a_reader(&mut command), Some(141));
    assert!(out.join("summary.json").exists() && !out.join("data").exists());
}
