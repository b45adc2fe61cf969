//! `lattice check-executor`, on sound executors and on one with each flaw.

mod changed_probe;
mod confined;
mod every_fault;
mod releases;

use crate::{Folder, LATTICE};
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

fn program(example: &str) -> PathBuf {
    Path::new(LATTICE).with_file_name("examples").join(example)
}

/// The checks that failed.
fn failures(example: &str, flaw: &str) -> Vec<Value> {
    let folder = Folder::new();
    fs::create_dir(folder.path("blocks")).unwrap();
    folder.write(&format!("blocks/{:064}", 0), "");
    let mut command = Command::new(program(example));
    let units = if flaw == "late-dear-unit" { "--units=5000" } else { "--units=1000" };
    command.args(["check-executor", "--json", units, "--salt", &"0".repeat(64)]);
    let output = command.env("FLAW", flaw).current_dir(&folder.0).output().unwrap();
    let findings: Value = serde_json::from_slice(&output.stdout).unwrap();
    let mut failed = findings["checks"].as_array().unwrap().clone();
    failed.retain(|check| check["passed"] == false);
    assert_eq!(findings["passed"], failed.is_empty());
    assert_eq!(output.status.code(), Some(i32::from(!failed.is_empty())), "{findings}");
    failed
}

/// Each flaw fails just these checks, which say this.
fn assert_found(flaws: &[(&str, &[(&str, &str)])]) {
    for &(flaw, expected) in flaws {
        let failed = failures("flawed_chain", flaw);
        assert_eq!(failed.len(), expected.len(), "{flaw}: {failed:?}");
        for (failure, &(check, found)) in failed.iter().zip(expected) {
            let is_named =
                failure["check"] == check && failure["found"].as_str().unwrap().contains(found);
            assert!(is_named && failure["remedy"].is_string(), "{flaw}: {failure}");
        }
    }
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn sound_executors_pass() {
    for example in ["own_chain", "flawed_chain"] {
        assert_eq!(failures(example, "none"), [Value::Null; 0], "{example}");
    }
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_test_network_says_that_it_leaves_out_the_programs_executor() {
    for (program, notes) in [(program("own_chain"), 2), (LATTICE.into(), 0)] {
        let folder = Folder::new();
        let mut command = Command::new(program);
        command.args(["sim", "small", "--duration", "6s"]).current_dir(&folder.0);
        let output = command.output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        assert_eq!(said.matches("does not use this program's executor").count(), notes, "{said}");
    }
}

#[test]
fn the_built_in_executor_passes() {
    Folder::new().says("check-executor", 0, "ok     results the test block gives abc5af57");
}

#[test]
fn a_block_needs_both_its_salt_and_its_units() {
    Folder::new().says("check-executor --units 5", 2, "--salt");
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn results_that_differ_are_named() {
    assert_found(&[
        ("cut", &[("results", "unit by unit")]),
        ("shared-state", &[("results", "beside another run")]),
        ("process", &[("results", "on a lane")]),
        ("stale-claim", &[("results", "by its own claim")]),
    ]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn time_that_a_lane_would_not_count_is_named() {
    assert_found(&[
        ("sleep", &[("timing", "slept for")]),
        ("uneven", &[("calls", "one unit took"), ("timing", "at the pace of its calm part")]),
    ]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn calls_that_are_long_or_never_return_are_named() {
    assert_found(&[
        ("long-begin", &[("calls", "`begin` took")]),
        ("long-drop", &[("calls", "`drop` took")]),
        ("late-dear-unit", &[("calls", "one unit took")]),
        ("hang", &[("calls", "call computed for over")]),
        ("deadlock", &[("calls", "call slept for over")]),
        ("panic", &[("calls", "panicked: division by zero")]),
        ("exit", &[("calls", "exit status: 0")]),
        ("exit-when-cut", &[("calls", "exit status: 0")]),
        ("memory", &[("calls", "SIGABRT")]),
    ]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn what_a_confined_worker_may_not_do_is_named() {
    assert_found(&[
        ("unnamed-folder", &[("calls", "it tried to read blocks/0000")]),
        ("writes-when-cut", &[("calls", "it tried to write note")]),
    ]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_slow_start_is_named() {
    assert_found(&[("slow-start", &[("start", "a worker took")])]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_bad_probe_is_named() {
    assert_found(&[
        ("empty-probe", &[("probe", "a call takes")]),
        ("jittery-probe", &[("probe", "differs from the last")]),
        ("ageing-probe", &[("probe", "a new executor")]),
        ("drifting-probe", &[("probe", "drift between")]),
    ]);
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn every_run_of_a_check_is_handed_the_blocks_data_and_code() {
    let folder = Folder::new();
    ["data", "code"].into_iter().for_each(|name| folder.write(name, name));
    let check = |data| {
        let words = format!("check-executor --units 1000 --data {data} --code code");
        folder.command_of(program("flawed_chain"), &words).output().unwrap().status.code()
    };
    assert_eq!([check("data"), check("code")], [Some(0), Some(1)]);
}
