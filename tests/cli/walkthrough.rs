//! Runs the shell blocks of `docs/operating.md`.

use crate::{FIRST_START, Folder, LATTICE, launch::own_loopback, repository};
use std::{
    env, fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    process::Command,
};

pub fn shell_blocks(page: &str) -> Vec<String> {
    blocks_in(&fs::read_to_string(repository(page)).unwrap())
}

/// Those of the page's part under this second-level heading.
pub fn shell_blocks_under(page: &str, heading: &str) -> Vec<String> {
    let page = fs::read_to_string(repository(page)).unwrap();
    blocks_in(page.split("\n## ").find(|part| part.lines().next() == Some(heading)).unwrap())
}

fn blocks_in(text: &str) -> Vec<String> {
    text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap().into()).collect()
}

/// Returns what the steps printed. `extra` runs before the last, while the nodes are up.
pub fn follow_the_manual(folder: &Folder, extra: &str) -> String {
    follow_the_manual_with(Path::new(LATTICE).parent().unwrap(), folder, extra)
}

/// For steps that wait for many handovers.
pub fn follow_the_manual_for(most_seconds: u32, folder: &Folder, extra: &str) -> String {
    follow(Path::new(LATTICE).parent().unwrap(), most_seconds, folder, extra)
}

/// With the `lattice` that is in `bin`.
pub fn follow_the_manual_with(bin: &Path, folder: &Folder, extra: &str) -> String {
    follow(bin, 300, folder, extra)
}

fn follow(bin: &Path, most_seconds: u32, folder: &Folder, extra: &str) -> String {
    follow_after("", bin, most_seconds, folder, extra)
}

fn follow_after(
    prelude: &str,
    bin: &Path,
    most_seconds: u32,
    folder: &Folder,
    extra: &str,
) -> String {
    let mut steps = shell_blocks("docs/operating.md");
    steps.insert(0, prelude.into());
    steps.insert(steps.len() - 1, extra.into());
    // The only change: a loopback address of its own, so that the manual's ports are free.
    let host = own_loopback().to_string();
    let script = steps.join("\n").replace("127.0.0.1", &host);
    folder.write("steps.sh", format!("trap 'jobs -pr | xargs -r kill' EXIT\n{script}"));

    let bin = bin.display();
    let output = Command::new("timeout")
        .args([&most_seconds.to_string(), "bash", "-ex", "steps.sh"])
        .current_dir(&folder.0)
        .env("PATH", format!("{bin}:{}", env::var("PATH").unwrap()))
        .envs(FIRST_START)
        .env("LATTICE_NODE", format!("{host}:7700"))
        .output()
        .unwrap();
    let [printed, trace] =
        [output.stdout, output.stderr].map(|out| String::from_utf8(out).unwrap());
    let log = fs::read_to_string(folder.path("alice/log")).unwrap_or_default();
    assert!(output.status.success(), "{trace}\n{printed}\n{log}");
    printed
}

#[test]
fn four_operators_get_a_proved_verdict() {
    let folder = Folder::new();
    // As users do, so the network holds at its first start.
    let (prelude, bin) = ("unset LATTICE_FIRST_START", Path::new(LATTICE).parent().unwrap());
    let printed = follow_after(prelude, bin, 300, &folder, "");
    assert!(printed.contains("validator  0 of 4, ready"), "{printed}");
    assert_eq!(printed.matches("shard 0, slot 1: accept (final: ").count(), 2, "{printed}");
    assert!(printed.contains("Validator 2 was not slashed"), "{printed}");
    for operator in ["alice", "bob", "carol", "dave"] {
        assert!(folder.read(&format!("{operator}/log")).contains("SIGTERM"), "{operator}");
    }
}

