//! A chain's node confines its executor, or says why it does not start.

use super::program;
use crate::{
    Folder,
    launch::{Running, own_loopback},
    setup::network,
};
use rustix::process::geteuid;
use serde_json::Value;
use std::{
    fs,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

fn flawed(folder: &Folder, flaw: &str, words: &str) -> Command {
    let mut command = folder.command_of(program("flawed_chain"), words);
    command.env("FLAW", flaw);
    command
}

#[track_caller]
fn assert_says(mut command: Command, code: i32, expected: &[&str]) {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(code), "{command:?}: {text}");
    assert!(expected.iter().all(|part| text.contains(part)), "{command:?}: {text}");
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn an_executor_that_could_reach_the_keys_runs_only_if_the_operator_says_so() {
    let folder = network();
    for (flaw, cause) in [("greedy", "v0.key, since it may read `.`"), ("trusted", "`main_with`")] {
        let node = |more| flawed(&folder, flaw, &format!("node --key v0.key{more}"));
        assert_says(node(""), 2, &[cause, "--unconfined"]);
        assert_says(node(" --print-config"), 2, &[cause]);
        assert_says(node(" --print-config --unconfined"), 0, &["unconfined = true"]);
    }
    assert_says(flawed(&folder, "trusted", "check-executor"), 2, &["`main_with`", "--unconfined"]);
    for private in ["--data blocks/data", "--signing-record blocks/record.signed"] {
        fs::create_dir_all(folder.path("blocks")).unwrap();
        let node = flawed(&folder, "none", &format!("node --key v0.key {private}"));
        assert_says(node, 2, &["since it may read `blocks`"]);
    }
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_producer_runs_its_block_confined_too() {
    let (folder, salt) = (network(), "0".repeat(64));
    fs::create_dir(folder.path("blocks")).unwrap();
    folder.write(&format!("blocks/{salt}"), "");
    // With a block made, it finds that nothing answers here.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = silent.local_addr().unwrap();
    let words =
        format!("submit --key p.key --slot 1 --units 9 --salt {salt} --timeout 1s --node {node}");
    assert_says(flawed(&folder, "none", &words), 3, &[]);
    let unnamed = ["it tried to read blocks/000", "`Executor::readable`"];
    assert_says(flawed(&folder, "unnamed-folder", &words), 2, &unnamed);
    assert_says(flawed(&folder, "greedy", &words), 2, &["p.key, since it may read `.`"]);
    assert_says(flawed(&folder, "greedy", &format!("{words} --unconfined")), 3, &[]);
}

/// The folder in `/proc` of a worker that is confined.
fn confined_worker(node: u32) -> Option<String> {
    let threads = fs::read_dir(format!("/proc/{node}/task")).ok()?.flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    String::from_iter(lists).split_whitespace().map(|id| format!("/proc/{id}")).find(|child| {
        let read = |file| fs::read_to_string(format!("{child}/{file}")).unwrap_or_default();
        let (status, words) = (read("status"), read("cmdline"));
        status.contains("lattice-worker")
            && status.contains("Seccomp:\t2")
            && !words.is_empty()
            && !words.contains("--worker-once")
    })
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_nodes_memory_is_closed_to_its_user_and_its_key_is_not_in_a_workers_environment() {
    let folder = network();
    let key: Value = serde_json::from_str(&folder.read("v0.key")).unwrap();
    let host = own_loopback();
    let words = format!("node --key v0.key --listen {host}:7600 --api {host}:7700");
    let mut command = flawed(&folder, "none", &words);
    command.env("PIPED_KEY", key.to_string()).stderr(Stdio::null());
    if geteuid().is_root() {
        // The kernel gives a closed process's files to root's group.
        std::os::unix::process::CommandExt::gid(&mut command, 64123);
    }
    let node = Running::of(&mut command);
    let worker = (0..600).find_map(|_| {
        thread::sleep(Duration::from_millis(100));
        confined_worker(node.0.id())
    });
    let environment = fs::read(format!("{}/environ", worker.unwrap())).unwrap();
    let environment = String::from_utf8_lossy(&environment);
    assert!(environment.contains("FLAW=none") && !environment.contains("PIPED_KEY"));
    let memory = fs::metadata(format!("/proc/{}/mem", node.0.id())).unwrap();
    assert_eq!((memory.uid(), memory.gid()), (0, 0));
}
