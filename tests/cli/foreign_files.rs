//! No command writes to, deletes or shows a file that it has not recognised as its own.

use crate::{
    Folder,
    released::unpack,
    reset::{NODE, start},
    setup::network,
};
use std::{collections::BTreeMap, fs, path::PathBuf};

const RESET: &str = "reset --forget-history";
const TRUST: &str = "trust";
const UNCLAIMED: &str = "confirm that once with --adopt";

/// Every file in the folder, and below it.
pub fn contents(folder: &Folder) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut unvisited) = (BTreeMap::new(), vec![folder.path("")]);
    while let Some(path) = unvisited.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => unvisited.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => _ = files.insert(path.clone(), fs::read(path).unwrap()),
        }
    }
    files
}

#[track_caller]
pub fn refuses(folder: &Folder, arguments: &str, code: i32, reason: &str) {
    let before = contents(folder);
    folder.says(arguments, code, reason);
    assert!(contents(folder) == before, "lattice {arguments} changed files");
}

#[test]
fn another_network_s_folder_is_left_as_it_is() {
    let folder = network();
    let members = "--validators v0.pub v1.pub v2.pub v3.pub --producers p.pub";
    folder.run(&format!("genesis --name b {members} --reference-probe-ns 600000 --out b.json"), 0);
    drop(start(&folder, "--key v0.key"));
    drop(start(&folder, "--key v0.key --genesis b.json --data b"));
    for (command, code) in [(RESET, 2), (NODE, 3)] {
        let command = format!("{command} --key v0.key --genesis b.json");
        refuses(&folder, &command, code, "data folder belongs to network");
    }
    let join = format!("{NODE} --key p.key --join --genesis b.json");
    refuses(&folder, &join, 3, "data folder belongs to network");
}

fn remove(folder: &Folder, data: &str, names: &[&str]) {
    names.iter().for_each(|name| fs::remove_file(folder.path(data).join(name)).unwrap());
}

#[test]
fn another_network_s_folder_is_left_as_it_is_without_its_journals() {
    let folder = network();
    drop(start(&folder, "--key v0.key"));
    for data in ["0.2.0-killed-after-handover", "0.3.0-killed-in-a-dispute"] {
        let other = unpack(&format!("{data}.tar.gz"));
        fs::rename(other.path("data0"), folder.path(data)).unwrap();
        remove(&folder, data, &["journal-0", "journal-1"]);
        let given = |command| format!("{command} --key v0.key --data {data}");
        for (command, code) in [(RESET, 2), (TRUST, 2), (NODE, 3)] {
            refuses(&folder, &given(command), code, "data folder belongs to network");
        }
        remove(&folder, data, &["last-final"]);
        refuses(&folder, &given(RESET), 2, UNCLAIMED);
    }
}

/// Nothing else in it names a network, so only its operator can say that it is a node's own.
#[test]
fn a_folder_that_names_no_network_is_refused_by_another() {
    let (folder, other) = (network(), unpack("0.3.0-killed-in-a-dispute.tar.gz"));
    drop(start(&folder, "--key v0.key --data own"));
    fs::rename(other.path("data0"), folder.path("data")).unwrap();
    remove(&folder, "data", &["journal-0", "journal-1", "last-final"]);
    let print = "node --print-config";
    for (command, code) in [(print, 3), (NODE, 3), (RESET, 2), (TRUST, 2)] {
        refuses(&folder, &format!("{command} --key v0.key"), code, UNCLAIMED);
    }
}

/// An earlier release left no label, so only a journal names the validator.
#[test]
fn a_reset_spares_another_validator_s_folder_without_its_journals() {
    let folder = unpack("0.2.0-killed-after-handover.tar.gz");
    remove(&folder, "data1", &["journal-0", "journal-1"]);
    folder.write("empty.signed", "");
    let others = "--key v0.key --data data1 --signing-record empty.signed --undo-changes";
    refuses(&folder, &format!("{RESET} {others}"), 2, UNCLAIMED);
}

#[test]
fn a_label_speaks_for_lost_journals_and_no_adoption_overrides_it() {
    let folder = unpack("0.3.0-killed-in-a-dispute.tar.gz");
    let (stranger, own) = (network(), "--key v1.key --data data1");
    drop(start(&folder, own));
    remove(&folder, "data1", &["journal-0", "journal-1", "last-final"]);
    for (command, code) in [(NODE, 3), (RESET, 2), (TRUST, 2)] {
        let command = format!("{command} --key v0.key --data data1 --adopt");
        refuses(&folder, &command, code, "validator 1");
    }
    let data = folder.path("data1");
    let elsewhere = format!("{NODE} --key v1.key --adopt --data {}", data.display());
    refuses(&stranger, &elsewhere, 3, "data folder belongs to network");
    drop(start(&folder, own));
}

#[test]
fn a_damaged_label_is_written_again_from_the_journal() {
    let folder = network();
    drop(start(&folder, "--key v0.key"));
    let label = folder.read("data/lattice-data");
    folder.write("data/lattice-data", label.replace("validator 0", "validator 1"));
    drop(start(&folder, "--key v0.key"));
    assert_eq!(folder.read("data/lattice-data"), label);
}

#[test]
fn an_operator_adopts_a_folder_once() {
    let folder = unpack("0.2.0-killed-after-handover.tar.gz");
    for seat in 0..2 {
        remove(&folder, &format!("data{seat}"), &["journal-0", "journal-1"]);
    }
    drop(start(&folder, "--key v0.key --data data0 --adopt"));
    remove(&folder, "data0", &["journal-0", "journal-1"]);
    drop(start(&folder, "--key v0.key --data data0"));
    let own = "--key v1.key --data data1 --undo-changes --adopt";
    folder.says(&format!("{RESET} {own}"), 0, "has forgotten the history");
}

