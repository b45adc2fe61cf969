//! Honest validators on bad machines.

use super::*;
use std::{
    io::{Read, Write},
    net::TcpStream,
};

/// Validator 0 has the defect. Liars keep disputes coming, in which it must report or be silent.
fn start(folder: &Path, settings: &str, defect: &str) -> Run {
    let text = format!(
        r#"duration = "30s"
        {settings}
        groups.bad = {{ count = 1, pick = "first" }}
        event = [{{ at = "0s", group = "bad", {defect} }},
                 {{ at = "10s", kind = "invalid-blocks", per_minute = 3 }}]"#
    );
    Run::start(scenario(folder, 9, &text), &folder.join("out"), &[])
}

/// Waits for the end, and returns the bad machine's log.
fn expect_no_stake_lost(mut run: Run) -> String {
    run.expect_exit(Some(0));
    let summary = run.json("summary.json");
    for (key, count) in [("honest_slashed", 0), ("honest_objections", 0), ("bad_punished", 1)] {
        assert_eq!(summary[key], count, "{key}");
    }
    fs::read_to_string(run.out.join("logs/validator-0.log")).unwrap()
}

fn metrics(address: &str) -> String {
    let (mut stream, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn flipped_bits_cost_no_stake() {
    let folder = tempfile::tempdir().unwrap();
    let log = expect_no_stake_lost(start(folder.path(), "", r#"kind = "bit-flips", share = 0.6"#));
    assert!(log.contains("gave two results") || log.contains("not reporting"), "{log}");
}

#[test]
fn a_wrong_executor_costs_no_stake_keeps_voting_and_says_why() {
    const CAUSE: &str = "cannot reproduce its test block";
    let folder = tempfile::tempdir().unwrap();
    let mut run = start(folder.path(), "", r#"kind = "wrong-executor""#);
    run.await_file("logs/validator-0.log", |log| log.contains(CAUSE));
    let cluster = run.json("cluster.json");
    let address = cluster["nodes"][0]["api"].as_str().unwrap().trim_start_matches("http://");
    let shown = wait_for("the metric", || {
        let shows = |text: &String| text.contains("lattice_lane_fault{cause=\"unreproduced\"} 1");
        Some(metrics(address)).filter(shows)
    });
    assert!(shown.contains("\nlattice_voting 1"), "{shown}");
    let status = lattice().args(["status", "--node", address]).output().unwrap();
    let printed = String::from_utf8(status.stdout).unwrap();
    assert!(status.status.code() == Some(1) && printed.contains(CAUSE), "{printed}");
    expect_no_stake_lost(run);
}

#[test]
fn an_upgrade_on_the_memory_bound_workload_costs_no_stake() {
    let folder = tempfile::tempdir().unwrap();
    let upgrade = r#"until = "8s", kind = "hardware-change", factor = 0.6"#;
    let settings = "traffic.workload = 'memory'\nhardware.host_noise = true";
    expect_no_stake_lost(start(folder.path(), settings, upgrade));
}

#[test]
fn nor_does_one_on_the_usual_workload_with_the_hosts_own_noise() {
    let folder = tempfile::tempdir().unwrap();
    let upgrade = r#"until = "8s", kind = "hardware-change", factor = 0.6"#;
    expect_no_stake_lost(start(folder.path(), "hardware.host_noise = true", upgrade));
}

#[test]
fn lanes_that_slow_each_other_on_the_memory_bound_workload_cost_no_stake() {
    let folder = tempfile::tempdir().unwrap();
    let settings = "traffic.workload = 'memory'
        hardware = { lanes = 2, sibling_slowdown = 1.7, host_noise = true }";
    expect_no_stake_lost(start(folder.path(), settings, r#"until = "15s", kind = "crash""#));
}