#[test]
fn repeats_mistakes_and_restarts_end_as_the_manual_says() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        code() { "$@" 2>&1 && echo "exit 0" || echo "exit $?"; }
        submit="lattice submit --key producer/shard0.key"
        code $submit --slot 1
        code $submit --slot 1 --units 5
        code $submit --slot 2 --result $(printf %064d 0)
        code lattice verify 0/99
        code lattice node --config dave/node.toml
        kill -KILL $!
        wait $! || true
        code lattice status --node 127.0.0.1:7703
        lattice node --config dave/node.toml 2> dave/log &
        lattice status --node 127.0.0.1:7703 --wait 1m > /dev/null || true
        code lattice verify 0/2 --node 127.0.0.1:7703
        "#,
    );
    let codes: Vec<_> = printed.lines().filter_map(|line| line.strip_prefix("exit ")).collect();
    assert_eq!(codes, ["0", "2", "1", "3", "3", "3", "0"], "{printed}");
    assert!(printed.contains("slot 2: reject, refused"), "{printed}");
    assert!(printed.contains("in use by another process"), "{printed}");
}

#[test]
#[ignore = "needs the Python packages that .ci/run installs"]
fn the_python_example_gets_a_proved_verdict() {
    let example = repository("examples/client.py");
    let arguments =
        "--node http://127.0.0.1:7700 --key producer/shard0.key --slot 2 --data genesis.json";
    let step = format!("python '{}' {arguments}", example.display());
    let printed = follow_the_manual(&Folder::new(), &step);
    assert!(printed.contains("slot 2: accept, and the proof holds"), "{printed}");
    assert!(printed.contains("the node gives back its"), "{printed}");
}

#[test]
fn a_node_whose_log_cannot_be_written_carries_on() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        kill $!
        wait $!
        lattice node --config dave/node.toml 2> /dev/full &
        lattice status --node 127.0.0.1:7703 --wait 1m || true
        kill $!
        wait $!
        "#,
    );
    assert!(printed.contains("validator  3 of 4, ready"), "{printed}");
}

#[test]
fn a_stuck_log_reader_costs_only_lines_and_is_told_so() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        kill %3 $!
        wait %3 $!
        mkfifo stuck
        exec 3<> stuck
        fill() { timeout 1 yes > stuck || true; }
        fill
        lattice node --config dave/node.toml --log-level debug 2> stuck &
        lattice status --node 127.0.0.1:7703 --wait 1m || true
        # At the debug level, each of these is worth a line.
        for _ in {1..1200}; do echo "?" > /dev/tcp/127.0.0.1/7703; done
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7703
        grep --max-count 1 "were dropped" <&3
        fill
        kill $!
        wait $!
        "#,
    );
    assert!(printed.contains("slot 2: accept"), "{printed}");
    assert!(printed.contains(r#""message":"log lines were dropped","lines":"#), "{printed}");
}

#[test]
fn sighup_is_noted_and_changes_nothing() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        kill -HUP $!
        until grep "SIGHUP" dave/log; do kill -0 $!; sleep 0.1; done
        lattice verify 0/1 --node 127.0.0.1:7703
        "#,
    );
    assert!(printed.contains("ignored SIGHUP"), "{printed}");
}