#[test]
fn a_reset_deletes_nothing_of_another_validator() {
    let folder = network();
    for validator in 0..2 {
        let own = format!("--data {validator} --signing-record {validator}.signed");
        drop(start(&folder, &format!("--key v{validator}.key {own}")));
    }
    for mistake in ["--data 1 --signing-record 0.signed", "--data 0 --signing-record 1.signed"] {
        refuses(&folder, &format!("{RESET} --key v0.key {mistake}"), 2, "validator 1");
    }
}

#[test]
fn a_folder_that_no_node_made_is_neither_overwritten_nor_emptied() {
    let folder = network();
    drop(start(&folder, "--key v0.key"));
    fs::create_dir(folder.path("notes")).unwrap();
    refuses(&folder, &format!("{RESET} --key v0.key --data notes"), 2, "no node has run");
    for name in ["verdicts", "tree", "journal-1", "handovers", "index.redb", "lattice-data"] {
        folder.write(&format!("notes/{name}"), "what a user wrote");
        let reason = format!("`{name}` that no node wrote");
        refuses(&folder, &format!("{RESET} --key v0.key --data notes"), 2, &reason);
        refuses(&folder, &format!("{NODE} --key v0.key --data notes"), 3, &reason);
        fs::remove_file(folder.path(&format!("notes/{name}"))).unwrap();
    }
}

#[test]
fn no_output_replaces_a_key() {
    let folder = network();
    let members = "--validators v0.pub v1.pub v2.pub v3.pub --producers p.pub";
    refuses(&folder, &format!("genesis --name b {members} --out v0.key"), 2, "v0.key");
    refuses(&folder, &format!("{NODE} --key v0.key --data v0.key"), 3, "v0.key");
    folder.write("small.toml", "duration = \"1s\"\n[network]\nvalidators = 40\nshards = 1\n");
    refuses(&folder, "sim small.toml --out v0.key", 2, "v0.key");
    refuses(&folder, "sim small.toml --out .", 2, "that no run wrote");
    fs::create_dir(folder.path("out")).unwrap();
    folder.write("out/scenario.new", "what a user wrote");
    folder.run("sim small.toml --out out", 0);
    assert_eq!(folder.read("out/scenario.new"), "what a user wrote");
}

#[test]
fn a_key_that_is_given_for_another_file_is_not_shown() {
    let folder = network();
    let key = folder.read("v0.key").replace('\n', "");
    let secret = key.split('"').find(|part| part.len() == 64).unwrap();
    folder.write("line.key", &key);
    let genesis = "genesis --name b --out b.json --validators v0.pub v1.pub v2.pub v3.pub";
    for command in [
        "node --config",
        "node --key v0.key --genesis",
        &format!("{genesis} --producers p.pub --rules"),
        &format!("{genesis} --producers"),
        "sim",
        "judge",
        "verify",
    ] {
        let said = folder.run(&format!("{command} line.key"), 2);
        assert!(!said.contains(&secret[..16]), "lattice {command}: {said}");
    }
}

#[test]
fn an_empty_lock_file_does_not_make_a_folder_a_node_s() {
    let folder = network();
    drop(start(&folder, "--key v0.key"));
    fs::create_dir(folder.path("notes")).unwrap();
    folder.write("notes/lock", "");
    folder.write("notes/tree", "what a user wrote");
    folder.exit_code(&format!("{RESET} --key v0.key --data notes"));
    assert!(folder.path("notes/tree").exists(), "reset deleted a user's file");
}

#[test]
fn a_key_without_a_seat_gets_no_use_of_a_seated_validator_s_folder() {
    let folder = unpack("0.3.0-killed-in-a-dispute.tar.gz");
    drop(start(&folder, "--key v1.key --data data1"));
    folder.run("genesis --continue genesis.json --data data1 --accept-loss --out next.json", 0);
    folder.run("keygen erin --address 127.0.0.1:7609", 0);
    folder.write("erin.signed", "");
    let (reset, join) = (format!("{RESET} --undo-changes"), format!("{NODE} --join"));
    for genesis in ["next.json", "genesis.json"] {
        for (command, code) in [("init", 2), (TRUST, 2), (RESET, 2), (&reset, 2), (&join, 3)] {
            let hers = format!("--key erin.key --signing-record erin.signed --genesis {genesis}");
            refuses(&folder, &format!("{command} {hers} --data data1"), code, "is validator 1's");
        }
    }
}

#[test]
fn a_reset_sets_each_history_aside_as_a_folder_that_still_opens() {
    let folder = unpack("0.3.0-killed-in-a-dispute.tar.gz");
    let own = "--key v1.key --data data1";
    let kept = |data: &str, out: &str| {
        let said = folder.run(
            &format!("genesis --continue genesis.json --data {data} --accept-loss --out {out}"),
            0,
        );
        said.lines().find(|line| line.starts_with("keeps")).unwrap().to_owned()
    };
    drop(start(&folder, own));
    let before = kept("data1", "before.json");
    for aside in ["data1/set-aside-1", "data1/set-aside-2"] {
        folder.says(&format!("{RESET} {own} --undo-changes"), 0, aside);
        drop(start(&folder, own));
    }
    assert_eq!(kept("data1/set-aside-1", "after.json"), before);
}
