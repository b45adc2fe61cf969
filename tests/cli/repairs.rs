//! Starting a node whose files or surroundings are in a bad way.

use crate::{
    Folder, LATTICE,
    foreign_files::refuses,
    launch::Running,
    reset::{NODE, start},
    setup::network,
    walkthrough::follow_the_manual,
};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::Write,
    process::Command,
};

/// One network serves for all that a rotation changes, since each takes a while.
#[test]
fn a_rotated_node_repairs_its_handovers_and_is_not_reset_by_mistake() {
    let folder = Folder::new();
    let printed = follow_the_manual(
        &folder,
        r#"
        code() { "$@" 2>&1 && echo "exit 0" || echo "exit $?"; }
        touch dave/dave.key.0123abcd.signed
        lattice rotate --key dave/dave.key --node 127.0.0.1:7703
        rm dave/dave.key.retired-*
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7703
        code lattice node --config dave/node.toml --print-config
        slot=3
        for damage in 'dd if=/dev/zero of=dave/data/handovers count=1 bs=16 conv=notrunc' 'rm dave/data/handovers'; do
            kill $!
            wait $!
            code lattice node --config dave/node.toml --key producer/shard0.key
            $damage
            lattice node --config dave/node.toml 2> dave/log &
            lattice status --node 127.0.0.1:7703 --wait 2m > /dev/null || true
            lattice submit --key producer/shard0.key --slot $((slot++)) --node 127.0.0.1:7703
        done
        "#,
    );
    let codes: Vec<_> = printed.lines().filter_map(|line| line.strip_prefix("exit ")).collect();
    assert_eq!(codes, ["0", "2", "2"], "{printed}");
    assert!(printed.contains("Keep the old key") && printed.contains("0123abcd"), "{printed}");
    assert!(printed.contains("slot 4: accept"), "{printed}");

    fs::remove_file(folder.path("dave/data/handovers.redb")).unwrap();
    refuses(&folder, "node --config dave/node.toml --print-config", 0, "signing_record");
    let reset = "reset --config dave/node.toml --forget-history";
    refuses(&folder, reset, 2, "none of its keys is in the genesis");
    folder.says(&format!("{reset} --undo-changes"), 0, "has forgotten the history");
}

/// Returns once the node is reading its genesis, and the pipe that it reads it from.
fn node_that_waits_for_its_genesis(folder: &Folder) -> (Running, File) {
    assert!(Command::new("mkfifo").arg(folder.path("pipe")).status().unwrap().success());
    let node =
        Running::overheard(&mut folder.command(&format!("{NODE} --key v0.key --genesis pipe")));
    (node, File::options().write(true).open(folder.path("pipe")).unwrap())
}

#[test]
fn a_node_that_is_still_starting_ignores_sighup() {
    let folder = network();
    let (mut node, mut pipe) = node_that_waits_for_its_genesis(&folder);
    kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    _ = pipe.write_all(folder.read("genesis.json").as_bytes());
    drop(pipe);
    assert!(node.first_line_with("started").is_some());
}

#[test]
fn a_node_that_is_still_starting_stops_cleanly() {
    let folder = network();
    let (mut node, _pipe) = node_that_waits_for_its_genesis(&folder);
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert_eq!(node.0.wait().unwrap().code(), Some(0));
}

#[test]
fn a_limit_on_the_size_of_files_is_named() {
    let folder = network();
    let script = format!("ulimit -f 4; exec {LATTICE} {NODE} --key v0.key");
    let output = Command::new("sh").args(["-c", &script]).current_dir(&folder.0).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(3) && said.contains("File too large"), "{said}");
    start(&folder, "--key v0.key");
}

/// A service manager restarts a node after status 3, and never after 2.
#[test]
fn a_read_error_is_not_taken_for_a_wrong_setting() {
    // Nothing is mapped at its start, so reading it gives EIO.
    const UNREADABLE: &str = "/proc/self/mem";
    let folder = network();
    for flag in ["--key", "--key v0.key --genesis", "--config"] {
        folder.says(&format!("{NODE} {flag} {UNREADABLE}"), 3, "Input/output error");
        folder.says(&format!("{NODE} {flag} nowhere"), 2, "No such file");
    }
}