#[test]
fn submit_outlasts_a_restart_and_status_waits_for_a_vote() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        dave=$!
        # An entry of the node's own would pass for the block.
        until lattice status --node 127.0.0.1:7703 --json | grep '"ratio_ppm":[1-9]' |
            grep -q '"entries_pending":0'; do
            sleep 0.1
        done
        kill -STOP %2 %3
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7703 &
        submit=$!
        # Until `submit` has a connection, and then the node holds an entry. That alone may be a hello.
        sockets() { readlink /proc/$submit/fd/* | sed -n 's/^socket:\[\(.*\)\]$/\1/p'; }
        until grep -qwFf <(sockets) /proc/net/tcp; do kill -0 $submit; sleep 0.1; done
        until lattice status --node 127.0.0.1:7703 --json | grep -q '"entries_pending":[1-9]'; do
            sleep 0.1
        done
        kill -KILL $dave
        # Longer than it would wait for a node that had never answered.
        sleep 11
        kill -CONT %2 %3
        lattice node --config dave/node.toml 2> dave/log &
        lattice status --node 127.0.0.1:7703 --wait 1m --json || true
        wait $submit
        "#,
    );
    assert!(printed.contains("slot 2: accept"), "{printed}");
    assert!(printed.contains(r#""voting":1"#), "{printed}");
}

#[test]
fn status_says_that_the_network_waits_for_the_history() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        kill %1 %2 %3 %4
        wait
        rm -r bob/data carol/data dave/data
        lattice node --config dave/node.toml 2> dave/log &
        (cd bob   && exec lattice node --key bob.key   --api 127.0.0.1:7701 2> log) &
        (cd carol && exec lattice node --key carol.key --api 127.0.0.1:7702 2> log) &
        until lattice status --node 127.0.0.1:7703 | grep "holds the history"; do sleep 1; done
        (cd alice && exec lattice node --key alice.key --api 127.0.0.1:7700 2> log) &
        lattice status --node 127.0.0.1:7703 --wait 1m || true
        lattice verify 0/1 --node 127.0.0.1:7703
        "#,
    );
    assert!(printed.contains("warning: this node's data folder is empty or older"), "{printed}");
    assert!(printed.contains("validator  3 of 4, ready"), "{printed}");
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_chain_with_its_own_executor_accepts_only_its_own_blocks() {
    let (bin, example) = (Folder::new(), Path::new(LATTICE).with_file_name("examples/own_chain"));
    // Its units are dearer than those that the manual's block is sized in.
    let sized = r#"[ "$1" != submit ] || set -- "$@" --work 100ms"#;
    bin.write("lattice", format!("#!/bin/sh\n{sized}\nexec '{}' \"$@\"", example.display()));
    fs::set_permissions(bin.path("lattice"), PermissionsExt::from_mode(0o755)).unwrap();
    let foreign =
        format!("'{LATTICE}' submit --key producer/shard0.key --slot 2 --units 99 || true");
    let printed = follow_the_manual_with(bin.0.path(), &Folder::new(), &foreign);
    assert!(printed.contains("slot 1: accept") && printed.contains("slot 2: reject"), "{printed}");
}

#[test]
fn the_network_learns_the_lanes_of_a_node_that_restarts_with_more() {
    let printed = follow_the_manual(
        &Folder::new(),
        r#"
        kill $!
        wait $! || true
        lattice node --config dave/node.toml --lanes 3 2> dave/log &
        dave() {
            exec 3<> /dev/tcp/127.0.0.1/7700
            printf 'GET /v1/validators/3 HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n' >&3
            cat <&3
        }
        until dave | grep '"lanes":3'; do sleep 0.2; done
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7703
        lattice status --node 127.0.0.1:7703 || true
        "#,
    );
    assert!(printed.contains("slot 2: accept") && printed.contains("on 3 lanes"), "{printed}");
}

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn blocks_that_break_a_chains_own_executor_are_rejected_and_hurt_no_node() {
    let bin = Folder::new();
    symlink(Path::new(LATTICE).with_file_name("examples/faulty_chain"), bin.path("lattice"))
        .unwrap();
    let steps = r#"
        submit="lattice submit --key producer/shard0.key"
        for bug in 1 2 3; do
            salt=$(printf %064d 0 | tr 0 $bug)
            $submit --slot 1$bug --salt $salt --result $salt --json || true
            for port in 7700 7701 7702 7703; do lattice status --node 127.0.0.1:$port || true; done
            $submit --slot 2$bug
        done
        echo "$(jobs -pr | wc -l) nodes run"
    "#;
    let folder = Folder::new();
    let printed = follow_the_manual_with(bin.0.path(), &folder, steps);
    assert_eq!(printed.matches(r#""reason":"unavailable""#).count(), 3, "{printed}");
    assert_eq!(printed.matches(r#""slashed":[]"#).count(), 3, "{printed}");
    for (bug, cause) in [(1, "panicked"), (2, "hung"), (3, "crashed")] {
        assert!(printed.contains(&format!("slot 2{bug}: accept")), "{printed}");
        let warning = format!("warning: the executor {cause} on shard 0, slot 1{bug}");
        assert!(printed.contains(&warning), "{printed}");
        let logs = ["alice", "bob", "carol"].map(|name| folder.read(&format!("{name}/log")));
        let named = format!("the executor {cause}; giving up on the block shard=0 slot=1{bug}");
        assert!(logs.concat().contains(&named), "{logs:?}");
    }
    assert!(printed.contains("4 nodes run"), "{printed}");
}
