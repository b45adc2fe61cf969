//! Where the signing record goes, and the one command that deletes it.

use crate::{Folder, LATTICE, launch::Running, setup::network};
use std::{fs, os::unix::fs::PermissionsExt, process::Command};

pub const NODE: &str = "node --listen 127.0.0.1:0 --api 127.0.0.1:0";

/// Returns once the node has opened its files.
pub fn start(folder: &Folder, arguments: &str) -> Running {
    started(folder.command(&format!("{NODE} {arguments}")))
}

fn started(mut command: Command) -> Running {
    let mut node = Running::overheard(&mut command);
    assert!(node.first_line_with("started").is_some());
    node
}

fn records(folder: &Folder, within: &str) -> Vec<String> {
    let names = fs::read_dir(folder.path(within)).unwrap().map(|file| file.unwrap().file_name());
    names.map(|name| name.into_string().unwrap()).filter(|name| name.ends_with(".signed")).collect()
}

#[test]
fn the_record_lies_beside_the_key_and_keeps_a_second_node_from_signing() {
    let folder = network();
    let _node = start(&folder, "--key v0.key");
    assert!(matches!(&records(&folder, ".")[..], [name] if name.starts_with("v0.key.")));
    folder.says(&format!("{NODE} --key v0.key --data other"), 3, "signing with this key");
}

#[test]
fn a_key_folder_that_will_not_last_leaves_the_record_to_the_data_folder() {
    let (folder, secrets) = (network(), tempfile::tempdir_in("/dev/shm").unwrap());
    let key = secrets.path().join("v0.key");
    fs::copy(folder.path("v0.key"), &key).unwrap();
    drop(start(&folder, &format!("--key {}", key.display())));
    let [record] = &records(&folder, "data")[..] else { panic!("no record in the data folder") };
    folder.says(&format!("{NODE} --key {} --print-config", key.display()), 0, record);
}

#[test]
fn a_key_may_come_through_a_pipe() {
    let folder = network();
    let piped = |arguments: &str| {
        let script = format!("exec {LATTICE} {arguments} --key <(cat v0.key)");
        let mut command = Command::new("bash");
        command.args(["-c", &script]).current_dir(&folder.0);
        command
    };
    drop(started(piped(&format!("{NODE} --data apart --signing-record apart.signed"))));
    drop(started(piped(NODE)));
    assert_eq!(records(&folder, "data").len(), 1);
    // It reads the key twice, and gets as far as looking for a node.
    let absent = tokio::net::TcpSocket::new_v4().unwrap();
    absent.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let node = format!("--node {}", absent.local_addr().unwrap());
    let moved = piped(&format!("move 127.0.0.1:1 {node}")).output().unwrap();
    assert_eq!(moved.status.code(), Some(3), "{moved:?}");
    let rotated = piped(&format!("rotate {node}")).output().unwrap();
    assert!(String::from_utf8_lossy(&rotated.stderr).contains("no plain file"), "{rotated:?}");
}

#[test]
#[ignore = "needs the right to make a mount namespace; .ci/checks/ramfs runs it"]
fn a_key_on_ramfs_leaves_the_record_to_the_data_folder() {
    let folder = network();
    let script = format!(
        "mkdir ram; mount -t ramfs none ram; cp -p v0.key ram; {LATTICE} node --key ram/v0.key --print-config"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", &script]).current_dir(&folder.0);
    let output = command.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("/data/record."), "{output:?}");
}

#[test]
fn a_reset_that_finds_only_half_of_a_node_deletes_nothing() {
    let folder = network();
    drop(start(&folder, "--key v0.key --data lib --signing-record record.signed"));
    let reset = "reset --key v0.key --forget-history";
    folder.says(&format!("{reset} --data lib"), 2, "there is no signing record");
    folder.says(&format!("{reset} --signing-record record.signed"), 2, "there is no data folder");
    assert!(folder.path("lib/journal-0").exists() && !folder.path("data").exists());
    assert_eq!(records(&folder, "."), ["record.signed"]);
}

#[test]
fn a_reset_needs_a_stopped_node_and_a_confirmation() {
    let folder = network();
    let node = start(&folder, "--key v0.key");
    folder.says("reset --key v0.key --forget-history", 2, "signing with this key");
    drop(node);
    folder.says("reset --key v0.key", 2, "confirm with --forget-history");
    assert_eq!(records(&folder, ".").len(), 1);
    folder.says("reset --key v0.key --forget-history", 0, "has forgotten the history");
    assert!(records(&folder, ".").len() == 1 && !folder.path("data/journal-1").exists());
    start(&folder, "--key v0.key");
}

#[test]
fn a_data_folder_opens_under_a_parent_that_cannot_be_listed() {
    let folder = Folder::new();
    let (parent, data) = (folder.path(""), folder.path("data"));
    let set_mode = |path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
    fs::create_dir(&data).unwrap();
    set_mode(&data, 0o777);
    set_mode(&parent, 0o311);
    let open = || {
        // Root may list anything. Anyone else stays who they are.
        _ = rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65534));
        assert!(fs::read_dir(&parent).is_err());
        lattice_store::FolderDisk::open(&data).map(drop)
    };
    let opened = std::thread::scope(|scope| scope.spawn(open).join());
    set_mode(&parent, 0o700);
    opened.unwrap().unwrap();
}

#[test]
fn a_record_that_is_named_serves_a_new_genesis_only_after_a_reset() {
    let (folder, node) = (network(), "--key v0.key --signing-record record.signed");
    drop(start(&folder, node));
    folder.write("new.json", folder.read("genesis.json"));
    folder.edit_json("new.json", |genesis| genesis["name"] = "afresh".into());
    folder.says(&format!("{NODE} {node} --genesis new.json --data other"), 3, "network");
    folder.run(&format!("reset {node} --forget-history"), 0);
    start(&folder, &format!("{node} --genesis new.json"));
}

/// As after a `reset` by root, on a folder of a release that left no label.
#[test]
fn a_data_folder_opens_though_its_label_is_another_users() {
    let folder = Folder::new();
    let set_mode = |name, mode| {
        fs::set_permissions(folder.path(name), PermissionsExt::from_mode(mode)).unwrap();
    };
    fs::create_dir(folder.path("data")).unwrap();
    folder.write("data/lattice-data", "");
    for (name, mode) in [("", 0o755), ("data", 0o777), ("data/lattice-data", 0o444)] {
        set_mode(name, mode);
    }
    let open = || {
        _ = rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65534));
        lattice_store::FolderDisk::open(folder.path("data")).map(drop)
    };
    std::thread::scope(|scope| scope.spawn(open).join()).unwrap().unwrap();
}
