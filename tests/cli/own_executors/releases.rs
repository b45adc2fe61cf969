//! A chain with two releases of its executor, and settings for it.

use super::program;
use crate::{Folder, walkthrough::follow_the_manual_with};
use std::{os::unix::fs::symlink, process::Command};

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_validator_that_has_missed_a_fork_is_told_so_and_everyone_sees_its_version() {
    let (bin, folder) = (Folder::new(), Folder::new());
    symlink(program("forking_chain"), bin.path("lattice")).unwrap();
    let steps = r#"
        lattice --version
        kill $(jobs -p %1) && wait %1
        (cd alice && OLD_RELEASE=1 exec lattice node --key alice.key --api 127.0.0.1:7700 2> log) &
        for try in $(seq 120); do
            curl -s 127.0.0.1:7701/v1/validators/0 | grep -q '"executor":"1.0"' && break || sleep 1
        done
        for slot in $(seq 2 13); do
            lattice submit --key producer/shard0.key --node 127.0.0.1:7701 --slot $slot
            lattice status || true
        done
        curl -s 127.0.0.1:7701/metrics | grep ^lattice_executor
        curl -s 127.0.0.1:7701/validators | grep -o '<td>1.0</td><td>1</td>'
        ls -d bob/data/executor
    "#;
    let printed = follow_the_manual_with(bin.0.path(), &folder, steps);
    for line in [
        "(executor 2.0)",
        "slot 13: accept",
        "executor   1.0; of all validators, 1 on 1.0, 3 on 2.0",
        "warning: this validator's executor may be outdated",
        "has version 1.0 while 3 of 4 validators have 2.0",
        "lattice_executor_info{version=\"2.0\"} 1",
        "lattice_executor_validators{version=\"1.0\"} 1",
        "<td>1.0</td><td>1</td>",
    ] {
        assert!(printed.contains(line), "no {line:?} in {printed}");
    }
    assert!(!printed.contains("throttl"), "{printed}");
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn the_executors_table_reaches_its_workers_and_a_wrong_one_is_refused() {
    let folder = Folder::new();
    let check = |example: &str, table: &str| {
        folder.write("node.toml", format!("[executor]\n{table}"));
        let mut command = Command::new(program(example));
        command.args(["check-executor", "--node-config=node.toml", "--units=10000", "--salt"]);
        let output = command.arg("0".repeat(64)).current_dir(&folder.0).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (
            output.status.code(),
            said.lines().find(|it| it.contains(" gives ")).unwrap_or(&said).to_owned(),
        )
    };
    let [forked, before] = ["", "fork_slot = 1"].map(|table| check("forking_chain", table));
    assert!(
        forked.0 == Some(0) && before.0 == Some(0) && forked != before,
        "{forked:?} {before:?}"
    );
    for (example, cause) in
        [("forking_chain", "unknown field `fork`"), ("own_chain", "no setting `fork`")]
    {
        let (code, said) = check(example, "fork = 1");
        assert!(
            code == Some(2) && said.contains("`[executor]` table") && said.contains(cause),
            "{said}"
        );
    }
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_test_network_runs_the_chains_own_blocks_and_holds_them_to_their_labels() {
    let folder = Folder::new();
    folder.write(
        "small.toml",
        "duration = '4s'\nnetwork = { validators = 7, shards = 1, slot = '1s', backers = 2, checkers = 2 }\n\
         [[event]]\nkind = 'invalid-blocks'\nat = '0s'\nper_minute = 1",
    );
    let salt = lattice::Digest::default();
    let result = (0..100).fold(salt, |state, _| lattice::Digest::of(&[&state.0, &[1]]));
    let line = |(slot, result, truth)| {
        let block = lattice::Block { shard: 0, slot, units: 10, salt, result };
        format!("{}\n", serde_json::json!({"block": block, "truth": truth}))
    };
    let lines = [(1, result, "good"), (2, salt, "invalid"), (3, result, "good")];
    folder.write("blocks.jsonl", String::from_iter(lines.map(line)));
    let run = |table: &str| {
        folder.write("node.toml", format!("[executor]\n{table}"));
        let mut command = Command::new(program("forking_chain"));
        command.args([
            "run",
            "small.toml",
            "--blocks=blocks.jsonl",
            "--node-config=node.toml",
            "--out=out",
        ]);
        let output = command.current_dir(&folder.0).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let (code, said) = run("");
    assert!(code == Some(0) && !said.contains("does not use"), "{said}");
    let verdicts = std::fs::read_to_string(folder.path("out/verdicts.jsonl")).unwrap();
    assert_eq!(verdicts.matches(r#""decision":"accept""#).count(), 2, "{said}");
    // The first block is then invalid, which only the chain's executor can know.
    let (code, said) = run("fork_slot = 2");
    assert!(
        code == Some(1) && said.contains("shard 0 slot 1: good, of 300 ms, but rejected"),
        "{said}"
    );
}
