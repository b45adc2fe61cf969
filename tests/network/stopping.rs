use super::*;

/// A run in which one validator is stopped, and so cannot act on any signal but SIGKILL.
fn run_with_a_paused_validator(folder: &Path) -> Run {
    let text = r#"groups.one = { count = 1, pick = "first" }
        event = [{ at = "0s", kind = "pause", group = "one" }]"#;
    let mut run = Run::start(scenario(folder, 4, text), &folder.join("out"), &[]);
    run.await_file("cluster.json", |_| true);
    let first = run.pids()[0];
    wait_for("the pause", || state_of(first).filter(|&state| state == 'T'));
    run
}

#[test]
fn ctrl_c_leaves_no_process_and_no_data() {
    let folder = tempfile::tempdir().unwrap();
    let mut run = run_with_a_paused_validator(folder.path());
    run.signal(Signal::INT);
    run.expect_exit(Some(130));
    assert_eq!(run.pids().into_iter().map(state_of).collect::<Vec<_>>(), [None; 4]);
    assert!(!run.out.join("data").exists());
}

#[test]
fn a_second_run_is_kept_out_and_a_killed_supervisor_leaves_no_process() {
    let folder = tempfile::tempdir().unwrap();
    let run = run_with_a_paused_validator(folder.path());
    for command in ["run", "sim"] {
        let second = lattice().args([command, "--out"]).arg(&run.out).output().unwrap();
        assert_eq!(second.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&second.stderr).contains("another run is using"));
    }
    run.kill();
}
